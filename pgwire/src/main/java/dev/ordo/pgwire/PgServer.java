package dev.ordo.pgwire;

import com.google.common.collect.Comparators;
import com.google.common.collect.Iterables;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.ordo.session.ClientSessionFactory;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** A site's client listener. It owns its event loops and worker threads. */
public final class PgServer implements AutoCloseable {
    private static final int LISTEN_BACKLOG = 4096;
    private static final WriteBufferWaterMark WRITE_WATER_MARK = new WriteBufferWaterMark(64 << 10, 256 << 10);
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(5);

    /** Sessions end one by one, so that a pool keeps most of its connections while it opens new ones elsewhere. */
    private static final Duration DRAIN_INTERVAL = Duration.ofMillis(15);

    /** Lets a load balancer see that the site is not ready, before the first client reconnects. */
    private static final Duration LOAD_BALANCER_DELAY = Duration.ofMillis(300);

    /** For new connections, and for sessions that mostly read. */
    final ClientLoopGroup queryLoops;

    /** For sessions that mostly update, which thus wait neither for queries nor for a thread that queries keep busy. */
    final ClientLoopGroup updateLoops;

    private final EventLoopMonitor eventLoopMonitor;
    private final WorkerPool workers;
    private final ServerState state;
    private final Channel listener;

    private PgServer(PgServerConfig config, ClientSessionFactory sessionFactory, BooleanSupplier isCatchingUp)
            throws IOException {
        queryLoops = new ClientLoopGroup(
                config.ioThreadCount(), config.maxQueryThreadCount(), new DefaultThreadFactory("client-io"));
        updateLoops = new ClientLoopGroup(
                config.ioThreadCount(), config.ioThreadCount(), new DefaultThreadFactory("client-update"));
        updateLoops.enablePriority();
        eventLoopMonitor = new EventLoopMonitor(Iterables.concat(queryLoops, updateLoops));
        workers = new WorkerPool(config.workerThreadCount(), WorkerPool.DEFAULT_QUEUE_TIMEOUT);
        long resizeIntervalMillis = WorkerPool.RESIZE_INTERVAL.toMillis();
        var _ = queryLoops.scheduleWithFixedDelay(workers::resize, 0, resizeIntervalMillis, TimeUnit.MILLISECONDS);
        state = new ServerState(config, sessionFactory, workers, queryLoops, updateLoops);
        HandshakeThrottle throttle = new HandshakeThrottle(isCatchingUp);
        ChannelFuture binding = new ServerBootstrap()
                .group(queryLoops)
                .channelFactory(ClientChannel.Listener::new)
                .option(ChannelOption.SO_BACKLOG, LISTEN_BACKLOG)
                .option(ChannelOption.SO_REUSEADDR, true)
                .childOption(ChannelOption.TCP_NODELAY, true)
                .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
                .childOption(ChannelOption.SO_KEEPALIVE, true)
                .childOption(ChannelOption.WRITE_BUFFER_WATER_MARK, WRITE_WATER_MARK)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        if (state.pendingLogins.tryAdd(channel, System.nanoTime())) {
                            channel.pipeline().addLast(new StartupHandler(state, channel, throttle));
                            TcpKeepalive.configureProbes(channel, 0, 0, 0);
                            throttle.admitConnection(channel);
                        } else {
                            state.refusedConnectionCount.increment();
                            var _ = channel.close();
                        }
                    }
                })
                .bind(config.address())
                .awaitUninterruptibly();
        listener = binding.channel();
        if (!binding.isSuccess()) {
            stopThreads();
            throw new IOException(
                    "cannot listen for clients on %s: %s"
                            .formatted(config.address(), binding.cause().getMessage()),
                    binding.cause());
        }
    }

    /** Binds the listener and starts to accept clients. {@code isCatchingUp} must not block. */
    public static PgServer start(
            PgServerConfig config, ClientSessionFactory sessionFactory, BooleanSupplier isCatchingUp)
            throws IOException {
        return new PgServer(config, sessionFactory, isCatchingUp);
    }

    /** Returns the bound address. */
    public InetSocketAddress getAddress() {
        return (InetSocketAddress) listener.localAddress();
    }

    /** Returns the time since the most delayed event loop was seen running. Thread-safe. */
    public Duration getHeartbeatAge() {
        return eventLoopMonitor.getHeartbeatAge();
    }

    /** Applies to the connections that are made from now on. */
    public void replaceTlsContext(SslContext tlsContext) {
        state.tlsContext = tlsContext;
    }

    /** Returns the current counters. Thread-safe. */
    public PgServerStatistics getStatistics() {
        return new PgServerStatistics(
                state.getSessionCount(),
                state.refusedConnectionCount.sum(),
                state.authenticationFailureCount.sum(),
                state.sessionFactory.getStatementCount(),
                state.workerTaskCount.sum(),
                state.errorCount.sum());
    }

    /**
     * Stops accepting clients, and ends each session with SQLSTATE 57P01 as soon as it is outside a transaction.
     * Returns when no session is left, or after {@code timeout}.
     */
    public void drain(Duration timeout) {
        if (state.getSessionCount() > 0) {
            Uninterruptibles.sleepUninterruptibly(Comparators.min(LOAD_BALANCER_DELAY, timeout.dividedBy(10)));
        }
        listener.close().awaitUninterruptibly();
        List<SessionHandler> sessions = new ArrayList<>(state.beginDrain());
        Collections.shuffle(sessions);
        long intervalNanos = Math.min(DRAIN_INTERVAL.toNanos(), timeout.toNanos() / 2 / Math.max(1, sessions.size()));
        for (int index = 0; index < sessions.size(); index++) {
            var _ = queryLoops.schedule(sessions.get(index)::notifyDrain, index * intervalNanos, TimeUnit.NANOSECONDS);
        }
        awaitNoSessions(timeout);
    }

    /**
     * Until {@link #endEviction}, ends each open session with SQLSTATE 57P01 once it is outside a transaction, and any session once
     * the site has refused one of its statements. So an operator can still connect. Sessions that accept stale reads stay.
     */
    public void beginEviction(String reason) {
        state.eviction = new Eviction(reason);
        state.listSessions().forEach(session -> session.submitTask(session::processInput));
    }

    public void endEviction() {
        state.eviction = null;
    }

    /** Closes the listener and every connection, and stops the threads. */
    @Override
    public void close() {
        if (queryLoops.isShuttingDown()) {
            return;
        }
        listener.close().awaitUninterruptibly();
        state.beginDrain().forEach(session -> session.submitTask(session::close));
        awaitNoSessions(STOP_TIMEOUT);
        stopThreads();
    }

    private void awaitNoSessions(Duration timeout) {
        try {
            state.awaitNoSessions(timeout);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private void stopThreads() {
        workers.stop(STOP_TIMEOUT);
        for (ClientLoopGroup group : List.of(updateLoops, queryLoops)) {
            group.shutdownGracefully(0, STOP_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                    .awaitUninterruptibly();
        }
    }
}
