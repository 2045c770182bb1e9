package dev.ordo.broadcast;

import dev.ordo.broadcast.Message.LogResponse;

/**
 * Extends the timeout of {@link LogRepair} once a response with a large entry has arrived too late. No smaller request can
 * split an entry, so every further attempt would time out as well.
 */
final class SlowTransfers {
    /** Allows for 1 Mbit/s. */
    static final long NANOS_PER_BYTE = 8000;

    private final LocalSite site;
    private long deadlineNanos;

    SlowTransfers(LocalSite site) {
        this.site = site;
    }

    /** Expects another entry as large as the largest in response. isLate means that its request was already given up. */
    void recordResponse(LogResponse response, boolean isLate) {
        if (isLate || isTransferPending()) {
            for (Entry entry : response.entries()) {
                deadlineNanos = Math.max(deadlineNanos, site.getNowNanos() + entry.estimateBytes() * NANOS_PER_BYTE);
            }
        }
    }

    boolean isTransferPending() {
        return site.getNowNanos() < deadlineNanos;
    }

    void clearDeadline() {
        deadlineNanos = 0;
    }
}
