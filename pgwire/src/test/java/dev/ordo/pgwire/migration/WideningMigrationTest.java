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
    @CsvSource({"sold::bigint, false", "sold, false", "sold + 0, true", "sold::smallint, true"})
    void onlyAPlainCastAvoidsARewrite(String conversion, boolean rewrites) throws IOException {
        int storageId = readStorageId();
        client.queryRows("BEGIN; ALTER TABLE seats ALTER sold TYPE bigint USING " + conversion);
        otherClient.queryRows("UPDATE seats SET sold = 5");

        assertThat(client.query("COMMIT")).startsWith("C:COMMIT");
        assertThat(readStorageId() != storageId).isEqualTo(rewrites);
        assertThat(client.queryRows("SELECT sold FROM seats")).containsExactly("5");
    }
}
