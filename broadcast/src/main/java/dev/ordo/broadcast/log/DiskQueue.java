package dev.ordo.broadcast.log;

import dev.ordo.broadcast.entry.Entry;
import dev.ordo.broadcast.entry.OrderState;
import dev.ordo.broadcast.site.LocalSite;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Issues the reads and writes of the {@link LogStore}, and tracks what is durable. */
public final class DiskQueue {
    /** A disk that completes no write for this many disk timeouts has failed. One write can take two syncs. */
    private static final int FAILURE_TIMEOUT_FACTOR = 5;

    /** A write after which the log is durable up to {@code lastSeqno}; 0 for a vote. */
    private static final class Write {
        final long id;
        final long byteCount;
        final long issuedNanos;
        long lastSeqno;

        Write(long id, long byteCount, long issuedNanos, long lastSeqno) {
            this.id = id;
            this.byteCount = byteCount;
            this.issuedNanos = issuedNanos;
            this.lastSeqno = lastSeqno;
        }
    }

    private final LocalSite site;
    private final LogStore logStore;
    private final ArrayDeque<Write> unsyncedWrites = new ArrayDeque<>();
    private final Map<Long, Consumer<List<Entry>>> readCallbacks = new HashMap<>();
    private List<Entry> unwrittenEntries = new ArrayList<>();
    private long unwrittenBytes;
    private long unsyncedBytes;
    private long appendedBytes;
    private long lastWriteId;
    private long syncedWriteId;
    private long voteWriteId;
    private long lastReadId;
    private long syncedNanos;

    /** Whether the last sync completed a write that was older than the disk timeout. */
    private boolean wasSyncLate;
    /** The log on disk equals the log in memory up to this seqno, inclusive. */
    private long durableSeqno;

    public DiskQueue(LocalSite site, LogStore logStore, long durableSeqno) {
        this.site = site;
        this.logStore = logStore;
        this.durableSeqno = durableSeqno;
    }

    public long getDurableSeqno() {
        return durableSeqno;
    }

    /** Returns whether the last vote is durable, and with it every entry that was appended before it. */
    public boolean isVoteDurable() {
        return syncedWriteId >= voteWriteId;
    }

    /** Returns whether this site's acks and votes are too late to count on. It still delivers what the others have synced. */
    public boolean isStalled() {
        return isOldestWriteLate() || (wasSyncLate && !unsyncedWrites.isEmpty());
    }

    /** Returns whether the disk is stalled beyond what memory can buffer, so that delivery will stop. */
    public boolean hasFailed() {
        long idleNanos = Math.min(getOldestWriteAgeNanos(), site.getNanosSince(syncedNanos));
        return isOldestWriteLate()
                && (logStore.hasWriteFailure()
                        || idleNanos > FAILURE_TIMEOUT_FACTOR * site.settings.diskTimeoutNanos()
                        || unsyncedBytes > site.settings.getMaxLogBufferBytes() * 7 / 8);
    }

    private boolean isOldestWriteLate() {
        return getOldestWriteAgeNanos() > site.settings.diskTimeoutNanos();
    }

    /** Returns for how long the oldest write has been unsynced, or 0. */
    public long getOldestWriteAgeNanos() {
        Write oldestWrite = unsyncedWrites.peekFirst();
        return oldestWrite == null ? 0 : site.getNanosSince(oldestWrite.issuedNanos);
    }

    public boolean hasCapacity() {
        return unsyncedBytes + unwrittenBytes < site.settings.getMaxLogBufferBytes();
    }

    void append(Entry entry) {
        unwrittenEntries.add(entry);
        unwrittenBytes += entry.estimateBytes();
        appendedBytes += entry.estimateBytes();
    }

    /** Returns the size of all entries that were appended since the start. */
    public long getAppendedBytes() {
        return appendedBytes;
    }

    /** Forgets that entries from {@code firstSeqno} on are, or will be, durable. The next append overwrites them. */
    void invalidateFrom(long firstSeqno) {
        writeEntries();
        durableSeqno = Math.min(durableSeqno, firstSeqno - 1);
        for (Write write : unsyncedWrites) {
            write.lastSeqno = Math.min(write.lastSeqno, firstSeqno - 1);
        }
    }

    public boolean hasUnwrittenEntries() {
        return !unwrittenEntries.isEmpty();
    }

    /** Issues one write for the entries that were appended since the last call. */
    public void writeEntries() {
        if (unwrittenEntries.isEmpty()) {
            return;
        }
        logStore.appendEntries(
                addWrite(unwrittenBytes, unwrittenEntries.getLast().seqno()), unwrittenEntries);
        unwrittenEntries = new ArrayList<>();
        unwrittenBytes = 0;
    }

    public void writeVote(Vote vote) {
        writeEntries();
        voteWriteId = addWrite(0, 0);
        logStore.writeVote(voteWriteId, vote);
    }

    void resetLog(OrderState base) {
        invalidateFrom(1);
        logStore.resetLog(addWrite(0, base.getSeqno()), base.copy());
    }

    public void handleWritesSynced(long writeId) {
        if (writeId > lastWriteId) {
            throw new AssertionError(
                    "sync of an unknown write: writeId=%d, lastWriteId=%d".formatted(writeId, lastWriteId));
        }
        syncedWriteId = Math.max(syncedWriteId, writeId);
        syncedNanos = site.getNowNanos();
        wasSyncLate = isOldestWriteLate();
        while (!unsyncedWrites.isEmpty() && unsyncedWrites.getFirst().id <= writeId) {
            Write write = unsyncedWrites.removeFirst();
            unsyncedBytes -= write.byteCount;
            durableSeqno = Math.max(durableSeqno, write.lastSeqno);
        }
    }

    public int getPendingReadCount() {
        return readCallbacks.size();
    }

    public void readEntries(long firstSeqno, long lastSeqno, int maxBytes, Consumer<List<Entry>> callback) {
        readCallbacks.put(++lastReadId, callback);
        logStore.readEntries(lastReadId, firstSeqno, lastSeqno, maxBytes);
    }

    public void handleEntriesRead(long readId, List<Entry> entries) {
        Consumer<List<Entry>> callback = readCallbacks.remove(readId);
        if (callback == null) {
            throw new AssertionError("result of an unknown read: readId=" + readId);
        }
        callback.accept(entries);
    }

    private long addWrite(long byteCount, long lastSeqno) {
        unsyncedWrites.addLast(new Write(++lastWriteId, byteCount, site.getNowNanos(), lastSeqno));
        unsyncedBytes += byteCount;
        return lastWriteId;
    }
}
