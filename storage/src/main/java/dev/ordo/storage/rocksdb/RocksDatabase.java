package dev.ordo.storage.rocksdb;

import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import dev.ordo.storage.RangeDeletion;
import dev.ordo.storage.StorageException;
import dev.ordo.storage.StoreOptions;
import dev.ordo.storage.VersionedValue;
import dev.ordo.storage.compression.StoredModels;
import dev.ordo.storage.overlay.Generation;
import dev.ordo.storage.table.RowFormat;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Checkpoint;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.FlushOptions;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.Range;
import org.rocksdb.ReadOptions;
import org.rocksdb.ReadTier;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SizeApproximationFlag;
import org.rocksdb.Slice;
import org.rocksdb.Status;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * One RocksDB directory and its format. Rows are in the default column family; a second one holds the
 * format version, the applied seqno and the {@link StoredModels}. There is no write-ahead log, and both are flushed atomically, so after a crash
 * the rows are exactly the state at the stored seqno.
 */
public final class RocksDatabase implements AutoCloseable {
    private static final int PLAIN_FORMAT_VERSION = 1;
    /** The version of a store that has a model, and so may have compressed values. */
    private static final int COMPRESSED_FORMAT_VERSION = 2;

    /**
     * A store with more ZSTD files than this keeps that codec for its last level. Compaction cannot apply a model to their
     * values, and with LZ4 alone they would grow by up to half.
     */
    private static final int MIN_ZSTD_WRITE_BUFFER_COUNT = 10;

    private static final byte[] METADATA_FAMILY = "metadata".getBytes(StandardCharsets.US_ASCII);
    private static final byte[] FORMAT_VERSION_KEY = "format_version".getBytes(StandardCharsets.US_ASCII);
    private static final byte[] SEQNO_KEY = "applied_seqno".getBytes(StandardCharsets.US_ASCII);

    /** How a directory is opened. */
    public enum Access {
        READ_WRITE,
        /** Changes no file, and opens table files only when they are read. */
        READ_ONLY
    }

    public final RocksDB db;
    public final DeletedRanges deletedRanges = new DeletedRanges();
    public final StoredModels models = new StoredModels();
    private final Path directory;
    private final RocksResources resources = new RocksResources();
    private final List<ColumnFamilyHandle> families = new ArrayList<>();
    private final BackgroundPacing pacing;
    private final long writeBufferBytes;
    private final WriteOptions writeOptions;
    private final ReadOptions persistedReadOptions;
    private int savedModelCount;
    /** Null while values are not compressed. */
    private volatile @Nullable ValueSampler sampler;

    public RocksDatabase(Path directory, StoreOptions options, Access access) {
        this.directory = directory;
        DBOptions databaseOptions = resources.createDatabaseOptions();
        this.writeOptions =
                resources.register(new WriteOptions()).setDisableWAL(true).setMemtableInsertHintPerBatch(true);
        this.persistedReadOptions = resources.register(new ReadOptions()).setReadTier(ReadTier.PERSISTED_TIER);
        ColumnFamilyOptions rowOptions = resources.createRowOptions(options);
        List<ColumnFamilyDescriptor> descriptors = List.of(
                new ColumnFamilyDescriptor(RocksDB.DEFAULT_COLUMN_FAMILY, rowOptions),
                new ColumnFamilyDescriptor(
                        METADATA_FAMILY,
                        resources
                                .register(new ColumnFamilyOptions())
                                .setMaxWriteBufferNumber(rowOptions.maxWriteBufferNumber())));
        try {
            pacing = new BackgroundPacing(resources, databaseOptions, options.backgroundBytesPerSecond());
            writeBufferBytes = (long) (rowOptions.writeBufferSize() * pacing.flushScale);
            rowOptions
                    .setWriteBufferSize(writeBufferBytes)
                    .setLevel0FileNumCompactionTrigger(pacing.level0CompactionFiles);
            if (access == Access.READ_WRITE) {
                Files.createDirectories(directory);
                if (RocksFiles.estimateZstdBytes(directory)
                        > MIN_ZSTD_WRITE_BUFFER_COUNT * options.writeBufferBytes()) {
                    rowOptions.setBottommostCompressionType(CompressionType.ZSTD_COMPRESSION);
                }
                db = resources.register(RocksDB.open(databaseOptions, directory.toString(), descriptors, families));
            } else {
                db = resources.register(
                        RocksDB.openReadOnly(databaseOptions, directory.toString(), descriptors, families));
            }
            families.forEach(resources::register);
            checkFormatVersion(access);
            models.loadModels(db, getMetadataFamily());
            savedModelCount = models.getCount();
        } catch (RocksDBException | IOException | StorageException e) {
            close();
            throw createFailure("open", e);
        }
    }

