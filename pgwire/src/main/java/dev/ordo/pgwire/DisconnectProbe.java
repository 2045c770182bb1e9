package dev.ordo.pgwire;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import java.util.concurrent.TimeUnit;

/**
 * Tells a closed connection from a half-closed one, which look the same until the site sends. A closed socket answers a message with
 * a reset, so that the next write fails and closes the channel.
 */
final class DisconnectProbe {
    private static final long FIRST_DELAY_MILLIS = 2;
    private static final long MAX_DELAY_MILLIS = 1000;

    /** A client accepts ParameterStatus between any two messages. */
    private static final byte[] MESSAGE = MessageWriter.encodeParameterStatus("server_encoding", "UTF8");

    private DisconnectProbe() {}

    /** Probes channel at growing intervals until it is closed. */
    static void startProbing(Channel channel) {
        scheduleProbe(channel, FIRST_DELAY_MILLIS);
    }

    @SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
    private static void scheduleProbe(Channel channel, long delayMillis) {
        channel.eventLoop()
                .schedule(
                        () -> {
                            if (channel.isActive()) {
                                if (!OutputProgress.hasPendingOutput(channel)) {
                                    channel.writeAndFlush(Unpooled.wrappedBuffer(MESSAGE), channel.voidPromise());
                                }
                                scheduleProbe(channel, Math.min(2 * delayMillis, MAX_DELAY_MILLIS));
                            }
                        },
                        delayMillis,
                        TimeUnit.MILLISECONDS);
    }
}
