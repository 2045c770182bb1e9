package dev.ordo.transaction.replay;

import dev.ordo.broadcast.entry.Configuration;
import dev.ordo.broadcast.entry.Entry;
import dev.ordo.broadcast.entry.Payload;
import dev.ordo.coordinator.Cluster;
import dev.ordo.coordinator.Scheduler;
import dev.ordo.engine.Engine;
import dev.ordo.engine.EngineConfig;
import dev.ordo.engine.EngineStatistics;
import dev.ordo.sql.PreparedSql;
import dev.ordo.statemachine.message.DecodedEntry;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.StoreOptions;
import dev.ordo.storage.WouldBlockException;
import dev.ordo.storage.persistent.RocksStore;
import dev.ordo.transaction.Connection;
import dev.ordo.transaction.Transaction;
import dev.ordo.transaction.client.SystemClient;
import dev.ordo.transaction.client.TransactionOptions;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Measures the time that each stage of the engine takes for a transaction, on one thread and a real store. Time is
 * virtual: 100,000 transactions arrive a second, and each is applied 120 ms after its submission.
 *
 * <p>Arguments: an empty directory; the number of rounds; workloads, which take turns. A workload is {@code storm},
 * {@code uniform}, {@code function}, a constant of {@link Checkouts}, or {@code STATEMENTS} for a checkout as a block. Checkouts arrive at a fifth
 * of that rate.
 */
final class ApplyBenchmark implements Cluster, Scheduler {
    private static final long ARRIVAL_INTERVAL_NANOS = 10_000;
    private static final long ORDER_DELAY_NANOS = 120_000_000;
    private static final int ROUND_TRANSACTION_COUNT = 200_000;
    private static final int ROW_COUNT = 500_000;
    private static final int HOT_ROW_COUNT = 300;

    /** Nine sites each send a batch a millisecond, so at this rate an entry holds about 11 transactions. */
    private static final long BATCH_INTERVAL_NANOS = 111_000;

    /** The apply thread publishes about once a millisecond when it is busy. */
    private static final long PUBLICATION_INTERVAL_NANOS = 1_000_000;

    private record Task(long timeNanos, long index, Runnable action) {}

    private final PriorityQueue<Task> tasks =
            new PriorityQueue<>(Comparator.comparingLong(Task::timeNanos).thenComparingLong(Task::index));
    private final ArrayDeque<DecodedEntry> stableEntries = new ArrayDeque<>();
    private final Map<String, PreparedSql> statements = new HashMap<>();
    private final Map<String, String> calls = new HashMap<>();
    private final SplittableRandom random = new SplittableRandom(1);
    private final RocksStore store;
    private final Engine engine;
    private final Connection connection;
    private long nowNanos;
    private long taskCount;
    private long lastSeqno = 1;
    private long decodeNanos;
    private long applyNanos;
    private long payloadBytes;

    private ApplyBenchmark(RocksStore store) {
        this.store = store;
        Engine.createFoundingState(store, new Configuration(1, List.of(new Configuration.Site(1, true, ""))), "");
        EngineConfig config = new EngineConfig(1, BATCH_INTERVAL_NANOS, true, false);
        engine = new Engine(config, store, this, this, random.split(), List.of());
        connection = engine.openConnection(new SystemClient("benchmark"));
        engine.start();
    }

    static void main(String[] arguments) throws IOException {
        try (RocksStore store = RocksStore.open(Path.of(arguments[0]), StoreOptions.createDefault(1L << 30))) {
            ApplyBenchmark benchmark = new ApplyBenchmark(store);
            benchmark.createTables();
            for (int round = 0; round < Integer.parseInt(arguments[1]); round++) {
                Arrays.stream(arguments).skip(2).forEach(benchmark::runRound);
            }
        }
    }

    private void createTables() {
        runToCompletion("CREATE TABLE stock (id int PRIMARY KEY, trip int, class text, capacity int, sold int,"
                + " CHECK (sold >= 0 AND sold <= capacity))");
        runToCompletion("CREATE TABLE sales (id bigint PRIMARY KEY, customer bigint, stock int, details text,"
                + " created timestamptz DEFAULT now())");
        runToCompletion("CREATE INDEX ON sales (customer)");
        runToCompletion("""
                CREATE FUNCTION sell(stock_id int, sale bigint, buyer bigint, note text) RETURNS boolean AS $$
                BEGIN
                    UPDATE stock SET sold = sold + 1 WHERE id = stock_id AND sold < capacity;
                    IF NOT FOUND THEN RETURN false; END IF;
                    INSERT INTO sales VALUES (sale, buyer, stock_id, note);
                    RETURN true;
                END $$ LANGUAGE plpgsql""");
        runToCompletion("INSERT INTO stock SELECT i, i / 3, 'first', 1000000000, 0 FROM generate_series(0, %d) i"
                .formatted(ROW_COUNT));
        Checkouts.listSchemaStatements(ROW_COUNT / 5).forEach(this::runToCompletion);
        for (Checkouts checkout : Checkouts.values()) {
            runToCompletion(checkout.getDefinition());
        }
        for (String table : List.of("tickets", "payments", "audit", "revenues")) {
            growSequenceBlocks(table);
        }
    }

