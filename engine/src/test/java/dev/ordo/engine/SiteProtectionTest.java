package dev.ordo.engine;

import static dev.ordo.testkit.TestClient.catchError;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.memory.MemoryPool;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.storage.BlockingMode;
import dev.ordo.testkit.MemoryBudgets;
import dev.ordo.testkit.TestClient;
import dev.ordo.testkit.VirtualCluster;
import dev.ordo.transaction.Transaction;
import dev.ordo.transaction.client.SystemClient;
import dev.ordo.transaction.client.TransactionOptions;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No transaction halts or stalls a site, or makes sites decide differently. */
class SiteProtectionTest {
    private static final String INCREMENT = "UPDATE counters SET value = value + 1";

    private final VirtualCluster cluster = new VirtualCluster(2);
    private final TestClient client = cluster.connect(1);
    private final TestClient otherClient = cluster.connect(2);

    @BeforeEach
    void createCounter() {
        client.run("CREATE TABLE counters (name text PRIMARY KEY, value int)");
        client.run("INSERT INTO counters VALUES ('a', 0)");
        otherClient.run("SELECT 1");
    }

    private static String createRandomText(int byteCount) {
        byte[] bytes = new byte[byteCount];
        new SplittableRandom(1).nextBytes(bytes);
        return HexFormat.of().formatHex(bytes);
    }

    @ParameterizedTest
    @ValueSource(strings = {"=", "<", ">"})
    void boundsMessageOfLongSearchKey(String operator) {
        long initialByteCount = cluster.getOrderedByteCount();
        client.execute("SELECT FROM counters WHERE name " + operator + " $1", "m" + createRandomText(1 << 20));
        client.execute(INCREMENT);
        client.commit();

        assertThat(cluster.getOrderedByteCount() - initialByteCount).isLessThan(32 << 10);
    }

    @Test
    void detectsPhantomInRangeWithLongBound() {
        client.execute("SELECT name FROM counters WHERE name < $1", "m".repeat(100_000));
        client.execute("INSERT INTO counters VALUES ('z', 0)");
        otherClient.run("INSERT INTO counters VALUES ($1, 0)", "m".repeat(8000));

        assertThat(catchError(client::commit).state()).isEqualTo(SqlState.SERIALIZATION_FAILURE);
    }

    @Test
    void dropsExcessNotices() {
        client.run("DO $$ BEGIN FOR i IN 1..50 LOOP RAISE NOTICE '%', repeat('x', 1000000); END LOOP; END $$");

        assertThat(client.notices).hasSize(5);
        assertThat(client.notices.getLast()).startsWith("WARNING").contains("maxNoticeBytes");
    }

    /** The first execution is cheap, because the counter is 0. */
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "ln(i::numeric(1000, 990)) | does not support ln(numeric)",
                "(1e900 + i) / (1e500 + 7) | exceeds maxEstimatedMicros"
            })
    void chargesExpensiveFunctionsToReplayBudget(String expression, String expectedLimit) {
        client.executeHeld("UPDATE counters SET value = (SELECT count(%s) FROM generate_series(1, value) i)"
                .formatted(expression));
        otherClient.run("UPDATE counters SET value = 500");

        assertThat(catchError(client::commit).detail()).contains("replay " + expectedLimit);
    }

    @Test
    void doesNotReplaySlowStatement() {
        Transaction transaction = cluster.getSite(1)
                .engine
                .openConnection(new SystemClient("slow") {
                    @Override
                    public void sendNotice(String severity, SqlException notice) {
                        cluster.runFor(Duration.ofSeconds(1));
                    }
                })
                .beginTransaction(TransactionOptions.DEFAULT);
        cluster.await(transaction.awaitReady());
        String text = "DO $$ BEGIN RAISE NOTICE 'slow'; " + INCREMENT + "; END $$";
        transaction.execute(
                transaction.prepare(text, List.of(), BlockingMode.BLOCKING), new Object[0], BlockingMode.BLOCKING);
        otherClient.run(INCREMENT);

        assertThat(catchError(() -> cluster.await(transaction.commit(BlockingMode.BLOCKING)))
                        .detail())
                .contains("cannot be replayed");
    }

    /** Site 1 has the new catalog in its cache. Site 2 reads the changed object during the replay. */
    @Test
    void decidesReplayIndependentlyOfCatalogCache() {
        client.run("CREATE TABLE documents (id int PRIMARY KEY, body text, version int)");
        client.run("INSERT INTO documents VALUES (1, repeat('x', 1500000), 0)");
        otherClient.run("SELECT 1");
        client.executeHeld("UPDATE counters SET value = (SELECT version + 1 FROM documents WHERE body IS NOT NULL)");
        TestClient administrator = cluster.connect(1);
        administrator.execute("COMMENT ON TABLE counters IS '" + "x".repeat(3_000_000) + "'");
        administrator.commit();
        administrator.run("SELECT 1");
        client.commit();
        cluster.settle();

        assertThat(otherClient.run("SELECT value FROM counters")).containsExactly("1");
    }

    @Test
    void doesNotReplayStatementsAfterSetConstraints() {
        client.run("CREATE TABLE children (parent text REFERENCES counters DEFERRABLE)");
        client.execute("SELECT 1");
        client.getTransaction()
                .runOperation(
                        (_, context) -> {
                            context.getDeferredConstraints().setMode(List.of(), true);
                            return true;
                        },
                        false,
                        BlockingMode.BLOCKING);
        client.execute("INSERT INTO children VALUES ('b')");
        client.execute("INSERT INTO counters VALUES ('b', 0)");
        client.commit();

        assertThat(client.run("SELECT parent FROM children")).containsExactly("b");
    }

    @Test
    void doesNotReplayWithValueOfRestartedSequence() {
        client.run("CREATE TABLE tickets (id serial PRIMARY KEY)");
        client.executeHeld("INSERT INTO tickets DEFAULT VALUES");
        otherClient.run("TRUNCATE tickets RESTART IDENTITY");

        assertThat(catchError(client::commit).state()).isEqualTo(SqlState.SERIALIZATION_FAILURE);
        assertThat(client.run("INSERT INTO tickets DEFAULT VALUES RETURNING id"))
                .containsExactly("1");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "repeat('x', 2000000)",
                "lpad('x', 2000000)",
                "replace(repeat('x', 2000), 'x', repeat('y', value + 1000))"
            })
    void chargesLargeValueToMemoryBudget(String expression) {
        MemoryPool memory = cluster.getSite(1).engine.getMemory().transactions;
        MemoryBudgets.reserveAll(memory);

        assertThat(catchError(() -> client.run("SELECT length(" + expression + ") FROM counters"))
                        .state())
                .isEqualTo(SqlState.OUT_OF_MEMORY);
    }

    @Test
    void deferredChecksCountTowardTheMemoryBudget() {
        client.run("CREATE TABLE parents (id int PRIMARY KEY)");
        client.run("CREATE TABLE children (a %1$s, b %1$s, c %1$s, d %1$s, e %1$s)"
                .formatted("int REFERENCES parents INITIALLY DEFERRED"));
        assertThat(client.getSiteMemory().tryReserve(Runtime.getRuntime().maxMemory() / 2 - (10 << 20)))
                .isTrue();
        String insert = "INSERT INTO children SELECT %1$s, %1$s, %1$s, %1$s, %1$s FROM generate_series(1, 8000) n";

        client.execute(insert.formatted("1"));

        assertThat(catchError(() -> client.execute(insert.formatted("n"))).state())
                .isEqualTo(SqlState.OUT_OF_MEMORY);
    }
}
