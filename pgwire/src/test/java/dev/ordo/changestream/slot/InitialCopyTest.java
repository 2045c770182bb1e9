package dev.ordo.changestream.slot;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.pgwire.testkit.ServerFixture;
import dev.ordo.pgwire.testkit.WireClient;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The stream ignores policies, so the copy that precedes it must not omit rows silently. */
class InitialCopyTest extends ServerFixture {
    @Test
    void copyUnderAPolicyIsRefused() throws IOException {
        client.queryRows("""
                ALTER TABLE seats ENABLE ROW LEVEL SECURITY; CREATE POLICY sold_seats ON seats USING (sold > 0);
                CREATE USER warehouse REPLICATION PASSWORD 'secret'; GRANT SELECT ON seats TO warehouse""");
        try (WireClient subscriber = server.openSocket()) {
            subscriber.logIn("warehouse", "secret", Map.of("replication", "database"));
            assertThat(subscriber.query("COPY seats TO STDOUT")).contains("E:42501");

            client.queryRows("ALTER ROLE warehouse BYPASSRLS");
            assertThat(subscriber.query("COPY seats TO STDOUT")).contains("C:COPY 1");
        }
    }
}
