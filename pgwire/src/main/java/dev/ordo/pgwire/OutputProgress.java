package dev.ordo.pgwire;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.nio.AbstractNioChannel;

/** Detects a client that reads slowly. Its socket counts as writable only once a third of the kernel's buffer is free. */
final class OutputProgress {
    private OutputProgress() {}

    static boolean hasPendingOutput(Channel channel) {
        ChannelOutboundBuffer output = channel.unsafe().outboundBuffer();
        return output != null && output.totalPendingWriteBytes() > 0;
    }

    /** Writes what the socket accepts now, and returns whether that is anything. Call it on the channel's event loop. */
    static boolean tryWritePendingOutput(Channel channel) {
        ChannelOutboundBuffer output = channel.unsafe().outboundBuffer();
        if (output == null || !(channel.unsafe() instanceof AbstractNioChannel.NioUnsafe socket)) {
            return false;
        }
        long pendingBytes = countPendingBytes(output);
        socket.forceFlush();
        return countPendingBytes(output) < pendingBytes;
    }

    private static long countPendingBytes(ChannelOutboundBuffer output) {
        return output.totalPendingWriteBytes() - output.currentProgress();
    }
}
