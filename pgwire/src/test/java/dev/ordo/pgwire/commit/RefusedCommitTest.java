package dev.ordo.pgwire.commit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.reflect.Reflection;
import dev.ordo.pgwire.MessageWriter;
import dev.ordo.pgwire.testkit.ServerFixture;
import dev.ordo.session.ClientSession;
import dev.ordo.session.ClientSessionFactory;
import dev.ordo.session.output.Suspension;
import dev.ordo.session.tracking.OutcomeListener;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.transaction.activity.SessionActivity;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import org.junit.jupiter.api.Test;

class RefusedCommitTest extends ServerFixture {
    @Test
    void commitThatGetsNoWorkerEndsItsBlock() {
        try (ClientSession session = new ClientSessionFactory(server.engine.getEngine(), new OutcomeListener() {})
                .openSession(
                        Map.of("user", "ordo"),
                        server.server.getAddress(),
                        1,
                        new MessageWriter(new LongAdder()),
                        Reflection.newProxy(SessionActivity.Control.class, (_, _, _) -> null))) {
            session.query("BEGIN; INSERT INTO seats SELECT generate_series(2, 20000), 0");
            await().until(() -> {
                session.resume(true);
                return session.getSuspension() == null;
            });
            session.query("COMMIT");
            assertThat(session.getSuspension()).isEqualTo(Suspension.WORKER);
            assertThat(session.isRefusable()).isTrue();

            session.refuseOperation(new SqlException(SqlState.INSUFFICIENT_RESOURCES, "no worker is free"));

            assertThat(session.isIdle()).isTrue();
        }
    }
}
