package dev.ordo.changestream.pgoutput;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ascii;
import dev.ordo.memory.MemoryAccount;
import dev.ordo.pgwire.testkit.ServerFixture;
import dev.ordo.pgwire.testkit.TestServer;
import dev.ordo.pgwire.testkit.WireClient;
import dev.ordo.sql.ExpectedFailure;
import dev.ordo.sql.codec.ByteReader;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a consumer of the change stream receives. */
@Timeout(120)
class ChangeSenderTest extends ServerFixture {
    /** The type, two positions and a time precede the content of an XLogData. */
    private static final int HEADER_BYTES = 25;

    private static final String NAME_SWAP =
            "ALTER TABLE seats RENAME TO old; ALTER TABLE staging RENAME TO seats; ALTER TABLE old RENAME TO staging";

    private WireClient consumer;

    /** The table names of the Relation messages that have been read. */
    private final List<String> relationNames = new ArrayList<>();

    @BeforeEach
    void createSlot() throws IOException {
        client.queryRows("CREATE PUBLICATION sales FOR ALL TABLES");
        client.queryRows("SELECT pg_create_logical_replication_slot('slot', 'pgoutput')");
        consumer = server.openSocket();
        consumer.logIn("ordo", TestServer.PASSWORD, Map.of("replication", "database"));
    }

    @AfterEach
    void closeConsumer() throws IOException {
        consumer.close();
    }

    @Test
    void sendsTheChangesFromBeforeARename() throws IOException {
        runTransactions(
                "INSERT INTO seats VALUES (2, 0)",
                "ALTER PUBLICATION sales RENAME TO second; INSERT INTO seats VALUES (3, 0)",
                "INSERT INTO seats VALUES (4, 0)",
                "ALTER PUBLICATION second RENAME TO third",
                "INSERT INTO seats VALUES (5, 0)");
        startStream("third");
        for (int id = 2; id <= 5; id++) {
            assertThat(readTransaction()).containsExactly("I " + id + " 0");
        }
    }

    @Test
    void reservesMemoryForTheTextOfARow() throws IOException {
        runTransactions(
                "CREATE TABLE readings (id int PRIMARY KEY, speeds numeric[])",
                "INSERT INTO readings SELECT 1, array_agg(1e-16000) FROM generate_series(1, 300)");
        MemoryAccount otherUse = server.engine.getEngine().openMemoryAccount();
        otherUse.resize(Runtime.getRuntime().maxMemory() / 2 - (16 << 20));
        startStream("sales");
        assertThat(readTransaction()).containsExactly("E:53200");
        consumer.readUntilReady();

        otherUse.resize(0);
        startStream("sales");
        assertThat(readTransaction()).singleElement().asString().startsWith("I 1 {0.000");
    }

    @Test
    void rewriteRepeatsNoRowWithoutATruncation() throws IOException {
        runTransactions(
                "ALTER PUBLICATION sales SET (publish = 'insert, update, delete')",
                "CREATE TABLE payments (amount int); INSERT INTO payments VALUES (40)",
                "ALTER TABLE payments ALTER amount TYPE numeric(8, 2); ALTER TABLE payments ALTER amount TYPE text",
                "UPDATE seats SET sold = 7; ALTER TABLE seats ALTER sold TYPE numeric(8, 2)",
                "TRUNCATE payments; INSERT INTO payments VALUES ('5'); ALTER TABLE payments ALTER amount TYPE int USING amount::int");
        startStream("sales");
        assertThat(readTransaction()).containsExactly("I 40");
        assertThat(readTransaction()).containsExactly("U 1 7.00");
        assertThat(readTransaction()).containsExactly("I 5");
        assertThat(client.query("DELETE FROM payments; ALTER TABLE payments ADD PRIMARY KEY (amount)"))
                .contains("E:0A000");
        assertThat(client.query("INSERT INTO payments VALUES (6); ALTER TABLE payments ALTER amount TYPE text"))
                .contains("E:0A000");
    }

    @Test
    void rewriteOfAReferencedTableIsSentAsUpdates() throws IOException {
        createReferencingRow();
        runTransactions("ALTER TABLE seats ALTER sold TYPE numeric(8, 2)");
        assertThat(readTransaction()).containsExactly("U 1 0.00");
    }

    @Test
    void truncationNamesAReferencingTableThatItsTransactionHasEmptied() throws IOException {
        createReferencingRow();
        runTransactions("DELETE FROM bookings; TRUNCATE seats, bookings");
        assertThat(readTransaction()).containsExactly("T tableCount=2");
    }

    @Test
    void transactionWithDdlKeepsTheOrderOfItsStatements() throws IOException {
        runTransactions("""
                INSERT INTO seats VALUES (2, 1); UPDATE seats SET sold = 2 WHERE id = 2; CREATE SEQUENCE tickets;
                SELECT setval('tickets', 9); UPDATE seats SET sold = 1 WHERE id = 1""", """
                BEGIN; SAVEPOINT s; ALTER TABLE seats ADD class int; ROLLBACK TO s;
                INSERT INTO seats VALUES (3, 0); DELETE FROM seats WHERE id = 3; COMMIT""");
        startStream("sales");
        assertThat(readTransaction()).containsExactly("I 2 1", "U 2 2", "U 1 1");
        assertThat(readTransaction()).containsExactly("I 3 0", "D 3");
    }

    @Test
    void alteredTableIsSentWithoutItsIntermediateRows() throws IOException {
        runTransactions("UPDATE seats SET sold = 1; ALTER TABLE seats ADD class int; UPDATE seats SET class = 2");
        startStream("sales");
        assertThat(readTransaction()).containsExactly("U 1 1 2");
    }

    @Test
    void sendsAGeneratedColumnOfThePrimaryKey() throws IOException {
        runTransactions(
                "CREATE TABLE scans (id int, bucket int GENERATED ALWAYS AS (id % 16) STORED, PRIMARY KEY (bucket, id))",
                "INSERT INTO scans VALUES (17); DELETE FROM scans");
        startStream("sales");
        assertThat(readTransaction()).containsExactly("I 17 1", "D 17 1");
    }

    @ParameterizedTest
    @ValueSource(strings = {"PRIMARY KEY (id)", "PRIMARY KEY USING INDEX fare_ids"})
    void rewriteThatKeepsTheValuesOfAnyPrimaryKeyIsSentAsUpdates(String primaryKey) throws IOException {
        runTransactions(
                "ALTER PUBLICATION sales SET (publish = 'update')",
                "CREATE TABLE fares (id int, price int); CREATE UNIQUE INDEX fare_ids ON fares (id)",
                "ALTER TABLE fares ADD " + primaryKey,
                "INSERT INTO fares VALUES (10, 4)",
                "ALTER TABLE fares ALTER id TYPE numeric(9), ALTER price TYPE bigint USING price * 100",
                "UPDATE seats SET sold = 1");
        startStream("sales");
        assertThat(readTransaction()).containsExactly("U 10 400");
    }

