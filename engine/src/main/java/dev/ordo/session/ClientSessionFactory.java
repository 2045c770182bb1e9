package dev.ordo.session;

import dev.ordo.coordinator.CancelForwarder;
import dev.ordo.coordinator.commit.Futures;
import dev.ordo.engine.Engine;
import dev.ordo.session.context.SessionContext;
import dev.ordo.session.output.ResponseWriter;
import dev.ordo.session.settings.StartupOptions;
import dev.ordo.session.tracking.OutcomeListener;
import dev.ordo.session.tracking.SlowStatementLog;
import dev.ordo.sql.auth.ScramVerifier;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.Role;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.transaction.activity.SessionActivity;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** Looks up the users of one site and opens their sessions. Thread-safe. */
public final class ClientSessionFactory {
    private final Engine engine;
    private final OutcomeListener outcomes;
    private final LongAdder statementCount = new LongAdder();
    private final SlowStatementLog slowLog = new SlowStatementLog();

    public ClientSessionFactory(Engine engine, OutcomeListener outcomes) {
        this.outcomes = outcomes;
        this.engine = engine;
    }

    /**
     * Returns the password verifier of a user who may log in, or null.
     *
     * @throws SqlException if the site has no state, and so no users
     */
    public @Nullable ScramVerifier findVerifier(String userName) {
        if (engine.getAppliedSeqno() == 0) {
            throw new SqlException(SqlState.CANNOT_CONNECT_NOW, "this site has no rows until its state transfer ends")
                    .withHint("Use another site.");
        }
        Role role = engine.getCatalog().findRole(userName);
        return role == null || !role.canLogin() || role.passwordVerifier() == null
                ? null
                : ScramVerifier.parse(role.passwordVerifier());
    }

    /** Throws 57P03 if the start-up parameters are those of a replication connection, and this site is cut off. */
    public void checkReplicationAvailable(Map<String, String> parameters) {
        if (engine.isCutOff() && StartupOptions.isReplication(parameters)) {
            throw Futures.createUnreachableError();
        }
    }

    /**
     * Opens the session of an authenticated client.
     *
     * @param parameters the start-up packet's parameters, {@code user} among them
     * @throws SqlException if the database or a setting is invalid
     */
    public ClientSession openSession(
            Map<String, String> parameters,
            InetSocketAddress clientAddress,
            int processId,
            ResponseWriter writer,
            SessionActivity.Control control) {
        String databaseName = parameters.getOrDefault("database", Catalog.DATABASE_NAME);
        if (!databaseName.equals(Catalog.DATABASE_NAME)) {
            throw new SqlException(
                            SqlState.INVALID_CATALOG_NAME, "database \"%s\" does not exist".formatted(databaseName))
                    .withHint("The only database is \"%s\".".formatted(Catalog.DATABASE_NAME));
        }
        boolean isCurrent = engine.isCurrent();
        Role user = engine.getCatalog().getRole(parameters.getOrDefault("user", ""));
        SessionActivity activity = new SessionActivity(
                new SessionActivity.Identity(
                        processId,
                        user.oid(),
                        user.name(),
                        clientAddress.getAddress().getHostAddress(),
                        clientAddress.getPort()),
                control);
        SessionContext context = new SessionContext(engine, writer, activity, slowLog, outcomes);
        boolean isReplication = StartupOptions.isReplication(parameters);
        Map<String, String> settings = StartupOptions.extractSettings(parameters);
        if (isReplication) {
            settings.putIfAbsent("row_security", "off"); // The initial copy must not omit rows that the stream has.
        }
        context.initializeSettings(user, isCurrent, settings);
        if (isReplication) {
            engine.openSlots(context).checkPrivilege(engine.getCatalog());
        }
        engine.getSessions().register(activity, user.isSuperuser() ? -1 : user.getMaxSessionCount());
        return new ClientSession(context, statementCount, isReplication);
    }

    /** Returns whether the site has not caught up since its start, and the start-up parameters do not select stale reads. */
    public boolean awaitsFirstCatchUp(Map<String, String> parameters) {
        return !engine.hasCaughtUp()
                && !"stale".equals(StartupOptions.extractSettings(parameters).get("ordo.read_mode"));
    }

    public CancelForwarder getCancelForwarder() {
        return engine.getCancelForwarder();
    }

    public int getSiteId() {
        return engine.getSiteId();
    }

    /** Returns the number of statements that the sessions have executed. */
    public long getStatementCount() {
        return statementCount.sum();
    }
}
