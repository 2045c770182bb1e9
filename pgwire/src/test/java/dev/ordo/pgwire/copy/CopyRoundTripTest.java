package dev.ordo.pgwire.copy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.pgwire.testkit.ServerFixture;
import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CopyRoundTripTest extends ServerFixture {
    @ParameterizedTest
    @ValueSource(strings = {"text", "csv"})
    void firstValueKeepsALeadingByteOrderMark(String format) throws IOException {
        client.queryRows("CREATE TABLE codes (code text)");
        String data = client.query("COPY (SELECT chr(65279) || 'A') TO STDOUT (FORMAT " + format + ")")
                .get(1)
                .substring("d:".length());
        client.add('Q', "COPY codes FROM STDIN (FORMAT " + format + ")")
                .copyData(data)
                .add('c')
                .readUntilReady();
        assertThat(client.queryRows("SELECT ascii(code), length(code) FROM codes"))
                .containsExactly("65279|2");
    }
}
