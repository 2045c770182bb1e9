package dev.ordo.coordinator.commit;

import static dev.ordo.testkit.TestClient.catchError;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.sql.error.SqlException;
import dev.ordo.testkit.TestClient;
import dev.ordo.testkit.VirtualCluster;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** The wait of DDL for a block of ids, which the clients of the database simulation replace with a retry. */
class CatalogIdBlocksTest {
    @Test
    void statementIsAnsweredWithinTheBoundIfItsReservationIsNotOrdered() {
        VirtualCluster cluster = new VirtualCluster(3);
        TestClient client = cluster.connect(2);
        cluster.getSite(2).isOutboundBlocked = true;
        long startNanos = cluster.getNanoTime();

        SqlException error = catchError(() -> {
            for (int index = 0; index < 1000; index++) {
                client.execute("CREATE TABLE notes_%d (id int PRIMARY KEY)".formatted(index));
            }
        });

        assertThat(error.code()).isEqualTo("25006");
        assertThat(Duration.ofNanos(cluster.getNanoTime() - startNanos))
                .isPositive()
                .isLessThanOrEqualTo(Duration.ofSeconds(3));
    }
}
