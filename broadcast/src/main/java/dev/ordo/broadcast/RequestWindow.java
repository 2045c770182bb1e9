package dev.ordo.broadcast;

import java.util.ArrayDeque;

/**
 * Limits the size of the payloads that a follower has requested and not appended yet. If they are only queued, their copies
 * lengthen the queues, so the window starts small and grows only with timely answers.
 */
final class RequestWindow {
    private static final int MIN_WINDOW_BYTES = 8 << 10;
    private static final int GROWTH_FACTOR = 8;

    private record Request(long seqno, long byteCount, long sentNanos) {}

    private final LocalSite site;
    private final ArrayDeque<Request> requests = new ArrayDeque<>();
    private long requestedBytes;
    private long windowBytes = MIN_WINDOW_BYTES;
    private long growthNanos;

    RequestWindow(LocalSite site) {
        this.site = site;
    }

    boolean isFull() {
        return requestedBytes >= windowBytes;
    }

    void recordRequest(long seqno, long estimatedBytes) {
        requests.addLast(new Request(seqno, estimatedBytes, site.getNowNanos()));
        requestedBytes += estimatedBytes;
    }

    /** Ends the requests up to lastSeqno, which the log has reached. */
    void completeRequests(long lastSeqno) {
        windowBytes = site.isRecent(growthNanos) ? windowBytes : MIN_WINDOW_BYTES;
        while (!requests.isEmpty() && requests.getFirst().seqno() <= lastSeqno) {
            Request request = requests.removeFirst();
            requestedBytes -= request.byteCount();
            if (site.getNanosSince(request.sentNanos()) < site.failureTimeoutNanos / 4) {
                windowBytes =
                        Math.min(windowBytes + GROWTH_FACTOR * request.byteCount(), site.settings.maxInFlightBytes());
                growthNanos = site.getNowNanos();
            }
        }
    }

    void clearRequests() {
        requests.clear();
        requestedBytes = 0;
    }
}
