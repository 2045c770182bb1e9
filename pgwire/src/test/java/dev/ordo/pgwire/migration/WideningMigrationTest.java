package dev.ordo.pgwire.migration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.pgwire.testkit.ServerFixture;
import dev.ordo.sql.catalog.Table;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WideningMigrationTest extends ServerFixture {
    @Test
    void usingWithoutANewTypeRebuildsTheTable() throws IOException {
        int storageId = readStorageId();
        client.queryRows("ALTER TABLE seats ALTER id TYPE int USING id");

        assertThat(readStorageId()).isNotEqualTo(storageId);
    }

    private int readStorageId() {
        return server.engine
                .getEngine()
                .getCatalog()
                .getObjects(Table.class)
                .getFirst()
                .storageId();
    }

    @ParameterizedTest
    @CsvSource({"sold::bigint, C:COMMIT", "sold, C:COMMIT", "id::bigint, E:40001", "sold::smallint, E:40001"})
    void onlyAPlainCastCommitsBesideAWriter(String conversion, String expectedOutcome) throws IOException {
        client.queryRows("BEGIN; ALTER TABLE seats ALTER sold TYPE bigint USING " + conversion);
        otherClient.queryRows("UPDATE seats SET sold = 5");

        assertThat(client.query("COMMIT")).startsWith(expectedOutcome);
        assertThat(client.queryRows("SELECT sold FROM seats")).containsExactly("5");
    }
}
