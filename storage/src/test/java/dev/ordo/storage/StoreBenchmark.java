package dev.ordo.storage;

import dev.ordo.storage.persistent.RocksStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Times the writer at full speed, and then reads beside a paced writer, on data shaped like the rail workload at scale
 * 1. Its arguments are an empty directory, the transactions per second and the cache's size in MiB; docs/internals/storage.md has
 * the command. It needs Linux.
 */
final class StoreBenchmark {
    private static final int TRIP_COUNT = 10_000;
    private static final int SEATS_PER_TRIP = 500;
    private static final int CUSTOMER_COUNT = 500_000;
    private static final int VEHICLE_COUNT = 50_000;
    private static final int TRANSACTIONS_PER_ENTRY = 20;
    private static final int WARM_UP_SECONDS = 20;
    private static final int READ_SECONDS = 120;
    private static final int READ_ROUNDS_PER_SECOND = 4000;
    private static final int QUEUE_LENGTH = 800_000;

    private interface Read {
        void run(Snapshot snapshot, BlockingMode mode);
    }

    /** A read that runs once in {@code roundInterval} rounds. */
    private record NamedRead(String name, int roundInterval, Read read) {
        NamedRead(String name, Read read) {
            this(name, 1, read);
        }
    }

    private RocksStore store;
    private final SplittableRandom writerRandom = new SplittableRandom(1);
    private long seqno;
    private volatile long bookingCount;
    private long queueHead;
    private long writtenRowCount;
    private long writerNanos;

    private RocksStore openStore(Path directory, StoreOptions options) {
        store = RocksStore.open(directory, options);
        store.advanceDurableLogSeqno(Long.MAX_VALUE);
        store.enableDirectFlush();
        return store;
    }

    public static void main(String[] arguments) throws InterruptedException, IOException {
        int entriesPerSecond = Integer.parseInt(arguments[1]) / TRANSACTIONS_PER_ENTRY;
        StoreOptions options = StoreOptions.createDefault(Long.parseLong(arguments[2]) << 20);
        Path directory = Path.of(arguments[0]);
        StoreBenchmark benchmark = new StoreBenchmark();
        try (RocksStore _ = benchmark.openStore(directory, options)) {
            benchmark.loadSeats();
            benchmark.runWriter("full speed", 100_000, 0);
        }
        // The reads start with empty caches, as after a restart.
        try (RocksStore store = benchmark.openStore(directory, options)) {
            Thread writer = Thread.ofPlatform()
                    .name("writer")
                    .start(() -> benchmark.runWriter(
                            arguments[1] + " transactions/s",
                            entriesPerSecond * (WARM_UP_SECONDS + READ_SECONDS + 1),
                            1_000_000_000L / entriesPerSecond));
            benchmark.runReads(WARM_UP_SECONDS, false);
            ThreadCpuTimes startTimes = ThreadCpuTimes.read();
            benchmark.runReads(READ_SECONDS, true);
            startTimes.readElapsedNanos().forEach((name, nanos) -> {
                double cores = nanos / 1e9 / READ_SECONDS;
                if (cores >= 0.002) {
                    System.out.printf("%s: %.3f cores%n", name, cores);
                }
            });
            System.out.printf("native memory: %d MiB%n", store.getStatistics().nativeMemoryBytes() >> 20);
            writer.join();
        }
    }

    private void loadSeats() {
        StoreWriter writer = store.getWriter();
        for (int trip = 0; trip < TRIP_COUNT; trip++) {
            writer.beginEntry(++seqno);
            for (int seat = 0; seat < SEATS_PER_TRIP; seat++) {
                writer.put(createKey(1, trip, seat), createValue(6));
            }
            for (int item = 0; item < QUEUE_LENGTH / TRIP_COUNT; item++) {
                writer.put(createKey(5, 0, (long) item * TRIP_COUNT + trip), new byte[0]);
            }
            writer.publish();
        }
    }

    private void runWriter(String name, int entryCount, long entryIntervalNanos) {
        writtenRowCount = 0;
        writerNanos = 0;
        long startNanos = System.nanoTime();
        for (int entry = 0; entry < entryCount; entry++) {
            LockSupport.parkNanos(startNanos + entry * entryIntervalNanos - System.nanoTime());
            while (store.getWritePressure() > 0) {
                LockSupport.parkNanos(1_000_000);
                store.getWriter().publish();
            }
            writeEntry(entryIntervalNanos > 0);
        }
        System.out.printf(
                "writer at %s: %d ns/row on its thread, %.0f rows/s%n",
                name, writerNanos / writtenRowCount, writtenRowCount * 1e9 / (double) (System.nanoTime() - startNanos));
    }

