package dev.ordo.transaction.lock;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.testkit.TestClient;
import dev.ordo.transaction.client.RowLockPolicy;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An update transaction's plain read of seat 1, which a holder has just changed. */
class WeakLockTest extends ClusterLockFixture {
    private static final String READ_FIRST_SEAT = "SELECT * FROM seats WHERE id = 1";
    private static final String SELL_FIRST_SEAT = "UPDATE seats SET sold = sold + 1 WHERE id = 1";
    private static final String SELL_SECOND_SEAT = "UPDATE seats SET sold = sold + 1 WHERE id = 2";

    private TestClient reader;
    private TestClient writer;

    @BeforeEach
    void beginReader() {
        reader = connect(1, RowLockPolicy.WAIT);
        writer = connect(2, RowLockPolicy.WAIT);
        writer.execute(SELL_FIRST_SEAT);
        writer.commit();
        reader.execute(SELL_SECOND_SEAT);
    }

    @ParameterizedTest
    @ValueSource(strings = {READ_FIRST_SEAT, "SELECT sold, id FROM seats WHERE id < 5"})
    void writerWaitsForTheReader(String query) {
        reader.execute(query);
        writer.lockTimeoutNanos = Duration.ofSeconds(1).toNanos();

        assertThat(TestClient.catchError(() -> writer.execute(SELL_FIRST_SEAT)).code())
                .isEqualTo("55P03");
        writer.rollback();

        assertThat(reader.commit()).isPositive();
        writer.execute(SELL_FIRST_SEAT);
    }

    @Test
    void readerWaitsForTheWriterAndSeesItsRow() {
        writer.execute(SELL_FIRST_SEAT);
        startLocking(reader, READ_FIRST_SEAT);
        cluster.settle();
        writer.commit();

        assertThat(TestClient.readRows(reader.execute(READ_FIRST_SEAT)))
                .singleElement()
                .asString()
                .endsWith("2");
        assertThat(reader.commit()).isPositive();
    }

    @ParameterizedTest
    @ValueSource(strings = {SELL_FIRST_SEAT + " RETURNING 1", LOCK_FIRST_SEAT, LOCK_FIRST_SEAT + " SKIP LOCKED"})
    void sessionThatDoesNotWaitIgnoresIt(String statement) {
        reader.execute(READ_FIRST_SEAT);
        writer.rowLockPolicy = RowLockPolicy.FAIL;

        assertThat(TestClient.readRows(writer.execute(statement))).containsExactly("1");
        writer.execute(SELL_FIRST_SEAT);
        assertThat(writer.commit()).isPositive();
        assertThat(TestClient.catchError(reader::commit).code()).isEqualTo("40001");
    }

    @Test
    void readerGivesItUpWhenItWaitsItself() {
        String query = "SELECT FROM seats WHERE id = 3 FOR UPDATE";
        reader.execute(READ_FIRST_SEAT);
        writer.execute(query);
        writer.lockTimeoutNanos = Duration.ofSeconds(1).toNanos();
        startLocking(reader, query);

        assertThat(TestClient.readRows(writer.execute(LOCK_FIRST_SEAT))).containsExactly("1");
    }

    @Test
    void cycleEndsOnlyTheWaitOfThePlainRead() {
        writer.execute(SELL_FIRST_SEAT);
        startLocking(reader, READ_FIRST_SEAT);
        cluster.settle();
        startLocking(writer, SELL_SECOND_SEAT);

        reader.execute(READ_FIRST_SEAT);
        assertThat(reader.commit()).isPositive();
        writer.execute(SELL_SECOND_SEAT);
        assertThat(writer.commit()).isPositive();
    }

    @Test
    void neitherSideWaitsUntilItsLockTimeout() {
        reader.execute(READ_FIRST_SEAT);
        writer.execute(SELL_FIRST_SEAT);

        reader.rollback();
        reader.execute(SELL_SECOND_SEAT);
        reader.execute(READ_FIRST_SEAT);
        assertThat(reader.commit()).isLessThan(writer.commit());
    }
}