    private void checkFormatVersion(Access access) throws RocksDBException, IOException {
        byte[] stored = db.get(getMetadataFamily(), FORMAT_VERSION_KEY);
        if (stored == null && access == Access.READ_WRITE) {
            db.put(getMetadataFamily(), writeOptions, FORMAT_VERSION_KEY, Ints.toByteArray(PLAIN_FORMAT_VERSION));
            flush();
        } else if (stored == null
                || !List.of(PLAIN_FORMAT_VERSION, COMPRESSED_FORMAT_VERSION).contains(Ints.fromByteArray(stored))) {
            throw new IOException("formatVersion=%s is not supported; this release reads up to formatVersion=%d"
                    .formatted(stored == null ? "none" : Ints.fromByteArray(stored), COMPRESSED_FORMAT_VERSION));
        }
    }

    /** Returns the seqno of the state on disk. */
    public long readFlushedSeqno() {
        try {
            byte[] stored = db.get(getMetadataFamily(), persistedReadOptions, SEQNO_KEY);
            return stored == null ? 0 : Longs.fromByteArray(stored);
        } catch (RocksDBException e) {
            throw createFailure("read the seqno of", e);
        }
    }

    /**
     * Writes the final state of each row of the sealed {@code generation}, and its seqno, atomically.
     *
     * @return the last sequence number of the write
     */
    public long write(Generation generation) {
        try (WriteBatch batch = new WriteBatch()) {
            for (RangeDeletion deletion : generation.getRangeDeletions()) {
                batch.deleteRange(deletion.from(), deletion.to());
                deletedRanges.addDeletion(deletion);
            }
            for (Generation.Node node : generation.getSealedNodes()) {
                VersionedValue row = node.getNewest().row();
                if (row == null) {
                    batch.delete(node.key);
                } else {
                    StoredModels.Encoder model = sampler == null ? null : sampler.recordRow(node.key, row.value());
                    batch.put(node.key, RowFormat.encode(row.value(), row.seqno(), model));
                }
            }
            int modelCount = addNewModels(batch);
            batch.put(getMetadataFamily(), SEQNO_KEY, Longs.toByteArray(generation.getLastSeqno()));
            LastWrite.addToBatch(db, getMetadataFamily(), batch, generation.getLastSeqno());
            db.write(writeOptions, batch);
            savedModelCount = modelCount;
            return db.getLatestSequenceNumber();
        } catch (RocksDBException e) {
            throw createFailure("write to", e);
        }
    }

    /** Adds the models that are not yet saved to {@code batch}, and returns the count of all. */
    private int addNewModels(WriteBatch batch) throws RocksDBException {
        int modelCount = models.addToBatch(savedModelCount, getMetadataFamily(), batch);
        if (modelCount > savedModelCount) {
            batch.put(getMetadataFamily(), FORMAT_VERSION_KEY, Ints.toByteArray(COMPRESSED_FORMAT_VERSION));
        }
        return modelCount;
    }

    public synchronized void enableValueCompression(Executor trainingExecutor) {
        if (sampler == null) {
            sampler = new ValueSampler(models, trainingExecutor);
        }
    }

    /** Fails, and closes the database, if another program has written rows. */
    public void checkNoForeignWrites() {
        try {
            LastWrite.checkTableFiles(db, getMetadataFamily(), readFlushedSeqno());
        } catch (RocksDBException e) {
            close();
            throw createFailure("open", e);
        }
    }

    public void acceptForeignWrites() {
        try {
            db.delete(getMetadataFamily(), writeOptions, LastWrite.KEY);
        } catch (RocksDBException e) {
            throw createFailure("write to", e);
        }
        flush();
    }

    /** Moves the table {@code files}, whose key ranges are disjoint, into the database, after the new models. */
    public void ingest(List<Path> files) {
        try (WriteBatch batch = new WriteBatch()) {
            savedModelCount = addNewModels(batch);
            db.write(writeOptions, batch);
        } catch (RocksDBException e) {
            throw createFailure("write to", e);
        }
        acceptForeignWrites();
        try (IngestExternalFileOptions options = new IngestExternalFileOptions().setMoveFiles(true)) {
            db.ingestExternalFile(files.stream().map(Path::toString).toList(), options);
        } catch (RocksDBException e) {
            throw createFailure("add table files to", e);
        }
    }

    /** Returns the share of the longest flush interval after which this store flushes. */
    public double getFlushScale() {
        return pacing.flushScale;
    }

    /** Flushes at the full rate, and waits for that. */
    public void flush() {
        pacing.addWaiter();
        try {
            flush(true);
        } finally {
            pacing.removeWaiter();
        }
    }

    public void startFlush() {
        flush(false);
    }

