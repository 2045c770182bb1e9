package dev.ordo.storage.cache;

import dev.ordo.storage.VersionedValue;
import java.util.Queue;
import org.jctools.queues.MpscArrayQueue;
import org.jspecify.annotations.Nullable;

/**
 * The readers' side of a cache of whole key ranges, which answers gets, absent keys and scans without RocksDB.
 *
 * <p>A page is never older than the latest base snapshot: {@link RangeCacheUpdater} applies each generation before its
 * base is published. It may be newer than a reader's base. That is harmless as long as it reflects no change after the
 * reader's seqno, because the reader's generations override every key that changed between its base and its seqno.
 */
public final class RangeCache {
    /** Stands for "not cached", as opposed to null for "absent". */
    public static final VersionedValue MISS = new VersionedValue(new byte[0], -1);

    /** A reader uses RocksDB after this many attempts, rather than wait for an updater that was descheduled. */
    public static final int MAX_READ_ATTEMPT_COUNT = 16;

    private static final int MAX_LOAD_REQUEST_COUNT = 1024;
    private static final int MAX_URGENT_REQUEST_COUNT = 64;

    /**
     * Asks for the range around {@code key}, or, if {@code below}, around the keys directly below it.
     *
     * @param isUrgent whether RocksDB holds many deletion markers there, which each scan would have to skip
     */
    public record LoadRequest(byte[] key, boolean below, boolean isUrgent) {}

    /** Misses are dropped while this is full, so a range is loaded with a probability that follows its read rate. */
    private final Queue<LoadRequest> loadRequests = new MpscArrayQueue<>(MAX_LOAD_REQUEST_COUNT);

    private final Queue<LoadRequest> urgentRequests = new MpscArrayQueue<>(MAX_URGENT_REQUEST_COUNT);

    private volatile PageDirectory directory = PageDirectory.EMPTY;
    private volatile long lastLoadSeqno;

    /** Called before a page has a row of the bulk load at {@code seqno}, since such a row may carry an earlier seqno. */
    public void recordLoad(long seqno) {
        lastLoadSeqno = seqno;
    }

    /** Returns the row of {@code key}, null or {@link #MISS}, for a reader whose generations do not hold the key. */
    public @Nullable VersionedValue get(byte[] key, long seqno) {
        for (int attempt = 0; attempt < MAX_READ_ATTEMPT_COUNT; attempt++) {
            Page page = directory.findCovering(key, false);
            if (page == null) {
                return MISS;
            }
            long version = page.beginRead();
            if (version != Page.LOCKED) {
                int index = page.search(key);
                VersionedValue row = index < 0 ? null : page.readValue(index);
                long changeSeqno = row == null || seqno < lastLoadSeqno ? page.getChangeSeqno() : row.seqno();
                boolean isIntact = page.isSearchIntact(index);
                if (page.isUnchanged(version)) {
                    if (row != null) {
                        page.recordRead();
                    }
                    return isIntact && changeSeqno <= seqno ? row : MISS;
                }
            }
            Thread.onSpinWait();
        }
        return MISS;
    }

    /** As {@link PageDirectory#findCovering}, and asks for the page to be loaded if there is none. */
    public @Nullable Page findPage(byte[] key, boolean below) {
        Page page = directory.findCovering(key, below);
        if (page == null) {
            requestLoad(new LoadRequest(key, below, false));
        }
        return page;
    }

    public void requestLoad(LoadRequest request) {
        if (request.key().length <= Page.MAX_ROW_BYTES) {
            (request.isUrgent() ? urgentRequests : loadRequests).offer(request);
        }
    }

    public @Nullable LoadRequest pollLoadRequest() {
        LoadRequest urgent = urgentRequests.poll();
        return urgent == null ? loadRequests.poll() : urgent;
    }

    public PageDirectory getDirectory() {
        return directory;
    }

    void publish(PageDirectory newDirectory) {
        directory = newDirectory;
    }
}
