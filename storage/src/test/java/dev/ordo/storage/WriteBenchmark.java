package dev.ordo.storage;

import dev.ordo.storage.persistent.RocksStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;

/**
 * Reports the CPU time of each thread, and the bytes written to files, for one transaction. Its arguments are an empty
 * directory, a {@link Shape}, the transactions per second, the seconds, and {@code memory.block_cache} in MiB. It reports
 * four equal periods, of which the first includes the warm-up.
 */
final class WriteBenchmark {
    private static final int ENTRIES_PER_SECOND = 1000;
    private static final int PERIOD_COUNT = 4;
    private static final int SITE_COUNT = 9;
    private static final byte[] TEXT =
            ("{\"passenger\": \"########\", \"email\": \"######@example.org\", \"document\": \"############\","
                            + " \"fare\": \"standard\", \"price\": ####, \"payment\": \"################################\", \"channel\": \"web\","
                            + " \"created\": \"2025-##-##T##:##:##\"}")
                    .getBytes(StandardCharsets.US_ASCII);

    private enum Shape {
        /** The rail workload's updates, of 2.4 keys on average. */
        SIMPLE,
        /** An order of 23 keys, with ascending, scattered and random indexes. */
        CHECKOUT,
        /** A counter in one of 10,000 rows of 20 KB. */
        WIDE
    }

    private final SplittableRandom random = new SplittableRandom(1);
    private final List<byte[]> keysAndValues = new ArrayList<>();
    private final byte[][] documents = new byte[10_000][];
    private long transactionCount;

    public static void main(String[] arguments) throws IOException {
        Shape shape = Shape.valueOf(arguments[1]);
        int entrySize = Integer.parseInt(arguments[2]) / ENTRIES_PER_SECOND;
        int entryCount = Integer.parseInt(arguments[3]) * ENTRIES_PER_SECOND / PERIOD_COUNT;
        StoreOptions options = StoreOptions.createDefault(Long.parseLong(arguments[4]) << 20);
        try (RocksStore store = RocksStore.open(Path.of(arguments[0]), options)) {
            store.advanceDurableLogSeqno(Long.MAX_VALUE);
            store.enableValueCompression();
            store.enableDirectFlush();
            WriteBenchmark benchmark = new WriteBenchmark();
            for (int period = 0; period < PERIOD_COUNT; period++) {
                benchmark.runPeriod(store, shape, entrySize, entryCount);
            }
        }
    }

    private void runPeriod(RocksStore store, Shape shape, int entrySize, int entryCount) throws IOException {
        ThreadCpuTimes startTimes = ThreadCpuTimes.read();
        long startBytes = readWrittenBytes();
        long startNanos = System.nanoTime();
        long writerNanos = 0;
        StoreWriter writer = store.getWriter();
        for (int entry = 0; entry < entryCount; entry++) {
            LockSupport.parkNanos(startNanos + entry * (1_000_000_000L / ENTRIES_PER_SECOND) - System.nanoTime());
            while (store.getWritePressure() >= 1) {
                LockSupport.parkNanos(1_000_000);
                writer.publish();
            }
            keysAndValues.clear();
            for (int index = 0; index < entrySize; index++) {
                addTransaction(shape);
            }
            writerNanos -= System.nanoTime();
            writer.beginEntry(store.getPublishedSeqno() + 1);
            for (int index = 0; index < keysAndValues.size(); index += 2) {
                writer.put(keysAndValues.get(index), keysAndValues.get(index + 1));
            }
            writer.publish();
            writerNanos += System.nanoTime();
        }
        double count = (double) entrySize * entryCount;
        System.out.printf(
                "%.0f/s, %.0f bytes written; us: writer %.2f",
                count * 1e9 / (double) (System.nanoTime() - startNanos),
                (double) (readWrittenBytes() - startBytes) / count,
                writerNanos / 1e3 / count);
        startTimes.readElapsedNanos().forEach((name, nanos) -> {
            if (name.matches("(ordo|rocksdb|ZWorker).*") && nanos / count >= 10) {
                System.out.printf(", %s %.2f", name, nanos / 1e3 / count);
            }
        });
        System.out.printf("; files %d MiB%n", store.getStatistics().diskBytes() >> 20);
    }

