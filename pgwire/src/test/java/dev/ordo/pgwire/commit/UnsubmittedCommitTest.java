package dev.ordo.pgwire.commit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.pgwire.testkit.ServerFixture;
import dev.ordo.storage.SnapshotExpiredException;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A COMMIT that fails before its submission has a definite error. */
class UnsubmittedCommitTest extends ServerFixture {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "INSERT INTO seats VALUES (2, pg_backend_pid())",
                "CREATE TABLE created (id int)",
                "INSERT INTO seats SELECT generate_series(100, 12000), 0"
            })
    void expiredSnapshotIsASerializationFailure(String statement) throws IOException {
        assertThat(commitOnFailingSnapshot(statement, new SnapshotExpiredException(1)))
                .containsExactly("E:40001", "Z:I");
        assertThat(client.queryRows("SELECT count(*) FROM seats")).containsExactly("1");
    }

    @Test
    void internalErrorIsNotAnUnknownOutcome() throws IOException {
        assertThat(commitOnFailingSnapshot("CREATE TABLE created (id int)", new IllegalStateException("injected")))
                .containsExactly("E:XX000", "Z:I");
    }

    private List<String> commitOnFailingSnapshot(String statement, RuntimeException failure) throws IOException {
        server.engine.trackSnapshots();
        client.queryRows("BEGIN; " + statement);
        server.engine.failTrackedSnapshots(failure);
        return client.query("COMMIT");
    }
}
