package dev.ordo.transaction;

import static dev.ordo.transaction.TestClient.readRows;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.sql.ExpectedFailure;
import java.util.List;
import org.junit.jupiter.api.Test;

class OpenTransactionBugsTest {
    private static final String NEXTVAL_QUERY = "SELECT nextval('tickets')";

    private final TestClient client = new VirtualCluster(1).connect(1);

    @Test
    void rollbackOfSetvalKeepsLaterNextvalCalls() {
        client.run("CREATE SEQUENCE tickets START 101");
        client.execute("SELECT setval('tickets', 100)");
        assertThat(readRows(client.execute(NEXTVAL_QUERY))).containsExactly("101");
        client.rollback();

        List<String> values = client.run(NEXTVAL_QUERY);
        ExpectedFailure.assertStillFails("[\"101\"]", () -> assertThat(values).containsExactly("102"));
    }

    @Test
    void maxValueMayBeBelowUnusedReservedValues() {
        client.run("CREATE SEQUENCE tickets");
        assertThat(client.run(NEXTVAL_QUERY)).containsExactly("1");

        ExpectedFailure.assertStillFails(
                "must be between MINVALUE (1) and MAXVALUE (10)",
                () -> client.run("ALTER SEQUENCE tickets MAXVALUE 10"));
    }
}