    private void flush(boolean waitForCompletion) {
        try (FlushOptions options =
                new FlushOptions().setWaitForFlush(waitForCompletion).setAllowWriteStall(true)) {
            db.flush(options, families);
        } catch (RocksDBException e) {
            if (waitForCompletion || e.getStatus() == null || e.getStatus().getCode() != Status.Code.TryAgain) {
                throw createFailure("flush", e);
            }
            flush(); // While RocksDB has stopped writes, it accepts only a flush that waits.
        }
    }

    public void createCheckpoint(Path checkpointDirectory) {
        pacing.addWaiter();
        try (Checkpoint checkpoint = Checkpoint.create(db)) {
            checkpoint.createCheckpoint(checkpointDirectory.toString());
        } catch (RocksDBException e) {
            throw createFailure("create a checkpoint of", e);
        } finally {
            pacing.removeWaiter();
        }
    }

    /** Returns how near RocksDB is to stalling writes, from 0 to 1. */
    public double readCompactionPressure() {
        try {
            if (readProperty("rocksdb.background-errors") > 0) {
                // A write reports the error that stopped the flushes or compactions, if it has not cleared.
                db.put(
                        getMetadataFamily(),
                        writeOptions,
                        FORMAT_VERSION_KEY,
                        Ints.toByteArray(savedModelCount == 0 ? PLAIN_FORMAT_VERSION : COMPRESSED_FORMAT_VERSION));
            }
            long level0FileCount = readLevel0FileCount();
            return Math.max(
                    interpolate(
                            level0FileCount,
                            RocksResources.PRESSURE_START_LEVEL0_FILES,
                            RocksResources.PRESSURE_FULL_LEVEL0_FILES),
                    interpolate(
                            readPendingCompactionBytes(),
                            RocksResources.PRESSURE_START_COMPACTION_BYTES,
                            RocksResources.PRESSURE_FULL_COMPACTION_BYTES));
        } catch (RocksDBException e) {
            throw createFailure("flush or compact", e);
        }
    }

    /** Raises the rate of flushes and compactions with their backlog, well before the write pressure rises. */
    public void adjustPacing() {
        double compactionBacklog = Math.max(
                interpolate(
                        readLevel0FileCount(),
                        pacing.level0CompactionFiles,
                        RocksResources.PRESSURE_START_LEVEL0_FILES - 2),
                interpolate(readPendingCompactionBytes(), 0, RocksResources.PRESSURE_START_COMPACTION_BYTES / 2));
        // A flush gets the full rate once the next write buffer is half full.
        long flushBacklogBytes = switch ((int) readProperty("rocksdb.num-immutable-mem-table")) {
            case 0 -> 0;
            case 1 -> readProperty("rocksdb.cur-size-active-mem-table");
            default -> writeBufferBytes;
        };
        pacing.adjust(Math.max(compactionBacklog, interpolate(flushBacklogBytes, 0, writeBufferBytes / 2)));
    }

    private long readLevel0FileCount() {
        try {
            return Long.parseLong(db.getProperty("rocksdb.num-files-at-level0"));
        } catch (RocksDBException e) {
            throw createFailure("count the files of", e);
        }
    }

    /** Maps {@code [start, full]} to {@code [0, 1]}, clamping values outside. */
    public static double interpolate(long value, long start, long full) {
        return Math.clamp((double) (value - start) / (double) (full - start), 0, 1);
    }

    public long getWriteBufferBytes() {
        return writeBufferBytes;
    }

    /** Returns the live files of the rows, by level. Level 0 is newest first, and each other level is in key order. */
    public List<LiveFileMetaData> listTableFiles() {
        return db.getLiveFilesMetaData().stream()
                .filter(file -> Arrays.equals(file.columnFamilyName(), RocksDB.DEFAULT_COLUMN_FAMILY))
                .toList();
    }

    /** Returns a number that changes after each flush and compaction. */
    public long readFileSetNumber() {
        return readProperty("rocksdb.current-super-version-number");
    }

    public long estimateBytes(byte[] from, byte[] to) {
        try (Slice start = new Slice(from);
                Slice limit = new Slice(to)) {
            return db.getApproximateSizes(
                            List.of(new Range(start, limit)),
                            SizeApproximationFlag.INCLUDE_FILES,
                            SizeApproximationFlag.INCLUDE_MEMTABLES)[0];
        }
    }

    public long readTableFileBytes() {

        return readProperty("rocksdb.live-sst-files-size");
    }

    public long readPendingCompactionBytes() {
        return readProperty("rocksdb.estimate-pending-compaction-bytes");
    }

    public long readProperty(String name) {
        try {
            return db.getLongProperty(name);
        } catch (RocksDBException e) {
            throw createFailure("read " + name + " of", e);
        }
    }

    public StorageException createFailure(String operation, Exception cause) {
        return new StorageException("cannot %s the store in directory=%s".formatted(operation, directory), cause);
    }

    private ColumnFamilyHandle getMetadataFamily() {
        return families.get(1);
    }

    @Override
    public void close() {
        resources.close();
    }
}
