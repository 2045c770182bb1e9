package dev.ordo.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.pgwire.testkit.TestServer;
import dev.ordo.pgwire.testkit.WireClient;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Many sessions call a routine at once whose last execution was costly. */
class CostlyRoutineTest {
    /** More than the limit on costly updates lets run and wait. */
    private static final int CLIENT_COUNT = 40 + 4 * Runtime.getRuntime().availableProcessors();

    private final TestServer server = new TestServer(null, 2 * CLIENT_COUNT, Duration.ofMinutes(1));
    private final List<WireClient> clients = new ArrayList<>();

    CostlyRoutineTest() throws IOException {}

    @AfterEach
    void stopServer() throws IOException {
        for (WireClient client : clients) {
            client.close();
        }
        server.close();
    }

    /** The costly executions keep the recorded cost high and recent, while the others only wait. */
    @Test
    void refusesNoCallBehindCallsThatWaitForALock() throws IOException {
        WireClient holder = connect();
        holder.queryRows("CREATE TABLE totals (total bigint)");
        holder.queryRows("""
                CREATE PROCEDURE add_total() LANGUAGE plpgsql AS $$ BEGIN
                    PERFORM pg_advisory_xact_lock_shared(1);
                    INSERT INTO totals SELECT count(md5(n::text))
                    FROM generate_series(1, current_setting('shop.row_count', true)::int) n;
                END $$""");
        holder.queryRows("SET shop.row_count = 300000");
        holder.queryRows("CALL add_total()");
        holder.queryRows("SELECT pg_advisory_lock(1)");
        List<WireClient> callers = new ArrayList<>();
        for (int index = 0; index < CLIENT_COUNT; index++) {
            callers.add(connect());
        }
        for (WireClient caller : callers) {
            caller.add('Q', "CALL add_total()").send();
        }
        long endNanos = System.nanoTime() + Duration.ofSeconds(2).toNanos();
        while (System.nanoTime() - endNanos < 0) {
            holder.queryRows("CALL add_total()");
        }

        holder.queryRows("SELECT pg_advisory_unlock(1)");

        for (WireClient caller : callers) {
            assertThat(caller.readUntilReady()).containsExactly("C:CALL", "Z:I");
        }
    }

    @Test
    void refusesNoProcedureAfterItsFirstCommit() throws IOException {
        WireClient owner = connect();
        owner.queryRows("CREATE TABLE totals (total bigint)");
        owner.queryRows("""
                CREATE PROCEDURE add_totals() LANGUAGE plpgsql AS $$ BEGIN
                    INSERT INTO totals SELECT count(md5(n::text)) FROM generate_series(1, 200000) n;
                    COMMIT;
                    INSERT INTO totals SELECT count(md5(n::text)) FROM generate_series(1, 200000) n;
                END $$""");
        owner.queryRows("CALL add_totals()");
        for (int index = 1; index < CLIENT_COUNT; index++) {
            connect();
        }

        for (WireClient client : clients) {
            client.add('Q', "CALL add_totals()").send();
        }

        for (WireClient client : clients) {
            assertThat(client.readUntilReady().getFirst()).isIn("C:CALL", "E:53000");
        }
    }

    private WireClient connect() throws IOException {
        clients.add(server.connect());
        return clients.getLast();
    }
}
