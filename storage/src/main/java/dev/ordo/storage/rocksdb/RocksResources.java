package dev.ordo.storage.rocksdb;

import dev.ordo.storage.StoreOptions;
import dev.ordo.storage.platform.RocksLibrary;
import dev.ordo.storage.table.BlockFile;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Properties;
import org.rocksdb.AbstractNativeReference;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.StringAppendOperator;
import org.rocksdb.VectorMemTableConfig;

/** Creates RocksDB's options, and owns native objects: it closes them in the reverse order of their registration. */
public final class RocksResources implements AutoCloseable {
    private static final long MIB = 1 << 20;
    public static final int LAST_LEVEL = 6;
    static final int BLOCK_BYTES = 4096;
    // The write pressure rises from 0 to 1 between these values, and flushes wait only above them.
    static final int PRESSURE_START_LEVEL0_RUNS = 12;
    static final int PRESSURE_FULL_LEVEL0_RUNS = 28;
    public static final int MAX_LEVEL0_RUNS = 48;
    static final long PRESSURE_START_COMPACTION_BYTES = 16_384 * MIB;
    static final long PRESSURE_FULL_COMPACTION_BYTES = 49_152 * MIB;

    /** A compaction of level 0 rewrites most of the next level, so that level is kept small. */
    private static final long MAX_FIRST_LEVEL_BYTES = 256 * MIB;
    /** A compaction's inputs are deleted only after all its outputs are written. */
    private static final long MAX_COMPACTION_BYTES = 512 * MIB;

    static {
        RocksLibrary.loadLibrary();
    }

    private final Deque<AbstractNativeReference> resources = new ArrayDeque<>();

    public <T extends AbstractNativeReference> T register(T resource) {
        resources.push(resource);
        return resource;
    }

    public DBOptions createDatabaseOptions() {
        return register(new DBOptions())
                .setCreateIfMissing(true)
                .setCreateMissingColumnFamilies(true)
                .setAtomicFlush(true)
                .setAllowConcurrentMemtableWrite(false)
                .setMaxOpenFiles(32)
                .setTableCacheNumshardbits(0)
                .setBytesPerSync(MIB)
                .setAvoidUnnecessaryBlockingIO(true)
                .setMaxLogFileSize(8 * MIB)
                .setKeepLogFileNum(4);
    }

    public ColumnFamilyOptions createRowOptions(StoreOptions options) {
        Properties properties = new Properties();
        long writeBufferBytes = options.writeBufferBytes();
        // LsmTree reads the files, so their format is stated here and not left to RocksDB's defaults. RocksDB itself
        // reads only for compactions, and a small cache bounds the indexes and filters that it holds.
        properties.setProperty(
                "block_based_table_factory",
                "{format_version=" + BlockFile.FORMAT_VERSION
                        + ";checksum=kXXH3;block_size=" + BLOCK_BYTES + ";filter_policy=bloomfilter:10;"
                        + "index_type=kBinarySearch;index_block_restart_interval=1;"
                        + "block_cache=8M;cache_index_and_filter_blocks=true}");
        // In a block of compressed values, LZ4 saves only the tenth that is key tags. The default asks for an eighth.
        properties.setProperty("compression_opts", "{max_compressed_bytes_per_kb=980}");
        return register(ColumnFamilyOptions.getColumnFamilyOptionsFromProps(properties))
                .setCompressionType(CompressionType.LZ4_COMPRESSION)
                .setMergeOperator(register(new StringAppendOperator("")))
                .setWriteBufferSize(writeBufferBytes)
                .setMaxBytesForLevelBase(Math.min(
                        MAX_FIRST_LEVEL_BYTES, BackgroundPacing.MIN_LEVEL0_COMPACTION_FILES * writeBufferBytes))
                .setMaxCompactionBytes(MAX_COMPACTION_BYTES)
                .setTargetFileSizeBase(Math.min(64 * MIB, writeBufferBytes))
                .setMaxWriteBufferNumber(4)
                .setNumLevels(LAST_LEVEL + 1)
                // Nothing reads RocksDB's write buffers, so they are sorted only when they are flushed.
                .setMemTableConfig(new VectorMemTableConfig())
                // RocksDB counts files, of which a bulk load adds any number, so the flush thread enforces the limit on
                // runs.
                .setLevel0SlowdownWritesTrigger(1 << 20)
                .setLevel0StopWritesTrigger(1 << 20);
    }

    @Override
    public void close() {
        while (!resources.isEmpty()) {
            resources.pop().close();
        }
    }
}
