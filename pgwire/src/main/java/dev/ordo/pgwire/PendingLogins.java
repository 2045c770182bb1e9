package dev.ordo.pgwire;

import io.netty.channel.Channel;
import java.util.LinkedHashMap;
import java.util.concurrent.TimeUnit;

/** Limits the connections that have not authenticated yet. At the limit, a new one replaces one that has stalled. Thread-safe. */
public final class PendingLogins {
    private static final long STALL_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final int maxCount;
    private final LinkedHashMap<Channel, Long> startNanosByChannel = new LinkedHashMap<>();

    public PendingLogins(int maxCount) {
        this.maxCount = maxCount;
    }

    /** Returns false if channel must be refused. */
    public synchronized boolean tryAdd(Channel channel, long nowNanos) {
        if (startNanosByChannel.size() >= maxCount) {
            if (nowNanos - startNanosByChannel.firstEntry().getValue() < STALL_NANOS) {
                return false;
            }
            var _ = startNanosByChannel.pollFirstEntry().getKey().close();
        }
        startNanosByChannel.put(channel, nowNanos);
        return true;
    }

    synchronized void remove(Channel channel) {
        startNanosByChannel.remove(channel);
    }
}
