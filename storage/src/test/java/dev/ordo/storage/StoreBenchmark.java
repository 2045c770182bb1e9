package dev.ordo.storage;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Times the writer at full speed, and then reads beside a writer at the peak's rate, on data shaped like the rail
 * workload at scale 1. Its argument is an empty directory; docs/storage.md has the command.
 */
final class StoreBenchmark {
    private static final int TRIP_COUNT = 10_000;
    private static final int SEATS_PER_TRIP = 500;
    private static final int CUSTOMER_COUNT = 500_000;
    private static final int VEHICLE_COUNT = 50_000;
    private static final int TRANSACTIONS_PER_ENTRY = 20;
    private static final int READ_SECONDS = 30;

    private interface Read {
        void run(Snapshot snapshot, ReadMode mode);
    }

    private record NamedRead(String name, Read read) {}

    private final RocksStore store;
    private final SplittableRandom writerRandom = new SplittableRandom(1);
    private long seqno;
    private long bookingCount;
    private long writtenRowCount;
    private long writerNanos;

    private StoreBenchmark(RocksStore store) {
        this.store = store;
    }

    public static void main(String[] arguments) throws InterruptedException {
        try (RocksStore store = RocksStore.open(Path.of(arguments[0]), StoreOptions.createDefault(2L << 30))) {
            store.advanceDurableLogSeqno(Long.MAX_VALUE);
            StoreBenchmark benchmark = new StoreBenchmark(store);
            benchmark.loadSeats();
            benchmark.runWriter("full speed", 100_000, 0);
            long readableBookingCount = benchmark.bookingCount;
            Thread writer = Thread.ofPlatform()
                    .start(() -> benchmark.runWriter("20,000 transactions/s", 1000 * (READ_SECONDS + 10), 1_000_000));
            benchmark.runReads(readableBookingCount, 10, false);
            benchmark.runReads(readableBookingCount, READ_SECONDS, true);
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
            writeEntry();
        }
        System.out.printf(
                "writer at %s: %d ns/row on its thread, %.0f rows/s%n",
                name, writerNanos / writtenRowCount, writtenRowCount * 1e9 / (double) (System.nanoTime() - startNanos));
    }

    /** Writes sales and vehicle moves. */
    private void writeEntry() {
        byte[][] rows = new byte[TRANSACTIONS_PER_ENTRY * 6][];
        int length = 0;
        for (int transaction = 0; transaction < TRANSACTIONS_PER_ENTRY; transaction++) {
            boolean isSale = writerRandom.nextInt(10) < 7;
            rows[length++] =
                    isSale ? createSeatKey(writerRandom) : createKey(4, 0, writerRandom.nextInt(VEHICLE_COUNT));
            rows[length++] = createValue(16);
            if (isSale) {
                rows[length++] = createKey(2, 0, bookingCount);
                rows[length++] = createValue(230);
                rows[length++] = createKey(3, writerRandom.nextInt(CUSTOMER_COUNT), bookingCount++);
                rows[length++] = new byte[0];
            }
        }
        StoreWriter writer = store.getWriter();
        long startNanos = System.nanoTime();
        writer.beginEntry(++seqno);
        for (int index = 0; index < length; index += 2) {
            writer.put(rows[index], rows[index + 1]);
        }
        writer.publish();
        writerNanos += System.nanoTime() - startNanos;
        writtenRowCount += length / 2;
    }

    /** Runs the kinds of read in turn, each without blocking first, as a site does. */
    private void runReads(long readableBookingCount, int seconds, boolean isReported) {
        SplittableRandom random = new SplittableRandom(seconds);
        long[] draw = new long[1];
        List<NamedRead> reads = List.of(
                new NamedRead(
                        "get, 300 hot rows", (state, mode) -> state.get(createKey(1, (int) (draw[0] % 300), 1), mode)),
                new NamedRead(
                        "get, any seat",
                        (state, mode) -> state.get(createSeatKey(new SplittableRandom(draw[0])), mode)),
                new NamedRead(
                        "get, any booking",
                        (state, mode) -> state.get(createKey(2, 0, draw[0] % readableBookingCount), mode)),
                new NamedRead("get, absent key", (state, mode) -> state.get(createKey(2, 1, draw[0]), mode)),
                new NamedRead("scan, 3 index entries", (state, mode) -> {
                    int customer = (int) (draw[0] % CUSTOMER_COUNT);
                    scanRows(state, createKey(3, customer, 0), createKey(3, customer + 1, 0), mode);
                }),
                new NamedRead("scan, 50 seats", (state, mode) -> {
                    int trip = (int) (draw[0] % TRIP_COUNT);
                    long seat = draw[0] / TRIP_COUNT % (SEATS_PER_TRIP - 50);
                    scanRows(state, createKey(1, trip, seat), createKey(1, trip, seat + 50), mode);
                }));
        long[] nanos = new long[reads.size()];
        long[] wouldBlockCounts = new long[reads.size()];
        long roundCount = 0;
        for (long endNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(seconds);
                System.nanoTime() < endNanos;
                roundCount++) {
            for (int index = 0; index < reads.size(); index++) {
                draw[0] = random.nextLong(Long.MAX_VALUE);
                long startNanos = System.nanoTime();
                try (Snapshot snapshot = store.acquireSnapshot()) {
                    try {
                        reads.get(index).read().run(snapshot, ReadMode.NON_BLOCKING);
                    } catch (WouldBlockException _) {
                        wouldBlockCounts[index]++;
                        reads.get(index).read().run(snapshot, ReadMode.BLOCKING);
                    }
                }
                nanos[index] += System.nanoTime() - startNanos;
            }
        }
        for (int index = 0; isReported && index < reads.size(); index++) {
            System.out.printf(
                    "%s: %d ns, %.1f%% would block%n",
                    reads.get(index).name(), nanos[index] / roundCount, 100.0 * wouldBlockCounts[index] / roundCount);
        }
    }

    private static void scanRows(Snapshot snapshot, byte[] from, byte[] to, ReadMode mode) {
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
