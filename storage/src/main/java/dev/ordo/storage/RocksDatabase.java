package dev.ordo.storage;

import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.rocksdb.AbstractNativeReference;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Checkpoint;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.DataBlockIndexType;
import org.rocksdb.FlushOptions;
import org.rocksdb.HyperClockCache;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.Options;
import org.rocksdb.RateLimiter;
import org.rocksdb.ReadOptions;
import org.rocksdb.ReadTier;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * One RocksDB directory: its options and its format. Rows are in the default column family; a second one holds the
 * format version and the applied seqno. There is no write-ahead log, and both are flushed atomically, so after a crash
 * the rows are exactly the state at the stored seqno.
 */
final class RocksDatabase implements AutoCloseable {
    private static final int FORMAT_VERSION = 1;
    private static final byte[] METADATA_FAMILY = "metadata".getBytes(StandardCharsets.US_ASCII);
    private static final byte[] FORMAT_VERSION_KEY = "format_version".getBytes(StandardCharsets.US_ASCII);
    private static final byte[] SEQNO_KEY = "applied_seqno".getBytes(StandardCharsets.US_ASCII);

    private static final long MIB = 1 << 20;
    // The write pressure rises from 0 to 1 between these values, and RocksDB's own stalls begin only above them.
    private static final int PRESSURE_START_LEVEL0_FILES = 12;
    private static final int PRESSURE_FULL_LEVEL0_FILES = 28;
    private static final long PRESSURE_START_COMPACTION_BYTES = 16_384 * MIB;
    private static final long PRESSURE_FULL_COMPACTION_BYTES = 49_152 * MIB;

    /** How a directory is opened. */
    enum Access {
        READ_WRITE,
        /** Changes no file, and opens table files only when they are read. */
        READ_ONLY
    }

    static {
        RocksDB.loadLibrary();
    }

    final RocksDB db;
    private final Path directory;
    private final Deque<AbstractNativeReference> resources = new ArrayDeque<>();
    private final List<ColumnFamilyHandle> families = new ArrayList<>();
    private final DBOptions databaseOptions;
    private final ColumnFamilyOptions rowOptions;
    private final WriteOptions writeOptions;
    private final ReadOptions persistedReadOptions;

    RocksDatabase(Path directory, StoreOptions options, Access access) {
        this.directory = directory;
        this.databaseOptions = createDatabaseOptions(options, access);
        this.rowOptions = createRowOptions(options);
        this.writeOptions = register(new WriteOptions()).setDisableWAL(true).setMemtableInsertHintPerBatch(true);
        this.persistedReadOptions = register(new ReadOptions()).setReadTier(ReadTier.PERSISTED_TIER);
        List<ColumnFamilyDescriptor> descriptors = List.of(
                new ColumnFamilyDescriptor(RocksDB.DEFAULT_COLUMN_FAMILY, rowOptions),
                new ColumnFamilyDescriptor(METADATA_FAMILY, register(new ColumnFamilyOptions())));
        try {
            if (access == Access.READ_WRITE) {
                Files.createDirectories(directory);
                db = register(RocksDB.open(databaseOptions, directory.toString(), descriptors, families));
            } else {
                db = register(RocksDB.openReadOnly(databaseOptions, directory.toString(), descriptors, families));
            }
            families.forEach(this::register);
            checkFormatVersion(access);
        } catch (RocksDBException | IOException e) {
            close();
            throw createFailure("open", e);
        }
    }

    private DBOptions createDatabaseOptions(StoreOptions options, Access access) {
        return register(new DBOptions())
                .setCreateIfMissing(true)
                .setCreateMissingColumnFamilies(true)
                .setAtomicFlush(true)
                .setAllowConcurrentMemtableWrite(false)
                .setMaxOpenFiles(access == Access.READ_WRITE ? -1 : 64)
                .setMaxBackgroundJobs(4)
                .setRateLimiter(register(new RateLimiter(options.backgroundBytesPerSecond(), 10_000)))
                .setBytesPerSync(MIB)
                .setAvoidUnnecessaryBlockingIO(true)
                .setMaxLogFileSize(8 * MIB)
                .setKeepLogFileNum(4);
    }

    private ColumnFamilyOptions createRowOptions(StoreOptions options) {
        BlockBasedTableConfig table = new BlockBasedTableConfig()
                .setBlockCache(register(new HyperClockCache(options.blockCacheBytes(), 0, -1, false)))
                .setBlockSize(4096)
                .setFilterPolicy(register(new BloomFilter(10)))
                .setDataBlockIndexType(DataBlockIndexType.kDataBlockBinaryAndHash);
        return register(new ColumnFamilyOptions())
                .setTableFormatConfig(table)
                .setCompressionType(CompressionType.LZ4_COMPRESSION)
                .setWriteBufferSize(64 * MIB)
                .setMaxWriteBufferNumber(4)
                .setMemtablePrefixBloomSizeRatio(0.02)
                .setMemtableWholeKeyFiltering(true)
                .setLevel0FileNumCompactionTrigger(3)
                .setLevel0SlowdownWritesTrigger(PRESSURE_FULL_LEVEL0_FILES + 4)
                .setLevel0StopWritesTrigger(PRESSURE_FULL_LEVEL0_FILES + 20);
    }

