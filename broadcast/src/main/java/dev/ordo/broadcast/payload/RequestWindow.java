package dev.ordo.broadcast.payload;

import dev.ordo.broadcast.site.LocalSite;
import java.util.ArrayDeque;

/**
 * Limits the size of the payloads that a follower has requested and not appended yet. If they are only queued, their copies
 * lengthen the queues, so the window starts small and grows only with timely answers.
 */
public final class RequestWindow {
    private static final int MIN_WINDOW_BYTES = 8 << 10;
    private static final int GROWTH_FACTOR = 8;

    private record Request(long seqno, long byteCount, long deadlineNanos) {}

    private final LocalSite site;
    private final ArrayDeque<Request> requests = new ArrayDeque<>();
    private long requestedBytes;
    private long windowBytes = MIN_WINDOW_BYTES;
    private long growthNanos;

    public RequestWindow(LocalSite site) {
        this.site = site;
    }

    public boolean isFull() {
        return requestedBytes >= windowBytes;
    }

    /** Records a request to a peer whose round trip without a queue is roundTripNanos, or 0 if that is unknown. */
    public void recordRequest(long seqno, long estimatedBytes, long roundTripNanos) {
        long timeoutNanos =
                Math.max(site.timeouts.minTimelyPayloadNanos, roundTripNanos + site.timeouts.timelyPayloadMarginNanos);
        requests.addLast(new Request(seqno, estimatedBytes, site.getNowNanos() + timeoutNanos));
        requestedBytes += estimatedBytes;
    }

    /** Ends the requests up to lastSeqno, which the log has reached. */
    public void completeRequests(long lastSeqno) {
        windowBytes = site.isRecent(growthNanos) ? windowBytes : MIN_WINDOW_BYTES;
        while (!requests.isEmpty() && requests.getFirst().seqno() <= lastSeqno) {
            Request request = requests.removeFirst();
            requestedBytes -= request.byteCount();
            if (site.getNowNanos() < request.deadlineNanos()) {
                windowBytes =
                        Math.min(windowBytes + GROWTH_FACTOR * request.byteCount(), site.settings.maxInFlightBytes());
                growthNanos = site.getNowNanos();
            }
        }
    }

    public void clearRequests() {
        requests.clear();
        requestedBytes = 0;
    }
}
