package dev.ordo.pgwire;

import io.netty.channel.Channel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.socket.nio.NioChannelOption;
import jdk.net.ExtendedSocketOptions;

/** Probes an idle client. By default a client whose machine has failed loses its session, and so its locks, after 30 s. */
final class TcpKeepalive {
    private static final int DEFAULT_IDLE_SECONDS = 15;
    private static final int DEFAULT_INTERVAL_SECONDS = 5;
    private static final int DEFAULT_PROBE_COUNT = 3;
    // The limits of Linux.
    private static final int MAX_SECONDS = 32767;
    private static final int MAX_PROBE_COUNT = 127;

    private TcpKeepalive() {}

    /** A value of 0 selects the default. */
    static void configureProbes(Channel channel, long idleSeconds, long intervalSeconds, long probeCount) {
        int resolvedIdleSeconds = resolveValue(idleSeconds, DEFAULT_IDLE_SECONDS, MAX_SECONDS);
        int resolvedIntervalSeconds = resolveValue(intervalSeconds, DEFAULT_INTERVAL_SECONDS, MAX_SECONDS);
        int resolvedProbeCount = resolveValue(probeCount, DEFAULT_PROBE_COUNT, MAX_PROBE_COUNT);
        ChannelConfig config = channel.config();
        config.setOption(NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPIDLE), resolvedIdleSeconds);
        config.setOption(NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPINTERVAL), resolvedIntervalSeconds);
        config.setOption(NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPCOUNT), resolvedProbeCount);
        if (channel instanceof ClientChannel client) {
            client.setSilenceTimeout(
                    1000 * (resolvedIdleSeconds + (long) resolvedIntervalSeconds * resolvedProbeCount));
        }
    }

    private static int resolveValue(long value, int defaultValue, int maxValue) {
        return value == 0 ? defaultValue : Math.clamp(value, 1, maxValue);
    }
}
