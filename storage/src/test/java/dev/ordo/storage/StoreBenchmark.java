package dev.ordo.storage;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;

/**
 * Times the writer and single-threaded reads on data shaped like the rail workload at scale 1. Run it with an empty
 * directory as its argument; docs/storage.md has the command.
 */
final class StoreBenchmark {
    private static final int TRIP_COUNT = 10_000;
    private static final int SEATS_PER_TRIP = 500;
    private static final int CUSTOMER_COUNT = 1_000_000;
    private static final int VEHICLE_COUNT = 50_000;
    private static final int TRANSACTIONS_PER_ENTRY = 10;

    private final RocksStore store;
    private final SplittableRandom random = new SplittableRandom(1);
    private long seqno;
    private long bookingCount;

    private StoreBenchmark(RocksStore store) {
        this.store = store;
    }

    public static void main(String[] arguments) {
        try (RocksStore store = RocksStore.open(Path.of(arguments[0]), StoreOptions.createDefault(2L << 30))) {
            store.advanceDurableLogSeqno(Long.MAX_VALUE);
            new StoreBenchmark(store).runAll();
        }
    }

    private void runAll() {
        StoreWriter writer = store.getWriter();
        for (int trip = 0; trip < TRIP_COUNT; trip++) {
            writer.beginEntry(++seqno);
            for (int seat = 0; seat < SEATS_PER_TRIP; seat++) {
                writer.put(createKey(1, trip, seat), createValue(6));
            }
            writer.publish();
        }
        for (int round = 0; round < 2; round++) {
            measureWriter(2_000_000);
        }
        // Publishes until RocksDB has everything, so that the reads meet it and not the overlay.
        for (long written = seqno; store.getCheckpointSeqno() < written; LockSupport.parkNanos(1_000_000)) {
            writer.beginEntry(++seqno);
            writer.publish();
        }
        for (int round = 0; round < 3; round++) {
            measureRead("snapshot only", 5_000_000, () -> readRows(null, null));
            measureRead("get, 300 hot rows", 3_000_000, () -> readRow(createKey(1, random.nextInt(300), 1)));
            measureRead("get, any seat", 300_000, () -> readRow(createSeatKey()));
            measureRead("get, any booking", 300_000, () -> readRow(createKey(2, 0, random.nextLong(bookingCount))));
            measureRead("get, absent key", 300_000, () -> readRow(createKey(2, 1, random.nextLong(bookingCount))));
            measureRead("scan, 3 index entries", 200_000, () -> {
                int customer = random.nextInt(CUSTOMER_COUNT);
                return readRows(createKey(3, customer, 0), createKey(3, customer + 1, 0));
            });
            measureRead("scan, 50 seats", 100_000, () -> {
                int trip = random.nextInt(TRIP_COUNT);
                int seat = random.nextInt(SEATS_PER_TRIP - 50);
                return readRows(createKey(1, trip, seat), createKey(1, trip, seat + 50));
            });
        }
    }

    /** Writes sales and vehicle moves as fast as the write pressure permits. */
    private void measureWriter(int transactionCount) {
        StoreWriter writer = store.getWriter();
        byte[][] rows = new byte[TRANSACTIONS_PER_ENTRY * 6][];
        long rowCount = 0;
        long writerNanos = 0;
        long startNanos = System.nanoTime();
        for (int entry = 0; entry < transactionCount / TRANSACTIONS_PER_ENTRY; entry++) {
            int length = 0;
            for (int transaction = 0; transaction < TRANSACTIONS_PER_ENTRY; transaction++) {
                boolean isSale = random.nextInt(10) < 7;
                rows[length++] = isSale ? createSeatKey() : createKey(4, 0, random.nextInt(VEHICLE_COUNT));
                rows[length++] = createValue(16);
                if (isSale) {
                    rows[length++] = createKey(2, 0, bookingCount);
                    rows[length++] = createValue(230);
                    rows[length++] = createKey(3, random.nextInt(CUSTOMER_COUNT), bookingCount++);
                    rows[length++] = new byte[0];
                }
            }
            while (store.getWritePressure() > 0) {
                LockSupport.parkNanos(1_000_000);
                writer.publish();
            }
            long entryStartNanos = System.nanoTime();
            writer.beginEntry(++seqno);
            for (int index = 0; index < length; index += 2) {
                writer.put(rows[index], rows[index + 1]);
            }
            writer.publish();
            writerNanos += System.nanoTime() - entryStartNanos;
            rowCount += length / 2;
        }
        System.out.printf(
                "writer: %d ns/row on its thread, %.0f rows/s sustained%n",
                writerNanos / rowCount, rowCount * 1e9 / (double) (System.nanoTime() - startNanos));
    }

    private void measureRead(String name, int count, LongSupplier read) {
        long byteCount = 0;
        long startNanos = System.nanoTime();
        for (int index = 0; index < count; index++) {
            byteCount += read.getAsLong();
        }
        System.out.printf(
                "%s: %d ns, %d value bytes%n", name, (System.nanoTime() - startNanos) / count, byteCount / count);
    }

    private long readRow(byte[] key) {
        try (Snapshot snapshot = store.acquireSnapshot()) {
            VersionedValue row = snapshot.get(key, ReadMode.BLOCKING);
            return row == null ? 0 : row.value().length;
        }
    }

    private long readRows(byte[] from, byte[] to) {
        long byteCount = 0;
        try (Snapshot snapshot = store.acquireSnapshot()) {
            if (from == null) {
                return 0;
            }
            try (Cursor cursor = snapshot.scan(from, to, false, ReadMode.BLOCKING)) {
                while (cursor.next()) {
                    byteCount += cursor.getValue().length;
                }
            }
        }
        return byteCount;
    }

    private byte[] createSeatKey() {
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
        random.nextBytes(half);
        return Arrays.copyOf(half, length);
    }
}
