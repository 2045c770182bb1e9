package dev.ordo.pgwire;

import com.sun.management.UnixOperatingSystemMXBean;
import dev.ordo.session.ClientSessionFactory;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import io.netty.handler.ssl.SslContext;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** What the connections of one {@link PgServer} share. Thread-safe. */
final class ServerState {
    /** The limit on connections that have not authenticated yet. */
    private static final int MAX_STARTUP_COUNT = 10_000;

    /** A process id is the site's id times this plus a counter, so that it names no session of another site. */
    private static final int PROCESS_IDS_PER_SITE = 1_000_000;

    final PendingLogins pendingLogins;

    private final int maxSessionCount;

    /** The bytes that the large messages of all connections may have in all: a 32nd of the heap. */
    final Semaphore largeMessageBudget;

    /** The number of sessions whose next message waits for that budget. */
    final AtomicInteger budgetWaiterCount = new AtomicInteger();

    final PgServerConfig config;
    volatile @Nullable SslContext tlsContext;
    final ClientSessionFactory sessionFactory;
    final WorkerPool workers;
    final ClientLoopGroup queryLoops;
    final ClientLoopGroup updateLoops;
    final LongAdder refusedConnectionCount = new LongAdder();
    final LongAdder authenticationFailureCount = new LongAdder();
    final LongAdder workerTaskCount = new LongAdder();
    final LongAdder errorCount = new LongAdder();

    private final Map<Integer, SessionHandler> sessionsByProcessId = new HashMap<>();
    private int lastProcessId;
    private volatile boolean isDraining;
    /** Null unless the site is ending its sessions. */
    volatile @Nullable Eviction eviction;

    ServerState(
            PgServerConfig config,
            ClientSessionFactory sessionFactory,
            WorkerPool workers,
            ClientLoopGroup queryLoops,
            ClientLoopGroup updateLoops) {
        this.config = config;
        this.tlsContext = config.tlsContext();
        this.sessionFactory = sessionFactory;
        this.workers = workers;
        this.queryLoops = queryLoops;
        this.updateLoops = updateLoops;
        // The last quarter of the file descriptors is for the store, the log and the peers.
        long descriptorCount = ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
                .getMaxFileDescriptorCount();
        this.maxSessionCount = (int) Math.min(config.maxConnections(), descriptorCount * 5 / 8);
        this.pendingLogins = new PendingLogins((int) Math.min(MAX_STARTUP_COUNT, descriptorCount / 8));
        this.largeMessageBudget = new Semaphore(
                Math.clamp(Runtime.getRuntime().maxMemory() / 32, config.maxMessageBytes(), Integer.MAX_VALUE));
        sessionFactory.getCancelForwarder().setLocalHandler(this::cancelLocalStatement);
    }

    /** Returns the session's process id, or throws if the server accepts no further session. */
    synchronized int registerSession(SessionHandler session) {
        checkNotDraining();
        if (sessionsByProcessId.size() >= maxSessionCount) {
            refusedConnectionCount.increment();
            throw new SqlException(
                            SqlState.TOO_MANY_CONNECTIONS,
                            "too many clients: the site has maxConnections=%d sessions".formatted(maxSessionCount))
                    .withHint("The limit is client.max_connections, and at most 5/8 of the limit on open files.");
        }
        do {
            lastProcessId =
                    sessionFactory.getSiteId() * PROCESS_IDS_PER_SITE + (lastProcessId + 1) % PROCESS_IDS_PER_SITE;
        } while (sessionsByProcessId.putIfAbsent(lastProcessId, session) != null);
        return lastProcessId;
    }

    /** Raises 57P03 once the server refuses new sessions. */
    void checkNotDraining() {
        if (isDraining) {
            refusedConnectionCount.increment();
            throw new SqlException(SqlState.CANNOT_CONNECT_NOW, "the site is shutting down; use another site");
        }
    }

    synchronized void unregisterSession(int processId) {
        sessionsByProcessId.remove(processId);
        notifyAll();
    }

    /** Handles a cancel request for a session of any site. The future never fails. */
    CompletableFuture<?> cancelStatement(int processId, int secretKey, BooleanSupplier isConnectionOpen) {
        int siteId = processId / PROCESS_IDS_PER_SITE;
        if (siteId != sessionFactory.getSiteId()) {
            return sessionFactory.getCancelForwarder().forwardRequest(siteId, processId, secretKey, isConnectionOpen);
        }
        cancelLocalStatement(processId, secretKey);
        return CompletableFuture.completedFuture(true);
    }

    private void cancelLocalStatement(int processId, int secretKey) {
        SessionHandler session = findSession(processId);
        if (session != null) {
            session.cancel(secretKey);
        }
    }

    synchronized @Nullable SessionHandler findSession(int processId) {
        return sessionsByProcessId.get(processId);
    }

    synchronized int getSessionCount() {
        return sessionsByProcessId.size();
    }

    /** Refuses new sessions from now on, and returns the open ones. */
    synchronized List<SessionHandler> beginDrain() {
        isDraining = true;
        return listSessions();
    }

    synchronized List<SessionHandler> listSessions() {
        return List.copyOf(sessionsByProcessId.values());
    }

    /** Waits until no session is open, for at most {@code timeout}. */
    synchronized void awaitNoSessions(Duration timeout) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        while (!sessionsByProcessId.isEmpty() && deadlineNanos - System.nanoTime() > 0) {
            TimeUnit.NANOSECONDS.timedWait(this, deadlineNanos - System.nanoTime());
        }
    }
}
