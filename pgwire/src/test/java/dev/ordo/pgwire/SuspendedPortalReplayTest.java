package dev.ordo.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.sql.ExpectedFailure;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SuspendedPortalReplayTest extends ServerFixture {
    @ParameterizedTest
    @ValueSource(
            strings = {"WITH s AS (SELECT id FROM seats FOR UPDATE) SELECT id FROM s", "SELECT id FROM seats FOR UPDATE"
            })
    void lockingQueryWithRowsLeftIsReplayed(String query) throws IOException {
        client.queryRows("INSERT INTO seats VALUES (2, 0)");
        client.pipeline("BEGIN").parse("", query).bind("", "").execute("", 1).sync();
        client.queryRows("UPDATE seats SET sold = sold + 1 WHERE id = 1");
        otherClient.queryRows("UPDATE seats SET sold = sold + 1 WHERE id = 1");

        List<String> response = client.query("COMMIT");
        ExpectedFailure.assertStillFails("E:40001", () -> assertThat(response).startsWith("C:COMMIT"));
    }
}
