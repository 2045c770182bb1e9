package dev.ordo.transaction.escrow;

import static dev.ordo.testkit.TestClient.catchError;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.testkit.TestClient;
import dev.ordo.testkit.VirtualCluster;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A write of an escrow column is a difference only in the rows whose values the client has received. */
class EscrowReturnedRowsTest {
    private final VirtualCluster cluster = new VirtualCluster(3).disableRowLocks();
    private final TestClient client = cluster.connect(1);
    private final TestClient otherClient = cluster.connect(1);

    @BeforeEach
    void createEvents() {
        client.run("CREATE TABLE events (id int PRIMARY KEY, name text, sold int CHECK (sold <= 100))");
        client.run("ALTER TABLE events ALTER sold SET (escrow = true)");
        client.run("INSERT INTO events VALUES (1, 'opera', 1), (2, 'ballet', 10), (3, 'play', 10)");
        otherClient.run("SELECT 1");
    }

    private void resetBesideSale(String query) {
        client.execute(query);
        client.execute("UPDATE events SET sold = 0 WHERE id = 2");
        otherClient.run("UPDATE events SET sold = sold + 5 WHERE id = 2");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            SELECT sold FROM events WHERE name = 'opera'                                   | 0
            SELECT * FROM events WHERE name = 'play'                                       | 0
            SELECT * FROM events ORDER BY name DESC LIMIT 1                                | 0
            SELECT sold FROM events WHERE id = 3 FOR UPDATE SKIP LOCKED                    | 0
            SELECT sold FROM events WHERE id = 2 FOR UPDATE SKIP LOCKED                    | 5
            SELECT sold FROM events WHERE name = 'ballet'                                  | 5
            WITH q AS MATERIALIZED (TABLE events) SELECT sold, id FROM q WHERE id = 2      | 5
            WITH q AS MATERIALIZED (TABLE events) SELECT sold, id FROM q WHERE id = 3      | 0
            SELECT sold FROM events                                                        | 5
            SELECT * FROM events ORDER BY name LIMIT 1                                     | 5
            SELECT a.id, b.sold FROM events a, events b WHERE a.id = 1 AND b.id = a.id + 1 | 5
            SELECT * FROM events WHERE id IN (SELECT id FROM events WHERE name = 'ballet') | 5
            UPDATE events SET name = 'dance' WHERE name = 'ballet' RETURNING *             | 5
            """)
    void resetIsADifferenceOnlyInAReturnedRow(String query, String expectedSold) {
        resetBesideSale(query);
        client.commit();

        assertThat(client.run("SELECT sold FROM events WHERE id = 2")).containsExactly(expectedSold);
    }

    @ParameterizedTest
    @CsvSource({"ballet, 5", "play, 0"})
    void identifiesTheRowsOfAnIndexOnlyScan(String name, String expectedSold) {
        client.run("CREATE INDEX ON events (name, sold)");
        resetBesideSale("SELECT sold FROM events WHERE name = '" + name + "'");
        client.commit();

        assertThat(client.run("SELECT sold FROM events WHERE id = 2")).containsExactly(expectedSold);
    }

    @Test
    void resetOfARowThatWasNotFetchedIsAbsolute() {
        client.executeHeld("SELECT * FROM events ORDER BY id").nextRow();
        resetBesideSale("SELECT 1");
        client.commit();

        assertThat(client.run("SELECT sold FROM events WHERE id = 2")).containsExactly("0");
    }

    @Test
    void certifiesARowThatTheResultDoesNotIdentify() {
        resetBesideSale("SELECT sold FROM events ORDER BY name DESC LIMIT 1");

        assertThat(catchError(client::commit).code()).isEqualTo("40001");
    }

    @Test
    void certifiesAFunctionResultOfTheRowType() {
        client.run("CREATE TABLE holds (id int PRIMARY KEY)");
        client.run(
                "CREATE FUNCTION list_events() RETURNS SETOF events STABLE LANGUAGE sql AS 'SELECT id, name, sold + (SELECT count(*)::int FROM holds) FROM events'");
        client.execute("SELECT sold FROM (SELECT * FROM list_events()) e");
        client.execute("INSERT INTO holds VALUES (1)");
        otherClient.run("INSERT INTO holds VALUES (2)");

        assertThat(catchError(client::commit).code()).isEqualTo("40001");
    }

    @Test
    void replaysARelativeUpdateOfSeveralRows() {
        client.execute("SELECT * FROM events WHERE id IN (1, 2)");
        client.execute("UPDATE events SET sold = sold + 1 WHERE id IN (1, 2)");
        otherClient.run("UPDATE events SET sold = sold + 5 WHERE id = 2");
        client.commit();

        assertThat(client.run("SELECT sold FROM events")).containsExactly("2", "16", "10");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            SELECT a.sold, b.id FROM events a JOIN events b ON b.id = a.id - 1 WHERE a.id = 3
            SELECT a.sold, b.id FROM events a, events b WHERE b.id = a.id - 1 AND a.id = 3
            """)
    void keyFromAnotherSideOfASelfJoinIdentifiesNoRow(String query) {
        resetBesideSale(query);

        assertThat(TestClient.catchError(client::commit).code()).isEqualTo("40001");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "UPDATE events b SET name = 'dance' FROM events a WHERE a.id = 3 AND b.id = 2 RETURNING a.sold, b.id",
                "UPDATE events b SET sold = b.sold + 1 FROM events a WHERE a.id = 3 AND b.id = 2 RETURNING a.sold",
                "DELETE FROM events a USING events b WHERE a.id = 3 AND b.id = 2 RETURNING a.sold, b.id",
                "SELECT sold FROM events, (VALUES (1), (2)) copies WHERE name = 'play'",
                "WITH q AS MATERIALIZED (TABLE events) SELECT a.sold, b.id FROM q a, q b WHERE a.id = 3 AND b.id = 2",
                "SELECT sold, generate_series(1, 2) FROM events WHERE name = 'play'"
            })
    void equalValueOfAnotherRowIdentifiesNoRow(String statement) {
        resetBesideSale(statement);
        assertThat(catchError(client::commit).code()).isEqualTo("40001");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "UPDATE events SET sold = sold + 1 WHERE id IN (SELECT id FROM events WHERE id > 1) RETURNING sold",
                "UPDATE events SET sold = sold + 1 FROM (VALUES (2), (3)) chosen (id) WHERE events.id = chosen.id RETURNING events.id, sold",
                "SELECT id, sold FROM events, (VALUES (1), (2)) copies",
                "SELECT a.*, b.name FROM events a LEFT JOIN events b ON b.id = a.id + 1 WHERE a.id = 2",
                "SELECT * FROM (SELECT b.id AS other_id, a.id, a.sold FROM events a, events b WHERE a.id = 2 AND b.id = 3 LIMIT 1) s"
            })
    void identifiesRowsWithEqualValuesByTheirKeysOrTheirCount(String statement) {
        resetBesideSale(statement);
        client.commit();
        assertThat(client.run("SELECT sold FROM events WHERE id = 2")).containsExactly("5");
    }

    @ParameterizedTest
    @ValueSource(strings = {"name = '11'", "name = '10'", "name = '15'", "name = '11', sold = 11"})
    void valueOfABeforeTriggerIsCertified(String assignments) {
        client.run(
                "CREATE FUNCTION copy_count() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.sold := NEW.name::int; RETURN NEW; END'");
        client.run(
                "CREATE TRIGGER copy_count BEFORE UPDATE OF name ON events FOR EACH ROW EXECUTE FUNCTION copy_count()");
        client.execute("SELECT * FROM events WHERE id = 2");
        client.execute("UPDATE events SET " + assignments + " WHERE id = 2");
        otherClient.run("UPDATE events SET sold = sold + 5 WHERE id = 2");
        assertThat(catchError(client::commit).code()).isEqualTo("40001");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
        AFTER UPDATE OF name | UPDATE events SET name = OLD.name WHERE name = 'dance'
        BEFORE UPDATE        | NEW.name := upper(NEW.name)
        """)
    void triggerOnAnotherColumnKeepsTheDifference(String event, String body) {
        client.run("CREATE FUNCTION set_name() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN " + body
                + "; RETURN NEW; END $$");
        client.run("CREATE TRIGGER set_name " + event + " ON events FOR EACH ROW EXECUTE FUNCTION set_name()");
        resetBesideSale("UPDATE events SET name = 'dance' WHERE id = 2 RETURNING *");
        client.commit();
        assertThat(client.run("SELECT sold FROM events WHERE id = 2")).containsExactly("5");
    }

    @Test
    void triggerDerivesOneCounterFromAnother() {
        client.run("ALTER TABLE events ADD available int DEFAULT 90");
        client.run("ALTER TABLE events ALTER available SET (escrow = unchecked)");
        client.run(
                "CREATE FUNCTION count_seats() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.available := 100 - NEW.sold; RETURN NEW; END'");
        client.run("CREATE TRIGGER count_seats BEFORE UPDATE ON events FOR EACH ROW EXECUTE FUNCTION count_seats()");
        resetBesideSale("SELECT * FROM events WHERE id = 2");
        client.commit();
        assertThat(client.run("SELECT available FROM events WHERE id = 2")).containsExactly("95");
    }

    @ParameterizedTest
    @ValueSource(strings = {"revenue = 1", "revenue = 1, sold = 11"})
    void secondCounterDoesNotExemptACopiedValue(String assignments) {
        client.run("CREATE TABLE checkouts (sold int)");
        client.run("ALTER TABLE events ADD revenue int DEFAULT 0");
        client.run("ALTER TABLE events ALTER revenue SET (escrow = unchecked)");
        client.run(
                "CREATE FUNCTION copy_count() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.sold := coalesce((TABLE checkouts), NEW.sold); RETURN NEW; END'");
        client.run("CREATE TRIGGER copy_count BEFORE UPDATE ON events FOR EACH ROW EXECUTE FUNCTION copy_count()");
        client.execute("SELECT * FROM events WHERE id = 2");
        client.execute("INSERT INTO checkouts VALUES (11)");
        client.execute("UPDATE events SET " + assignments + " WHERE id = 2");
        otherClient.run("UPDATE events SET sold = sold + 5 WHERE id = 2");
        assertThat(catchError(client::commit).code()).isEqualTo("40001");
    }
}
