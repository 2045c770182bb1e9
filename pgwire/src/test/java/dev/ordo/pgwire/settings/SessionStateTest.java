package dev.ordo.pgwire.settings;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.pgwire.testkit.ServerFixture;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How the state of a session affects its statements, and that it does not affect stored definitions. */
class SessionStateTest extends ServerFixture {
    @Test
    void literalsInDefinitionsKeepTheValueOfTheDefiningSession() throws IOException {
        client.query("""
SET TimeZone = 'Asia/Tokyo'; SET DateStyle = DMY;
CREATE TABLE events (at timestamptz DEFAULT '04/03/2024 09:00' CHECK (at >= '2024-03-04 09:00'));
CREATE VIEW opening AS SELECT timestamptz '04/03/2024 09:00' AS at, '{01/02/2024}'::date[] AS days;
SET TimeZone = UTC; SET DateStyle = MDY""");
        assertThat(client.queryRows("INSERT INTO events DEFAULT VALUES RETURNING at"))
                .containsExactly("2024-03-04 00:00:00+00");
        assertThat(client.queryRows("SELECT * FROM opening")).containsExactly("2024-03-04 00:00:00+00|{2024-02-01}");
    }

    @Test
    void cachedPlanFollowsTheStylesOfTheSession() throws IOException {
        String query = "SELECT date '04/03/2024', interval '-1 2:00', interval '1 year -2 days'";
        assertThat(client.queryRows(query)).containsExactly("2024-04-03|-1 days +02:00:00|1 year -2 days");
        client.query("SET DateStyle = 'ISO, DMY'; SET IntervalStyle = sql_standard");
        assertThat(client.queryRows(query)).containsExactly("2024-03-04|-1 2:00:00|+1-0 -2 +0:00:00");
        assertThat(client.queryRows("SHOW DateStyle")).containsExactly("ISO, DMY");
    }

    @Test
    void rollbackToSavepointRestoresReadWriteMode() throws IOException {
        client.queryRows("CREATE TABLE t (n int)");
        client.queryRows("BEGIN; SAVEPOINT a; SET TRANSACTION READ ONLY; SELECT FROM t; SAVEPOINT b; ROLLBACK TO b");
        assertThat(client.query("INSERT INTO t VALUES (1)")).startsWith("E:25006");
        assertThat(client.queryRows("ROLLBACK TO a; INSERT INTO t VALUES (2); COMMIT; TABLE t"))
                .containsExactly("2");
    }

    @Test
    void lastvalFollowsSetvalUntilDiscarded() throws IOException {
        client.queryRows("CREATE SEQUENCE s");
        assertThat(client.queryRows("SELECT nextval('s'), setval('s', 70), lastval()"))
                .containsExactly("1|70|70");
        client.query("DISCARD SEQUENCES");
        assertThat(client.query("SELECT lastval()")).contains("E:55000");
    }

    @Test
    void cursorsSeeTheWritesOfTheirTransactionAsInPostgres() throws IOException {
        client.queryRows("""
CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0), (2, 0), (3, 0);
CREATE FUNCTION count_rows() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM t'""");
        client.queryRows("""
BEGIN; DECLARE plain CURSOR FOR SELECT id FROM t; DECLARE counter CURSOR FOR SELECT count_rows();
DECLARE locking CURSOR FOR SELECT id FROM t ORDER BY n FOR UPDATE;
UPDATE t SET n = 1 WHERE id = 1; DELETE FROM t WHERE id = 3""");
        assertThat(client.queryRows("FETCH ALL plain")).containsExactly("1", "2", "3");
        assertThat(client.queryRows("FETCH ALL locking")).containsExactly("2");
        assertThat(client.queryRows("FETCH ALL counter")).containsExactly("2");
    }

    @Test
    void preparedStatementIsListedAndCanFillATable() throws IOException {
        client.queryRows("PREPARE q (int) AS SELECT $1 * 2, '$1'");
        assertThat(client.queryRows("SELECT name, parameter_types FROM pg_prepared_statements"))
                .containsExactly("q|{integer}");
        assertThat(client.queryRows("CREATE TABLE t (a, b) AS EXECUTE q (1 + 2); TABLE t"))
                .containsExactly("6|$1");
    }

    @Test
    void indexFunctionsRunAsTheTableOwnerAndLockNeedsAPrivilege() throws IOException {
        client.queryRows("""
CREATE ROLE clerk; CREATE TABLE t (n int); CREATE TABLE other (); INSERT INTO t VALUES (1); ALTER TABLE t OWNER TO clerk;
CREATE FUNCTION check_role(n bigint) RETURNS bigint IMMUTABLE LANGUAGE plpgsql AS
  $$ BEGIN ASSERT current_user = 'clerk'; RETURN n; END $$""");
        assertThat(client.query("CREATE INDEX ON t (check_role(n))")).startsWith("C:CREATE INDEX");
        assertThat(client.query("ALTER TABLE t ALTER n TYPE smallint")).startsWith("C:ALTER TABLE");
        assertThat(client.query("BEGIN; SET ROLE clerk; LOCK t; LOCK other"))
                .containsSubsequence("C:LOCK TABLE", "E:42501");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SET geqo = off",
                "TABLE pg_stats",
                "SELECT NULL::lseg",
                "SELECT tsquery(NULL)",
                "SELECT gcd(1.5, 2.5)",
                "SELECT 'a' ~<~ 'b'::text"
            })
    void missingObjectOfPostgresIsUnsupported(String statement) throws IOException {
        assertThat(client.query(statement)).startsWith("E:0A000");
    }
}
