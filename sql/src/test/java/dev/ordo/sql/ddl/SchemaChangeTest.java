package dev.ordo.sql.ddl;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.ordo.sql.TestDatabase;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.parser.Parser;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Interleaves writes with the transactions of online schema changes. */
class SchemaChangeTest {
    private static final int ROW_COUNT = 5000;
    private static final String LIST_MEMBERS = """
            SELECT indexname::text FROM pg_indexes UNION SELECT conname FROM pg_constraint
            UNION SELECT 'change' FROM ordo_schema_changes ORDER BY 1""";

    private final TestDatabase database = new TestDatabase();
    private final List<String> issuedStatements = new ArrayList<>();

    @BeforeEach
    void createTable() {
        database.execute("CREATE TABLE t (id int PRIMARY KEY, code int)");
        database.execute("INSERT INTO t SELECT n, n FROM generate_series(1, " + ROW_COUNT + ") n");
    }

    private static SchemaChangeDriver createDriver(String statement) {
        return SchemaChangeDriver.create(Parser.parseStatement(statement));
    }

    private void runTransaction(SchemaChangeDriver driver) {
        issuedStatements.add(driver.getNextStatement());
        try {
            driver.handleCommit(database.execute(driver.getNextStatement()).tag());
        } catch (SqlException e) {
            driver.handleError(e);
        }
    }

    private String runToEnd(SchemaChangeDriver driver) {
        while (driver.getNextStatement() != null) {
            runTransaction(driver);
        }
        return driver.getResult();
    }

    private String getErrorCode(String statement) {
        return catchThrowableOfType(SqlException.class, () -> database.execute(statement))
                .code();
    }

    @Test
    void indexesRowsThatChangeBetweenSteps() {
        Random random = new Random(1);
        SchemaChangeDriver driver = createDriver("CREATE UNIQUE INDEX t_code ON t (code)");
        while (driver.getNextStatement() != null) {
            assertThat(database.query("EXPLAIN SELECT * FROM t WHERE code = 1").toString())
                    .doesNotContain("t_code");
            runTransaction(driver);
            for (int count = 0; count < 100; count++) {
                database.execute("UPDATE t SET code = -code WHERE id = " + random.nextInt(ROW_COUNT));
                database.execute("UPDATE t SET id = -id WHERE id = " + random.nextInt(ROW_COUNT));
                database.execute("DELETE FROM t WHERE id = " + random.nextInt(ROW_COUNT));
            }
        }
        String indexQuery = "SELECT id, code FROM t WHERE code > -100000 ORDER BY code";

        assertThat(driver.getResult()).isEqualTo("CREATE INDEX");
        assertThat(issuedStatements).hasSizeGreaterThan(4);
        assertThat(database.query("EXPLAIN " + indexQuery).toString()).contains("t_code");
        assertThat(database.query(indexQuery)).isEqualTo(database.query("SELECT id, code FROM t ORDER BY code + 0"));
    }

    @Test
    void keepsEntryWhenUnindexedDuplicateIsDeleted() {
        database.execute("UPDATE t SET code = 1 WHERE id = " + ROW_COUNT);
        SchemaChangeDriver driver = createDriver("ALTER TABLE t ADD UNIQUE (code)");
        runTransaction(driver);
        runTransaction(driver);
        database.execute("DELETE FROM t WHERE id = " + ROW_COUNT);

        assertThat(runToEnd(driver)).isEqualTo("ALTER TABLE");
        assertThat(database.query("SELECT id FROM t WHERE code = 1")).containsExactly("1");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ADD UNIQUE (code)                    | 1    | 23505 | 23505
            ADD CHECK (code > 0)                 | -1   | 23514 | 23514
            ADD FOREIGN KEY (code) REFERENCES t  | -1   | 23503 | 23503
            ALTER code SET NOT NULL              | NULL | 23514 | 23502
            """)
    void refusesViolationsBeforeAndDuringChange(
            String action, String violatingCode, String writerError, String changeError) {
        database.execute("UPDATE t SET code = " + violatingCode + " WHERE id = " + ROW_COUNT);
        SchemaChangeDriver driver = createDriver("ALTER TABLE t " + action);
        runTransaction(driver);
        runTransaction(driver);

        assertThat(getErrorCode("INSERT INTO t VALUES (0, " + violatingCode + ")"))
                .isEqualTo(writerError);
        assertThat(getErrorCode("UPDATE t SET id = 0 WHERE id = " + ROW_COUNT)).isEqualTo(writerError);
        assertThat(catchThrowableOfType(SqlException.class, () -> runToEnd(driver))
                        .code())
                .isEqualTo(changeError);
        assertThat(database.query(LIST_MEMBERS)).containsExactly("t_pkey");

        database.execute("DELETE FROM t WHERE id = " + ROW_COUNT);
        runToEnd(createDriver("ALTER TABLE t " + action));
        assertThat(getErrorCode("INSERT INTO t VALUES (0, " + violatingCode + ")"))
                .isEqualTo(changeError);
        assertThat(database.query("SELECT conname FROM pg_constraint WHERE NOT convalidated"))
                .isEmpty();
    }

    /** A migration that finds a member skips its DDL, although the change can still fail. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ALTER TABLE t ADD CONSTRAINT added UNIQUE (code)
            ALTER TABLE t ADD CONSTRAINT added CHECK (code > 0)
            ALTER TABLE t ADD CONSTRAINT added FOREIGN KEY (code) REFERENCES t
            CREATE UNIQUE INDEX added ON t (code)
            """)
    void catalogsOmitAMemberUntilItsChangeHasFinished(String statement) {
        String query = """
                SELECT indexname::text FROM pg_indexes UNION SELECT conname FROM pg_constraint
                UNION SELECT relname FROM pg_class UNION SELECT indexrelid::regclass::text FROM pg_index
                UNION SELECT indexrelname FROM pg_stat_user_indexes UNION SELECT to_regclass('added')::text
                UNION SELECT constraint_name FROM information_schema.table_constraints""";
        SchemaChangeDriver driver = createDriver(statement);
        runTransaction(driver);

        assertThat(database.query("SELECT unnest(object_names) FROM ordo_schema_changes"))
                .containsExactly("added");
        assertThat(database.query(query)).doesNotContain("added");

        runToEnd(driver);
        assertThat(database.query(query)).contains("added");
    }

