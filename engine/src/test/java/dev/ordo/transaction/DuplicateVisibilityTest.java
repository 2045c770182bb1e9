package dev.ordo.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Defaults;
import com.google.common.reflect.Reflection;
import dev.ordo.session.ClientSession;
import dev.ordo.session.ClientSessionFactory;
import dev.ordo.session.OutcomeListener;
import dev.ordo.session.ResponseWriter;
import dev.ordo.session.Suspension;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.transaction.activity.SessionActivity;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A client that is told that its request has committed sees that commit at all of its sites. */
class DuplicateVisibilityTest {
    private int lastProcessId;
    private final VirtualCluster cluster = new VirtualCluster(3);

    /** Runs text in a new session of the client "app" at the site, and returns the errors. */
    private List<SqlState> runQuery(int siteId, String text) {
        List<SqlState> errors = new ArrayList<>();
        ResponseWriter writer = Reflection.newProxy(ResponseWriter.class, (_, method, arguments) -> {
            if (method.getName().equals("writeError")) {
                errors.add(((SqlException) arguments[0]).state());
            }
            return Defaults.defaultValue(method.getReturnType());
        });
        try (ClientSession session = new ClientSessionFactory(cluster.getSite(siteId).engine, new OutcomeListener() {})
                .openSession(
                        Map.of("user", "ordo", "ordo.client_id", "app"),
                        new InetSocketAddress(InetAddress.getLoopbackAddress(), 1),
                        ++lastProcessId,
                        writer,
                        Reflection.newProxy(SessionActivity.Control.class, (_, _, _) -> null))) {
            session.query(text);
            while (session.getSuspension() != null) {
                if (session.getSuspension() instanceof Suspension.Completion(var future)) {
                    cluster.runUntil(future::isDone);
                }
                session.resume(true);
            }
        }
        return errors;
    }

    @Test
    void delaysRefusalOfFirstStatementUntilLaggingSiteCannotAnswer() {
        TestClient writer = cluster.connect(1, "app");
        TestClient reader = cluster.connect(3, "app");
        writer.run("CREATE TABLE orders (id int PRIMARY KEY)");
        reader.run("SELECT 1");
        writer.options = new TransactionOptions(ReadConsistency.SESSION, 0, "order-1", false);
        writer.execute("INSERT INTO orders VALUES (1)");
        cluster.getSite(3).isInboundBlocked = true;
        var _ = writer.startCommit(); // The client never gets this answer.
        cluster.settle();

        assertThat(runQuery(2, "SET ordo.request_id = 'order-1'; INSERT INTO orders VALUES (1)"))
                .containsExactly(SqlState.DUPLICATE_REQUEST);

        assertThat(cluster.getSite(3).engine.isCurrent()).isFalse();
        cluster.getSite(3).isInboundBlocked = false;
        assertThat(reader.run("SELECT id FROM orders")).containsExactly("1");
    }
}
