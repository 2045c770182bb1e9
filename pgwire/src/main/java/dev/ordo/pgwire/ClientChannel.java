package dev.ordo.pgwire;

import io.netty.channel.Channel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.io.IOException;
import java.nio.channels.SocketChannel;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A connection that closes when its client stops acknowledging. Keepalive probes do not cover a connection with unacknowledged
 * output, and TCP_USER_TIMEOUT would also close that of a live client which does not read.
 */
final class ClientChannel extends NioSocketChannel {
    /** Probes of a full receive window are minutes apart, so the answer to one may only be in flight. */
    private static final int MIN_UNANSWERED_COUNT = 2;

    /** Accepts connections of this class. */
    static final class Listener extends NioServerSocketChannel {
        @Override
        protected int doReadMessages(List<Object> channels) throws IOException {
            SocketChannel socket = javaChannel().accept();
            if (socket == null) {
                return 0;
            }
            channels.add(new ClientChannel(this, socket));
            return 1;
        }
    }

    private @Nullable Future<?> silenceCheck;

    private ClientChannel(Channel listener, SocketChannel socket) {
        super(listener, socket);
        var _ = closeFuture().addListener(_ -> cancelSilenceCheck());
    }

    /** Call it on the channel's event loop. */
    void setSilenceTimeout(long timeoutMillis) {
        cancelSilenceCheck();
        long intervalMillis = timeoutMillis / 6;
        silenceCheck = eventLoop()
                .scheduleAtFixedRate(
                        () -> closeIfSilent(timeoutMillis - intervalMillis),
                        intervalMillis,
                        intervalMillis,
                        TimeUnit.MILLISECONDS);
    }

    private void closeIfSilent(long maxSilenceMillis) {
        TcpInfo info = TcpInfo.readFrom(javaChannel());
        if (info == null) {
            cancelSilenceCheck();
        } else if (info.unansweredCount() >= MIN_UNANSWERED_COUNT && info.silenceMillis() >= maxSilenceMillis) {
            var _ = close();
        }
    }

    private void cancelSilenceCheck() {
        if (silenceCheck != null) {
            silenceCheck.cancel(false);
        }
    }
}
