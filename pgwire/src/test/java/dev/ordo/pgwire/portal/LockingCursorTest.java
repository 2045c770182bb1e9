package dev.ordo.pgwire.portal;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.pgwire.testkit.ServerFixture;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A row that its transaction changes ahead of a locking cursor is not returned, and does not count. */
class LockingCursorTest extends ServerFixture {
    @BeforeEach
    void insertSeats() throws IOException {
        client.queryRows("INSERT INTO seats SELECT generate_series(2, 4), 0; CREATE SEQUENCE calls");
        client.queryRows(
                "CREATE FUNCTION sell_seat(seat_id int) RETURNS int LANGUAGE sql AS 'UPDATE seats SET sold = sold + 1 WHERE id = seat_id RETURNING id'");
    }

    private void fetchAroundDeletion(String query) throws IOException {
        client.pipeline("BEGIN").parse("", query).bind("p", "");
        assertThat(client.execute("p", 1).sync()).endsWith("D:1", "s", "Z:T");
        client.queryRows("DELETE FROM seats WHERE id = 3");

        assertThat(client.execute("p", 0).sync()).containsExactly("D:2", "D:4", "C:SELECT 2", "Z:T");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "set_config('app.tenant', 'a', true) = 'a'",
                "pg_try_advisory_xact_lock(id)",
                "pg_try_advisory_xact_lock_shared(id)",
                "nextval('calls') = id"
            })
    void lockingPortalWithSideEffectsSkipsRowsThatItsTransactionHasDeleted(String condition) throws IOException {
        fetchAroundDeletion("SELECT id FROM seats WHERE " + condition + " ORDER BY id FOR UPDATE");
    }

    @Test
    void selectListRunsForASkippedRowToo() throws IOException {
        fetchAroundDeletion("SELECT nextval('calls') FROM seats ORDER BY id + sold FOR UPDATE");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "free_seats",
                "(SELECT * FROM free_seats)",
                "(SELECT id FROM seats ORDER BY -id)",
                "(SELECT id FROM seats ORDER BY -id LIMIT 9)"
            })
    void rowsOfAViewOrSubqueryAreLocked(String relation) throws IOException {
        client.queryRows("CREATE VIEW free_seats AS SELECT id + 0 AS id FROM seats WHERE sold = 0");

        fetchAroundDeletion("SELECT id FROM " + relation + " s ORDER BY id FOR UPDATE OF s");
    }

    @ParameterizedTest
    @ValueSource(strings = {"SELECT id FROM (%s) s", "WITH s AS (%s) SELECT id FROM s"})
    void lockingSubqueryFillsItsLimit(String query) throws IOException {
        fetchAroundDeletion(query.replace("%s", "SELECT id FROM seats ORDER BY id + sold LIMIT 3 FOR UPDATE"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "WHERE EXISTS (SELECT FROM third WHERE third.sold = s.sold)",
                "WHERE sold IN (SELECT sold FROM third) ORDER BY id",
                "WHERE sold = (SELECT sold FROM third WHERE third.id + s.id > 0)"
            })
    void lockingWithQueryKeepsTheRowsThatItHasReturned(String clause) throws IOException {
        fetchAroundDeletion("WITH third AS (SELECT * FROM seats WHERE id = 3 FOR UPDATE) SELECT s.id FROM seats s "
                + clause + " FOR UPDATE OF s");
    }

    @Test
    void orderByCannotNameTheHiddenColumn() throws IOException {
        fetchAroundDeletion("SELECT id AS versions FROM seats ORDER BY versions FOR UPDATE");
    }

    @Test
    void rowLimitKeepsAQueryOfOneRowReplayable() throws IOException {
        client.queryRows("SET ordo.row_locks = off");
        client.pipeline("BEGIN")
                .parse("", "SELECT sell_seat(id) FROM seats WHERE id = 1 FOR UPDATE")
                .bind("", "")
                .execute("", 1)
                .sync();
        otherClient.queryRows("SELECT sell_seat(1)");

        assertThat(client.queryRows("COMMIT; SELECT sold FROM seats WHERE id = 1"))
                .containsExactly("2");
    }

    @Test
    void rowsOfAWithQueryAreNotLocked() throws IOException {
        fetchAroundDeletion(
                "WITH third AS (SELECT id FROM seats WHERE id = 3) SELECT s.id FROM seats s, third ORDER BY s.id FOR UPDATE");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "id LIMIT 3 FOR UPDATE",
                "id + sold LIMIT 3 FOR UPDATE",
                "id + sold LIMIT 3 FOR UPDATE SKIP LOCKED"
            })
    void suspendedPortalFillsItsLimit(String clauses) throws IOException {
        fetchAroundDeletion("SELECT id FROM seats ORDER BY " + clauses);
    }

    @Test
    void lockingCursorSkipsDeletedRowsBeforeItsLimit() throws IOException {
        client.queryRows("BEGIN; DECLARE c CURSOR FOR SELECT id FROM seats ORDER BY id LIMIT 2 FOR UPDATE");
        client.queryRows("DELETE FROM seats WHERE id = 1");

        assertThat(client.queryRows("FETCH ALL FROM c")).isEqualTo(List.of("2", "3"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "SKIP LOCKED"})
    void fetchedRowsAreCertified(String waitPolicy) throws IOException {
        client.queryRows("SET ordo.row_locks = off");
        client.queryRows("BEGIN; DECLARE c CURSOR FOR SELECT * FROM seats LIMIT 2 FOR UPDATE " + waitPolicy);
        client.queryRows("FETCH c; INSERT INTO seats VALUES (9, 0)");
        otherClient.queryRows("SELECT sell_seat(1)");

        assertThat(client.query("COMMIT")).contains("E:40001");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT id FROM locked_seats",
                "SELECT id FROM first_seats FOR UPDATE",
                "WITH a AS (SELECT id FROM seats FOR UPDATE), b AS (TABLE a) SELECT id FROM b",
                "SELECT id FROM (SELECT * FROM locked_seats) s LIMIT 3",
                "SELECT id FROM (SELECT * FROM (SELECT id FROM seats FOR UPDATE) a) b",
                "SELECT id FROM (SELECT id FROM seats ORDER BY id LIMIT 3) s FOR UPDATE",
                "SELECT 1 UNION ALL SELECT id FROM (SELECT id FROM seats WHERE id > 1 FOR UPDATE) s"
            })
    void everyLockedQueryThatRunsOnceSkipsRows(String query) throws IOException {
        client.queryRows("CREATE VIEW locked_seats AS SELECT id FROM seats FOR UPDATE");
        client.queryRows("CREATE VIEW first_seats AS SELECT id FROM seats ORDER BY id LIMIT 3");
        fetchAroundDeletion(query);
    }

    @Test
    void lockingSubqueryInAJoinSkipsRows() throws IOException {
        List<String> rows = client.queryRows("""
        BEGIN; DECLARE c CURSOR FOR SELECT id FROM (SELECT id FROM seats FOR UPDATE) s JOIN seats USING (id);
        DELETE FROM seats WHERE id = 3; FETCH ALL FROM c""");
        assertThat(rows).as("deleted row").doesNotContain("3");
    }

    /** Each of PostgreSQL's plans gives these rows. */
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "JOIN locked_seats USING (id)|1 2 4",
                "JOIN (SELECT id FROM seats ORDER BY id LIMIT 3) l USING (id) FOR UPDATE OF l|1 2 4",
                ", LATERAL (SELECT FROM seats WHERE id = s.id FOR UPDATE) l|1 2 4",
                "WHERE id IN (SELECT id FROM seats ORDER BY id LIMIT 3 FOR UPDATE SKIP LOCKED)|1 2 4",
                "WHERE NOT EXISTS (SELECT FROM seats WHERE id = s.id LIMIT 1 FOR UPDATE)|3",
                "WHERE (SELECT id FROM seats WHERE id = s.id FOR SHARE) IS NULL|3"
            })
    void everyLockingSubquerySkipsARowThatIsDeletedBeforeTheFirstFetch(String clause, String expectedIds)
            throws IOException {
        client.queryRows("CREATE VIEW locked_seats AS SELECT id FROM seats FOR UPDATE");
        client.queryRows("BEGIN; DECLARE c CURSOR FOR SELECT s.id FROM seats s " + clause);

        assertThat(client.queryRows("DELETE FROM seats WHERE id = 3; FETCH ALL FROM c"))
                .containsExactlyInAnyOrder(expectedIds.split(" ", -1));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT s.id FROM seats s, (SELECT FROM seats WHERE id = 1 FOR UPDATE) l",
                "SELECT s.id FROM seats s, (SELECT FROM seats WHERE id = 1 FOR UPDATE) l FOR UPDATE OF l",
                "SELECT s.id FROM seats s, (SELECT FROM seats ORDER BY id LIMIT 1) l FOR UPDATE OF l",
                "SELECT s.id FROM seats s, (SELECT FROM seats WHERE id = 1 ORDER BY sold) l FOR UPDATE OF l",
                "WITH l AS (SELECT FROM seats WHERE id = 1 FOR UPDATE) SELECT s.id FROM seats s, l, l m"
            })
    void lockedRowKeepsItsJoinPartnersAfterAnUpdate(String query) throws IOException {
        client.queryRows("BEGIN; DECLARE c CURSOR FOR " + query + "; FETCH c; SELECT sell_seat(1)");

        assertThat(client.queryRows("FETCH ALL FROM c")).containsExactly("2", "3", "4");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            FOR UPDATE             | ALTER TABLE fares ALTER price TYPE numeric
            FOR UPDATE             | TRUNCATE fares
            FOR UPDATE SKIP LOCKED | ALTER TABLE fares ALTER price TYPE numeric
            LIMIT 200 FOR UPDATE   | ALTER TABLE fares ALTER price TYPE numeric
            """)
    void fetchFailsOnceItsTransactionHasReplacedTheTable(String clause, String change) throws IOException {
        client.queryRows(
                "CREATE TABLE fares (id int PRIMARY KEY, price int); INSERT INTO fares SELECT generate_series(1, 300), 0");
        client.queryRows("BEGIN; DECLARE fare CURSOR FOR SELECT id FROM fares ORDER BY id " + clause);
        assertThat(client.queryRows("FETCH 2 fare")).containsExactly("1", "2");
        client.queryRows(change);

        assertThat(client.query("FETCH ALL fare")).contains("E:55006");
    }
}
