package dev.ordo.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.pgwire.testkit.ServerFixture;
import dev.ordo.pgwire.testkit.WireClient;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConcurrentLoginTest extends ServerFixture {
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '"',
            value = {
                "DROP USER shop; CREATE USER shop SUPERUSER PASSWORD 'new' | E:28P01",
                "ALTER USER shop PASSWORD 'new' | E:28P01",
                "CREATE USER other PASSWORD 'new' | Z:I"
            })
    void passwordMustStillBeValidWhenTheExchangeEnds(String change, String expectedMessage) throws IOException {
        client.queryRows("CREATE USER shop PASSWORD 'old'");
        try (WireClient user = server.openSocket()) {
            user.addStartupPacket(WireClient.PROTOCOL_3_0, "shop", Map.of()).readUntil("R:10");
            client.queryRows(change);

            assertThat(user.authenticate("old")).contains(expectedMessage);
        }
    }
}
