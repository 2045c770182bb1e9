package dev.ordo.recovery.transfer;

import java.util.Locale;

/**
 * How far a state transfer is.
 *
 * @param donorSiteId 0 while there is no donor
 * @param seqno the checkpoint's seqno, or 0 while there is none
 * @param copiedBytes includes files that an earlier attempt copied
 * @param remainingSeconds the estimated time until the copy ends, or -1 if unknown
 * @param lastError why the previous attempt failed, or empty
 */
public record TransferProgress(
        Phase phase,
        int donorSiteId,
        long seqno,
        long copiedBytes,
        long totalBytes,
        long bytesPerSecond,
        long remainingSeconds,
        String lastError) {
    /** The phases, in order. After the last one the site restarts and applies its log. */
    public enum Phase {
        SELECTING_DONOR,
        COPYING,
        INSTALLING
    }

    /** Returns one line for the log or for a status display. */
    public String format() {
        if (phase != Phase.COPYING) {
            return phase.name().toLowerCase(Locale.ROOT).replace('_', ' ')
                    + (lastError.isEmpty() ? "" : "; last error: " + lastError);
        }
        return "copying seqno %d from site %d: %d of %d MB, %d MB/s, %s left"
                .formatted(
                        seqno,
                        donorSiteId,
                        copiedBytes / 1_000_000,
                        totalBytes / 1_000_000,
                        bytesPerSecond / 1_000_000,
                        remainingSeconds < 0 ? "unknown time" : remainingSeconds + " s");
    }
}