    @Test
    void rewriteThatIsSentAsUpdatesTruncatesNoEmptyTable() throws IOException {
        runTransactions(
                "CREATE TABLE holds (id int PRIMARY KEY REFERENCES seats); CREATE TABLE notes (hold_id int REFERENCES holds)",
                "INSERT INTO notes VALUES (NULL)",
                "ALTER TABLE seats ALTER sold TYPE numeric(8, 2)");
        startStream("sales");
        assertThat(readTransaction()).containsExactly("I");
        assertThat(readTransaction()).containsExactly("U 1 0.00");
    }

    @Test
    void deletionBeforeANewPrimaryKeyNamesTheWholeRow() throws IOException {
        runTransactions(
                "DROP PUBLICATION sales; CREATE TABLE bookings (id int NOT NULL, note text)",
                "INSERT INTO bookings SELECT generate_series(1, 100100); INSERT INTO bookings VALUES (5, 'duplicate'), (0, 'last')",
                "CREATE PUBLICATION sales FOR TABLE bookings",
                "BEGIN; DELETE FROM bookings WHERE note = 'duplicate'; ALTER TABLE bookings ADD PRIMARY KEY (id); COMMIT",
                "DELETE FROM bookings WHERE id = 0");
        startStream("sales");
        assertThat(readTransaction()).containsExactly("D 5 duplicate");
        assertThat(readTransaction()).containsExactly("D 0");
    }

    @Test
    void rewriteOfAReferencedTableBesideAnInsertionIsSentWithoutATruncation() throws IOException {
        createReferencingRow();
        runTransactions("ALTER TABLE seats ALTER sold TYPE numeric(8, 2); INSERT INTO seats VALUES (2, 0)");
        assertThat(readTransaction()).containsExactly("U 1 0.00", "I 2 0.00");
    }

    @Test
    void truncationNamesAnEmptiedTableThatIsAlsoPublishedWithoutTruncate() throws IOException {
        createReferencingRow();
        runTransactions(
                "CREATE PUBLICATION history FOR TABLE bookings WITH (publish = 'delete')",
                "DELETE FROM bookings; TRUNCATE seats, bookings");
        assertThat(readTransaction()).contains("T tableCount=2");
    }

    @Test
    void omitsAGeneratedKeyColumnThatOtherColumnsDetermine() throws IOException {
        runTransactions(
                "CREATE TABLE scans (gate int, hall int GENERATED ALWAYS AS (gate / 10) STORED PRIMARY KEY)",
                "INSERT INTO scans VALUES (42)");
        startStream("sales");
        ExpectedFailure.assertStillFails(
                "I 42 4", () -> assertThat(readTransaction()).containsExactly("I 42"));
    }

    @Test
    void rewriteThatShiftsAUniqueColumnIsSentInAnOrderWithoutDuplicates() throws IOException {
        createReferencingRow();
        runTransactions(
                "ALTER TABLE seats ADD UNIQUE (sold)",
                "INSERT INTO seats VALUES (2, 1)",
                "ALTER TABLE seats ALTER sold TYPE int USING sold + 1");
        assertThat(readTransaction()).containsExactly("I 2 1");
        assertThat(readTransaction()).containsExactly("U 2 2", "U 1 1");
    }

    @Test
    void rewriteOfAReferencedTableSendsTheDeletionsOfItsTransaction() throws IOException {
        createReferencingRow();
        runTransactions(
                "INSERT INTO seats VALUES (2, 0), (3, 0)",
                "DELETE FROM seats WHERE id = 2; ALTER TABLE seats ALTER sold TYPE text; UPDATE seats SET id = 4 WHERE id = 3");
        readTransaction();
        assertThat(readTransaction()).containsExactly("D 2", "D 3", "U 1 0", "I 4 0");
    }

    @Test
    void rewriteThatSwapsUniqueValuesDeletesNoRow() throws IOException {
        createReferencingRow();
        runTransactions(
                "ALTER TABLE seats ADD UNIQUE (sold)",
                "INSERT INTO seats VALUES (2, 1), (3, 2)",
                "ALTER TABLE seats ALTER sold TYPE int USING 2 - sold");
        readTransaction();
        assertThat(readTransaction()).containsExactly("U 2 1", "U 1 3", "U 3 0", "U 1 2");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            grade    | low          | high         | true
            interval | 1 day        | 2 days       | true
            jsonb    | 1            | 2            | true
            jsonb    | []           | {}           | true
            jsonb    | {"key": "a"} | {"key": "b"} | code::text LIKE '{"key": "_"}'
            "char"[] | {1}          | {0}          | true
            int2[]   | {32767}      | {32766}      | cardinality(code) = 1
            grade[]  | {}           | {NULL}       | true
            """)
    void swapDerivesATemporaryValue(String type, String first, String second, String check) throws IOException {
        createReferencingRow();
        runTransactions(
                "CREATE TYPE grade AS ENUM ('low', 'high', 'unused')",
                "ALTER TABLE seats ADD code %s NOT NULL DEFAULT '%s' UNIQUE CHECK (%s)".formatted(type, first, check),
                "INSERT INTO seats VALUES (2, 0, '%s')".formatted(second),
                "ALTER TABLE seats ALTER code TYPE %1$s USING (CASE id WHEN 1 THEN '%2$s' ELSE '%3$s' END)::%1$s"
                        .formatted(type, second, first));
        readTransaction();
        List<String> messages = readTransaction();
        assertThat(messages).map(message -> message.substring(0, 3)).containsExactly("U 1", "U 2", "U 1");
        assertThat(messages.getFirst().substring(6)).isNotIn(first, second, "{32768}", "{00}");
    }

    @Test
    void swapAvoidsALabelThatItsTransactionAdds() throws IOException {
        createReferencingRow();
        runTransactions(
                "CREATE TYPE grade AS ENUM ('low', 'high', 'unused')",
                "ALTER TABLE seats ADD code grade NOT NULL DEFAULT 'low' UNIQUE",
                "INSERT INTO seats VALUES (2, 0, 'high')",
                """
                ALTER TYPE grade ADD VALUE 'added' BEFORE 'low';
                ALTER TABLE seats ALTER code TYPE grade USING (CASE id WHEN 1 THEN 'high' ELSE 'low' END)::grade""");
        readTransaction();
        assertThat(readTransaction()).containsExactly("U 1 0 unused", "U 2 0 low", "U 1 0 high");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            interval | 1 day     | 2 days    | 48 hours    | 3 days
            jsonb    | {"a": 1}  | {"a": 2}  | {"a": 2.0}  | {"a": 3}
            float8   | 1         | 0         | -0          | 3
            bpchar   | a         | b         | 'b '        | c
            """)
    void shiftIsOrderedByEqualValuesWithOtherTexts(String type, String first, String second, String equal, String third)
            throws IOException {
        createReferencingRow();
        runTransactions(
                "ALTER TABLE seats ADD code %s NOT NULL DEFAULT '%s' UNIQUE".formatted(type, first),
                "INSERT INTO seats VALUES (2, 0, '%s')".formatted(second),
                "ALTER TABLE seats ALTER code TYPE %1$s USING (CASE id WHEN 1 THEN '%2$s' ELSE '%3$s' END)::%1$s"
                        .formatted(type, equal, third));
        readTransaction();
        assertThat(readTransaction()).map(message -> message.substring(0, 3)).containsExactly("U 2", "U 1");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {}     | {""}
            {NULL} | {"null"}
            {a,b}  | {"a, b"}
            """)
    void swapDistinguishesArraysWithSimilarTexts(String first, String second) throws IOException {
        createReferencingRow();
        runTransactions(
                "ALTER TABLE seats ADD code text[] NOT NULL DEFAULT '%s' UNIQUE".formatted(first),
                "INSERT INTO seats VALUES (2, 0, '%s')".formatted(second),
                "ALTER TABLE seats ALTER code TYPE text[] USING (CASE id WHEN 1 THEN '%s' ELSE '%s' END)::text[]"
                        .formatted(second, first));
        readTransaction();
        assertThat(readTransaction()).map(message -> message.substring(0, 3)).containsExactly("U 1", "U 2", "U 1");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            text   | #         | ((code::boolean))
            text[] | {#}       | ((code[1]::boolean))
            jsonb  | {"a":"#"} | (id) WHERE (code ->> 'a')::boolean
            """)
    void temporaryValueSuitsTheExpressionsOfOtherIndexes(String type, String pattern, String index) throws IOException {
        createReferencingRow();
        String first = pattern.replace("#", "t");
        String second = pattern.replace("#", "no");
        runTransactions(
                "ALTER TABLE seats ADD code %s NOT NULL DEFAULT '%s' UNIQUE".formatted(type, first),
                "CREATE INDEX ON seats " + index,
                "INSERT INTO seats VALUES (2, 0, '%s')".formatted(second),
                "ALTER TABLE seats ALTER code TYPE %1$s USING (CASE id WHEN 1 THEN '%2$s' ELSE '%3$s' END)::%1$s"
                        .formatted(type, second, first));
        readTransaction();
        String temporaryValue = readTransaction().getFirst().substring("U 1 0 ".length());

        runTransactions("UPDATE seats SET code = '%s' WHERE id = 1".formatted(temporaryValue));

        assertThat(readTransaction()).containsExactly("U 1 0 " + temporaryValue);
    }

