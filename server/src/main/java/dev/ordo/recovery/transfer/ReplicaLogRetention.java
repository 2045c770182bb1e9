package dev.ordo.recovery.transfer;

import com.google.common.base.Ticker;
import java.time.Duration;

/**
 * The log that a donor keeps beyond {@code log.retention} for a replica, which receives no entries while it copies. It is
 * at most the checkpoint's size, since another copy is cheaper than a longer log, and a quarter of the free space.
 */
public final class ReplicaLogRetention {
    private static final long RESTART_NANOS = Duration.ofMinutes(1).toNanos();

    /** A replica that applies entries 25% faster than the cluster commits them catches up in this many copy durations. */
    private static final int CATCH_UP_FACTOR = 4;

    private final Ticker ticker;
    private long extraBytes;
    private boolean isCopying;
    private long copyStartNanos;
    private long expiryNanos;

    ReplicaLogRetention(Ticker ticker) {
        this.ticker = ticker;
        this.expiryNanos = ticker.read();
    }

    /** Copies do not overlap, but an earlier replica may still be catching up. */
    synchronized void beginCopy(long checkpointBytes, long freeBytes) {
        extraBytes = Math.max(getExtraBytes(), Math.min(checkpointBytes, freeBytes / 4));
        isCopying = true;
        copyStartNanos = ticker.read();
    }

    synchronized void endCopy() {
        long nowNanos = ticker.read();
        long catchUpNanos = RESTART_NANOS + CATCH_UP_FACTOR * (nowNanos - copyStartNanos);
        expiryNanos = nowNanos + Math.max(expiryNanos - nowNanos, catchUpNanos);
        isCopying = false;
    }

    public synchronized long getExtraBytes() {
        return isCopying || expiryNanos - ticker.read() > 0 ? extraBytes : 0;
    }
}
