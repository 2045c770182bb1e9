package dev.ordo.pgwire.settings;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.pgwire.testkit.ServerFixture;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** After a block changes {@code application_name}, none of its reads lacks a commit of that client. */
class ApplicationNameChangeTest extends ServerFixture {
    private static final String SELL_AS_ALICE =
            "SET application_name = 'alice'; UPDATE seats SET sold = 1 WHERE id = 1";

    @ParameterizedTest
    @ValueSource(strings = {"BEGIN", "BEGIN READ ONLY"})
    void outdatedRowIsNotReturned(String start) throws IOException {
        client.queryRows(start + "; SELECT sum(sold) FROM seats");
        otherClient.queryRows(SELL_AS_ALICE);
        assertThat(client.query("SET LOCAL application_name = 'alice'; SELECT sold FROM seats WHERE id = 1"))
                .contains("E:40001");
    }

    @Test
    void unchangedRowIsReturned() throws IOException {
        client.queryRows("INSERT INTO seats VALUES (2, 5)");
        client.queryRows("BEGIN; SELECT sum(sold) FROM seats");
        otherClient.queryRows(SELL_AS_ALICE);
        assertThat(client.queryRows(
                        "SET LOCAL application_name = 'alice'; SELECT sold FROM seats WHERE id = 2; COMMIT"))
                .containsExactly("5");
    }

    @Test
    void snapshotAdvancesAfterManyUnchangedReads() throws IOException {
        client.queryRows("CREATE TABLE fares AS SELECT generate_series(1, 5000) AS id");
        client.queryRows("BEGIN; SELECT count(*) FROM fares");
        otherClient.queryRows(SELL_AS_ALICE);
        assertThat(client.queryRows("SET LOCAL application_name = 'alice'; SELECT sold FROM seats WHERE id = 1"))
                .containsExactly("1");
    }
}
