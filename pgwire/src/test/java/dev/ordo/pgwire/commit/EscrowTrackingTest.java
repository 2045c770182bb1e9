package dev.ordo.pgwire.commit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.pgwire.testkit.ServerFixture;
import java.io.IOException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A write follows the client's read of an escrow value, although the read is executed again or its row has moved. */
class EscrowTrackingTest extends ServerFixture {
    private static final String READ = "SELECT sold FROM seats WHERE id = 1";
    private static final String LOCK = "SELECT pg_advisory_xact_lock(1)";
    private static final String OTHER_SALE = "UPDATE seats SET sold = sold + 5";

    @BeforeEach
    void enableEscrow() throws IOException {
        client.queryRows("ALTER TABLE seats ALTER sold SET (escrow = unchecked), ADD next_id int");
    }

    private void migrateUnderLock(int lockId) throws IOException {
        otherClient.queryRows(
                "SELECT pg_advisory_xact_lock(%1$d); ALTER TABLE seats ADD note_%1$d text".formatted(lockId));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void differenceSurvivesReexecution(boolean writesBeforeLock) throws IOException {
        client.queryRows("BEGIN; " + READ);
        client.queryRows(writesBeforeLock ? "UPDATE seats SET sold = 1" : "SELECT 1");
        for (int lockId = 1; lockId <= 2; lockId++) {
            migrateUnderLock(lockId);
            client.queryRows("SELECT pg_advisory_xact_lock(%d); SELECT 1".formatted(lockId));
        }
        client.queryRows(writesBeforeLock ? "SELECT 1" : "UPDATE seats SET sold = 1");
        otherClient.queryRows(OTHER_SALE);

        assertThat(client.queryRows("COMMIT; " + READ)).containsExactly("6");
    }

    @Test
    void reexecutionDoesNotMakeAHeldValueReceived() throws IOException {
        client.queryRows("BEGIN; SELECT id FROM seats");
        migrateUnderLock(1);
        client.queryRows(READ + "; " + LOCK + "; UPDATE seats SET sold = 1");
        otherClient.queryRows(OTHER_SALE);

        assertThat(client.query("COMMIT")).contains("E:40001");
    }

    @Test
    void rowThatACursorMovesPastIsNotRead() throws IOException {
        client.queryRows("BEGIN; DECLARE c CURSOR FOR SELECT id, sold FROM seats; MOVE 1 IN c");
        client.queryRows("UPDATE seats SET sold = 0");
        otherClient.queryRows(OTHER_SALE);

        assertThat(client.queryRows("COMMIT; " + READ)).containsExactly("0");
    }

    @Test
    void rowThatIsReadThroughAnOwnIndexEntryKeepsConcurrentSales() throws IOException {
        client.queryRows(
                "INSERT INTO seats VALUES (2, 0); UPDATE seats SET next_id = id; CREATE INDEX ON seats (next_id, sold)");
        client.queryRows("BEGIN; UPDATE seats SET next_id = 3 - next_id; SELECT sold FROM seats WHERE next_id = 2");
        client.queryRows("UPDATE seats SET sold = 1 WHERE id = 1");
        otherClient.queryRows(OTHER_SALE);

        String expected = client.query("COMMIT").contains("C:COMMIT") ? "6" : "5";
        assertThat(client.queryRows(READ)).containsExactly(expected);
    }

    @Test
    void keyChangeByATriggerHasTheReadCertified() throws IOException {
        client.queryRows("""
                CREATE FUNCTION move_seat() RETURNS trigger LANGUAGE plpgsql
                AS 'BEGIN NEW.id := coalesce(NEW.next_id, NEW.id); RETURN NEW; END';
                CREATE TRIGGER move_seat BEFORE UPDATE ON seats FOR EACH ROW EXECUTE FUNCTION move_seat()""");
        client.queryRows("BEGIN; " + READ);
        client.queryRows("UPDATE seats SET next_id = 2; UPDATE seats SET sold = 1");
        otherClient.queryRows(OTHER_SALE);

        assertThat(client.query("COMMIT")).contains("E:40001");
    }
}
