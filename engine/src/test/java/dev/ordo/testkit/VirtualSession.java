package dev.ordo.testkit;

import com.google.common.base.Defaults;
import com.google.common.reflect.Reflection;
import dev.ordo.coordinator.commit.Futures;
import dev.ordo.session.ClientSession;
import dev.ordo.session.ClientSessionFactory;
import dev.ordo.session.output.ResponseWriter;
import dev.ordo.session.output.Suspension;
import dev.ordo.session.tracking.OutcomeListener;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.transaction.activity.SessionActivity;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/** A {@link ClientSession} at a site of a {@link VirtualCluster}, which runs its queries. It keeps only their errors. */
public final class VirtualSession implements AutoCloseable {
    private static final AtomicInteger LAST_PROCESS_ID = new AtomicInteger();

    private final VirtualCluster cluster;
    private final ClientSession session;
    private final List<SqlState> errors = new ArrayList<>();

    public VirtualSession(VirtualCluster cluster, int siteId, String clientId) {
        this.cluster = cluster;
        ResponseWriter writer = Reflection.newProxy(ResponseWriter.class, (_, method, arguments) -> {
            if (method.getName().equals("writeError")) {
                errors.add(((SqlException) arguments[0]).state());
            }
            return Defaults.defaultValue(method.getReturnType());
        });
        session = new ClientSessionFactory(cluster.getSite(siteId).engine, new OutcomeListener() {})
                .openSession(
                        Map.of("user", "ordo", "ordo.client_id", clientId),
                        new InetSocketAddress(InetAddress.getLoopbackAddress(), 1),
                        LAST_PROCESS_ID.incrementAndGet(),
                        writer,
                        Reflection.newProxy(SessionActivity.Control.class, (_, _, _) -> null));
    }

    /** Sends a Query message. The future yields its errors. */
    public CompletableFuture<List<SqlState>> startQuery(String text) {
        CompletableFuture<List<SqlState>> result = new CompletableFuture<>();
        errors.clear();
        session.query(text);
        continueQuery(result);
        return result;
    }

    private void continueQuery(CompletableFuture<List<SqlState>> result) {
        Suspension suspension = session.getSuspension();
        if (suspension == null) {
            result.complete(List.copyOf(errors));
            return;
        }
        CompletableFuture<?> wait = suspension instanceof Suspension.Completion(var future) ? future : Futures.DONE;
        var _ = wait.whenComplete((_, _) -> cluster.schedule(0, () -> {
            session.resume(true);
            continueQuery(result);
        }));
    }

    public void cancelQuery() {
        session.cancel();
    }

    @Override
    public void close() {
        session.close();
    }
}
