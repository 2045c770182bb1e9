package dev.ordo.broadcast.timing;

/**
 * Detects from late timers that the protocol thread keeps waiting for a core. A single pause, however long, does not count. See
 * journal/decisions/slow-cpus.md.
 */
public final class CpuStarvationDetector {
    /** Each window with delays adds one, and each other subtracts one. */
    private static final int STARVED_WINDOW_COUNT = 5;

    private final ProtocolTimeouts timeouts;
    private long timerNanos;
    private long windowEndNanos;
    private long windowDelayNanos;
    private int delayedWindowCount;
    private long starvationEndNanos;
    private long backoffNanos;
    private long backoffEndNanos;

    public CpuStarvationDetector(ProtocolTimeouts timeouts) {
        this.timeouts = timeouts;
    }

    /** Records a run of the periodic timer. */
    public void recordTimer(long nowNanos) {
        long latenessNanos = nowNanos - timerNanos - timeouts.timerIntervalNanos;
        timerNanos = nowNanos;
        windowDelayNanos += Math.max(0, latenessNanos - timeouts.toleratedLatenessNanos);
        if (nowNanos < windowEndNanos) {
            return;
        }
        boolean isDelayed = windowDelayNanos > timeouts.toleratedLatenessNanos;
        delayedWindowCount = Math.clamp(delayedWindowCount + (isDelayed ? 1L : -1L), 0, STARVED_WINDOW_COUNT);
        if (delayedWindowCount == STARVED_WINDOW_COUNT) {
            starvationEndNanos = nowNanos + timeouts.starvationMemoryNanos;
        }
        windowEndNanos = nowNanos + timeouts.failureNanos;
        windowDelayNanos = 0;
    }

    /** The sequencer's own work may be the cause, so the site counts as starved for four times as long after each such handover. */
    public void recordHandover(long nowNanos) {
        if (nowNanos >= backoffEndNanos) {
            backoffNanos = nowNanos - backoffEndNanos > timeouts.falseAlarmMemoryNanos
                    ? timeouts.pauseMemoryNanos
                    : Math.min(4 * backoffNanos, timeouts.falseAlarmMemoryNanos);
            backoffEndNanos = nowNanos + backoffNanos;
        }
    }

    public boolean isStarved(long nowNanos) {
        return nowNanos < Math.max(starvationEndNanos, backoffEndNanos);
    }
}
