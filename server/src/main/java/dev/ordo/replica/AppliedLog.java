package dev.ordo.replica;

import dev.ordo.broadcast.entry.Entry;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The entries that this site or replica has published: the latest in memory, older ones on disk. It takes no lock. */
public final class AppliedLog {
    /** The entries on disk. */
    public interface DiskLog {
        /** Returns the entries from firstSeqno through lastSeqno, or a prefix of them, or none if they are not retained. */
        List<Entry> readEntries(long firstSeqno, long lastSeqno, int maxBytes);
    }

    private static final int MAX_READ_BYTES = 256 << 10;
    private static final long SITE_MEMORY_BYTES = 4 << 20;

    private final ConcurrentSkipListMap<Long, Entry> recentEntries = new ConcurrentSkipListMap<>();
    private final LongSupplier durableSeqno;
    private final DiskLog diskLog;
    private final long maxMemoryBytes;
    private long memoryBytes;
    private volatile long lastSeqno;
    private volatile boolean isCaching;

    private AppliedLog(
            long lastSeqno, LongSupplier durableSeqno, DiskLog diskLog, long maxMemoryBytes, boolean isCaching) {
        this.lastSeqno = lastSeqno;
        this.durableSeqno = durableSeqno;
        this.diskLog = diskLog;
        this.maxMemoryBytes = maxMemoryBytes;
        this.isCaching = isCaching;
    }

    /** Returns a site's log, which always keeps the entries after durableSeqno in memory, and others from its first read on. */
    public static AppliedLog createOnDisk(long lastSeqno, LongSupplier durableSeqno, DiskLog diskLog) {
        return new AppliedLog(lastSeqno, durableSeqno, diskLog, SITE_MEMORY_BYTES, false);
    }

    /** Returns a replica's log. */
    public static AppliedLog createInMemory(long lastSeqno, long maxBytes) {
        return new AppliedLog(lastSeqno, () -> Long.MAX_VALUE, (_, _, _) -> List.of(), maxBytes, true);
    }

    public long getLastSeqno() {
        return lastSeqno;
    }

    /** Appends published entries. Apply thread only. */
    public void appendEntries(List<Entry> entries) {
        long evictableSeqno = durableSeqno.getAsLong();
        if (isCaching || entries.getLast().seqno() > evictableSeqno) {
            for (Entry entry : entries) {
                recentEntries.put(entry.seqno(), entry);
                memoryBytes += entry.estimateBytes();
            }
        }
        while (memoryBytes > (isCaching ? maxMemoryBytes : 0) && recentEntries.firstKey() <= evictableSeqno) {
            memoryBytes -= recentEntries.pollFirstEntry().getValue().estimateBytes();
        }
        lastSeqno = entries.getLast().seqno();
    }

    /** Returns the next entries from firstSeqno on: none if it is not published yet, and null if it is not retained. */
    public @Nullable List<Entry> readEntries(long firstSeqno) {
        long endSeqno = lastSeqno;
        if (firstSeqno > endSeqno) {
            isCaching = true;
            return List.of();
        }
        List<Entry> entries = new ArrayList<>();
        int byteCount = 0;
        for (Entry entry : recentEntries.tailMap(firstSeqno).values()) {
            if (entry.seqno() != firstSeqno + entries.size() || byteCount >= MAX_READ_BYTES) {
                break;
            }
            entries.add(entry);
            byteCount += entry.estimateBytes();
        }
        if (entries.isEmpty()) {
            isCaching = true;
            entries = diskLog.readEntries(firstSeqno, Math.min(endSeqno, durableSeqno.getAsLong()), MAX_READ_BYTES);
        }
        return entries.isEmpty() ? null : entries;
    }
}
