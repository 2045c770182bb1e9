package dev.ordo.acceptance.serial;

import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import dev.ordo.acceptance.Jdbc;
import dev.ordo.acceptance.TestCluster;
import dev.ordo.cli.faults.RandomFaults;
import dev.ordo.cli.faults.Scenario;
import dev.ordo.sql.PostgresServer;
import java.net.URI;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs random concurrent transactions at several sites, under faults and DDL, and repeats them serially on PostgreSQL.
 * A seed fixes the schemas and the faults, but not the timing.
 */
class SerialComparisonTest {
    private static final int SCHEMA_COUNT = Integer.getInteger("ordo.schemaCount", 5);

    /** After ATTACH or DETACH, a session of PostgreSQL 15 keeps the former bounds of subpartitions in its cache. */
    private static final String CACHE_INVALIDATION_TRIGGER = """
            CREATE FUNCTION invalidate_partitions() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN
              UPDATE pg_class SET relispartition = true
              WHERE relispartition AND relkind IN ('r', 'p') AND relnamespace = current_schema::regnamespace;
            END $$;
            CREATE EVENT TRIGGER invalidate_partitions ON ddl_command_end WHEN TAG IN ('ALTER TABLE')
              EXECUTE FUNCTION invalidate_partitions()""";

    @AutoClose
    private static TestCluster sites;

    @AutoClose("shutdownNow")
    private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();

    @BeforeAll
    static void startCluster() throws Exception {
        sites = RandomFaults.startCluster();
    }

    @AfterAll
    static void saveLogs() throws Exception {
        RandomFaults.saveLogs(sites, "SerialComparisonTest");
    }

    static LongStream listSeeds() {
        return RandomFaults.listSeeds(2);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void matchesSerialExecutionOnPostgres(long seed) throws Exception {
        compareWithPostgres(sites, executor, seed, false);
    }

    static void compareWithPostgres(TestCluster sites, ExecutorService executor, long seed, boolean hasTinyThresholds)
            throws Exception {
        URI database;
        try (Connection postgres = PostgresServer.connectToNewDatabase()) {
            database = URI.create(postgres.getMetaData().getURL().substring("jdbc:".length()));
            Jdbc.execute(postgres, CACHE_INVALIDATION_TRIGGER);
        }
        boolean isEvenSeed = seed % 2 == 0;
        List<SchemaRun> runs = createSchemas(
                sites, seed, isEvenSeed ? CommitOrder.COUNTER : CommitOrder.CHANGE_STREAM, hasTinyThresholds);
        var isStopping = new AtomicBoolean();
        runs.forEach(run -> run.startClients(executor, isStopping::get));
        RandomFaults.injectFaults(
                sites, seed, List.of(isEvenSeed ? Scenario.KILL_SEQUENCER : Scenario.ISOLATE_SEQUENCER));
        isStopping.set(true);

        Multiset<String> counts = TreeMultiset.create();
        var comparisons = new ArrayList<Callable<SerialHistory>>();
        for (SchemaRun run : runs) {
            run.waitForClients().forEach(transaction -> counts.add(transaction.outcome + " " + transaction.sqlState));
            comparisons.add(() -> run.compareWithPostgres(database));
        }
        for (var history : executor.invokeAll(comparisons)) {
            counts.add("compared commits", history.get().commits.size());
            counts.add("compared readers", history.get().statesByReader.size());
        }
        System.out.printf("seed=%d %s%n", seed, counts);
        RandomFaults.assertSitesAgree(sites);
    }

    /** Returns when every site has the schemas. */
    private static List<SchemaRun> createSchemas(
            TestCluster sites, long seed, CommitOrder order, boolean hasTinyThresholds) throws Exception {
        var random = new SplittableRandom(seed);
        var runs = new ArrayList<SchemaRun>();
        // The roles of a schema are global to PostgreSQL, which the test classes share.
        String prefix = hasTinyThresholds ? "tiny" : "seed";
        for (int index = 0; index < SCHEMA_COUNT; index++) {
            runs.add(new SchemaRun(
                    sites, "%s_%d_%d".formatted(prefix, seed, index), order, random.split(), hasTinyThresholds));
            runs.getLast().createSchema();
        }
        for (int site : sites.getCluster().getNodeIds()) {
            try (Connection connection = sites.connect(site)) {
                Jdbc.execute(connection, "SET ordo.read_mode = strict; TABLE %s_%d_0.markers".formatted(prefix, seed));
            }
        }
        return runs;
    }
}
