package dev.ordo.pgwire.settings;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ordo.pgwire.testkit.ServerFixture;
import dev.ordo.sql.ExpectedFailure;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Results that depend on the state of the session. */
class SessionValuesTest extends ServerFixture {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            3   | 0.1::float8 + 0.2        | 0.30000000000000004
            0   | 0.1::float8 + 0.2        | 0.3
            0   | ARRAY[431.7726::real]    | {431.773}
            -12 | 1234::float8             | 1.23e+03
            -15 | 0.00026::real            | 0.0003
            """)
    void extraFloatDigitsRoundsResults(int digitCount, String expression, String expected) throws IOException {
        client.queryRows("SET extra_float_digits = " + digitCount);
        assertThat(client.queryRows("SELECT " + expression)).containsExactly(expected);
    }

    @Test
    void extraFloatDigitsRoundsACastToText() throws IOException {
        client.queryRows("SET extra_float_digits = 0");
        List<String> rows = client.queryRows("SELECT (0.1::float8 + 0.2)::text");
        ExpectedFailure.assertStillFails(
                "0.30000000000000004", () -> assertThat(rows).containsExactly("0.3"));
    }

    @Test
    void lastvalOfADroppedSequenceIsUndefined() throws IOException {
        client.queryRows("CREATE SEQUENCE tickets; SELECT nextval('tickets')");
        client.queryRows("DROP SEQUENCE tickets");
        assertThatThrownBy(() -> client.queryRows("SELECT lastval()")).hasMessageContaining("55000");
    }
}
