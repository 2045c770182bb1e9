package dev.ordo.storage.persistent;

import dev.ordo.storage.Keys;
import dev.ordo.storage.StorageException;
import dev.ordo.storage.compression.StoredModels;
import dev.ordo.storage.rocksdb.RocksDatabase;
import dev.ordo.storage.rocksdb.RocksResources;
import dev.ordo.storage.rocksdb.ValueSampler;
import dev.ordo.storage.table.RowFormat;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.EnvOptions;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;
import org.rocksdb.SstFileReaderIterator;
import org.rocksdb.SstFileWriter;

/**
 * Adds rows to a closed store as finished table files. Threads write sorted runs; {@link #ingest} merges, in parallel,
 * only the runs whose key ranges overlap. Input that arrives in key order is therefore written once.
 */
public final class BulkLoader implements AutoCloseable {
    private static final int SAMPLE_INTERVAL_ROWS = 4096;
    /** A merge writes about this many bytes of keys and values to each file. */
    private static final long MERGED_FILE_BYTES = 96 << 20;

    private static final Comparator<byte[]> KEY_ORDER = Arrays::compareUnsigned;

    public record Row(byte[] key, byte[] value) {}

    /** Two rows have the same key. */
    public static final class DuplicateKeyException extends RuntimeException {
        private final byte[] key;

        DuplicateKeyException(byte[] key) {
            super("duplicate key=" + HexFormat.of().formatHex(key));
            this.key = key;
        }

        public byte[] getKey() {
            return key;
        }
    }

    /** A sorted file. The samples are its first key and then keys at regular intervals. */
    private record Run(Path file, List<byte[]> sampleKeys, byte[] lastKey, long sizeBytes) {
        byte[] getFirstKey() {
            return sampleKeys.getFirst();
        }
    }

    /** An iterator and its current key. */
    private record MergeSource(byte[] key, SstFileReaderIterator iterator) {}

    private final RocksResources resources = new RocksResources();
    private final Options options;
    private final EnvOptions environmentOptions;
    private final Path workDirectory;
    private final Path storeDirectory;
    private final StoredModels models;
    private final int initialModelCount;
    private final ValueSampler sampler;
    private final long seqno;
    private final AtomicInteger fileCount = new AtomicInteger();
    private final List<Run> runs = Collections.synchronizedList(new ArrayList<>());

    /**
     * Creates a loader for the closed store in {@code storeDirectory}. Its rows carry {@code seqno} as their writer's.
     *
     * @param workDirectory an existing directory on the store's file system
     */
    public BulkLoader(Path workDirectory, Path storeDirectory, long seqno) {
        this.storeDirectory = storeDirectory;
        try (RocksDatabase database = openDatabase(storeDirectory)) {
            this.models = database.models;
        }
        this.initialModelCount = models.getCount();
        this.sampler = new ValueSampler(models, Runnable::run);
        this.workDirectory = workDirectory;
        this.seqno = seqno;
        this.options = resources.register(
                new Options(resources.createDatabaseOptions(), resources.createRowOptions(StoreFiles.OFFLINE_OPTIONS)));
        this.environmentOptions = resources.register(new EnvOptions()).setBytesPerSync(1 << 20);
    }

    private static RocksDatabase openDatabase(Path storeDirectory) {
        return new RocksDatabase(storeDirectory, StoreFiles.OFFLINE_OPTIONS, RocksDatabase.Access.READ_WRITE);
    }

    /** Sorts {@code rows} and writes them as one run. Thread-safe. Rows of distant key ranges belong in separate runs. */
    public void addRun(List<Row> rows) {
        if (rows.isEmpty()) {
            return;
        }
        rows.sort(Comparator.comparing(Row::key, KEY_ORDER));
        List<byte[]> sampleKeys = new ArrayList<>();
        long sizeBytes = rows.stream()
                .mapToLong(row -> (long) row.key().length + row.value().length)
                .sum();
        StoredModels.Encoder model = selectModel(rows);
        try (TableWriter writer = new TableWriter()) {
            for (int index = 0; index < rows.size(); index++) {
                Row row = rows.get(index);
                writer.append(row.key(), RowFormat.encode(row.value(), seqno, model));
                if (index % SAMPLE_INTERVAL_ROWS == 0) {
                    sampleKeys.add(row.key());
                }
            }
            runs.add(new Run(writer.finish(), sampleKeys, rows.getLast().key(), sizeBytes));
        } catch (RocksDBException e) {
            throw createFailure(e);
        }
    }

    private synchronized StoredModels.@Nullable Encoder selectModel(List<Row> rows) {
        StoredModels.Encoder model = null;
        for (Row row : rows) {
            if (RowFormat.isCompressible(row.value())) {
                model = sampler.recordRow(row.key(), row.value());
            }
        }
        return model;
    }

