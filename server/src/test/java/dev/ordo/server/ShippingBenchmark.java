package dev.ordo.server;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.ordo.broadcast.entry.Entry;
import dev.ordo.log.SegmentedLog;
import dev.ordo.sql.SiteObjects;
import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.codec.ByteWriter;
import dev.ordo.sql.engine.SqlEngine;
import dev.ordo.statemachine.StateMachine;
import dev.ordo.statemachine.message.DecodedEntry;
import dev.ordo.statemachine.message.Message;
import dev.ordo.storage.Store;
import dev.ordo.storage.StoreOptions;
import dev.ordo.storage.StoreWriter;
import dev.ordo.storage.persistent.RocksStore;
import dev.ordo.storage.persistent.StoreFiles;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import net.jpountz.lz4.LZ4Factory;

/**
 * Compares what a replica could receive: the order, or each entry's net writes. It applies a stopped site's log to an
 * earlier copy of its store in both ways, and prints the bytes and the CPU time for each transaction.
 *
 * <p>Arguments: the earlier store's directory, the log's directory, and a new scratch directory.
 */
final class ShippingBenchmark {
    private static final int ROUND_COUNT = 4;

    private interface Applier {
        void applyEntries(Store store);
    }

    private final Path storeDirectory;
    private final Path scratchDirectory;
    private final List<Entry> entries = new ArrayList<>();
    private final List<byte[]> netWrites = new ArrayList<>();
    private long commitCount;

    private ShippingBenchmark(Path storeDirectory, Path scratchDirectory) {
        this.storeDirectory = storeDirectory;
        this.scratchDirectory = scratchDirectory;
    }

    public static void main(String[] arguments) throws IOException {
        new ShippingBenchmark(Path.of(arguments[0]), Path.of(arguments[2])).runComparison(Path.of(arguments[1]));
    }

    private void runComparison(Path logDirectory) throws IOException {
        try (SegmentedLog log = SegmentedLog.open(logDirectory, 32 << 20)) {
            log.recoverRecords(StoreFiles.readSeqno(storeDirectory) + 1, record -> entries.add(Entry.decode(record)));
        }
        commitCount = entries.stream()
                .flatMap(entry -> new DecodedEntry(entry).getMessages().stream())
                .filter(Message.Commit.class::isInstance)
                .count();
        measureMicros(this::captureNetWrites);
        var compressor = LZ4Factory.safeInstance().fastCompressor();
        System.out.printf(
                "%d transactions in %d entries. Bytes each: order %d, net writes %d, with LZ4 %d%n",
                commitCount,
                entries.size(),
                entries.stream().mapToLong(entry -> entry.encode().length).sum() / commitCount,
                netWrites.stream().mapToLong(writes -> writes.length).sum() / commitCount,
                netWrites.stream()
                                .mapToLong(writes -> compressor.compress(writes).length)
                                .sum()
                        / commitCount);
        for (int round = 0; round < ROUND_COUNT; round++) {
            System.out.printf(
                    "Microseconds each: order %.1f, net writes %.1f%n",
                    measureMicros(store -> applyOrder(store, () -> {})), measureMicros(this::applyNetWrites));
        }
    }

    private double measureMicros(Applier applier) throws IOException {
        Files.createDirectory(scratchDirectory);
        try (var files = Files.newDirectoryStream(storeDirectory)) {
            for (Path file : files) {
                Files.copy(file, scratchDirectory.resolve(file.getFileName()));
            }
        }
        try (RocksStore store = RocksStore.open(scratchDirectory, StoreOptions.createDefault(512 << 20))) {
            long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
            applier.applyEntries(store);
            return (double) (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos)
                    / 1e3
                    / (double) commitCount;
        } finally {
            MoreFiles.deleteRecursively(scratchDirectory, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }

    private void applyOrder(Store store, Runnable entryListener) {
        SqlEngine sqlEngine = new SqlEngine(SiteObjects.NONE);
        StateMachine machine = new StateMachine(store, sqlEngine, sqlEngine.getCatalogStore(), false);
        for (Entry entry : entries) {
            machine.apply(new DecodedEntry(entry));
            entryListener.run();
            machine.publish();
            store.advanceDurableLogSeqno(entry.seqno());
        }
    }

    /** Leaves out the state machine's own rows, which favors net writes. */
    private void captureNetWrites(Store store) {
        Map<byte[], byte[]> writes = new TreeMap<>(Arrays::compareUnsigned);
        ClassLoader loader = getClass().getClassLoader();
        Object writer = Proxy.newProxyInstance(loader, new Class<?>[] {StoreWriter.class}, (_, method, values) -> {
            if (Set.of("put", "delete").contains(method.getName()) && ((byte[]) values[0])[0] != 0) {
                writes.put((byte[]) values[0], values.length == 2 ? (byte[]) values[1] : null);
            }
            return method.invoke(store.getWriter(), values);
        });
        Object capturingStore = Proxy.newProxyInstance(
                loader,
                new Class<?>[] {Store.class},
                (_, method, values) -> method.getName().equals("getWriter") ? writer : method.invoke(store, values));
        applyOrder((Store) capturingStore, () -> {
            ByteWriter out = new ByteWriter();
            writes.forEach((key, value) -> out.writeSizedBytes(key)
                    .writeBoolean(value != null)
                    .writeSizedBytes(value == null ? new byte[0] : value));
            netWrites.add(out.toByteArray());
            writes.clear();
        });
    }

    private void applyNetWrites(Store store) {
        StoreWriter writer = store.getWriter();
        for (int index = 0; index < entries.size(); index++) {
            writer.beginEntry(entries.get(index).seqno());
            for (ByteReader in = new ByteReader(netWrites.get(index)); in.hasRemaining(); ) {
                byte[] key = in.readSizedBytes();
                boolean isPut = in.readBoolean();
                byte[] value = in.readSizedBytes();
                if (isPut) {
                    writer.put(key, value);
                } else {
                    writer.delete(key);
                }
            }
            writer.publish();
            store.advanceDurableLogSeqno(entries.get(index).seqno());
        }
    }
}