    /** This thread runs the order too, so a later statement must never wait for a block. */
    private void growSequenceBlocks(String table) {
        for (int round = 0; round < 13; round++) {
            Transaction transaction = connection.beginTransaction(TransactionOptions.DEFAULT);
            PreparedSql statement = transaction.prepare(
                    "SELECT nextval('%s_id_seq')".formatted(table), List.of(), BlockingMode.BLOCKING);
            try {
                for (int count = 0; count < 32 << round; count++) {
                    transaction.execute(statement, new Object[0], BlockingMode.NON_BLOCKING);
                }
            } catch (WouldBlockException _) { // The next block is on its way.
            }
            transaction.rollback();
            for (long endNanos = nowNanos + 2 * ORDER_DELAY_NANOS; nowNanos < endNanos; ) {
                advanceTime();
            }
        }
    }

    private void runToCompletion(String sql) {
        Transaction transaction = connection.beginTransaction(TransactionOptions.DEFAULT);
        await(transaction.awaitReady());
        execute(transaction, sql);
        await(transaction.commit(BlockingMode.BLOCKING));
    }

    private void runRound(String workload) {
        List<String> notes =
                IntStream.range(0, 1000).mapToObj(_ -> createNote()).toList();
        decodeNanos = 0;
        applyNanos = 0;
        payloadBytes = 0;
        long originNanos = 0;
        List<CompletableFuture<?>> commits = new ArrayList<>();
        EngineStatistics before = engine.getStatistics();
        long roundStartNanos = System.nanoTime();
        boolean isCheckout = Character.isUpperCase(workload.charAt(0));
        int transactionCount = ROUND_TRANSACTION_COUNT / (isCheckout ? 5 : 1);
        for (int index = 0; index < transactionCount; index++) {
            long stockId = random.nextInt(workload.equals("uniform") ? ROW_COUNT : HOT_ROW_COUNT);
            Object[] sale = {stockId, random.nextLong(), random.nextLong(1 << 24), notes.get(index % notes.size())};
            long startNanos = System.nanoTime();
            Transaction transaction = connection.beginTransaction(TransactionOptions.DEFAULT);
            if (isCheckout) {
                runCheckout(transaction, workload, stockId);
            } else if (workload.equals("function")) {
                execute(transaction, "SELECT sell($1, $2, $3, $4)", sale);
            } else {
                execute(transaction, "UPDATE stock SET sold = sold + 1 WHERE id = $1 AND sold < capacity", stockId);
                execute(transaction, "INSERT INTO sales (stock, id, customer, details) VALUES ($1, $2, $3, $4)", sale);
                transaction.markResultsReceived();
            }
            commits.add(transaction.commit(BlockingMode.BLOCKING));
            originNanos += System.nanoTime() - startNanos;
            for (int tick = 0; tick < ROUND_TRANSACTION_COUNT / transactionCount; tick++) {
                advanceTime();
            }
        }
        commits.forEach(this::await); // It throws for a failed commit, whose work would be missing from the times.
        long otherNanos = System.nanoTime() - roundStartNanos - originNanos - decodeNanos - applyNanos;
        EngineStatistics after = engine.getStatistics();
        double scale = 1e-3 / transactionCount;
        System.out.printf(
                "%s, us a transaction: origin=%.2f batch+reply=%.2f decode+prefetch=%.2f apply=%.2f; bytes=%d"
                        + " certified=%d replayed=%d partial=%d aborted=%d%n",
                workload,
                originNanos * scale,
                otherNanos * scale,
                decodeNanos * scale,
                applyNanos * scale,
                payloadBytes / transactionCount,
                after.certifiedCount() - before.certifiedCount(),
                after.replayedCount() - before.replayedCount(),
                after.partiallyReplayedCount() - before.partiallyReplayedCount(),
                after.abortedCount() - before.abortedCount());
    }

