package dev.ordo.pgwire.lock;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.ordo.pgwire.testkit.WireClient;
import dev.ordo.statemachine.message.Message;
import dev.ordo.statemachine.request.ChainLink;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A disconnect, a timeout or a termination reaches a statement that waits, or that its site runs again. */
class InterruptedWaitTest extends RowLockFixture {
    @Test
    void disconnectDuringAWaitReleasesTheOtherLocks() throws IOException {
        client.queryRows("BEGIN; " + LOCK_FIRST_SEAT);
        try (WireClient waiter = server.connect()) {
            waiter.queryRows(BEGIN_WAITING + "SET lock_timeout = '10min'; SELECT FROM seats WHERE id = 2 FOR UPDATE");
            startWaiter(waiter, LOCK_FIRST_SEAT);
        }
        await().atMost(Duration.ofSeconds(20)).until(() -> listFreeSeats().equals("2,3,4,5"));
    }

    /** The first execution meets the lock only at its commit. */
    @Test
    void repetitionKeepsTheStatementTimeout() throws IOException {
        client.queryRows("CREATE SEQUENCE attempts");
        client.queryRows("BEGIN; " + LOCK_FIRST_SEAT);
        otherClient.queryRows("""
                CREATE FUNCTION count_slowly() RETURNS int LANGUAGE plpgsql AS $$ BEGIN
                  IF nextval('attempts') > 1 THEN PERFORM pg_sleep(5); END IF;
                  RETURN length(initcap(to_char(1, '9')));
                END $$""");
        otherClient.queryRows("SET statement_timeout = '1500ms'");
        assertThat(otherClient.query("UPDATE seats SET sold = count_slowly() WHERE id = 1"))
                .contains("E:57014");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "ROLLBACK;", "RETURN;"})
    void repetitionOfAProcedureSendsItsNoticesOnce(String end) throws IOException {
        otherClient.queryRows("CREATE SEQUENCE attempts");
        otherClient.queryRows("BEGIN; " + LOCK_FIRST_SEAT);
        List<String> response = client.query("""
                DO $$ BEGIN
                  IF nextval('attempts') = 1 THEN UPDATE seats SET sold = 1 WHERE id = 1; ELSE RAISE WARNING 'sold out'; %s END IF;
                  COMMIT;
                END $$""".formatted(end));
        assertThat(response).contains("C:DO");
        assertThat(response).filteredOn(message -> message.startsWith("N:")).hasSize(1);
    }

    @Test
    void terminationBesideARepeatedPipelinedUpdateReportsNoUnknownOutcome() throws IOException {
        otherClient.queryRows("BEGIN; " + LOCK_FIRST_SEAT);
        CountDownLatch isTerminated = new CountDownLatch(1);
        CountDownLatch isSubmitted = new CountDownLatch(1);
        server.engine.messageListener = message -> {
            if (message instanceof Message.Commit commit && ChainLink.findLink(commit) != null) {
                isSubmitted.countDown();
                var _ = Uninterruptibles.awaitUninterruptibly(isTerminated, Duration.ofMinutes(1));
            }
        };
        client.add('Q', "UPDATE seats SET sold = 1 WHERE id = 1")
                .add('Q', "INSERT INTO seats VALUES (9, 0)")
                .send();
        assertThat(Uninterruptibles.awaitUninterruptibly(isSubmitted, Duration.ofMinutes(1)))
                .isTrue();
        otherClient.queryRows("SELECT pg_terminate_backend(%d)".formatted(client.processId));
        isTerminated.countDown();

        assertThat(client.readUntil(WireClient.END_OF_STREAM))
                .contains("E:57P01")
                .doesNotContain("E:40003");
    }
}
