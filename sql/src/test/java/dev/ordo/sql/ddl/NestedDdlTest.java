package dev.ordo.sql.ddl;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.ordo.sql.TestDatabase;
import dev.ordo.sql.error.SqlException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** DDL in a function or trigger that another statement calls. */
class NestedDdlTest {
    private final TestDatabase database = new TestDatabase();

    /** The function run_once runs command for the first of the three invoices. */
    private void createSchema(String command) {
        database.executeScript("""
                CREATE TABLE invoices (id int PRIMARY KEY, price int);
                INSERT INTO invoices VALUES (1, 10), (2, 20), (3, 30);
                CREATE TABLE issued AS SELECT 100 AS number;
                CREATE TABLE calls AS SELECT 0 AS call_count;
                CREATE SEQUENCE numbers;
                CREATE FUNCTION run_once() RETURNS int LANGUAGE plpgsql AS $$
                DECLARE n int;
                BEGIN
                    UPDATE calls SET call_count = call_count + 1 RETURNING call_count INTO n;
                    IF n = 1 THEN %s; END IF;
                    RETURN n;
                END $$;
                CREATE FUNCTION fire() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM run_once(); RETURN new; END';
                CREATE TABLE copies (LIKE invoices);
                CREATE TRIGGER fire BEFORE INSERT ON copies FOR EACH ROW EXECUTE FUNCTION fire()""".formatted(command));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            TRUNCATE issued                          | ALTER TABLE invoices ADD n int DEFAULT run_once() CHECK (n > 0)       | 0A000
            CREATE TABLE extra (id int)              | ALTER TABLE invoices ADD n int DEFAULT run_once(), ALTER n SET DEFAULT 0 | 0A000
            PERFORM setval('numbers', 7)             | ALTER TABLE invoices ADD CHECK (run_once() > 0)                       | 0A000
            CREATE INDEX ON invoices (price)         | ALTER TABLE invoices ADD n int DEFAULT run_once()                     | 55006
            ALTER TABLE invoices ALTER id TYPE text  | ALTER TABLE invoices ALTER price TYPE bigint USING run_once()         | 55006
            TRUNCATE invoices                        | INSERT INTO copies TABLE invoices                                     | 55006
            ALTER TABLE invoices ALTER price TYPE text | INSERT INTO copies TABLE invoices                                   | 55006
            DROP TABLE invoices                      | CREATE TABLE extra AS SELECT run_once() FROM invoices                 | 55006
            """)
    void statementThatWouldLoseAChangeOrRowsFails(String command, String statement, String expectedCode) {
        createSchema(command);
        assertThatExceptionOfType(SqlException.class)
                .isThrownBy(() -> database.execute(statement))
                .extracting(SqlException::code)
                .isEqualTo(expectedCode);
        assertThat(database.query("SELECT count(*), max(number) FROM invoices, issued"))
                .containsExactly("3|100");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            TRUNCATE issued                 | ALTER TABLE invoices ADD n int DEFAULT run_once()     | invoices | 0
            TRUNCATE issued                 | CREATE TABLE extra AS SELECT run_once() FROM invoices | extra    | 0
            TRUNCATE issued                 | INSERT INTO copies TABLE invoices                     | copies   | 0
            BEGIN TRUNCATE invoices; RAISE 'undo'; EXCEPTION WHEN raise_exception THEN END | INSERT INTO copies TABLE invoices | copies | 1
            BEGIN TRUNCATE issued; RAISE 'undo'; EXCEPTION WHEN raise_exception THEN END | ALTER TABLE invoices ADD CHECK (run_once() > 0) | invoices | 1
            """)
    void independentOrUndoneChangeSucceeds(String command, String statement, String tableName, String issuedCount) {
        createSchema(command);
        database.execute(statement);
        assertThat(database.query("SELECT count(*) FROM " + tableName)).containsExactly("3");
        assertThat(database.query("SELECT count(*) FROM issued")).containsExactly(issuedCount);
    }
}
