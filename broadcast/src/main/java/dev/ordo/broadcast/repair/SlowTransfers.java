package dev.ordo.broadcast.repair;

import dev.ordo.broadcast.entry.Entry;
import dev.ordo.broadcast.message.Message.LogResponse;
import dev.ordo.broadcast.site.LocalSite;

/**
 * Extends the timeout of {@link LogRepair} once a response with a large entry has arrived too late. No smaller request can
 * split an entry, so every further attempt would time out as well.
 */
public final class SlowTransfers {
    /** Allows for 1 Mbit/s. */
    public static final long NANOS_PER_BYTE = 8000;

    private final LocalSite site;

    /** Since when the repair has waited in vain, or 0 if no request was given up since the last accepted response. */
    private long waitStartNanos;

    /** Twice the last such wait. It keeps the extension short on fast links. */
    private long maxExtensionNanos;

    private long deadlineNanos;

    SlowTransfers(LocalSite site) {
        this.site = site;
    }

    /** Records that requests are given up, after no progress since progressNanos. Repeated timeouts back off. */
    void recordFailure(long progressNanos, boolean isTimeout) {
        if (isTimeout && waitStartNanos != 0) {
            deadlineNanos = site.getNowNanos()
                    + Math.min(site.getNanosSince(waitStartNanos), site.timeouts.maxRepairBackoffNanos);
        }
        waitStartNanos = waitStartNanos == 0 ? progressNanos : waitStartNanos;
    }

    /** Expects another entry as large as the largest in response. isLate means that its request was already given up. */
    void recordResponse(LogResponse response, boolean isLate) {
        waitStartNanos = isLate ? waitStartNanos : 0;
        if (waitStartNanos != 0) {
            maxExtensionNanos = 2 * site.getNanosSince(waitStartNanos);
        } else if (!isTransferPending()) {
            return;
        }
        for (Entry entry : response.entries()) {
            long extensionNanos = Math.min(maxExtensionNanos, entry.estimateBytes() * NANOS_PER_BYTE);
            deadlineNanos = Math.max(deadlineNanos, site.getNowNanos() + extensionNanos);
        }
    }

    boolean isTransferPending() {
        return site.getNowNanos() < deadlineNanos;
    }

    void clearDeadline() {
        deadlineNanos = 0;
    }
}
