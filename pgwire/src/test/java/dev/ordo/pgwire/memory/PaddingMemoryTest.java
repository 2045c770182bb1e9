package dev.ordo.pgwire.memory;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.pgwire.testkit.ServerFixture;
import dev.ordo.sql.ExpectedFailure;
import java.io.IOException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A value of {@code char(n)} can be far larger than its input. */
class PaddingMemoryTest extends ServerFixture {
    @ParameterizedTest
    @CsvSource({
        "char(10000000), 1500, E:53200",
        "char(4096), 10000, E:53200",
        "char(10), 10000, D:10000",
        "varchar(4096), 10000, D:10000"
    })
    void planReservesThePaddingOfItsConstants(String typeName, int memberCount, String expectedResponse)
            throws IOException {
        server.engine.limitMemory(24 << 20);
        String members = "'a',".repeat(memberCount - 1) + "'a'";

        assertThat(client.query("SELECT cardinality(ARRAY[%s]::%s[])".formatted(members, typeName)))
                .contains(expectedResponse);
    }

    @Test
    void wideConstantMatchesAPartialIndex() throws IOException {
        client.queryRows(
                "CREATE TABLE codes (id int, code char(5000)); CREATE UNIQUE INDEX ON codes (id) WHERE code = 'a'");

        assertThat(client.query(
                        "INSERT INTO codes VALUES (1, 'a') ON CONFLICT (id) WHERE code = 'a'::char(5000) DO NOTHING"))
                .contains("C:INSERT 0 1");
    }

    @Test
    void batchOfWideConstantsMatchesAPartialIndex() throws IOException {
        client.queryRows(
                "CREATE TABLE codes (id int, code char(5000)); CREATE UNIQUE INDEX ON codes (id) WHERE code = 'a'::char(5000)");
        String rows = "(1, 'a'), ".repeat(299) + "(1, 'a')";

        assertThat(client.query(
                        "INSERT INTO codes VALUES %s ON CONFLICT (id) WHERE code = 'a' DO NOTHING".formatted(rows)))
                .contains("C:INSERT 0 1");
    }

    @Test
    void constructorReservesMembersThatCallARoutine() throws IOException {
        assertThat(queryPaddedCalls("SELECT cardinality(ARRAY[%s]) FROM notes")).contains("E:53200");
    }

    @Test
    void argumentsThatCallARoutineAreReserved() throws IOException {
        List<String> responses = queryPaddedCalls("SELECT num_nonnulls(%s) FROM notes");

        ExpectedFailure.assertStillFails("D:60", () -> assertThat(responses).contains("E:53200"));
    }

    /** Each statement retains 60 constants of 1 MB. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            "CREATE TABLE codes (code text CHECK (%s true)); INSERT INTO codes VALUES ('b')" | "code::bpchar <> 'a%d'::char(1000000) AND " | C:INSERT 0 1
            "DO $$ DECLARE code bpchar = 'b'; BEGIN %s END $$" | "PERFORM code <> 'a%d'::char(1000000);" | C:DO
            """)
    void constantsOfADefinitionOrARoutineAreReserved(String template, String partTemplate, String observedResponse)
            throws IOException {
        server.engine.limitMemory(24 << 20);
        String parts = IntStream.range(0, 60).mapToObj(partTemplate::formatted).collect(Collectors.joining());

        List<String> responses = client.query(template.formatted(parts));

        ExpectedFailure.assertStillFails(
                observedResponse, () -> assertThat(responses).contains("E:53200"));
    }

    /** The 60 distinct expressions take 60 MB together. */
    private List<String> queryPaddedCalls(String template) throws IOException {
        client.queryRows("""
                CREATE TABLE notes (id int); INSERT INTO notes VALUES (1);
                CREATE FUNCTION format_id(id int) RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN id; END'""");
        server.engine.limitMemory(24 << 20);
        return client.query(template.formatted(IntStream.range(0, 60)
                .mapToObj(index -> "format_id(id + %d)::char(1000000)".formatted(index))
                .collect(Collectors.joining(", "))));
    }
}