    /** Moves all runs into the store, which must be closed. They replace stored rows with equal keys. */
    public void ingest() {
        runs.sort(Comparator.comparing(Run::getFirstKey, KEY_ORDER));
        List<Path> files = new ArrayList<>();
        for (int start = 0, end; start < runs.size(); start = end) {
            byte[] lastKey = runs.get(start).lastKey();
            for (end = start + 1;
                    end < runs.size() && !Keys.isBelow(lastKey, runs.get(end).getFirstKey());
                    end++) {
                lastKey = Collections.max(List.of(lastKey, runs.get(end).lastKey()), KEY_ORDER);
            }
            files.addAll(end - start == 1 ? List.of(runs.get(start).file()) : mergeRuns(runs.subList(start, end)));
        }
        runs.clear();
        if (!files.isEmpty()) {
            try (RocksDatabase database = openDatabase(storeDirectory)) {
                for (int id = initialModelCount; id < models.getCount(); id++) {
                    if (database.models.addModel(models.getSerialized(id)) != id) {
                        throw new AssertionError("the store assigned modelId=%d during a bulk load".formatted(id));
                    }
                }
                database.rowWriter.ingest(files);
            }
        }
    }

    private List<Path> mergeRuns(List<Run> overlapping) {
        List<byte[]> samples = overlapping.stream()
                .flatMap(run -> run.sampleKeys().stream())
                .sorted(KEY_ORDER)
                .toList();
        long sizeBytes = overlapping.stream().mapToLong(Run::sizeBytes).sum();
        int partCount = Math.clamp(Math.ceilDiv(sizeBytes, MERGED_FILE_BYTES), 1, samples.size());
        List<byte[]> starts = new ArrayList<>();
        for (int part = 0; part < partCount; part++) {
            byte[] start = samples.get((int) ((long) samples.size() * part / partCount));
            if (starts.isEmpty() || Keys.isBelow(starts.getLast(), start)) {
                starts.add(start);
            }
        }
        List<Path> files;
        try (RocksResources readerResources = new RocksResources()) {
            List<SstFileReader> readers = new ArrayList<>();
            for (Run run : overlapping) {
                readers.add(readerResources.register(new SstFileReader(options)));
                readers.getLast().open(run.file().toString());
            }
            // A failure is collected, not thrown: the readers must stay open until every part has ended.
            List<RuntimeException> failures = Collections.synchronizedList(new ArrayList<>());
            files = IntStream.range(0, starts.size())
                    .parallel()
                    .boxed()
                    .<Path>mapMulti((part, output) -> {
                        try {
                            output.accept(mergePart(
                                    readers, starts.get(part), part + 1 < starts.size() ? starts.get(part + 1) : null));
                        } catch (RuntimeException e) {
                            failures.add(e);
                        }
                    })
                    .toList();
            if (!failures.isEmpty()) {
                throw failures.getFirst();
            }
            for (Run run : overlapping) {
                Files.delete(run.file());
            }
        } catch (RocksDBException | IOException e) {
            throw createFailure(e);
        }
        return files;
    }

    private Path mergePart(List<SstFileReader> readers, byte[] from, byte @Nullable [] to) {
        try (RocksResources iterators = new RocksResources();
                TableWriter writer = new TableWriter()) {
            ReadOptions readOptions = iterators.register(new ReadOptions()).setFillCache(false);
            PriorityQueue<MergeSource> sources = new PriorityQueue<>(Comparator.comparing(MergeSource::key, KEY_ORDER));
            for (SstFileReader reader : readers) {
                SstFileReaderIterator iterator = iterators.register(reader.newIterator(readOptions));
                iterator.seek(from);
                addSource(sources, iterator, to);
            }
            for (MergeSource source; (source = sources.poll()) != null; ) {
                writer.append(source.key(), source.iterator().value());
                source.iterator().next();
                addSource(sources, source.iterator(), to);
            }
            return writer.finish();
        } catch (RocksDBException e) {
            throw createFailure(e);
        }
    }

    private static void addSource(
            PriorityQueue<MergeSource> sources, SstFileReaderIterator iterator, byte @Nullable [] to)
            throws RocksDBException {
        if (!iterator.isValid()) {
            iterator.status();
            return;
        }
        byte[] key = iterator.key();
        if (Keys.isBelow(key, to)) {
            sources.add(new MergeSource(key, iterator));
        }
    }

    private StorageException createFailure(Exception cause) {
        return new StorageException("cannot write table files in directory=" + workDirectory, cause);
    }

    @Override
    public void close() {
        resources.close();
    }

    /** Writes one table file from rows in key order. */
    private final class TableWriter implements AutoCloseable {
        private final Path file = workDirectory.resolve(fileCount.incrementAndGet() + ".sst");
        private final SstFileWriter writer = new SstFileWriter(environmentOptions, options);
        private byte @Nullable [] previousKey;

        void append(byte[] key, byte[] encodedValue) throws RocksDBException {
            if (previousKey == null) {
                writer.open(file.toString());
            } else if (Arrays.equals(previousKey, key)) {
                throw new DuplicateKeyException(key);
            }
            writer.put(key, encodedValue);
            previousKey = key;
        }

        Path finish() throws RocksDBException {
            writer.finish();
            return file;
        }

        @Override
        public void close() {
            writer.close();
        }
    }
}