    private static long readWrittenBytes() throws IOException {
        return Long.parseLong(Files.readString(Path.of("/proc/self/io")).replaceAll("(?s).*wchar: (\\d+).*", "$1"));
    }

    private void addTransaction(Shape shape) {
        // Each site takes its ids from a range of its own.
        long id = (long) random.nextInt(SITE_COUNT) << 40 | ++transactionCount;
        switch (shape) {
            case SIMPLE -> addSimpleUpdate(id);
            case CHECKOUT -> addCheckout(id);
            case WIDE -> addCounterUpdate();
        }
    }

    private void addSimpleUpdate(long id) {
        if (random.nextInt(10) < 3) {
            addRow(beginKey(1).putInt(random.nextInt(50_000)), createBinaryValue(24));
            return;
        }
        addRow(beginKey(2).putInt(random.nextInt(500_000)).putInt(random.nextInt(500)), createBinaryValue(16));
        addRow(beginKey(3).putLong(id), createTextValue(TEXT.length));
        addRow(beginKey(4).putInt(random.nextInt(50_000_000)).putLong(id), new byte[0]);
    }

    private void addCheckout(long id) {
        int customer = random.nextInt(2_000_000);
        addRow(beginKey(1).putLong(id), createTextValue(44));
        addRow(beginKey(2).put(Long.toHexString(random.nextLong()).getBytes(StandardCharsets.US_ASCII)), toBytes(id));
        addRow(beginKey(3).putInt(customer).putLong(id), new byte[0]);
        addRow(
                beginKey(4)
                        .putLong(25 * transactionCount - random.nextInt(100_000))
                        .putLong(id),
                new byte[0]);
        for (long ticket = 3 * id; ticket < 3 * id + 3; ticket++) {
            int leg = random.nextInt(ticket == 3 * id ? 300 : 200_000);
            addRow(beginKey(5).putInt(leg), createBinaryValue(26));
            addRow(beginKey(6).putLong(ticket), createBinaryValue(48));
            addRow(beginKey(7).putLong(random.nextLong()).putLong(random.nextLong()), toBytes(ticket));
            addRow(beginKey(8).putLong(id).putLong(ticket), new byte[0]);
            addRow(beginKey(9).putInt(leg).putLong(ticket), new byte[0]);
        }
        addRow(beginKey(10).putLong(id), createTextValue(36));
        addRow(beginKey(11).putLong(id).putLong(id), new byte[0]);
        addRow(beginKey(12).putLong(id), createTextValue(170));
        addRow(beginKey(13).putInt(customer), createTextValue(30));
    }

    private void addCounterUpdate() {
        int index = random.nextInt(documents.length);
        documents[index] = documents[index] == null ? createTextValue(20_000) : documents[index].clone();
        ByteBuffer.wrap(documents[index]).putLong(4, transactionCount);
        addRow(beginKey(1).putInt(index), documents[index]);
    }

    private static ByteBuffer beginKey(int table) {
        return ByteBuffer.allocate(18).put((byte) 0x70).put((byte) table);
    }

    private static byte[] toBytes(long value) {
        return ByteBuffer.allocate(Long.BYTES).putLong(value).array();
    }

    private void addRow(ByteBuffer key, byte[] value) {
        byte[] keyBytes = new byte[key.position()];
        key.get(0, keyBytes);
        keysAndValues.add(keyBytes);
        keysAndValues.add(value);
    }

    /** Returns a value that compresses to about half. */
    private byte[] createBinaryValue(int length) {
        byte[] half = new byte[length / 2];
        random.nextBytes(half);
        return Arrays.copyOf(half, length);
    }

    private byte[] createTextValue(int length) {
        byte[] value = new byte[length];
        for (int index = 0; index < length; index++) {
            byte letter = TEXT[index % TEXT.length];
            value[index] = letter == '#' ? (byte) ('a' + random.nextInt(16)) : letter;
        }
        return value;
    }
}
