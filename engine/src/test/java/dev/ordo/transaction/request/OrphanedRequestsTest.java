package dev.ordo.transaction.request;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.statemachine.message.Message;
import dev.ordo.statemachine.request.RequestTable;
import dev.ordo.testkit.TestClient;
import dev.ordo.testkit.VirtualCluster;
import dev.ordo.transaction.client.ReadConsistency;
import dev.ordo.transaction.client.TransactionOptions;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The ids under a name that an earlier release has taken from its role, without recording that. */
class OrphanedRequestsTest {
    private final VirtualCluster cluster = new VirtualCluster(1, 4);
    private final TestClient client = cluster.connect(1);

    @BeforeEach
    void commitUnderOrphanedNames() {
        for (String name : List.of("old_admin", "old_shop")) {
            cluster.apply(new Message.Commit(1, 0, RequestTable.createRequestKey(name, name + "-1"), List.of(), 0, 0));
        }
        cluster.finalizeUpgrade();
        client.run("CREATE TABLE orders (id int)");
    }

    private void insertOrder(String requestId) {
        client.options = new TransactionOptions(ReadConsistency.SESSION, 0, requestId, false);
        client.run("INSERT INTO orders VALUES (1)");
    }

    @Test
    void roleThatMayHaveHadTheNameCannotCommitTheIdAgain() {
        client.run("ALTER ROLE ordo PASSWORD 'changed'");

        assertThat(TestClient.catchError(() -> insertOrder("old_shop-1")).code())
                .isEqualTo("OD003");
        insertOrder("old_shop-2");
        assertThat(client.run("SELECT count(*) FROM orders")).containsExactly("1");
    }

    @Test
    void unchangedRoleHasItsOwnIds() {
        insertOrder("old_shop-1");

        assertThat(client.run("SELECT count(*) FROM orders")).containsExactly("1");
    }

    @Test
    void administratorResolvesTheId() {
        assertThat(client.resolveRequest("old_shop-1")).isTrue();
        assertThat(client.resolveRequest("old_admin-1")).isTrue();
        assertThat(client.resolveRequest("old_shop-2")).isFalse();
    }
}
