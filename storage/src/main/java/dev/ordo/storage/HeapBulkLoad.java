package dev.ordo.storage;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The load of a store without files. Its rows get the seqno of the entry that ingests them. */
final class HeapBulkLoad implements BulkLoad {
    /** A null value is a deletion. */
    private record Row(int layer, byte @Nullable [] value, long seqno) {}

    private final NavigableMap<byte[], Row> rows = new ConcurrentSkipListMap<>(Arrays::compareUnsigned);
    private @Nullable Path workDirectory;

    @Override
    public RunWriter openRun(int layer) {
        NavigableMap<byte[], Row> runRows = new TreeMap<>(Arrays::compareUnsigned);
        return new RunWriter() {
            @Override
            public void append(byte[] key, byte @Nullable [] value, long seqno) {
                if (!runRows.isEmpty() && Arrays.compareUnsigned(runRows.lastKey(), key) >= 0) {
                    throw new IllegalArgumentException(
                            "key=%s is not ascending".formatted(HexFormat.of().formatHex(key)));
                }
                runRows.put(key, new Row(layer, value, seqno));
            }

            @Override
            public void finish() {
                runRows.forEach(
                        (key, row) -> rows.merge(key, row, (old, added) -> old.layer > added.layer ? old : added));
            }

            @Override
            public void close() {
                runRows.clear();
            }
        };
    }

    @Override
    public boolean containsKey(byte[] key) {
        return rows.containsKey(key);
    }

    @Override
    public @Nullable VersionedValue get(byte[] key, BlockingMode mode) {
        Row row = rows.get(key);
        return row == null || row.value == null ? null : new VersionedValue(row.value, row.seqno);
    }

    @Override
    public Cursor scan(byte[] from, byte @Nullable [] to, boolean reverse, BlockingMode mode) {
        NavigableMap<byte[], Row> range = to == null
                ? rows.tailMap(from, true)
                : rows.subMap(from, true, Keys.isBelow(from, to) ? to : from, false);
        Iterator<byte[]> keys = (reverse ? range.descendingKeySet() : range.keySet()).iterator();
        return new Cursor() {
            private byte[] key = from;
            private @Nullable VersionedValue row;

            @Override
            public boolean next() {
                for (row = null; row == null && keys.hasNext(); row = get(key, mode)) {
                    key = keys.next();
                }
                return row != null;
            }

            @Override
            public byte[] getKey() {
                return key;
            }

            @Override
            public byte[] getValue() {
                return requireNonNull(row).value();
            }

            @Override
            public long getSeqno() {
                return requireNonNull(row).seqno();
            }

            @Override
            public void close() {}
        };
    }

    @Override
    public synchronized Path getWorkDirectory() {
        try {
            workDirectory = workDirectory != null ? workDirectory : Files.createTempDirectory("ordo-load");
            return workDirectory;
        } catch (IOException e) {
            throw new StorageException("cannot create a temporary directory", e);
        }
    }

    void applyTo(StoreWriter writer) {
        rows.forEach((key, row) -> {
            if (row.value == null) {
                writer.delete(key);
            } else {
                writer.put(key, row.value);
            }
        });
    }

    @Override
    public synchronized void close() {
        rows.clear();
        if (workDirectory == null) {
            return;
        }
        try (Stream<Path> files = Files.walk(workDirectory)) {
            for (Path file : files.toList().reversed()) {
                Files.delete(file);
            }
        } catch (IOException e) {
            throw new StorageException("cannot delete directory=" + workDirectory, e);
        }
        workDirectory = null;
    }
}
