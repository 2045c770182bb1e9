package dev.ordo.storage.rocksdb;

import dev.ordo.storage.StorageException;
import dev.ordo.storage.StoreOptions;
import dev.ordo.storage.compression.StoredModels;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.rocksdb.Checkpoint;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.EnvOptions;
import org.rocksdb.FlushOptions;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.Options;
import org.rocksdb.Range;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SizeApproximationFlag;
import org.rocksdb.Slice;
import org.rocksdb.WriteOptions;

/**
 * One RocksDB directory. Rows are in the default column family, and a second one holds the {@link StoreMetadata}. There is no
 * write-ahead log, and rows reach the disk only together with their seqno, so after a crash they are exactly the state at that seqno.
 */
public final class RocksDatabase implements AutoCloseable {
    /**
     * A store with more ZSTD files than this keeps that codec for its last level. Compaction cannot apply a model to their
     * values, and with LZ4 alone they would grow by up to half.
     */
    private static final int MIN_ZSTD_WRITE_BUFFER_COUNT = 10;

    /** How a directory is opened. */
    public enum Access {
        READ_WRITE,
        /** Changes no file, and opens table files only when they are read. */
        READ_ONLY
    }

    public final RocksDB db;
    public final DeletedRanges deletedRanges = new DeletedRanges();
    public final StoredModels models = new StoredModels();
    public final LoadSeqnos loadSeqnos = new LoadSeqnos();
    public final RowWriter rowWriter;
    final Path directory;
    final RecoveryFilter recoveryFilter;
    private final RocksResources resources = new RocksResources();
    private final List<ColumnFamilyHandle> families = new ArrayList<>();
    private final BackgroundPacing pacing;
    private final long writeBufferBytes;
    private final StoreMetadata metadata;

    public RocksDatabase(Path directory, StoreOptions options, Access access) {
        this.directory = directory;
        recoveryFilter = resources.register(new RecoveryFilter());
        DBOptions databaseOptions = resources.createDatabaseOptions().setListeners(List.of(recoveryFilter));
        ColumnFamilyOptions rowOptions = resources.createRowOptions(options);
        List<ColumnFamilyDescriptor> descriptors = List.of(
                new ColumnFamilyDescriptor(RocksDB.DEFAULT_COLUMN_FAMILY, rowOptions),
                new ColumnFamilyDescriptor(
                        StoreMetadata.FAMILY_NAME,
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
                FailedIngestion.rollBack(directory);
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
            metadata = new StoreMetadata(db, families.get(1), models, loadSeqnos, access == Access.READ_WRITE);
            rowWriter = new RowWriter(
                    this,
                    metadata,
                    resources.register(new WriteOptions()).setDisableWAL(true),
                    resources.register(new EnvOptions(databaseOptions)),
                    resources.register(new Options(databaseOptions, resources.createRowOptions(options))));
            if (access == Access.READ_WRITE) {
                rowWriter.deleteTemporaryFiles();
                rowWriter.flushFormat(StoreMetadata.PLAIN_FORMAT_VERSION);
            }
        } catch (RocksDBException | IOException | StorageException e) {
            close();
            throw createFailure("open", e);
        }
    }

    /** Returns the seqno of the state on disk. */
    public long readFlushedSeqno() {
        try {
            return metadata.readFlushedSeqno();
        } catch (RocksDBException e) {
            throw createFailure("read the seqno of", e);
        }
    }

    /** Fails, and closes the database, if another program has written rows. */
    public void checkNoForeignWrites() {
        try {
            LastWrite.checkTableFiles(db, metadata.family, readFlushedSeqno());
        } catch (RocksDBException e) {
            close();
            throw createFailure("open", e);
        }
    }

    /** Returns the share of the longest flush interval after which this store flushes. */
    public double getFlushScale() {
        return pacing.flushScale;
    }

    /** Runs {@code action}, which waits for a flush, and lifts the pacing meanwhile. */
    public void runAtFullRate(Runnable action) {
        pacing.addWaiter();
        try {
            action.run();
        } finally {
            pacing.removeWaiter();
        }
    }

    /** Flushes the rows and the metadata atomically, and waits for that. */
    void flushWriteBuffer() {
        try (FlushOptions options = new FlushOptions().setWaitForFlush(true).setAllowWriteStall(true)) {
            db.flush(options, families);
        } catch (RocksDBException e) {
            throw createFailure("flush", e);
        }
    }

    public void createCheckpoint(Path checkpointDirectory) {
        try (Checkpoint checkpoint = Checkpoint.create(db)) {
            checkpoint.createCheckpoint(checkpointDirectory.toString());
        } catch (RocksDBException e) {
            throw createFailure("create a checkpoint of", e);
        }
    }

    /** Returns how far compactions are behind, from 0 to 1. */
    public double readCompactionPressure(int level0RunCount) {
        return Math.max(
                interpolate(
                        level0RunCount,
                        RocksResources.PRESSURE_START_LEVEL0_RUNS,
                        RocksResources.PRESSURE_FULL_LEVEL0_RUNS),
                interpolate(
                        readPendingCompactionBytes(),
                        RocksResources.PRESSURE_START_COMPACTION_BYTES,
                        RocksResources.PRESSURE_FULL_COMPACTION_BYTES));
    }

    /** Raises the rate of flushes and compactions with their backlog, well before the write pressure rises. {@code flushBacklog} is from 0 to 1. */
    public void adjustPacing(int level0RunCount, double flushBacklog) {
        double compactionBacklog = Math.max(
                interpolate(
                        level0RunCount, pacing.level0CompactionFiles, RocksResources.PRESSURE_START_LEVEL0_RUNS - 2),
                interpolate(readPendingCompactionBytes(), 0, RocksResources.PRESSURE_START_COMPACTION_BYTES / 2));
        pacing.adjust(Math.max(compactionBacklog, flushBacklog));
    }

    /** Maps {@code [start, full]} to {@code [0, 1]}, clamping values outside. */
    public static double interpolate(long value, long start, long full) {
        return Math.clamp((double) (value - start) / (double) (full - start), 0, 1);
    }

    public boolean hasSpaceForFlush() {
        return directory.toFile().getUsableSpace() >= writeBufferBytes;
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

    @Override
    public void close() {
        resources.close();
    }
}
