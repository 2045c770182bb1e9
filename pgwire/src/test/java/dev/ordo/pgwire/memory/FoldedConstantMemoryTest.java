package dev.ordo.pgwire.memory;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.pgwire.testkit.ServerFixture;
import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A plan retains its folded casts, which can be far larger than their text. */
class FoldedConstantMemoryTest extends ServerFixture {
    @ParameterizedTest
    @CsvSource({"char(4096), E:53200", "char(10), D:10000", "varchar(4096), D:10000"})
    void planReservesThePaddingOfItsConstants(String typeName, String expectedResponse) throws IOException {
        server.engine.limitMemory(24 << 20);
        String members = "'a',".repeat(9999) + "'a'";

        assertThat(client.query("SELECT cardinality(ARRAY[%s]::%s[])".formatted(members, typeName)))
                .contains(expectedResponse);
    }
}
