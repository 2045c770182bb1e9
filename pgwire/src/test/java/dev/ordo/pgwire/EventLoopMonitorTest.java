package dev.ordo.pgwire;

import static org.awaitility.Awaitility.await;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class EventLoopMonitorTest {
    private static final Duration TIMEOUT = Duration.ofMillis(600);

    @Test
    void reportsOneBlockedLoopUntilItRunsAgain() {
        EventLoopGroup eventLoops = new MultiThreadIoEventLoopGroup(2, NioIoHandler.newFactory());
        CompletableFuture<Boolean> release = new CompletableFuture<>();
        try {
            EventLoopMonitor monitor = new EventLoopMonitor(eventLoops);
            eventLoops.execute(release::join);
            await().until(() -> monitor.getHeartbeatAge().compareTo(TIMEOUT) > 0);
            release.complete(true);
            await().until(() -> monitor.getHeartbeatAge().compareTo(TIMEOUT) < 0);
        } finally {
            release.complete(true);
            var _ = eventLoops.shutdownGracefully();
        }
    }
}
