package dev.ordo.pgwire.lock;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** With {@code ordo.row_locks = wait}, the UPDATE in a trigger of COPY locks its row like any other. */
class CopyTriggerLockTest extends RowLockFixture {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "BEFORE INSERT ON sales FOR EACH ROW",
                "AFTER INSERT ON sales FOR EACH ROW",
                "AFTER INSERT ON sales"
            })
    void updateLocksItsRow(String event) throws IOException {
        createTrigger(event);
        client.queryRows(BEGIN_WAITING);
        client.add('Q', "COPY sales FROM STDIN").copyData("1\n").add('c').send();

        assertThat(client.readUntilReady()).contains("C:COPY 1");
        assertThat(listFreeSeats()).isEqualTo("2,3,4,5");
    }

    /** A COPY cannot run again, so it fails if the holder has changed the row. */
    @ParameterizedTest
    @CsvSource(textBlock = """
            BEFORE INSERT ON sales FOR EACH ROW, BEGIN, ROLLBACK, C:COPY 2, 2
            AFTER INSERT ON sales FOR EACH ROW,  BEGIN, ROLLBACK, C:COPY 2, 2
            AFTER INSERT ON sales,               BEGIN, ROLLBACK, C:COPY 2, 1
            AFTER INSERT ON sales FOR EACH ROW,  '',    ROLLBACK, C:COPY 2, 2
            BEFORE INSERT ON sales FOR EACH ROW, BEGIN, COMMIT,   E:40001,  7
            AFTER INSERT ON sales FOR EACH ROW,  '',    COMMIT,   E:40001,  7
            """)
    void updateWaitsForTheHolder(
            String event, String begin, String holderEnd, String expectedAnswer, String expectedSold)
            throws IOException {
        createTrigger(event);
        client.queryRows(BEGIN_WAITING + "UPDATE seats SET sold = 7 WHERE id = 1");
        otherClient.queryRows("SET ordo.row_locks = wait; " + begin);
        otherClient
                .add('Q', "COPY sales FROM STDIN")
                .copyData("1\n2\n")
                .add('c')
                .send();
        await().until(() -> countWaiters() == 1);
        client.queryRows(holderEnd);

        assertThat(otherClient.readUntilReady()).contains(expectedAnswer);
        otherClient.queryRows("COMMIT");
        assertThat(client.queryRows("SELECT sold FROM seats WHERE id = 1")).containsExactly(expectedSold);
    }

    private void createTrigger(String event) throws IOException {
        client.queryRows("""
                CREATE TABLE sales (id int PRIMARY KEY);
                CREATE FUNCTION count_sale() RETURNS trigger LANGUAGE plpgsql AS $$
                BEGIN UPDATE seats SET sold = sold + 1 WHERE id = 1; RETURN NEW; END $$;
                CREATE TRIGGER count_sale %s EXECUTE FUNCTION count_sale()""".formatted(event));
    }
}
