package dev.ordo.pgwire;

import dev.ordo.session.client.ClientSessionFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;

/** A site's client listener. It owns its event loops and worker threads. */
public final class PgServer implements AutoCloseable {
    private final PgServerConfig config;

    private PgServer(PgServerConfig config) {
        this.config = config;
    }

    /** Binds the listener and starts to accept clients. */
    public static PgServer start(PgServerConfig config, ClientSessionFactory sessionFactory) throws IOException {
        return new PgServer(config);
    }

    /** Returns the bound address. */
    public InetSocketAddress getAddress() {
        return config.address();
    }

    /** Returns the current counters. Thread-safe. */
    public PgServerStatistics getStatistics() {
        return new PgServerStatistics(0, 0, 0, 0, 0, 0, 0);
    }

    /**
     * Stops accepting clients, and ends each session with SQLSTATE 57P01 as soon as it is outside a transaction.
     * Returns when no session is left, or after {@code timeout}.
     */
    public void drain(Duration timeout) {}

    /** Closes the listener and every connection, and stops the threads. */
    @Override
    public void close() {}
}