    private void runCheckout(Transaction transaction, String workload, long hotLegId) {
        long orderId = nowNanos;
        long customerId = random.nextInt(ROW_COUNT / 5);
        long coldLegId = random.nextInt(HOT_ROW_COUNT, ROW_COUNT / 10);
        long[] legIds = {hotLegId, coldLegId, coldLegId + ROW_COUNT / 10};
        if (!workload.equals("STATEMENTS")) {
            execute(
                    transaction,
                    calls.computeIfAbsent(
                            workload, _ -> Checkouts.valueOf(workload).getCall()),
                    orderId,
                    customerId,
                    legIds[0],
                    legIds[1],
                    legIds[2]);
            return;
        }
        execute(transaction, "SELECT discount FROM customers WHERE id = $1", customerId);
        execute(
                transaction,
                "INSERT INTO orders VALUES ($1, $2, reverse($3), DEFAULT, 'paid')",
                orderId,
                customerId,
                Long.toString(orderId));
        for (long legId : legIds) {
            execute(
                    transaction,
                    "UPDATE legs SET sold = sold + 1 WHERE id = $1 AND sold < capacity RETURNING price",
                    legId);
            execute(
                    transaction,
                    "INSERT INTO tickets (order_id, leg_id, price) VALUES ($1, $2, $3)",
                    orderId,
                    legId,
                    BigDecimal.TEN);
        }
        execute(
                transaction,
                "INSERT INTO payments VALUES (DEFAULT, $1, $2, '{\"method\": \"card\"}')",
                orderId,
                BigDecimal.TEN);
        execute(transaction, "UPDATE customers SET points = points + 1 WHERE id = $1", customerId);
        transaction.markResultsReceived();
    }

    private String createNote() {
        return random.ints(200, 'a', 'z' + 1)
                .collect(StringBuilder::new, StringBuilder::appendCodePoint, StringBuilder::append)
                .toString();
    }

    private void execute(Transaction transaction, String sql, Object... parameters) {
        PreparedSql statement =
                statements.computeIfAbsent(sql, _ -> transaction.prepare(sql, List.of(), BlockingMode.BLOCKING));
        transaction.execute(statement, parameters, BlockingMode.BLOCKING);
    }

    private void await(CompletableFuture<?> future) {
        while (!future.isDone()) {
            advanceTime();
        }
        future.join();
    }

    private void advanceTime() {
        nowNanos += ARRIVAL_INTERVAL_NANOS;
        while (tasks.element().timeNanos() <= nowNanos) {
            tasks.remove().action().run();
        }
    }

    private void handleStableEntry(DecodedEntry entry) {
        if (stableEntries.isEmpty()) {
            schedule(this::applyStableEntries, PUBLICATION_INTERVAL_NANOS);
        }
        stableEntries.add(entry);
    }

    private void applyStableEntries() {
        long lastStableSeqno = stableEntries.getLast().getSeqno();
        long startNanos = System.nanoTime();
        while (!stableEntries.isEmpty()) {
            engine.applyEntry(stableEntries.remove());
        }
        engine.publish(0);
        store.advanceDurableLogSeqno(lastStableSeqno);
        applyNanos += System.nanoTime() - startNanos;
    }

    @Override
    public void submit(byte[] payload) {
        long seqno = ++lastSeqno;
        long startNanos = System.nanoTime();
        DecodedEntry entry = engine.decodeEntry(new Entry(seqno, 0, 0, new Payload(1, 0, seqno - 1, false, payload)));
        engine.prefetch(entry);
        decodeNanos += System.nanoTime() - startNanos;
        payloadBytes += payload.length;
        schedule(() -> handleStableEntry(entry), ORDER_DELAY_NANOS);
    }

    @Override
    public void endEpoch() {}

    @Override
    public void sendToPeer(int siteId, byte[] message) {}

    @Override
    public List<Site> getSites() {
        return List.of(new Site(1, "benchmark", "active", true));
    }

    @Override
    public boolean hasMajority() {
        return true;
    }

    @Override
    public void reportDivergence(long seqno) {
        throw new AssertionError("a single site cannot diverge: seqno=" + seqno);
    }

    @Override
    public long getNanoTime() {
        return nowNanos;
    }

    @Override
    public long getWallClockMicros() {
        return 1_800_000_000_000_000L + nowNanos / 1000;
    }

    @Override
    public void schedule(Runnable task, long delayNanos) {
        tasks.add(new Task(nowNanos + delayNanos, taskCount++, task));
    }

    @Override
    public void awaitCompletion(CompletableFuture<?> future) {
        await(future);
    }
}