    @Test
    void deletionsPrecedeTheTruncationOfARewrite() throws IOException {
        runTransactions(
                "INSERT INTO seats VALUES (2, 0), (3, 0)",
                "DELETE FROM seats WHERE id = 2; ALTER TABLE seats ALTER sold TYPE text; DELETE FROM seats WHERE id = 3");
        startStream("sales");
        readTransaction();
        assertThat(readTransaction()).containsExactly("D 2", "D 3", "T tableCount=1", "I 1 0");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            date    | 2027-01-0# | code TYPE timestamp
            int     | #          | code TYPE float8
            bytea[] | {#}        | sold TYPE text
            grade   | #          | code TYPE text; DROP TYPE grade
            """)
    void shiftedValuesAreOrderedAcrossATypeChange(String type, String pattern, String change) throws IOException {
        createReferencingRow();
        String update = "UPDATE seats SET code = '%s' WHERE id = %d;";
        runTransactions(
                "CREATE TYPE grade AS ENUM ('1', '2', '3'); ALTER TABLE seats ADD code %s UNIQUE".formatted(type),
                "INSERT INTO seats VALUES (2, 0, '%s');".formatted(pattern.replace('#', '2'))
                        + update.formatted(pattern.replace('#', '1'), 1),
                update.formatted(pattern.replace('#', '3'), 2) + update.formatted(pattern.replace('#', '2'), 1)
                        + "ALTER TABLE seats ALTER " + change);
        readTransaction();
        assertThat(readTransaction()).map(message -> message.substring(0, 3)).containsExactly("U 2", "U 1");
    }

    @Test
    void shiftedValuesAreOrderedAcrossAConversion() throws IOException {
        createReferencingRow();
        runTransactions(
                "ALTER TABLE seats ADD code int UNIQUE",
                "INSERT INTO seats VALUES (2, 0, 2); UPDATE seats SET code = 1 WHERE id = 1",
                """
                UPDATE seats SET code = 3 WHERE id = 2; UPDATE seats SET code = 2 WHERE id = 1;
                ALTER TABLE seats ALTER code TYPE int USING code * 100""");
        readTransaction();
        List<String> messages = readTransaction();
        ExpectedFailure.assertStillFails(
                "U 1", () -> assertThat(messages.getFirst()).startsWith("U 2"));
    }

    @Test
    void truncatedRewriteHasNoTemporaryRow() throws IOException {
        runTransactions(
                "ALTER TABLE seats ADD UNIQUE (sold); CREATE PUBLICATION audit FOR TABLE seats WITH (publish = 'update')",
                "INSERT INTO seats VALUES (2, 1)",
                "ALTER TABLE seats ALTER sold TYPE int USING 1 - sold");
        startStream("sales");
        readTransaction();
        assertThat(readTransaction()).containsExactly("T tableCount=1", "I 2 0", "I 1 1");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            sold < 100 | U 1 10, U 2 0, U 1 1
            sold < 2   | U 1 -1, U 2 0, U 1 1
            sold IN (0, 1) | D 1, U 2 0, I 1 1
            """)
    void swapBesideANewCheckDeletesARowOnlyIfNoValueIsFree(String check, String expectedChanges) throws IOException {
        runTransactions(
                "ALTER TABLE seats ADD UNIQUE (sold)",
                "INSERT INTO seats VALUES (2, 1)",
                "UPDATE seats SET sold = sold + 10; UPDATE seats SET sold = 11 - sold; ALTER TABLE seats ADD CHECK (%s)"
                        .formatted(check));
        startStream("sales");
        readTransaction();
        assertThat(readTransaction()).containsExactly(expectedChanges.split(", ", -1));
    }

    @Test
    void swapWithoutAFreeValueDeletesNoRow() throws IOException {
        runTransactions(
                "ALTER TABLE seats ADD UNIQUE (sold)",
                "INSERT INTO seats VALUES (2, 1)",
                "UPDATE seats SET sold = sold + 10; UPDATE seats SET sold = 11 - sold; ALTER TABLE seats ADD CHECK (sold IN (0, 1))");
        startStream("sales");
        readTransaction();
        ExpectedFailure.assertStillFails(
                "D 1", () -> assertThat(readTransaction()).doesNotContain("D 1"));
    }

    @Test
    void swapBesideAReplacedIndexAvoidsTheValuesOfUnchangedRows() throws IOException {
        runTransactions(
                "CREATE UNIQUE INDEX by_sold ON seats (sold); ALTER PUBLICATION sales SET (publish = 'update')",
                "INSERT INTO seats VALUES (2, 1), (3, 2)",
                "DROP INDEX by_sold; UPDATE seats SET sold = 1 - sold WHERE id < 3; CREATE UNIQUE INDEX ON seats (sold, id)");
        startStream("sales");
        assertThat(readTransaction()).containsExactly("U 1 3", "U 2 0", "U 1 1");
    }

    @ParameterizedTest
    @ValueSource(strings = {"CREATE UNIQUE INDEX ON seats (abs(sold))", "ALTER TABLE seats ADD CHECK (id > 0)"})
    void netChangesSatisfyADroppedIndex(String ddl) throws IOException {
        runTransactions(
                "CREATE UNIQUE INDEX by_sold ON seats (abs(sold))",
                "INSERT INTO seats VALUES (2, 1)",
                "UPDATE seats SET sold = 2 WHERE id = 2; UPDATE seats SET sold = -1 WHERE id = 1; DROP INDEX by_sold; "
                        + ddl);
        startStream("sales");
        readTransaction();
        assertThat(readTransaction()).containsExactly("U 2 2", "U 1 -1");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"ALTER id TYPE int USING id + 10", "DROP CONSTRAINT seats_pkey, ADD PRIMARY KEY (sold, id)"})
    void rewriteWithOtherPrimaryKeysSendsTheReferencingTablesAgain(String action) throws IOException {
        runTransactions(
                """
                ALTER TABLE seats ADD UNIQUE (sold); CREATE TABLE holds (id int PRIMARY KEY REFERENCES seats (sold));
                CREATE TABLE notes (hold_id int REFERENCES holds, body text)""",
                "INSERT INTO holds VALUES (0); INSERT INTO notes VALUES (0, 'window')",
                "ALTER TABLE seats " + action);
        startStream("sales");
        readTransaction();
        assertThat(readTransaction()).hasSize(4).startsWith("T tableCount=3").contains("I 0", "I 0 window");
    }

