package dev.ordo.pgwire.commit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.pgwire.testkit.ServerFixture;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReadOnlySavepointTest extends ServerFixture {
    private void beginWithReadOnlyQuery(String query) throws IOException {
        client.queryRows("BEGIN; SAVEPOINT s; SET TRANSACTION READ ONLY; " + query + "; ROLLBACK TO s");
    }

    @Test
    void certifiesTheReadsAfterTheSavepoint() throws IOException {
        beginWithReadOnlyQuery("SELECT 1");
        client.queryRows("INSERT INTO seats VALUES (2, 1)");
        otherClient.queryRows("INSERT INTO seats VALUES (2, 2)");

        assertThat(client.query("COMMIT")).contains("E:40001");
        assertThat(client.queryRows("SELECT sold FROM seats WHERE id = 2")).containsExactly("2");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 6000})
    void certifiesTheReadsInsideTheSavepoint(int readCount) throws IOException {
        beginWithReadOnlyQuery(
                "SELECT sum((SELECT sold FROM seats WHERE id = i)) FROM generate_series(1, %d) i".formatted(readCount));
        client.queryRows("INSERT INTO seats VALUES (-1, 0)");
        otherClient.queryRows("UPDATE seats SET sold = 5");

        assertThat(client.query("COMMIT")).contains("E:40001");
    }
}
