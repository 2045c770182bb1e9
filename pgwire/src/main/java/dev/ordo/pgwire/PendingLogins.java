package dev.ordo.pgwire;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import io.netty.channel.Channel;
import java.net.InetSocketAddress;
import java.util.LinkedHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Limits the connections that have not authenticated yet. At the limit, a new one replaces one that has stalled, or one from the host
 * that has the most. Thread-safe.
 */
public final class PendingLogins {
    private static final long STALL_NANOS = TimeUnit.SECONDS.toNanos(5);

    private record Login(String host, long startNanos) {}

    private final int maxCount;
    private final LinkedHashMap<Channel, Login> loginsByChannel = new LinkedHashMap<>();
    private final SetMultimap<String, Channel> channelsByHost = LinkedHashMultimap.create();

    /** The host with the most logins, among those that have connected lately. It spares a search. */
    private String busiestHost = "";

    public PendingLogins(int maxCount) {
        this.maxCount = maxCount;
    }

    /** Returns false if channel must be refused. */
    public synchronized boolean tryAdd(Channel channel, long nowNanos) {
        String host = channel.remoteAddress() instanceof InetSocketAddress address ? address.getHostString() : "";
        if (channelsByHost.get(host).size() >= channelsByHost.get(busiestHost).size()) {
            busiestHost = host;
        }
        if (loginsByChannel.size() >= maxCount) {
            Channel replaced = findReplaceable(host, nowNanos);
            if (replaced == null) {
                return false;
            }
            remove(replaced);
            var _ = replaced.close();
        }
        loginsByChannel.put(channel, new Login(host, nowNanos));
        channelsByHost.put(host, channel);
        return true;
    }

    private @Nullable Channel findReplaceable(String host, long nowNanos) {
        if (nowNanos - loginsByChannel.firstEntry().getValue().startNanos() >= STALL_NANOS) {
            return loginsByChannel.firstEntry().getKey();
        }
        return channelsByHost.get(busiestHost).size()
                        > 2 * (channelsByHost.get(host).size() + 1)
                ? channelsByHost.get(busiestHost).iterator().next()
                : null;
    }

    synchronized void remove(Channel channel) {
        Login login = loginsByChannel.remove(channel);
        if (login != null) {
            channelsByHost.remove(login.host(), channel);
        }
    }
}