    @Test
    void rewriteOfAnEmptyReferencedTableIsSentWithoutATruncation() throws IOException {
        runTransactions(
                "CREATE TABLE fares (id int PRIMARY KEY, price int); ALTER TABLE seats ADD fare_id int REFERENCES fares",
                "ALTER TABLE fares ALTER price TYPE text; INSERT INTO fares VALUES (7, 'free')");
        startStream("sales");
        assertThat(readTransaction()).containsExactly("I 7 free");
    }

    @Test
    void netChangesOfAnAlteredTableAreSentInAnOrderWithoutDuplicates() throws IOException {
        runTransactions(
                "ALTER TABLE seats ADD UNIQUE (sold)", "INSERT INTO seats VALUES (2, 1), (3, 2), (4, 7), (5, 8)", """
                DELETE FROM seats WHERE id = 3; UPDATE seats SET sold = 2 WHERE id = 2; UPDATE seats SET sold = 1 WHERE id = 1;
                UPDATE seats SET sold = -sold WHERE id > 3; UPDATE seats SET sold = sold + 15 WHERE id > 3;
                INSERT INTO seats VALUES (0, 0); ALTER TABLE seats ADD CHECK (sold >= 0)""");
        startStream("sales");
        readTransaction();
        assertThat(readTransaction()).containsExactly("D 3", "U 2 2", "U 1 1", "U 4 9", "U 5 7", "U 4 8", "I 0 0");
    }

    @ParameterizedTest
    @ValueSource(strings = {"(coach) WHERE sold <> 0", "(abs(sold))"})
    void netChangesSatisfyAPartialOrExpressionIndex(String definition) throws IOException {
        runTransactions(
                "ALTER TABLE seats ADD coach int DEFAULT 9; CREATE UNIQUE INDEX ON seats " + definition,
                "INSERT INTO seats VALUES (2, 5)",
                """
                ALTER TABLE seats ALTER sold DROP NOT NULL;
                UPDATE seats SET sold = NULL WHERE id = 2; UPDATE seats SET sold = -5 WHERE id = 1""");
        startStream("sales");
        readTransaction();
        assertThat(readTransaction()).containsExactly("U 2 9", "U 1 -5 9");
    }

