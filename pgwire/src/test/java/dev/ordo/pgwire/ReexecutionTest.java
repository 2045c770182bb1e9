package dev.ordo.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReexecutionTest extends ServerFixture {
    @ParameterizedTest
    @CsvSource({"other, C:COMMIT", "notes, E:40001"})
    void catalogReaderSurvivesOnlyDdlThatKeepsItsResult(String tableName, String expected) throws IOException {
        client.queryRows("BEGIN; SELECT relname FROM pg_class WHERE relname = 'notes'; UPDATE seats SET sold = 1");
        otherClient.queryRows("CREATE TABLE %s (id int)".formatted(tableName));
        assertThat(client.query("COMMIT")).contains(expected);
    }

    @Test
    void keepsSequenceAndRandomValues() throws IOException {
        client.queryRows("CREATE TABLE notes (id serial, token uuid DEFAULT gen_random_uuid())");
        List<String> rows = client.queryRows(
                "BEGIN; SELECT FROM pg_class WHERE relname = ''; INSERT INTO notes DEFAULT VALUES RETURNING *");
        otherClient.queryRows("CREATE INDEX ON notes (token)");
        assertThat(client.queryRows("COMMIT; SELECT * FROM notes WHERE id = lastval()"))
                .isEqualTo(rows);
    }
}