    /** Writes sales and vehicle moves, and if {@code dequeues} deletes the first row of a queue. */
    private void writeEntry(boolean dequeues) {
        byte[][] rows = new byte[TRANSACTIONS_PER_ENTRY * 6][];
        int length = 0;
        long booking = bookingCount;
        for (int transaction = 0; transaction < TRANSACTIONS_PER_ENTRY; transaction++) {
            boolean isSale = writerRandom.nextInt(10) < 7;
            rows[length++] =
                    isSale ? createSeatKey(writerRandom) : createKey(4, 0, writerRandom.nextInt(VEHICLE_COUNT));
            rows[length++] = createValue(16);
            if (isSale) {
                rows[length++] = createKey(2, 0, booking);
                rows[length++] = createValue(230);
                rows[length++] = createKey(3, writerRandom.nextInt(CUSTOMER_COUNT), booking++);
                rows[length++] = new byte[0];
            }
        }
        StoreWriter writer = store.getWriter();
        long startNanos = System.nanoTime();
        writer.beginEntry(++seqno);
        for (int index = 0; index < length; index += 2) {
            writer.put(rows[index], rows[index + 1]);
        }
        if (dequeues) {
            writer.delete(createKey(5, 0, queueHead++));
        }
        writer.publish();
        bookingCount = booking;
        writerNanos += System.nanoTime() - startNanos;
        writtenRowCount += length / 2;
    }

    /** Runs the kinds of read in turn, each without blocking first, as a site does. */
    private void runReads(int seconds, boolean isReported) {
        SplittableRandom random = new SplittableRandom(seconds);
        long[] draw = new long[1];
        List<NamedRead> reads = List.of(
                new NamedRead(
                        "get, 300 hot rows", (state, mode) -> state.get(createKey(1, (int) (draw[0] % 300), 1), mode)),
                new NamedRead(
                        "get, any seat",
                        (state, mode) -> state.get(createSeatKey(new SplittableRandom(draw[0])), mode)),
                new NamedRead(
                        "get, any booking", (state, mode) -> state.get(createKey(2, 0, draw[0] % bookingCount), mode)),
                new NamedRead("get, absent key", (state, mode) -> state.get(createKey(2, 1, draw[0]), mode)),
                new NamedRead("scan, 3 index entries", (state, mode) -> {
                    int customer = (int) (draw[0] % CUSTOMER_COUNT);
                    scanRows(state, createKey(3, customer, 0), createKey(3, customer + 1, 0), mode);
                }),
                new NamedRead("scan, 50 seats", (state, mode) -> {
                    int trip = (int) (draw[0] % TRIP_COUNT);
                    long seat = draw[0] / TRIP_COUNT % (SEATS_PER_TRIP - 50);
                    scanRows(state, createKey(1, trip, seat), createKey(1, trip, seat + 50), mode);
                }),
                new NamedRead("scan, first row of a queue", 400, (state, mode) -> {
                    try (Cursor cursor = state.scan(createKey(5, 0, 0), createKey(5, 1, 0), false, mode)) {
                        cursor.next();
                    }
                }));
        long[] nanos = new long[reads.size()];
        long[] wouldBlockCounts = new long[reads.size()];
        long roundCount = 0;
        long firstNanos = System.nanoTime();
        for (; System.nanoTime() - firstNanos < TimeUnit.SECONDS.toNanos(seconds); roundCount++) {
            LockSupport.parkNanos(
                    firstNanos + roundCount * 1_000_000_000L / READ_ROUNDS_PER_SECOND - System.nanoTime());
            for (int index = 0; index < reads.size(); index++) {
                if (roundCount % reads.get(index).roundInterval() != 0) {
                    continue;
                }
                draw[0] = random.nextLong(Long.MAX_VALUE);
                long startNanos = System.nanoTime();
                try (Snapshot snapshot = store.acquireSnapshot()) {
                    try {
                        reads.get(index).read().run(snapshot, BlockingMode.NON_BLOCKING);
                    } catch (WouldBlockException _) {
                        wouldBlockCounts[index]++;
                        reads.get(index).read().run(snapshot, BlockingMode.BLOCKING);
                    }
                }
                nanos[index] += System.nanoTime() - startNanos;
            }
        }
        for (int index = 0; isReported && index < reads.size(); index++) {
            long readCount = roundCount / reads.get(index).roundInterval();
            System.out.printf(
                    "%s: %d ns, %.1f%% would block%n",
                    reads.get(index).name(), nanos[index] / readCount, 100.0 * wouldBlockCounts[index] / readCount);
        }
    }

    private static void scanRows(Snapshot snapshot, byte[] from, byte[] to, BlockingMode mode) {
        try (Cursor cursor = snapshot.scan(from, to, false, mode)) {
            while (cursor.next()) {
                cursor.getValue();
            }
        }
    }

    private static byte[] createSeatKey(SplittableRandom random) {
        return createKey(1, random.nextInt(TRIP_COUNT), random.nextInt(SEATS_PER_TRIP));
    }

    private static byte[] createKey(int table, int first, long second) {
        return ByteBuffer.allocate(13)
                .put((byte) table)
                .putInt(first)
                .putLong(second)
                .array();
    }

    /** Returns a value that compresses to about half. */
    private byte[] createValue(int length) {
        byte[] half = new byte[length / 2];
        writerRandom.nextBytes(half);
        return Arrays.copyOf(half, length);
    }
}
