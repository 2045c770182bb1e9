package dev.ordo.storage;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Properties;
import org.rocksdb.AbstractNativeReference;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.RateLimiter;
import org.rocksdb.RocksDB;

/** Creates RocksDB's options, and owns native objects: it closes them in the reverse order of their registration. */
final class RocksResources implements AutoCloseable {
    private static final long MIB = 1 << 20;
    // The write pressure rises from 0 to 1 between these values, and RocksDB's own stalls begin only above them.
    static final int PRESSURE_START_LEVEL0_FILES = 12;
    static final int PRESSURE_FULL_LEVEL0_FILES = 28;
    static final long PRESSURE_START_COMPACTION_BYTES = 16_384 * MIB;
    static final long PRESSURE_FULL_COMPACTION_BYTES = 49_152 * MIB;

    static {
        loadLibrary();
    }

    private final Deque<AbstractNativeReference> resources = new ArrayDeque<>();

    /** RocksDB deletes its unpacked library only at a clean exit, so each crash would leave a copy behind. */
    private static void loadLibrary() {
        try {
            Path directory = Files.createTempDirectory("ordo-rocksdb");
            try {
                NativeLibraryLoader.getInstance().loadLibrary(directory.toString());
            } finally {
                MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
            }
        } catch (IOException e) {
            throw new StorageException("cannot unpack the RocksDB library into java.io.tmpdir", e);
        }
        RocksDB.loadLibrary();
    }

    <T extends AbstractNativeReference> T register(T resource) {
        resources.push(resource);
        return resource;
    }

    DBOptions createDatabaseOptions(StoreOptions options) {
        return register(new DBOptions())
                .setCreateIfMissing(true)
                .setCreateMissingColumnFamilies(true)
                .setAtomicFlush(true)
                .setAllowConcurrentMemtableWrite(false)
                .setMaxBackgroundJobs(4)
                .setRateLimiter(register(new RateLimiter(options.backgroundBytesPerSecond(), 10_000)))
                .setBytesPerSync(MIB)
                .setAvoidUnnecessaryBlockingIO(true)
                .setMaxLogFileSize(8 * MIB)
                .setKeepLogFileNum(4);
    }

    ColumnFamilyOptions createRowOptions(StoreOptions options) {
        // The Java API has no setters for these two cache policies, so they are given as text. New files enter the
        // block cache as they are written and deleted ones leave it, so a compaction causes no burst of misses.
        Properties properties = new Properties();
        properties.setProperty("uncache_aggressiveness", "1000");
        properties.setProperty(
                "block_based_table_factory",
                "{block_cache=" + options.blockCacheBytes() + ";prepopulate_block_cache=kFlushAndCompaction;"
                        + "block_size=4096;filter_policy=bloomfilter:10;data_block_index_type=kDataBlockBinaryAndHash}");
        return register(ColumnFamilyOptions.getColumnFamilyOptionsFromProps(properties))
                .setCompressionType(CompressionType.LZ4_COMPRESSION)
                .setWriteBufferSize(64 * MIB)
                .setMaxWriteBufferNumber(4)
                .setMemtablePrefixBloomSizeRatio(0.02)
                .setMemtableWholeKeyFiltering(true)
                .setLevel0FileNumCompactionTrigger(3)
                .setLevel0SlowdownWritesTrigger(PRESSURE_FULL_LEVEL0_FILES + 4)
                .setLevel0StopWritesTrigger(PRESSURE_FULL_LEVEL0_FILES + 20);
    }

    @Override
    public void close() {
        while (!resources.isEmpty()) {
            resources.pop().close();
        }
    }
}