    @ParameterizedTest
    @ValueSource(strings = {"SELECT relchecks FROM pg_class WHERE relname = 't'", "SELECT count(*) FROM pg_depend"})
    void countsOmitAMemberUntilItsChangeHasFinished(String query) {
        List<String> expectedRows = database.query(query);
        runTransaction(createDriver("ALTER TABLE t ADD CONSTRAINT added CHECK (code > 0)"));

        assertThat(database.query(query)).isEqualTo(expectedRows);
    }

    @Test
    void catalogsKeepAConstraintThatIsBeingValidated() {
        database.execute("ALTER TABLE t ADD CONSTRAINT added CHECK (code > 0) NOT VALID");
        runTransaction(createDriver("ALTER TABLE t VALIDATE CONSTRAINT added"));

        assertThat(database.query(LIST_MEMBERS)).containsExactly("added", "change", "t_pkey");
    }

    @Test
    void retriesOnlineAndWithSmallerStepsAfterConflicts() {
        database.execute("ALTER TABLE t DROP CONSTRAINT t_pkey");
        SchemaChangeDriver driver = createDriver("ALTER TABLE t ADD PRIMARY KEY (code)");
        driver.handleError(new SqlException(SqlState.SERIALIZATION_FAILURE, "conflict"));
        runToEnd(driver);

        assertThat(issuedStatements.get(1)).endsWith("ROWS 250");
        assertThat(database.query(LIST_MEMBERS)).containsExactly("t_pkey");
        assertThat(getErrorCode("INSERT INTO t VALUES (1, 1)")).isEqualTo("23505");
        assertThat(getErrorCode("INSERT INTO t VALUES (1, NULL)")).isEqualTo("23502");
    }

    @Test
    void excludesOtherChangesUntilCanceled() {
        SchemaChangeDriver driver = createDriver("CREATE INDEX t_code ON t (code)");
        runTransaction(driver);
        database.execute(SchemaChangeDriver.CANCEL_EXPIRED_STATEMENT);

        assertThat(getErrorCode("ALTER TABLE t ADD x int")).isEqualTo("55006");
        assertThat(getErrorCode("TRUNCATE t")).isEqualTo("55006");
        assertThat(getErrorCode("SCHEMA CHANGE FINISH "
                        + database.query("SELECT id FROM ordo_schema_changes").getFirst()))
                .isEqualTo("55000");

        database.execute("DROP INDEX t_code");
        assertThat(catchThrowableOfType(SqlException.class, () -> runToEnd(driver))
                        .code())
                .isEqualTo("57014");
        assertThat(database.query(LIST_MEMBERS)).containsExactly("t_pkey");
    }

    @Test
    void altersColumnsWithoutReadingRows() {
        database.setRowBudget(10);
        database.executeScript("""
                ALTER TABLE t ADD note varchar(10) NOT NULL DEFAULT 'none' CHECK (note <> ''), ADD parent int REFERENCES t;
                ALTER TABLE t ALTER note TYPE text, ALTER id TYPE bigint, DROP code;
                ALTER TABLE t RENAME note TO remark""");

        assertThat(database.query("SELECT * FROM t WHERE id = 7")).containsExactly("7|none|null");
    }

    @Test
    void keepsTheMeaningOfAViewAcrossChanges() {
        database.execute("CREATE VIEW v AS SELECT id, label FROM t, (VALUES ('x')) AS labels (label)");

        database.executeScript("ALTER TABLE t ADD label text; ALTER TABLE t RENAME id TO number");

        assertThat(database.query("SELECT * FROM v WHERE id = 1")).containsExactly("1|x");
    }

    @Test
    void refusesToCancelAnUnknownChange() {
        assertThat(getErrorCode("SCHEMA CHANGE CANCEL 123456")).isEqualTo("42704");
    }

    @Test
    void documentedTypeChangeKeepsWritesBetweenItsSteps() {
        List<String> steps = List.of(
                "ALTER TABLE t ADD new_code numeric, ALTER new_code SET EXPRESSION AS (code) NOT VALID",
                "UPDATE t SET new_code = DEFAULT WHERE id <= 2500",
                "UPDATE t SET new_code = DEFAULT WHERE id > 2500",
                "ALTER TABLE t ADD CHECK (new_code IS NOT DISTINCT FROM code::numeric)",
                "BEGIN; ALTER TABLE t ALTER new_code DROP EXPRESSION, DROP code; ALTER TABLE t RENAME new_code TO code; COMMIT");
        for (String step : steps) {
            database.executeScript(step);
            database.execute("UPDATE t SET code = code + 1 WHERE id IN (1, 5000)");
        }

        assertThat(database.query("SELECT pg_typeof(code) || ' ' || sum(code - id) FROM t GROUP BY pg_typeof(code)"))
                .containsExactly("numeric 10");
    }

    @Test
    void refusesToSuspendForeignKeys() {
        database.execute("CREATE TABLE child (id int REFERENCES t ON DELETE CASCADE)");

        assertThat(getErrorCode("ALTER TABLE t DISABLE TRIGGER ALL")).isEqualTo("0A000");
    }
}