    @ParameterizedTest
    @ValueSource(strings = {"ALTER TABLE seats ALTER sold SET DEFAULT 0", "DROP INDEX by_sold"})
    void swapKeepsItsIntermediateRowsIfNoConstraintIsAdded(String ddl) throws IOException {
        runTransactions(
                "CREATE UNIQUE INDEX by_sold ON seats (sold); ALTER PUBLICATION sales SET (publish = 'update')",
                "INSERT INTO seats VALUES (2, 1)",
                "UPDATE seats SET sold = sold + 10; UPDATE seats SET sold = 11 - sold; " + ddl);
        startStream("sales");
        assertThat(readTransaction()).containsExactly("U 1 10", "U 2 11", "U 1 1", "U 2 0");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALTER TABLE seats ALTER coach TYPE numeric",
                "DROP INDEX by_coach; CREATE UNIQUE INDEX by_coach ON seats (coach) WHERE sold > 0"
            })
    void netChangesSatisfyAPartialIndexThatIsBuiltAgain(String ddl) throws IOException {
        runTransactions(
                "ALTER TABLE seats ADD coach int DEFAULT 9; CREATE UNIQUE INDEX by_coach ON seats (coach) WHERE sold > 0",
                "ALTER PUBLICATION sales SET (publish = 'update'); INSERT INTO seats VALUES (2, 1)",
                "UPDATE seats SET sold = 0 WHERE id = 2; UPDATE seats SET sold = 1 WHERE id = 1; " + ddl);
        startStream("sales");
        assertThat(readTransaction()).containsExactly("U 2 0 9", "U 1 1 9");
    }

    @Test
    void newNotNullColumnIsSentWithoutItsIntermediateNull() throws IOException {
        runTransactions("CREATE UNIQUE INDEX by_sold ON seats (sold)", """
                DROP INDEX by_sold; ALTER TABLE seats ADD class int DEFAULT 1; UPDATE seats SET class = NULL;
                UPDATE seats SET class = 2; ALTER TABLE seats ALTER class SET NOT NULL""");
        startStream("sales");
        assertThat(readTransaction()).containsExactly("U 1 0 2");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            DELETE FROM seats                | DROP TABLE seats
            DELETE FROM seats                | SET (publish = 'insert')
            UPDATE seats SET sold = sold + 1 | SET (publish = 'insert, delete')
            INSERT INTO seats VALUES (2, 0)  | DROP TABLE seats
            TRUNCATE seats                   | DROP TABLE seats
            """)
    void refusesToUnpublishAnEarlierChange(String change, String action) throws IOException {
        runTransactions("CREATE PUBLICATION audit FOR TABLE seats");
        String ddl = "ALTER PUBLICATION audit " + action;
        assertThat(client.query(change + "; " + ddl)).contains("E:0A000");
        runTransactions(ddl + "; " + change);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "# DROP TABLE seats; DELETE FROM seats; # ADD TABLE seats",
                "# SET (publish = 'insert'); TRUNCATE seats; # SET (publish = 'insert, truncate')",
                "DELETE FROM seats; INSERT INTO seats VALUES (1, 9); # SET (publish = 'update, delete')",
                "INSERT INTO seats VALUES (2, 0); UPDATE seats SET sold = 1 WHERE id = 2; # SET (publish = 'insert')",
                "TRUNCATE seats; INSERT INTO seats VALUES (2, 0); # SET (publish = 'truncate')",
                "ALTER TABLE seats ALTER sold TYPE text; TRUNCATE seats; # SET (publish = 'insert')",
                "DELETE FROM seats; DROP PUBLICATION audit; CREATE PUBLICATION audit",
                "CREATE TABLE holds (id int); # ADD TABLE holds; INSERT INTO holds VALUES (1); # DROP TABLE holds"
            })
    void refusesAChangeThatTheFinalPublicationFiltersDifferently(String text) throws IOException {
        runTransactions("CREATE PUBLICATION audit FOR TABLE seats");
        assertThat(client.query(text.replace("#", "ALTER PUBLICATION audit"))).contains("E:0A000");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "# DROP TABLE seats; DELETE FROM seats; CREATE TABLE holds (id int); # ADD TABLE holds",
                "CREATE TABLE holds (id int); INSERT INTO holds VALUES (1); # ADD TABLE holds",
                "# DROP TABLE seats; ALTER TABLE seats ALTER sold TYPE text; # ADD TABLE seats",
                "DROP PUBLICATION audit; DELETE FROM seats; CREATE PUBLICATION audit FOR TABLE seats"
            })
    void commitsAnUnpublishedChangeBesideAnAlteredPublication(String text) throws IOException {
        runTransactions("CREATE PUBLICATION audit FOR TABLE seats");
        assertThat(client.query(text.replace("#", "ALTER PUBLICATION audit"))).doesNotContain("E:0A000");
    }

    @Test
    void sendsTheChangesOfATableThatItsTransactionDrops() throws IOException {
        runTransactions(
                "CREATE TABLE holds (id int)", "DELETE FROM seats; INSERT INTO holds VALUES (7); DROP TABLE holds");
        startStream("sales");
        assertThat(readTransaction()).containsExactly("I 7", "D 1");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            UPDATE seats SET sold = 3; INSERT INTO seats VALUES (2, 0); DELETE FROM seats WHERE id = 2 | U 1 3, I 2 0, D 2
            DELETE FROM seats                                                         | D 1
            TRUNCATE seats; INSERT INTO seats VALUES (1, 5); UPDATE seats SET sold = 6; DELETE FROM seats | T tableCount=1, I 1 5, U 1 6, D 1
            UPDATE seats SET sold = 3; TRUNCATE seats; INSERT INTO seats VALUES (1, 5); TRUNCATE seats | U 1 3, T tableCount=1, I 1 5, T tableCount=1
            ALTER TABLE seats ALTER sold TYPE text; DELETE FROM seats; INSERT INTO seats VALUES (2, ''); TRUNCATE seats | T tableCount=1
            CREATE INDEX ON seats (sold); UPDATE seats SET sold = 3                   | U 1 3
            UPDATE seats SET sold = 3; SAVEPOINT s; TRUNCATE seats; ROLLBACK TO s     | U 1 3
            """)
    void changesOfADroppedTablePrecedeThoseOfItsNamesake(String change, String expectedChanges) throws IOException {
        runTransactions("BEGIN; %s; DROP TABLE seats; CREATE TABLE seats (id int); INSERT INTO seats VALUES (9); COMMIT"
                .formatted(change));
        startStream("sales");
        assertThat(String.join(", ", readTransaction())).isEqualTo(expectedChanges + ", I 9");
        assertThat(relationNames).containsExactly("seats", "seats");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "INSERT INTO seats VALUES (2, 0)",
                "DELETE FROM seats; INSERT INTO seats VALUES (1, 5)",
                "TRUNCATE seats; INSERT INTO seats VALUES (1, 5)"
            })
    void refusesToReplaceATableAfterAnInsertion(String change) throws IOException {
        assertThat(client.query(change + "; DROP TABLE seats; CREATE TABLE seats (id int)"))
                .contains("E:0A000");
    }

    @Test
    void truncationOfADroppedTableNamesItsReferencingTables() throws IOException {
        createReferencingRow();
        runTransactions("TRUNCATE seats CASCADE; DROP TABLE seats, bookings");
        assertThat(readTransaction()).startsWith("T tableCount=2");
    }

    @Test
    void sendsTheChangesOfADroppedTableInALargeTransaction() throws IOException {
        runTransactions("INSERT INTO seats SELECT generate_series(2, 50000), 0; DROP TABLE seats");
        startStream("sales");
        assertThat(readTransaction()).hasSize(49_999);
    }

    @Test
    void sendsNoUnpublishedChangeOfADroppedTable() throws IOException {
        runTransactions("CREATE TABLE holds (id int); CREATE PUBLICATION audit FOR TABLE seats, holds", """
                ALTER PUBLICATION audit DROP TABLE seats; UPDATE seats SET sold = 1; TRUNCATE seats;
                INSERT INTO holds VALUES (7); DROP TABLE seats, holds""");
        startStream("audit");
        assertThat(readTransaction()).containsExactly("I 7");
    }

    @Test
    void sendsTheChangesOfADroppedTableAfterAChangeOfItsColumns() throws IOException {
        runTransactions("""
                ALTER TABLE seats ADD class int; UPDATE seats SET class = 2;
                CREATE TABLE copies AS SELECT * FROM seats; DROP TABLE seats""");
        startStream("sales");
        List<String> messages = readTransaction();
        assertThat(messages).contains("I 1 0 2");
        ExpectedFailure.assertStillFails("U 1 0 2", () -> assertThat(messages).contains("U 1 0 2"));
    }

    @Test
    void refusesToReplaceATableAfterAnOmittedDeletion() throws IOException {
        String text =
                "ALTER TABLE seats ADD class int; DELETE FROM seats; DROP TABLE seats; CREATE TABLE seats (id int)";
        assertThat(client.query(text)).contains("E:0A000");
        runTransactions("SELECT pg_drop_replication_slot('slot')", text);
    }

    @ParameterizedTest
    @ValueSource(strings = {"update, delete, truncate", "insert, update, truncate"})
    void rewriteUnderAPartialPublicationIsSentAsUpdates(String operations) throws IOException {
        runTransactions(
                "ALTER PUBLICATION sales SET (publish = '%s')".formatted(operations),
                "ALTER TABLE seats ALTER sold TYPE numeric(8, 2)",
                "ALTER TABLE seats ALTER id TYPE int USING id + 1",
                "UPDATE seats SET sold = 3");
        startStream("sales");
        assertThat(readTransaction()).containsExactly("U 1 0.00");
        assertThat(readTransaction()).containsExactly("U 2 3.00");
        assertThat(client.query("UPDATE seats SET sold = 4; ALTER TABLE seats ALTER id TYPE int USING id + 1"))
                .contains("E:0A000");
    }

    @ParameterizedTest
    @ValueSource(strings = {"ADD PRIMARY KEY (gate)", "ALTER gate TYPE text"})
    void rewriteOfAnEmptyTableKeepsTheArchivedRows(String action) throws IOException {
        runTransactions(
                "ALTER PUBLICATION sales SET (publish = 'insert, truncate'); CREATE TABLE scans (gate int)",
                "ALTER TABLE scans %s; INSERT INTO scans VALUES ('4')".formatted(action));
        startStream("sales");
        assertThat(readTransaction()).containsExactly("I 4");
    }

    @Test
    void onlyAStatementTruncatesAPartlyPublishedReferencingTable() throws IOException {
        runTransactions(
                "DROP PUBLICATION sales; CREATE TABLE bookings (seat_id int PRIMARY KEY REFERENCES seats, price int)",
                "CREATE PUBLICATION sales FOR TABLE seats",
                "CREATE PUBLICATION archive FOR TABLE bookings WITH (publish = 'insert, truncate')",
                "ALTER TABLE seats ALTER sold TYPE numeric(8, 2)",
                "ALTER TABLE bookings ALTER price TYPE text; TRUNCATE seats, bookings");
        startStream("sales,archive");
        assertThat(readTransaction()).containsExactly("U 1 0.00");
        assertThat(readTransaction()).containsExactly("T tableCount=2");
        runTransactions("INSERT INTO seats VALUES (1, 0)");
        assertThat(client.query("UPDATE seats SET sold = 4; ALTER TABLE seats ALTER id TYPE int USING id + 1"))
                .contains("E:0A000");
    }

    @Test
    void sendsAnEarlierChangeThatStaysPublished() throws IOException {
        runTransactions("DELETE FROM seats; ALTER PUBLICATION sales SET (publish = 'delete')");
        startStream("sales");
        assertThat(readTransaction()).containsExactly("D 1");
    }

    @Test
    void deletedRowHasAColumnThatItsTransactionDropsLater() throws IOException {
        runTransactions(
                "CREATE TABLE scans (gate int, hall int)",
                "INSERT INTO scans VALUES (42, 4)",
                "DELETE FROM scans; ALTER TABLE scans DROP hall");
        startStream("sales");
        readTransaction();
        assertThat(readTransaction()).containsExactly("D 42 4");
        runTransactions("INSERT INTO scans VALUES (43)");
        assertThat(readTransaction()).containsExactly("I 43");
        assertThat(relationNames).containsExactly("scans", "scans", "scans");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            PRIMARY KEY (grade)    | DELETE FROM fares; ALTER TYPE grade RENAME VALUE 'low' TO 'basic'                 | D low
            CHECK (true)           | DELETE FROM fares; ALTER TYPE grade RENAME VALUE 'high' TO 'top'                  | D 1 low {high} 5
            PRIMARY KEY (id)       | UPDATE fares SET price = 6; ALTER TYPE grade RENAME VALUE 'low' TO 'basic'        | U 1 basic {high} 6
            PRIMARY KEY (id)       | UPDATE fares SET price = 6; ALTER TABLE fares DROP grade                          | U 1 {high} 6
            PRIMARY KEY (id)       | ALTER TABLE fares ADD cents int; UPDATE fares SET cents = price * 100; ALTER TABLE fares DROP price; ALTER TABLE fares RENAME cents TO price | U 1 low {high} 500
            PRIMARY KEY (id), REPLICA IDENTITY FULL | DELETE FROM fares; ALTER TABLE fares DROP price                  | D 1 low {high} 5
            PRIMARY KEY (id), REPLICA IDENTITY FULL | DELETE FROM fares; ALTER TABLE fares ADD zone int DEFAULT 3      | D 1 low {high} 5 3
            CHECK (true)           | ALTER TABLE fares ALTER price SET DEFAULT 0; DELETE FROM fares; ALTER TABLE fares DROP price | D 1 low {high} 5
            CHECK (true)           | DELETE FROM fares; ALTER TABLE fares DROP price; ALTER PUBLICATION sales RENAME TO other; CREATE PUBLICATION sales FOR ALL TABLES | D 1 low {high} 5
            CHECK (true)           | ALTER TABLE fares DROP price; DELETE FROM fares; ALTER TABLE fares ADD zone int   | D 1 low {high}
            CHECK (true)           | ALTER TABLE fares ADD zone int DEFAULT 3; DELETE FROM fares                       | D 1 low {high} 5 3
            CHECK (true)           | INSERT INTO fares (id, price) VALUES (2, 7); ALTER TABLE fares DROP price, ADD zone int DEFAULT 3 | I 2 3
            """)
    void earlierChangeHasThePreviousDefinitionIfTheFinalOneIsUnsafe(
            String constraint, String text, String expectedChange) throws IOException {
        createFare(constraint);
        runTransactions(text);
        startStream("sales");
        readTransaction();
        assertThat(readTransaction()).containsExactly(expectedChange);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            CHECK (true)        | DELETE FROM fares           | ALTER TABLE fares ADD zone int DEFAULT 3
            CHECK (true)        | DELETE FROM fares           | ALTER TABLE fares DROP price; INSERT INTO fares VALUES (2)
            CHECK (true)        | ALTER TABLE fares ADD cents int; UPDATE fares SET cents = price | ALTER TABLE fares DROP price
            PRIMARY KEY (grade) | DELETE FROM fares           | ALTER TYPE grade RENAME VALUE 'low' TO 'basic'; INSERT INTO fares VALUES (2, 'basic')
            PRIMARY KEY (id)    | UPDATE fares SET price = 6  | ALTER TYPE grade RENAME VALUE 'high' TO 'top'; ALTER TYPE grade RENAME VALUE 'low' TO 'high'
            PRIMARY KEY (id)    | ALTER TYPE grade ADD VALUE 'x'; UPDATE fares SET grade = 'x', price = 6 | ALTER TYPE grade RENAME VALUE 'high' TO 'top'; ALTER TYPE grade RENAME VALUE 'x' TO 'high'
            PRIMARY KEY (id)    | UPDATE fares SET price = 6  | ALTER TABLE fares DROP grade; ALTER TABLE fares RENAME price TO grade
            PRIMARY KEY (id)    | UPDATE fares SET price = 6  | DROP TABLE seats; ALTER TABLE fares RENAME TO seats; DELETE FROM seats
            PRIMARY KEY (grade) | DELETE FROM fares           | ALTER TYPE grade RENAME VALUE 'low' TO 'basic'; ALTER TABLE fares ALTER price TYPE text; ALTER TABLE seats ADD grade grade REFERENCES fares
            """)
    void refusesAnEarlierChangeThatNeitherDefinitionExpresses(String constraint, String change, String ddl)
            throws IOException {
        createFare(constraint);
        assertThat(client.query(change + "; " + ddl)).contains("E:0A000");
        runTransactions("SELECT pg_drop_replication_slot('slot')", change + "; " + ddl);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            DELETE FROM seats; UPDATE staging SET sold = 1; DROP TABLE seats; ALTER TABLE staging RENAME TO fares | D 1, U 7 1 | seats, staging
            DELETE FROM seats; TRUNCATE staging; INSERT INTO staging VALUES (9, 9); DROP TABLE seats; ALTER TABLE staging DROP sold | D 1, T tableCount=1, I 9 9 | seats, staging
            DELETE FROM seats; UPDATE staging SET sold = 1; DROP TABLE seats; ALTER TABLE staging RENAME TO fares; CREATE TABLE staging () | D 1, U 7 1 | seats, fares
            UPDATE staging SET sold = 1; #; TRUNCATE seats; INSERT INTO seats VALUES (9, 9) | T tableCount=1, I 9 9 | seats
            UPDATE seats SET sold = 1; ALTER TABLE seats RENAME TO fares; ALTER TABLE staging RENAME TO seats | U 1 1 | fares
            """)
    void truncatedAndDroppedTablesShareOneSchemaWithTheOthers(String text, String expectedChanges, String expectedNames)
            throws IOException {
        createStagingTable();
        runTransactions(text.replace("#", NAME_SWAP));
        assertThat(String.join(", ", readTransaction())).isEqualTo(expectedChanges);
        assertThat(String.join(", ", relationNames)).isEqualTo(expectedNames);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "UPDATE staging SET sold = 1; #",
                "TRUNCATE staging; INSERT INTO staging VALUES (9, 9); #",
                "TRUNCATE staging; DROP TABLE seats; ALTER TABLE staging RENAME TO seats",
                "DELETE FROM seats; DROP TABLE seats; ALTER TABLE staging RENAME TO seats",
                "ALTER TABLE staging ALTER sold TYPE text; #",
                "TRUNCATE staging; #; INSERT INTO seats VALUES (9, 9)",
                "UPDATE seats SET sold = 1; #; UPDATE seats SET sold = 2",
                "DELETE FROM seats; DROP TABLE seats; ALTER TABLE staging RENAME TO seats; UPDATE seats SET sold = 2"
            })
    void refusesAReusedNameThatNoSchemaOfASubscriberResolves(String template) throws IOException {
        createStagingTable();
        assertThat(client.query(template.replace("#", NAME_SWAP))).contains("E:0A000");
    }

    @Test
    void refusesToTruncateAnEmptyReferencingTableUnderAReusedName() throws IOException {
        runTransactions("CREATE TABLE holds (id int REFERENCES seats); CREATE TABLE fares (id int)");
        String text = "TRUNCATE seats, holds; ALTER TABLE fares RENAME TO old_fares; ALTER TABLE holds RENAME TO fares";
        assertThat(client.query(text)).contains("E:0A000");
    }

    @Test
    void truncationOfADroppedTableNamesARenamedReferencingTableByItsPreviousName() throws IOException {
        runTransactions(
                "CREATE TABLE holds (id int REFERENCES seats)",
                "TRUNCATE seats, holds; DROP TABLE seats CASCADE; ALTER TABLE holds RENAME TO fares");
        startStream("sales");
        assertThat(readTransaction()).startsWith("T tableCount=2");
        assertThat(relationNames).contains("holds").doesNotContain("fares");
    }

    @ParameterizedTest
    @CsvSource({"RENAME sold TO old_sold, U 1 7 5", "DROP sold, U 1 5"})
    void addedColumnWithAFormerNameGetsNoEarlierValue(String action, String expectedChange) throws IOException {
        createStagingTable();
        runTransactions("""
                UPDATE seats SET sold = 7; DELETE FROM staging; DROP TABLE staging;
                ALTER TABLE seats %s; ALTER TABLE seats ADD sold int DEFAULT 5""".formatted(action));
        assertThat(readTransaction()).contains(expectedChange);
    }

    @Test
    void addedLabelWithAFormerNameGetsNoEarlierValue() throws IOException {
        createStagingTable();
        createFare("PRIMARY KEY (id)");
        readTransaction();
        runTransactions("""
                UPDATE fares SET grade = 'high'; DELETE FROM staging; DROP TABLE staging;
                ALTER TYPE grade RENAME VALUE 'high' TO 'top'; ALTER TYPE grade ADD VALUE 'high'""");
        assertThat(readTransaction()).contains("U 1 top {top} 5");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALTER TABLE seats RENAME sold TO old_sold; ALTER TABLE seats ADD sold int",
                "ALTER TABLE seats DROP sold; ALTER TABLE seats ADD sold int",
                "ALTER TABLE seats RENAME TO old_seats; CREATE TABLE seats (id int)",
                "ALTER TYPE side RENAME VALUE 'left' TO 'port'; ALTER TYPE side ADD VALUE 'left'"
            })
    void refusesAFormerNameBesideATableThatNeedsItsPreviousDefinition(String ddl) throws IOException {
        createFare("CHECK (true)");
        runTransactions("CREATE TYPE side AS ENUM ('left'); ALTER TABLE seats ADD side side");
        String changes = "UPDATE seats SET side = 'left'; DELETE FROM fares; ALTER TABLE fares DROP price; ";
        assertThat(client.query(changes + ddl)).contains("E:0A000");
        runTransactions(changes, ddl);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "INSERT INTO holds VALUES (1, 'basic')",
                "INSERT INTO refunds VALUES ('{basic}')",
                "ALTER TABLE seats ADD grade grade; UPDATE seats SET grade = 'basic'"
            })
    void refusesToSendALabelUnderBothNames(String laterChange) throws IOException {
        createFare("PRIMARY KEY (grade)");
        runTransactions("CREATE TABLE holds (id int PRIMARY KEY, grade grade)");
        String migration = """
                UPDATE fares SET price = 6; ALTER TYPE grade RENAME VALUE 'low' TO 'basic';
                CREATE TABLE refunds (grades grade[]);""";
        assertThat(client.query(migration + laterChange)).contains("E:0A000");
        runTransactions(migration, laterChange);
    }

    @Test
    void migrationSuitsOneSchemaOfASubscriber() throws IOException {
        createFare("CHECK (true)");
        runTransactions("""
                DELETE FROM fares; ALTER TABLE fares DROP price;
                ALTER TABLE seats ADD zone int; INSERT INTO seats VALUES (2, 0, 3)""");
        startStream("sales");
        readTransaction();
        List<String> messages = readTransaction();
        ExpectedFailure.assertStillFails(
                "[\"D 1 low {high} 5\", \"I 2 0 3\"]",
                () -> assertThat(messages.stream().sorted()).containsExactly("D 1 low {high}", "I 2 0 3"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            CREATE TABLE staging (id int PRIMARY KEY, sold int); INSERT INTO staging VALUES (7, 7) | ALTER TABLE seats RENAME TO old_seats; ALTER TABLE staging RENAME TO seats
            ALTER TABLE fares ADD cents int; UPDATE fares SET cents = 500 | ALTER TABLE fares DROP price; ALTER TABLE fares RENAME cents TO price
            ALTER TABLE notes ALTER body TYPE grade USING body::grade | ALTER TYPE grade RENAME VALUE 'high' TO 'x'; ALTER TYPE grade RENAME VALUE 'low' TO 'high'; ALTER TYPE grade RENAME VALUE 'x' TO 'low';
            INSERT INTO holds VALUES ('high'); DROP TABLE holds | ALTER TYPE grade RENAME VALUE 'high' TO 'top'; INSERT INTO fares VALUES (2, 'top')
            """)
    void refusesAnAmbiguousNameOfANewConvertedOrDroppedObject(String change, String ddl) throws IOException {
        createFare("PRIMARY KEY (id)");
        runTransactions("""
                CREATE TABLE holds (grade grade); CREATE TABLE notes (id int PRIMARY KEY, body text);
                INSERT INTO notes VALUES (1, 'low')""");
        List<String> errors = client.query(change + "; " + ddl).stream()
                .filter(message -> message.startsWith("E:"))
                .toList();
        ExpectedFailure.assertStillFails("[]", () -> assertThat(errors).contains("E:0A000"));
    }

    @Test
    void truncationNamesADroppedReferencingTable() throws IOException {
        createReferencingRow();
        runTransactions("TRUNCATE seats CASCADE; DROP TABLE bookings");
        assertThat(readTransaction()).containsExactly("T tableCount=1", "T tableCount=2");
    }

    @Test
    void truncationNamesADroppedReferencingTableThatIsFilledAgain() throws IOException {
        runTransactions("CREATE TABLE holds (id int REFERENCES seats)", """
                TRUNCATE seats, holds; INSERT INTO seats VALUES (2, 0); INSERT INTO holds VALUES (2); DROP TABLE holds""");
        startStream("sales");
        List<String> messages = readTransaction();
        assertThat(messages).contains("I 2 0", "I 2");
        ExpectedFailure.assertStillFails(
                "T tableCount=1", () -> assertThat(messages).startsWith("T tableCount=2"));
    }

    private void createStagingTable() throws IOException {
        runTransactions("CREATE TABLE staging (id int PRIMARY KEY, sold int); INSERT INTO staging VALUES (7, 7)");
        startStream("sales");
        readTransaction();
        relationNames.clear();
    }

    @Test
    void fullIdentityBesideAPrimaryKeyHasAColumnThatIsDroppedBetweenChanges() throws IOException {
        createFare("PRIMARY KEY (id), REPLICA IDENTITY FULL");
        runTransactions("DELETE FROM fares; ALTER TABLE fares DROP price; INSERT INTO fares VALUES (2)");
        startStream("sales");
        readTransaction();
        List<String> messages = readTransaction();
        ExpectedFailure.assertStillFails(
                "\"D 1 low {high}\"", () -> assertThat(messages).startsWith("D 1 low {high} 5"));
    }

    private void createFare(String constraint) throws IOException {
        runTransactions(
                "CREATE TYPE grade AS ENUM ('low', 'high'); CREATE TABLE fares (id int, grade grade, upgrades grade[], price int);"
                        + "ALTER TABLE fares ADD %s; INSERT INTO fares VALUES (1, 'low', '{high}', 5)"
                                .formatted(constraint));
    }

    private void createReferencingRow() throws IOException {
        runTransactions(
                "CREATE TABLE bookings (seat_id int PRIMARY KEY REFERENCES seats)", "INSERT INTO bookings VALUES (1)");
        startStream("sales");
        assertThat(readTransaction()).containsExactly("I 1");
    }

    private void runTransactions(String... texts) throws IOException {
        for (String text : texts) {
            client.queryRows(text);
        }
    }

    private void startStream(String publicationName) throws IOException {
        consumer.add(
                        'Q',
                        "START_REPLICATION SLOT slot LOGICAL 0/0 (proto_version '1', publication_names '%s')"
                                .formatted(publicationName))
                .send();
        assertThat(consumer.readMessage()).isEqualTo("W");
    }

    /** Returns the type and the values of each change up to the next commit or error. */
    private List<String> readTransaction() throws IOException {
        List<String> changes = new ArrayList<>();
        while (true) {
            String message = consumer.readMessage();
            if (!message.startsWith("d:")) {
                changes.add(message);
                return changes;
            }
            if (message.startsWith("d:w")) {
                ByteReader in = new ByteReader(consumer.lastBody);
                in.skip(HEADER_BYTES);
                char type = (char) in.readByte();
                if (type == 'C') {
                    return changes;
                } else if (type == 'R') {
                    in.skip(Integer.BYTES);
                    relationNames.add(
                            new String(in.readBytes(in.remaining()), StandardCharsets.UTF_8).split("\0", -1)[1]);
                } else if (type == 'T') {
                    changes.add("T tableCount=" + in.readInt());
                } else if ("IUD".indexOf(type) >= 0) {
                    changes.add(type + readValues(in));
                }
            }
        }
    }

    private static String readValues(ByteReader in) {
        StringBuilder values = new StringBuilder();
        in.skip(Integer.BYTES + 1);
        for (int count = in.readShort(); count > 0; count--) {
            if (in.readByte() == 't') {
                values.append(' ')
                        .append(Ascii.truncate(new String(in.readBytes(in.readInt()), StandardCharsets.UTF_8), 20, ""));
            }
        }
        return values.toString();
    }
}
