package dev.ordo.changestream.pgoutput;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The DDL at which a stream ends until its slot is resumed. */
class StreamStopTest extends StreamFixture {
    private static final String CONVERSION = "ALTER TABLE fares ALTER price TYPE int USING price * 100";

    @BeforeEach
    void createTables() throws IOException {
        runSetup("""
                CREATE TYPE grade AS ENUM ('low', 'high');
                CREATE TABLE fares (id int PRIMARY KEY, price numeric(4, 1), grade grade); INSERT INTO fares VALUES (1, 2.5);
                CREATE TABLE scans (gate int, hall int); INSERT INTO scans VALUES (4, 2)""");
    }

    /** A slash separates transactions. COPY is a stop that demands a new copy. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            ALTER TABLE fares ALTER price TYPE int                                     | STOP | other values
            ALTER TABLE fares ALTER id TYPE int USING id + 1; DELETE FROM fares        | STOP / D fares K(id=2) | other values
            UPDATE fares SET price = 3.5; ALTER TABLE fares ALTER price TYPE int       | U fares N(id=1 price=3.5) / STOP | other values
            UPDATE fares SET price = 3.5; ALTER TABLE fares ALTER price TYPE int; DELETE FROM fares | COPY / U fares N(id=1 price=3.5), D fares K(id=1) | other values
            DELETE FROM scans; ALTER TABLE fares ALTER price TYPE int; INSERT INTO scans VALUES (1) | STOP / D scans O(gate=4 hall=2), I scans N(gate=1) | other values
            DELETE FROM fares / ALTER TABLE fares ALTER id TYPE int USING -id          | D fares K(id=1) / STOP | other values
            DELETE FROM fares / ALTER TABLE fares ALTER price TYPE numeric(5, 1) USING price::int | D fares K(id=1) / STOP | other values
            ALTER TABLE fares ADD code uuid DEFAULT gen_random_uuid()                  | STOP | a default
            ALTER TABLE fares ADD number serial                                        | STOP | a default
            ALTER TABLE fares ADD added timestamptz DEFAULT now()                      | STOP | a default
            ALTER TYPE grade RENAME VALUE 'low' TO 'basic'                             | STOP | a label is renamed
            ALTER TABLE fares ADD cents int; UPDATE fares SET cents = 250; ALTER TABLE fares DROP price; ALTER TABLE fares RENAME cents TO price | U fares N(id=1 price=2.5 cents=250) / STOP | another column
            ALTER TABLE fares DROP price / DELETE FROM scans / ALTER TABLE fares ADD price int | D scans O(gate=4 hall=2) / STOP | another column
            CREATE TABLE staging (id int); INSERT INTO staging VALUES (7); ALTER TABLE fares RENAME TO old; ALTER TABLE staging RENAME TO fares | I staging N(id=7) / STOP | another table
            DELETE FROM fares; DROP TABLE fares; CREATE TABLE fares AS SELECT 7 AS id   | COPY / D fares K(id=1), I fares N(id=7) | another table
            DROP TABLE fares / CREATE TABLE fares (id int)                             | STOP | another table
            CREATE SCHEMA next; CREATE TABLE next.scans () / ALTER SCHEMA public RENAME TO old / ALTER SCHEMA next RENAME TO public; ALTER TABLE old.seats SET SCHEMA public | STOP | another table
            DELETE FROM scans; ALTER TABLE scans DROP hall                             | D scans O(gate=4 hall=2) / STOP | replica identity
            ALTER TABLE fares REPLICA IDENTITY FULL / ALTER TABLE fares ADD zone int DEFAULT 3 | STOP | replica identity
            ALTER TABLE fares ALTER price SET EXPRESSION AS (id * 2) NOT VALID          | STOP | no longer sent
            INSERT INTO fares VALUES (2); ALTER TABLE fares ADD zone int DEFAULT 3; ALTER TABLE fares ALTER zone DROP DEFAULT | I fares N(id=2) / STOP | another default
            """)
    void stopsWhereASubscriberMustChangeItsSchema(String transactions, String expectedStream, String reason)
            throws IOException {
        runTransactions(transactions.split(" / ", -1));
        runTransactions("DELETE FROM seats");
        consumer.startStream("sales");
        for (String expected : expectedStream.split(" / ", -1)) {
            if (expected.equals("STOP") || expected.equals("COPY")) {
                assertThat(consumer.readTransaction()).containsExactly(TestConsumer.STOP);
                assertThat(consumer.getErrorField('D')).contains(reason);
                assertThat(consumer.getErrorField('H'))
                        .startsWith(expected.equals("STOP") ? "Run that DDL" : "One transaction");
                resumeSlot();
            } else {
                assertThat(String.join(", ", consumer.readTransaction())).isEqualTo(expected);
            }
        }
        assertThat(consumer.readTransaction()).containsExactly("D seats K(id=1)");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALTER TABLE fares ALTER price TYPE numeric(8, 1), ALTER id TYPE bigint",
                "ALTER TABLE scans ALTER gate TYPE numeric(8, 2), ADD PRIMARY KEY (hall)",
                "CREATE TYPE class AS ENUM ('low'); ALTER TABLE fares ALTER grade TYPE class USING grade::text::class",
                "ALTER TABLE fares ADD zone int NOT NULL DEFAULT 1 + 2; ALTER TABLE fares ALTER zone DROP DEFAULT, DROP price",
                "ALTER TABLE fares ADD class grade DEFAULT 'low', ADD day date DEFAULT '2027-01-01', ADD tags text[] DEFAULT '{}'",
                "ALTER TABLE fares RENAME price TO cost; ALTER TABLE fares RENAME cost TO price",
                "ALTER TYPE grade ADD VALUE 'middle' BEFORE 'high'; ALTER TABLE scans ADD note text",
                "CREATE TABLE notes (id int, body text); ALTER TABLE notes DROP id, ADD added timestamptz DEFAULT now()",
                "BEGIN; SAVEPOINT s; " + CONVERSION + "; ROLLBACK TO s; CREATE TABLE notes (); COMMIT"
            })
    void continuesAfterOtherDdl(String ddl) throws IOException {
        runTransactions(ddl, "DELETE FROM seats");
        consumer.startStream("sales");
        assertThat(consumer.readTransaction()).containsExactly("D seats K(id=1)");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            numeric(8, 2)   | numeric(10, 4) | true
            numeric(8, 2)   | numeric        | true
            numeric(8, 2)[] | numeric[]      | true
            numeric         | int            | true
            timestamp(0)    | timestamp      | true
            timestamp       | timestamptz    | true
            date            | timestamp      | true
            real            | float8         | true
            int             | text           | true
            int             | real           | true
            bigint          | numeric(20, 2) | true
            jsonb           | text           | true
            varchar(3)      | varchar(9)     | true
            int             | bigint         | false
            int[]           | bigint[]       | false
            int             | numeric        | false
            numeric         | numeric(8, 2)  | false
            timestamp       | timestamp(3)   | false
            text            | varchar(9)     | false
            grade           | text           | false
            """)
    void stopsIfTheFormerTypeCanAlterNewValues(String oldType, String newType, boolean expectsStop) throws IOException {
        runTransactions(
                "ALTER TABLE fares ADD extra " + oldType,
                "ALTER TABLE fares ALTER extra TYPE " + newType,
                "DELETE FROM seats");
        consumer.startStream("sales");
        assertThat(consumer.readTransaction()).containsExactly(expectsStop ? TestConsumer.STOP : "D seats K(id=1)");
    }

    @Test
    void stopOutlivesTheConfirmationOfItsTransaction() throws IOException {
        runTransactions("UPDATE fares SET price = 1; " + CONVERSION, CONVERSION, "DELETE FROM seats");
        consumer.startStream("sales");
        assertThat(consumer.readTransaction()).containsExactly("U fares N(id=1 price=1.0)");
        for (int stopCount = 0; stopCount < 2; stopCount++) {
            assertThat(consumer.readTransaction()).containsExactly(TestConsumer.STOP);
            String hint = consumer.getErrorField('H');
            consumer.restartStream();
            assertThat(consumer.readTransaction()).containsExactly(TestConsumer.STOP);
            assertThat(consumer.getErrorField('H')).isEqualTo(hint);
            assertThat(consumer.getErrorField('D')).contains("Column \"price\" of table public.fares", CONVERSION);
            resumeSlot();
        }
        assertThat(consumer.readTransaction()).containsExactly("D seats K(id=1)");
    }

    @ParameterizedTest
    @CsvSource({"seating, on", "sales, off"})
    void stopSparesOtherPublicationsAndConsumersThatOptOut(String publicationName, String option) throws IOException {
        runTransactions("CREATE PUBLICATION seating FOR TABLE seats", CONVERSION, "DELETE FROM seats");
        consumer.startStream(publicationName, "stop_at_ddl '%s'".formatted(option));
        assertThat(consumer.readTransaction()).containsExactly("D seats K(id=1)");
    }

    @Test
    void stopFollowsARenamedPublication() throws IOException {
        runTransactions(
                CONVERSION + "; ALTER PUBLICATION sales RENAME TO second", "ALTER PUBLICATION second RENAME TO third");
        consumer.startStream("third");
        assertThat(consumer.readTransaction()).containsExactly(TestConsumer.STOP);
    }

    @Test
    void resumingChecksItsArguments() throws IOException {
        assertThat(client.query("SELECT ordo_resume_slot('other', '0/1')")).contains("E:42704");
        assertThat(client.query("SELECT ordo_resume_slot('slot', '7/0')")).contains("E:22023");

        runTransactions("CREATE ROLE clerk", "SET ROLE clerk");
        assertThat(client.query("SELECT ordo_resume_slot('slot', '0/1')")).contains("E:42501");
    }

    private void resumeSlot() throws IOException {
        runTransactions(TestConsumer.RESUME_STATEMENT
                .matcher(consumer.getErrorField('H'))
                .results()
                .findFirst()
                .orElseThrow()
                .group());
        consumer.restartStream();
    }
}
