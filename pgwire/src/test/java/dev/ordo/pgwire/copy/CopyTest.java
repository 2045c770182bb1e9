package dev.ordo.pgwire.copy;

import static dev.ordo.sql.ExpectedFailure.assertStillFails;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.ordo.pgwire.testkit.ServerFixture;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.StringReader;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;

class CopyTest extends ServerFixture {
    @BeforeEach
    void createTable() throws IOException {
        client.queryRows("CREATE TABLE notes (id int PRIMARY KEY, body text)");
    }

    /** Sends the data one byte a message, so that every boundary is tested. */
    private List<String> copyIn(String options, byte[] data) throws IOException {
        client.add('Q', "COPY notes FROM STDIN " + options).readUntil("G");
        for (byte next : data) {
            client.add('d', (Object) new byte[] {next});
        }
        return client.add('c').readUntilReady();
    }

    private List<String> copyIn(String options, String data) throws IOException {
        return copyIn(options, data.getBytes(UTF_8));
    }

    private List<String> readNotes() throws IOException {
        return client.queryRows("SELECT * FROM notes ORDER BY id");
    }

    @Test
    void readsTextEscapes() throws IOException {
        assertThat(copyIn("", "1\ta\\tb\\\\\\x41\\101\\\nc\n2\t\\N\n3\t\\\\N\n4\t\n\\.\n"))
                .containsExactly("C:COPY 4", "Z:I");
        assertThat(readNotes()).containsExactly("1|a\tb\\AA\nc", "2|NULL", "3|\\N", "4|");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "id,body\n1,\"a,\"\"é\"\"\nb\"\n2,\n3,\"\"\n",
                "\ufeffid,body\r\n1,\"a,\"\"é\"\"\nb\"\r\n  \r\n2,\r\n3,\"\"\r\n\r\n",
                "\nid,body\r1,\"a,\"\"é\"\"\nb\"\r2,\r\"3\",\"\""
            })
    void readsCsvHoweverItIsSaved(String data) throws IOException {
        assertThat(copyIn("(FORMAT csv, HEADER match)", data)).containsExactly("C:COPY 3", "Z:I");
        assertThat(readNotes()).containsExactly("1|a,\"é\"\nb", "2|NULL", "3|");
    }

    @Test
    void refusesAReorderedHeaderInAnotherSpelling() throws IOException {
        assertThat(copyIn("CSV HEADER", "Body, ID\n1,2\n")).startsWith("E:22P04");
        assertThat(copyIn("CSV HEADER", "ID, Body\n1,2\n")).startsWith("C:COPY 1");
    }

    @Test
    void appliesCsvOptions() throws IOException {
        copyIn(
                "(FORMAT csv, DELIMITER ';', QUOTE '''', ESCAPE '\\', NULL 'x', FORCE_NULL (body), ENCODING 'latin1')",
                "1;'é;\\''\n2;'x'\n".getBytes(ISO_8859_1));
        copyIn("CSV FORCE NOT NULL body", "3,\n");
        assertThat(readNotes()).containsExactly("1|é;'", "2|NULL", "3|");
    }

    @Test
    void errorNamesLineColumnAndValueAndNothingIsLoaded() throws IOException {
        assertThat(copyIn("CSV", "1,\"a\nb\"\n\nx2,c\n")).containsExactly("E:22P02", "Z:I");
        assertThat(client.lastReport).containsEntry('W', "COPY notes, line 4, column id: \"x2\"");
        assertThat(copyIn("CSV", "1,a\n1,b\n")).containsExactly("E:23505", "Z:I");
        assertThat(client.lastReport).containsEntry('W', "COPY notes, line 2");
        assertThat(readNotes()).isEmpty();
    }

    @Test
    void errorNamesTheCauseOfAMisreadFile() throws IOException {
        assertThat(copyIn("CSV", "1;a\n")).startsWith("E:22P04");
        assertThat(client.lastReport.get('H')).contains("DELIMITER ';'");
        assertThat(copyIn("CSV", "1,a\n".getBytes(UTF_16))).startsWith("E:22P04");
        assertThat(client.lastReport.get('M')).contains("UTF-16");
        assertThat(copyIn("CSV", "1,é\n".getBytes(ISO_8859_1))).startsWith("E:22021");
        assertThat(client.lastReport.get('H')).contains("ENCODING");
        assertThat(copyIn("CSV", "1,\"a\n2,b\n")).startsWith("E:22P04");
        assertThat(copyIn("CSV HEADER", "body,id\n1,2\n")).startsWith("E:22P04");
        assertThat(client.lastReport.get('M')).contains("header line");
        assertThat(copyIn("CSV HEADER", "\n1,a\n")).startsWith("E:22P04");
        assertThat(copyIn("CSV", "1,a,b\n")).startsWith("E:22P04");
        assertThat(copyIn("CSV", "1,a\n\\.\n2,b\n")).startsWith("E:22P04");
        assertThat(copyIn("BINARY", "1,a\n")).startsWith("E:22P04");
    }

    @Test
    void copyFailAbortsAndLaterStatementsOfTheQueryRunAfterCopyDone() throws IOException {
        client.add('Q', "COPY notes FROM STDIN").readUntil("G");
        assertThat(client.copyData("1\ta\n").add('f', "no file").readUntilReady())
                .containsExactly("E:57014", "Z:I");
        client.add('Q', "COPY notes (id) FROM STDIN; TABLE notes").readUntil("G");
        assertThat(client.copyData("2\n").add('c').readUntilReady())
                .containsExactly("C:COPY 1", "T:id|body", "D:2|NULL", "C:SELECT 1", "Z:I");
    }

    @Test
    void worksInTheExtendedProtocol() throws IOException {
        assertThat(client.pipeline("COPY notes FROM STDIN").add('S').readUntil("G"))
                .containsExactly("1", "2", "G");
        assertThat(client.copyData("1\ta\n").add('c').sync()).containsExactly("C:COPY 1", "Z:I");
        assertThat(client.pipeline("COPY (SELECT body, id FROM notes) TO STDOUT (FORMAT csv, HEADER, FORCE_QUOTE *)")
                        .sync())
                .containsExactly("1", "2", "H", "d:body,id\n", "d:\"a\",\"1\"\n", "c", "C:COPY 1", "Z:I");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"(FORMAT text)", "(FORMAT csv, HEADER)", "(FORMAT binary)", "(DELIMITER ',', ENCODING 'win1252')"
            })
    void outputLoadsBackUnchanged(String options) throws IOException, SQLException {
        client.queryRows("INSERT INTO notes VALUES (1, NULL), (2, ''), (3, E'\\\\N'), (4, E'a,\"€\"\\r\\n\\t\\\\.')");
        client.queryRows("INSERT INTO notes SELECT n, 'row ' || n FROM generate_series(5, 30000) n");
        List<String> expectedRows = readNotes();
        try (Connection connection = server.connectJdbc("")) {
            CopyManager copy = connection.unwrap(PGConnection.class).getCopyAPI();
            ByteArrayOutputStream data = new ByteArrayOutputStream();
            assertThat(copy.copyOut("COPY notes TO STDOUT " + options, data)).isEqualTo(30_000);
            client.queryRows("TRUNCATE notes");
            assertThat(copy.copyIn("COPY notes FROM STDIN " + options, new ByteArrayInputStream(data.toByteArray())))
                    .isEqualTo(30_000);
        }
        assertThat(readNotes()).isEqualTo(expectedRows);
    }

    /** PgBouncer gives a server connection the value that was reported to each client. */
    @Test
    void restoringTheReportedDateStyleChoosesNoOrder() throws Exception {
        client.queryRows("ALTER TABLE notes ALTER body TYPE date USING NULL");
        try (Connection connection = server.connectJdbc("")) {
            String reportedStyle = connection.unwrap(PGConnection.class).getParameterStatus("DateStyle");
            client.query("SET DateStyle = 'ISO, DMY'; SET DateStyle = '%s'".formatted(reportedStyle));
        }
        List<String> responses = copyIn("CSV", "1,04.03.2024\n");

        assertThat(responses).as("ambiguous date").contains("E:22007");
        assertThat(client.queryRows("SHOW DateStyle")).containsExactly("ISO, MDY");
    }

    /** PgBouncer sets the start-up value of pgjdbc, which has no order, after another client has used the server connection. */
    @Test
    void styleWithoutOrderEndsAnExplicitMonthFirstOrder() throws Exception {
        client.queryRows("ALTER TABLE notes ALTER body TYPE date USING NULL");
        try (Connection connection = server.connectJdbc("");
                Statement statement = connection.createStatement()) {
            statement.execute("SET DateStyle = 'ISO, MDY'; SET DateStyle = 'ISO'");
            CopyManager copies = connection.unwrap(PGConnection.class).getCopyAPI();

            assertThatThrownBy(() -> copies.copyIn("COPY notes FROM STDIN CSV", new StringReader("1,04.03.2024\n")))
                    .hasMessageContaining("ambiguous");
        }
    }

    /** The statements are those of PgBouncer for a client with DMY, and then for a pgjdbc client. */
    @Test
    void restoringAStyleWithoutOrderEndsADayFirstOrder() throws Exception {
        client.queryRows("ALTER TABLE notes ALTER body TYPE date USING NULL");
        try (Connection connection = server.connectJdbc("");
                Statement statement = connection.createStatement()) {
            statement.execute("SET DateStyle='ISO, DMY'; SET DateStyle='ISO'");
            CopyManager copies = connection.unwrap(PGConnection.class).getCopyAPI();
            Throwable error = catchThrowable(
                    () -> copies.copyIn("COPY notes FROM STDIN CSV", new StringReader("1,04.03.2024\n")));
            List<String> notes = readNotes();

            assertStillFails("1|2024-03-04", () -> {
                assertThat(notes).isEmpty();
                assertThat(error).hasMessageContaining("ambiguous");
            });
        }
    }

    /** PgBouncer sends no SET if the two values differ only in their case. */
    @Test
    void explicitOrderIsReportedDifferentlyFromTheDefault() throws Exception {
        try (Connection connection = server.connectJdbc("");
                Statement statement = connection.createStatement()) {
            String defaultStyle = connection.unwrap(PGConnection.class).getParameterStatus("DateStyle");
            statement.execute("SET DateStyle = 'ISO, MDY'");

            assertThat(connection.unwrap(PGConnection.class).getParameterStatus("DateStyle"))
                    .isEqualTo("ISO, MDY")
                    .isNotEqualToIgnoringCase(defaultStyle)
                    .isEqualToNormalizingWhitespace(defaultStyle);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"04.03.2024", "04/03/2024", "4-3-24 10:00"})
    void ambiguousDateNeedsAnExplicitOrder(String text) throws IOException {
        client.queryRows("ALTER TABLE notes ALTER body TYPE date USING NULL; SET DateStyle = ISO");
        assertThat(copyIn("CSV", "1," + text + "\n")).containsExactly("E:22007", "Z:I");
        assertThat(client.lastReport.get('M')).contains(text);
        client.query("SET DateStyle = 'ISO, DMY'; SET DateStyle = ISO");
        copyIn("CSV", "1," + text + "\n");
        client.query("SET DateStyle = MDY");
        copyIn("CSV", "2," + text + "\n");
        client.query("RESET DateStyle");
        copyIn("CSV", "3,03/25/2024\n4,2024-03-04\n5,4 Mar 2024\n6,4/4/2024\n");
        assertThat(readNotes())
                .containsExactly(
                        "1|2024-03-04", "2|2024-04-03", "3|2024-03-25", "4|2024-03-04", "5|2024-03-04", "6|2024-04-04");
    }

    @Test
    void outputOmitsGeneratedColumnsAndRefusesViews() throws IOException {
        client.queryRows("INSERT INTO notes VALUES (1, 'a'); CREATE VIEW ids AS SELECT id FROM notes");
        List<String> expected = client.query("COPY notes TO STDOUT");
        client.queryRows("ALTER TABLE notes ADD twice int GENERATED ALWAYS AS (id * 2) STORED");
        assertThat(client.query("COPY notes TO STDOUT")).isEqualTo(expected).contains("C:COPY 1");
        assertThat(client.query("COPY notes (twice) TO STDOUT")).startsWith("E:42P10");
        assertThat(client.query("COPY ids TO STDOUT")).startsWith("E:42809");
        assertThat(client.query("DO $$ BEGIN EXECUTE 'COPY notes (id) TO STDOUT'; END $$"))
                .startsWith("E:0A000");
    }
}