    private void checkFormatVersion(Access access) throws RocksDBException, IOException {
        byte[] stored = db.get(getMetadataFamily(), FORMAT_VERSION_KEY);
        if (stored == null && access == Access.READ_WRITE) {
            db.put(getMetadataFamily(), writeOptions, FORMAT_VERSION_KEY, Ints.toByteArray(FORMAT_VERSION));
            flush(true);
        } else if (stored == null || Ints.fromByteArray(stored) != FORMAT_VERSION) {
            throw new IOException("formatVersion=%s is not supported; this release reads formatVersion=%d"
                    .formatted(stored == null ? "none" : Ints.fromByteArray(stored), FORMAT_VERSION));
        }
    }

    /** Returns the options for table files that {@link #ingest} accepts. The caller closes them. */
    Options createTableFileOptions() {
        return new Options(databaseOptions, rowOptions);
    }

    /** Returns the seqno of the state on disk. */
    long readFlushedSeqno() {
        try {
            byte[] stored = db.get(getMetadataFamily(), persistedReadOptions, SEQNO_KEY);
            return stored == null ? 0 : Longs.fromByteArray(stored);
        } catch (RocksDBException e) {
            throw createFailure("read the seqno of", e);
        }
    }

    /** Writes the final state of each row of the sealed {@code generation}, and its seqno, atomically. */
    void write(Generation generation) {
        try (WriteBatch batch = new WriteBatch()) {
            for (RangeDeletion deletion : generation.getRangeDeletions()) {
                batch.deleteRange(deletion.from(), deletion.to());
            }
            for (Generation.Node node = generation.getFirst(); node != null; node = node.getNext()) {
                VersionedValue row = node.newest.row();
                if (row == null) {
                    batch.delete(node.key);
                } else {
                    batch.put(node.key, RowFormat.encode(row.value(), row.seqno()));
                }
            }
            batch.put(getMetadataFamily(), SEQNO_KEY, Longs.toByteArray(generation.getLastSeqno()));
            db.write(writeOptions, batch);
        } catch (RocksDBException e) {
            throw createFailure("write to", e);
        }
    }

    /** Moves the table {@code files}, whose key ranges are disjoint, into the database. */
    void ingest(List<Path> files) {
        try (IngestExternalFileOptions options = new IngestExternalFileOptions().setMoveFiles(true)) {
            db.ingestExternalFile(files.stream().map(Path::toString).toList(), options);
        } catch (RocksDBException e) {
            throw createFailure("add table files to", e);
        }
    }

    void flush(boolean waitForCompletion) {
        try (FlushOptions options =
                new FlushOptions().setWaitForFlush(waitForCompletion).setAllowWriteStall(true)) {
            db.flush(options, families);
        } catch (RocksDBException e) {
            throw createFailure("flush", e);
        }
    }

    void createCheckpoint(Path checkpointDirectory) {
        try (Checkpoint checkpoint = Checkpoint.create(db)) {
            checkpoint.createCheckpoint(checkpointDirectory.toString());
        } catch (RocksDBException e) {
            throw createFailure("create a checkpoint of", e);
        }
    }

    /** Returns how near RocksDB is to stalling writes, from 0 to 1. */
    double readCompactionPressure() {
        try {
            if (readProperty("rocksdb.background-errors") > 0) {
                throw new StorageException("a flush or compaction failed; see " + directory.resolve("LOG"));
            }
            long level0FileCount = Long.parseLong(db.getProperty("rocksdb.num-files-at-level0"));
            return Math.max(
                    interpolate(level0FileCount, PRESSURE_START_LEVEL0_FILES, PRESSURE_FULL_LEVEL0_FILES),
                    interpolate(
                            readPendingCompactionBytes(),
                            PRESSURE_START_COMPACTION_BYTES,
                            PRESSURE_FULL_COMPACTION_BYTES));
        } catch (RocksDBException e) {
            throw createFailure("read the statistics of", e);
        }
    }

    /** Maps {@code [start, full]} to {@code [0, 1]}, clamping values outside. */
    static double interpolate(long value, long start, long full) {
        return Math.clamp((double) (value - start) / (double) (full - start), 0, 1);
    }

    long readPendingCompactionBytes() {
        return readProperty("rocksdb.estimate-pending-compaction-bytes");
    }

    long readProperty(String name) {
        try {
            return db.getLongProperty(name);
        } catch (RocksDBException e) {
            throw createFailure("read " + name + " of", e);
        }
    }

    StorageException createFailure(String operation, Exception cause) {
        return new StorageException("cannot %s the store in directory=%s".formatted(operation, directory), cause);
    }

    private ColumnFamilyHandle getMetadataFamily() {
        return families.get(1);
    }

    private <T extends AbstractNativeReference> T register(T resource) {
        resources.push(resource);
        return resource;
    }

    @Override
    public void close() {
        while (!resources.isEmpty()) {
            resources.pop().close();
        }
    }
}
