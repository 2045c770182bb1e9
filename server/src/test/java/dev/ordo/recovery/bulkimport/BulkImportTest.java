package dev.ordo.recovery.bulkimport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.google.common.io.ByteSource;
import dev.ordo.sql.auth.ScramVerifier;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.type.DateOrder;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Bad input of an import. {@link dev.ordo.recovery.AdministrationTest} restores a good one. */
class BulkImportTest {
    private static final String SCHEMA = """
            CREATE TABLE trips (id integer PRIMARY KEY, seat_count integer CHECK (seat_count > 0));
            CREATE TABLE stops (trip_id integer REFERENCES trips);
            CREATE TABLE staff (id integer PRIMARY KEY, manager_id integer REFERENCES staff);
            """;

    @TempDir
    Path directory;

    @Test
    void namesTheLineOfABadValueOrAViolatedCheck() {
        assertThat(failImport(SCHEMA, "trips", "1\t5\n2\tmany\n").context()).contains("line 2", "seat_count");
        SqlException violation = failImport(SCHEMA, "trips", "1\t5\n2\t5\n3\t0\n");
        assertThat(violation.code()).isEqualTo("23514");
        assertThat(violation.context()).contains("line 3");
    }

    @ParameterizedTest
    @ValueSource(strings = {SCHEMA, "CREATE TABLE trips (id integer UNIQUE DEFERRABLE, seat_count integer)"})
    void findsADuplicateKeyInAnotherBatch(String schema) {
        String rows = IntStream.range(0, 600_000).mapToObj(id -> id + "\t1\n").collect(Collectors.joining());
        SqlException violation = failImport(schema, "trips", rows + "7\t1\n");
        assertThat(violation.code()).isEqualTo("23505");
        assertThat(violation.detail()).contains("(id)=(7)");
    }

    @Test
    void readsTheRowsOfASchemaThatNamesSiteFunctions() {
        String schema = SCHEMA + """
                CREATE TABLE audit (changed_by text DEFAULT session_user);
                CREATE VIEW tenant AS SELECT current_setting('app.tenant', true);
                """;
        assertThat(failImport(schema, "trips", "1\t0\n").code()).isEqualTo("23514");
    }

    @Test
    void readsTheDatesOfTheSchemaInTheGivenOrder() {
        var source =
                new BulkImport.Source("trips", "", ByteSource.wrap("2024-03-20\n".getBytes(StandardCharsets.UTF_8)));
        assertThatThrownBy(() -> BulkImport.createBackup(
                        directory.resolve("backup"),
                        ScramVerifier.create("password"),
                        "CREATE TABLE trips (day date CHECK (day > '03.04.2024'))",
                        DateOrder.DMY,
                        List.of(source),
                        _ -> {}))
                .hasMessageContaining("violates check constraint");
    }

    @Test
    void refusesARowAboveTheLimit() {
        SqlException error = failImport("CREATE TABLE notes (body text)", "notes", "a\n" + "x".repeat(5 << 20) + "\n");
        assertThat(error.code()).isEqualTo("54000");
        assertThat(error.context()).contains("line 2");
    }

    @ParameterizedTest
    @ValueSource(strings = {"numeric(12, 2)", "float8", "text", "char(5)"})
    void sequenceContinuesAfterTheValuesOfAnyType(String type) {
        String schema =
                "CREATE SEQUENCE numbers; CREATE TABLE invoices (number %s DEFAULT nextval('numbers') CHECK (number::numeric < 4), note text)"
                        .formatted(type);
        assertThatThrownBy(() -> BulkImport.createBackup(
                        directory.resolve("backup"),
                        ScramVerifier.create("password"),
                        schema,
                        List.of(createSource("invoices", "3\ta\n"), createSource("invoices (note)", "b\n")),
                        _ -> {}))
                .isInstanceOfSatisfying(
                        SqlException.class, error -> assertThat(error.detail()).contains("(4"));
    }

    @Test
    void namesASequenceThatItCannotAdvance() throws IOException {
        List<String> lines = new ArrayList<>();
        BulkImport.createBackup(
                directory.resolve("backup"),
                ScramVerifier.create("password"),
                "CREATE SEQUENCE numbers; CREATE TABLE tickets (code text DEFAULT 'T-' || nextval('numbers'))",
                List.of(createSource("tickets", "T-1\n")),
                lines::add);
        assertThat(lines).anyMatch(line -> line.startsWith("Call setval for the sequence numbers"));
    }

    private static BulkImport.Source createSource(String target, String data) {
        return new BulkImport.Source(target, "", ByteSource.wrap(data.getBytes(StandardCharsets.UTF_8)));
    }

    @Test
    void checksForeignKeys() {
        assertThat(failImport(SCHEMA, "stops", "1\n").code()).isEqualTo("23503");
        assertThat(failImport(SCHEMA, "staff", "1\t2\n2\t3\n").detail()).contains("(manager_id)=(3)");
    }

    @Test
    void refusesAnUnknownTableAndRowsInTheSchema() {
        assertThat(failImport(SCHEMA, "missing", "").code()).isEqualTo("42P01");
        assertThat(failImport(SCHEMA + "INSERT INTO trips VALUES (1, 1);", "trips", "")
                        .code())
                .isEqualTo("0A000");
    }

    @Test
    void namesWhatItCannotReadInADump() {
        assertThat(failImport("SET client_encoding = 'LATIN1';", "trips", "").hint())
                .contains("--encoding=UTF8");
        assertThat(failImport("\\restrict k1\r\n\r\nCREATE DOMAIN d AS int;", "trips", "")
                        .context())
                .isEqualTo("schema, line 3");
    }

    private SqlException failImport(String schema, String table, String data) {
        Path backup = directory.resolve("backup");
        var source = createSource(table, data);
        SqlException failure = catchThrowableOfType(
                SqlException.class,
                () -> BulkImport.createBackup(
                        backup, ScramVerifier.create("password"), schema, List.of(source), _ -> {}));
        assertThat(backup).doesNotExist();
        return failure;
    }
}
