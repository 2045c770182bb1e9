package dev.ordo.transaction.readset;

import static dev.ordo.testkit.TestClient.catchError;
import static dev.ordo.testkit.TestClient.readRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.ordo.sql.ExpectedFailure;
import dev.ordo.sql.error.SqlException;
import dev.ordo.testkit.TestClient;
import dev.ordo.testkit.VirtualCluster;
import dev.ordo.transaction.statement.TransactionSavepoint;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which concurrent changes abort a transaction, and what the error then says. */
class ConflictScopeTest {
    private final VirtualCluster cluster = new VirtualCluster(3);
    private final TestClient client = cluster.connect(1);
    private final TestClient other = cluster.connect(2);

    @BeforeEach
    void createTables() {
        client.execute("CREATE TABLE trips (id int PRIMARY KEY, sold int)");
        client.execute("CREATE TABLE staging (id int)");
        client.execute("CREATE VIEW first_trip AS SELECT 1 AS id");
        client.execute("CREATE SCHEMA ordo");
        client.run("INSERT INTO trips VALUES (1, 0), (2, 0)");
        cluster.settle();
        other.run("SELECT 1");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            true  | CREATE TABLE unrelated (id serial PRIMARY KEY)
            true  | ALTER TABLE staging ADD note text
            true  | CREATE INDEX ON staging (id)
            true  | DROP TABLE staging
            false | CREATE INDEX ON trips (sold)
            false | ALTER TABLE trips RENAME TO journeys
            false | ALTER TABLE staging ADD FOREIGN KEY (id) REFERENCES trips
            false | CREATE TABLE ordo.trips (id int)
            false | CREATE OR REPLACE VIEW public.first_trip AS SELECT 2 AS id
            """)
    void ddlAbortsOnlyTheTransactionsThatItAffects(boolean commits, String ddl) {
        client.searchPath = List.of("$user", "public");
        client.execute("DELETE FROM trips WHERE id = (SELECT id FROM first_trip) AND pg_backend_pid() IS NOT NULL");
        other.run(ddl);

        if (commits) {
            client.commit();
            assertThat(client.run("SELECT id FROM trips")).containsExactly("2");
        } else {
            assertThat(catchError(client::commit).code()).isEqualTo("40001");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            false | TABLE orders                      | ALTER TYPE state RENAME VALUE 'new' TO 'open'
            false | SELECT ARRAY[state] FROM orders   | ALTER TYPE state RENAME VALUE 'new' TO 'open'
            true  | TABLE orders                      | ALTER TYPE state RENAME VALUE 'paid' TO 'settled'
            true  | SELECT ARRAY[state] FROM orders   | ALTER TYPE state ADD VALUE 'draft' BEFORE 'new'
            false | SELECT to_json(json_populate_record(NULL::staging, '{}')) | ALTER TABLE staging ADD price int
            false | SELECT describe_staging() WHERE pg_backend_pid() IS NOT NULL | ALTER TABLE staging ADD price int
            true  | SELECT to_json(json_populate_record(NULL::staging, '{}')) | ALTER TABLE orders ADD price int
            true  | SELECT describe_staging() WHERE pg_backend_pid() IS NOT NULL | ALTER TABLE orders ADD price int
            false | SELECT format_staging(NULL) WHERE pg_backend_pid() IS NOT NULL | ALTER TABLE staging ADD price int
            true  | SELECT format_staging(NULL) WHERE pg_backend_pid() IS NOT NULL | ALTER TABLE orders ADD price int
            false | SELECT * FROM create_staging() WHERE pg_backend_pid() IS NOT NULL | ALTER TABLE staging ADD price int
            false | SELECT s.* FROM (SELECT 1) one LEFT JOIN staging s ON false WHERE pg_backend_pid() IS NOT NULL | ALTER TABLE staging ADD price int
            false | SELECT json_populate_record((SELECT s FROM staging s LIMIT 0), '{}') | ALTER TABLE staging ADD price int
            true  | SELECT json_populate_record((SELECT s FROM staging s LIMIT 0), '{}') | ALTER TABLE orders ADD price int
            false | SELECT convert_id() WHERE pg_backend_pid() IS NOT NULL | ALTER TABLE staging ALTER id TYPE numeric
            true  | SELECT convert_id() WHERE pg_backend_pid() IS NOT NULL | ALTER TABLE orders ADD price int
            """)
    void receivedResultDependsOnItsEnumLabelsAndRowTypes(boolean commits, String query, String ddl) {
        client.execute("CREATE TYPE state AS ENUM ('new', 'paid')");
        client.execute("CREATE TABLE orders (state state)");
        client.execute("""
                CREATE FUNCTION describe_staging() RETURNS json LANGUAGE plpgsql AS $$
                DECLARE staged staging%ROWTYPE; BEGIN staged.id := 1; RETURN to_json(staged); END $$""");
        client.execute("""
                CREATE FUNCTION format_staging(staged staging) RETURNS json LANGUAGE plpgsql AS $$
                BEGIN staged.id := 1; RETURN to_json(staged); END $$""");
        client.execute("CREATE FUNCTION create_staging() RETURNS staging LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'");
        client.execute("""
                CREATE FUNCTION convert_id() RETURNS text LANGUAGE plpgsql AS $$
                DECLARE id staging.id%TYPE := 1.25; BEGIN RETURN id; END $$""");
        client.run("INSERT INTO orders VALUES ('new')");
        cluster.settle();
        client.execute(query);
        client.execute("INSERT INTO trips VALUES (3, 0)");
        other.run(ddl);

        if (commits) {
            client.commit();
            assertThat(client.run("SELECT count(*) FROM trips")).containsExactly("3");
        } else {
            assertThat(catchError(client::commit).code()).isEqualTo("40001");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            TABLE missing                     | CREATE TABLE missing (id int)
            SELECT note FROM staging          | ALTER TABLE staging ADD note text
            INSERT INTO staging VALUES (1, 2) | ALTER TABLE staging ADD price int
            """)
    void failedFirstStatementDependsOnTheCatalog(String statement, String ddl) {
        TransactionSavepoint savepoint = client.getTransaction().createSavepoint();
        catchError(() -> client.execute(statement));
        client.getTransaction().rollbackToSavepoint(savepoint);
        client.execute("INSERT INTO trips VALUES (3, 0)");
        other.run(ddl);

        assertThat(catchError(client::commit).code()).isEqualTo("40001");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            false | (SELECT 'staging'::regclass)    | DROP TABLE staging
            false | (SELECT 'staging'::regclass)    | ALTER TABLE staging RENAME TO archive
            false | (SELECT 'staging_id'::regclass) | DROP INDEX staging_id
            false | (SELECT 'numbers'::regclass)    | DROP SEQUENCE numbers
            false | 'numbers'::text::regclass       | DROP SEQUENCE numbers
            true  | (SELECT 'staging'::regclass)    | DROP SEQUENCE numbers
            """)
    void regclassValueDependsOnItsObject(boolean commits, String expression, String ddl) {
        client.execute("CREATE INDEX staging_id ON staging (id)");
        client.execute("CREATE SEQUENCE numbers");
        client.run("CREATE TABLE audit (target oid, pid int)");
        cluster.settle();
        client.execute("INSERT INTO audit VALUES (" + expression + ", pg_backend_pid())");
        other.run(ddl);

        if (commits) {
            client.commit();
        } else {
            assertThat(catchError(client::commit).code()).isEqualTo("40001");
        }
    }

    @Test
    void ddlWithoutEffectConflictsWithTheCreationOfItsObject() {
        client.execute("INSERT INTO trips VALUES (3, 0)");
        client.execute("ALTER TABLE staging DROP IF EXISTS note");
        other.run("ALTER TABLE staging ADD note text");

        assertThat(catchError(client::commit).code()).isEqualTo("40001");
    }

    @ParameterizedTest
    @ValueSource(strings = {"(SELECT count(*) FROM pg_class)", "(to_regclass('unrelated') IS NULL)::int"})
    void aReaderOfTheCatalogConflictsWithAnyDdl(String expression) {
        client.execute("INSERT INTO staging SELECT " + expression + " + pg_backend_pid()");
        other.run("CREATE TABLE unrelated (id int)");

        assertThat(catchError(client::commit).code()).isEqualTo("40001");
    }

    @Test
    void aLongTransactionMovesItsSnapshotWhileItsReadsHold() {
        client.execute("UPDATE trips SET sold = 1 WHERE id = 1");
        other.run("UPDATE trips SET sold = 5 WHERE id = 2");
        cluster.runFor(Duration.ofMillis(200));
        assertThat(readRows(client.execute("SELECT sold FROM trips WHERE id = 2")))
                .containsExactly("5");

        other.run("UPDATE trips SET sold = 6 WHERE id = 2");
        cluster.runFor(Duration.ofMillis(200));
        assertThat(readRows(client.execute("SELECT sold FROM trips WHERE id = 2")))
                .containsExactly("5");
    }

    @ParameterizedTest
    @CsvSource({"23505, false, 1", "40001, true, 1", "40001, false, count(*) FROM trips WHERE id = 3"})
    void onlyABlindInsertGetsTheUniqueViolation(String expected, boolean usesSavepoint, String query) {
        client.execute("SELECT " + query);
        if (usesSavepoint) {
            client.getTransaction().createSavepoint();
        }
        client.execute("INSERT INTO trips VALUES (3, 0)");
        other.run("INSERT INTO trips VALUES (3, 0)");

        assertThat(catchError(client::commit).code()).isEqualTo(expected);
    }

    @Test
    void namesTheStatementTheColumnAndTheRemedy() {
        client.execute("SELECT * FROM trips WHERE id = 2");
        client.execute("UPDATE trips SET sold = 1 WHERE id = 2");
        other.run("UPDATE trips SET sold = 7 WHERE id = 2");

        SqlException error = catchError(client::commit);
        assertThat(error.detail())
                .endsWith("Its column \"sold\" has changed. Statement: SELECT * FROM trips WHERE id = $1");
        assertThat(error.hint()).endsWith("ALTER TABLE trips ALTER COLUMN sold SET (escrow = true).");
        cluster.runFor(Duration.ofSeconds(2));
        assertThat(client.run("SELECT recent_aborts, statement, client FROM ordo_hot_rows"))
                .containsExactly("1,SELECT * FROM trips WHERE id = $1," + client.getClientIdentity());
    }

    @Test
    void namesWhatPreventedReplay() {
        client.execute("UPDATE trips SET sold = sold + pg_backend_pid()");
        other.run("UPDATE trips SET sold = 7");

        assertThat(catchError(client::commit).detail())
                .endsWith(
                        "cannot be replayed: replay does not support pg_backend_pid(). Statement: UPDATE trips SET sold = sold + pg_backend_pid()");
    }

    @ParameterizedTest
    @ValueSource(strings = {"ALTER TYPE state ADD VALUE 'paid'", "ALTER ROLE clerk RENAME TO cashier"})
    void changeOfUnusedObjectAbortsNoCertifiedTransaction(String ddl) {
        client.execute("CREATE TYPE state AS ENUM ('new')");
        client.run("CREATE ROLE clerk");
        cluster.settle();
        client.execute("UPDATE trips SET sold = sold + pg_backend_pid()");
        other.run(ddl);

        assertCommits();
    }

    @Test
    void changeOfUnusedOwnerAbortsCertifiedTransaction() {
        client.execute("CREATE ROLE clerk");
        client.run("ALTER TABLE staging OWNER TO clerk");
        cluster.settle();
        client.execute("UPDATE trips SET sold = sold + pg_backend_pid()");
        other.run("ALTER ROLE clerk RENAME TO cashier");

        ExpectedFailure.assertStillFails("SQLSTATE 40001", this::assertCommits);
    }

    @Test
    void relativeUpdateWithToCharIsReplayed() {
        client.execute("UPDATE trips SET sold = sold + length(to_char(1, 'FM9')) WHERE id = 1");
        other.run("UPDATE trips SET sold = sold + 1 WHERE id = 1");

        assertCommits();
        assertThat(client.run("SELECT sold FROM trips WHERE id = 1")).containsExactly("2");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            to_char(sold, 'FM000')                                           | 007
            to_char(sold * 1000000000000, 'FM9G999G999G999G999')             | 7,000,000,000,000
            to_char(sold / 2.0, 'FM0.00€')                                   | 3.50€
            to_char(sold / 2::float8, 'FM0.0')                               | 3.5
            to_char(timestamp '2027-01-01' + sold * interval '1 day', 'Dy DDth') | Fri 08th
            to_char(timestamptz '2027-01-01Z' + sold * interval '1 hour', 'HH24 TZ') | 07 UTC
            to_char(sold * interval '1 minute', 'HH24:MI')                   | 00:07
            """)
    void replayFormatsTheCurrentValue(String expression, String expected) {
        client.run("ALTER TABLE trips ADD label text");
        cluster.settle();
        client.execute("UPDATE trips SET label = " + expression + " WHERE id = 1");
        other.run("UPDATE trips SET sold = 7 WHERE id = 1");
        client.commit();
        cluster.settle();

        assertThat(other.run("SELECT label FROM trips WHERE id = 1")).containsExactly(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            5 | 'FM9'
            6 | '9₹'
            6 | repeat('9', 101)
            """)
    void toCharIsOnlyCertifiedAtVersion5OrWithAnUnusualTemplate(int clusterVersion, String template) {
        VirtualCluster versionedCluster = new VirtualCluster(1, clusterVersion);
        TestClient seller = versionedCluster.connect(1);
        seller.run("CREATE TABLE trips (id int PRIMARY KEY, sold int)");
        seller.run("INSERT INTO trips VALUES (1, 0)");
        seller.execute("UPDATE trips SET sold = sold + length(to_char(1, %s))".formatted(template));
        versionedCluster.connect(1).run("UPDATE trips SET sold = 7");

        assertThat(catchError(seller::commit).detail()).contains("replay does not support");
    }

    @Test
    void relativeUpdateWithUnreplayableFunctionAborts() {
        client.execute("UPDATE trips SET sold = sold + length(regexp_replace(id::text, '0', '')) WHERE id = 1");
        other.run("UPDATE trips SET sold = sold + 1 WHERE id = 1");

        ExpectedFailure.assertStillFails("SQLSTATE 40001", this::assertCommits);
    }

    private void assertCommits() {
        SqlException error = catchThrowableOfType(SqlException.class, client::commit);
        assertThat(error).withFailMessage(() -> "SQLSTATE " + error.code()).isNull();
    }

    @Test
    void givesADistantSiteItsShareOfARange() {
        cluster.getSite(2).submitDelayNanos = Duration.ofMillis(50).toNanos();
        List<List<CompletableFuture<Long>>> commitsBySite = List.of(new ArrayList<>(), new ArrayList<>());
        for (int index = 0; index < 1200; index++) {
            TestClient buyer = index % 2 == 0 ? client : other;
            buyer.execute("SELECT count(*) FROM trips");
            buyer.execute("INSERT INTO trips VALUES ($1, 0)", 10 + index);
            commitsBySite.get(index % 2).add(buyer.startCommit());
            cluster.runFor(Duration.ofMillis(5));
        }

        assertThat(commitsBySite)
                .allSatisfy(commits -> assertThat(commits)
                        .filteredOn(commit -> commit.isDone() && !commit.isCompletedExceptionally())
                        .hasSizeGreaterThan(8));
    }
}
