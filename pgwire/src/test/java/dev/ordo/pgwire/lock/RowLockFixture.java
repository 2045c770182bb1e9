package dev.ordo.pgwire.lock;

import static org.awaitility.Awaitility.await;

import dev.ordo.pgwire.testkit.ServerFixture;
import dev.ordo.pgwire.testkit.WireClient;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;

/** Adds the seats 2 to 5. */
abstract class RowLockFixture extends ServerFixture {
    static final String LOCK_FIRST_SEAT = "SELECT sold FROM seats WHERE id = 1 FOR UPDATE";
    static final String BEGIN_WAITING = "BEGIN; SET LOCAL ordo.row_locks = wait; ";

    @BeforeEach
    final void addSeats() throws IOException {
        client.queryRows("INSERT INTO seats SELECT generate_series(2, 5), 0");
    }

    /** Sends query, and returns once the lock table has queued it. */
    final void startWaiter(WireClient waiter, String query) throws IOException {
        long waiterCount = countWaiters();
        waiter.add('Q', query).send();
        await().until(() -> countWaiters() > waiterCount);
    }

    final long countWaiters() throws IOException {
        return Long.parseLong(queryInNewSession("SELECT value FROM ordo_statistics WHERE name = 'lock_waiters'")
                .getFirst());
    }

    /** Returns the ids of the seats that no transaction has locked. */
    final String listFreeSeats() throws IOException {
        return String.join(
                ",", queryInNewSession("SELECT id FROM seats WHERE id <= 5 ORDER BY id FOR UPDATE SKIP LOCKED"));
    }

    final List<String> queryInNewSession(String query) throws IOException {
        try (WireClient session = server.connect()) {
            return session.queryRows(query);
        }
    }
}
