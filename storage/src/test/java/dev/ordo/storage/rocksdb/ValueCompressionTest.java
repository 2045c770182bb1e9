package dev.ordo.storage.rocksdb;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Cursor;
import dev.ordo.storage.RowWrite;
import dev.ordo.storage.StoreOptions;
import dev.ordo.storage.compression.StoredModels;
import dev.ordo.storage.persistent.BulkLoader;
import dev.ordo.storage.persistent.StoreFiles;
import dev.ordo.storage.table.RowFormat;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.CompressionType;
import org.rocksdb.EnvOptions;
import org.rocksdb.Options;
import org.rocksdb.SstFileWriter;

class ValueCompressionTest {
    private static final int ROW_COUNT = 20_000;

    @TempDir
    Path directory;

    private static byte[] createKey(int table, int index) {
        return ByteBuffer.allocate(6)
                .put((byte) 2)
                .put((byte) table)
                .putInt(index)
                .array();
    }

    /** Returns 200 random letters of an alphabet of 16, which LZ4 hardly shrinks. */
    private static byte[] createValue(char firstLetter, int index) {
        SplittableRandom random = new SplittableRandom(index);
        byte[] value = new byte[200];
        for (int offset = 0; offset < value.length; offset++) {
            value[offset] = (byte) (firstLetter + random.nextInt(16));
        }
        return value;
    }

    /** Every hundredth value is too short, too long or too unlike the others for the model. */
    private static byte[] createMixedValue(int index) {
        return switch (index % 300) {
            case 0 -> new byte[index % 7];
            case 100 -> new byte[40_000];
            case 200 -> createValue('A', index);
            default -> createValue('a', index);
        };
    }

    private static void writeRows(RocksDatabase database, int firstIndex, int count, boolean flushesDirectly) {
        List<RowWrite> writes = IntStream.range(firstIndex, firstIndex + count)
                .mapToObj(index -> new RowWrite(createKey(1, index), index + 1, createMixedValue(index)))
                .toList();
        if (flushesDirectly) {
            database.rowWriter.writeFile(List.of(), List.of(), writes, firstIndex + count);
        } else {
            database.rowWriter.writeBatch(List.of(), writes, firstIndex + count);
        }
    }

    private RocksDatabase openDatabase() {
        return new RocksDatabase(
                directory.resolve("store"), StoreFiles.OFFLINE_OPTIONS, RocksDatabase.Access.READ_WRITE);
    }

    private static void checkTable(Path store, int table, int rowCount, IntFunction<byte[]> expectedValue) {
        int scannedCount = StoreFiles.readStore(store, state -> {
            int index = 0;
            try (Cursor cursor =
                    state.scan(createKey(table, 0), createKey(table + 1, 0), false, BlockingMode.BLOCKING)) {
                while (cursor.next()) {
                    assertThat(cursor.getValue()).isEqualTo(expectedValue.apply(index++));
                }
            }
            return index;
        });
        assertThat(scannedCount).isEqualTo(rowCount);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void compressesOnlyOnceEnabledAndStoresTheModelWithItsFirstRows(boolean flushesDirectly) {
        try (RocksDatabase database = openDatabase()) {
            writeRows(database, 0, ROW_COUNT, flushesDirectly);
            database.flushWriteBuffer();
            long plainBytes = database.readTableFileBytes();
            assertThat(database.models.getCount()).isZero();

            database.rowWriter.enableValueCompression(Runnable::run);
            writeRows(database, ROW_COUNT, ROW_COUNT, flushesDirectly);
            database.flushWriteBuffer();
            long bytesBefore = database.readTableFileBytes();
            writeRows(database, 2 * ROW_COUNT, ROW_COUNT, flushesDirectly);
            database.createCheckpoint(directory.resolve("checkpoint"));
            assertThat(database.readTableFileBytes() - bytesBefore).isLessThan(plainBytes * 2 / 3);
        }
        checkTable(directory.resolve("checkpoint"), 1, 3 * ROW_COUNT, ValueCompressionTest::createMixedValue);
        long seqno = StoreFiles.readStore(
                directory.resolve("checkpoint"),
                state -> state.get(createKey(1, 59_999), BlockingMode.BLOCKING).seqno());
        assertThat(seqno).isEqualTo(60_000);
    }

    @Test
    void keepsZstdInTheLastLevelOfALargeStoreThatUsesIt() throws Exception {
        long zstdBytes;
        try (RocksDatabase database = openDatabase();
                Options options = new Options().setCompressionType(CompressionType.ZSTD_COMPRESSION);
                EnvOptions environment = new EnvOptions();
                SstFileWriter writer = new SstFileWriter(environment, options)) {
            writer.open(directory.resolve("plain.sst").toString());
            for (int index = 0; index < ROW_COUNT; index++) {
                writer.put(createKey(1, index), RowFormat.encode(createMixedValue(index), index + 1, null));
            }
            writer.finish();
            database.rowWriter.ingest(List.of(directory.resolve("plain.sst")));
            zstdBytes = database.readTableFileBytes();
        }
        var smallBuffers = new StoreOptions(0, 0, 0, 0, 128 << 10, 1 << 30, Duration.ZERO, Duration.ZERO);
        try (var database =
                new RocksDatabase(directory.resolve("store"), smallBuffers, RocksDatabase.Access.READ_WRITE)) {
            writeRows(database, 0, 10, true);
            database.db.compactRange();
            assertThat(database.readTableFileBytes()).isLessThan(zstdBytes * 11 / 10);
        }
        checkTable(directory.resolve("store"), 1, ROW_COUNT, ValueCompressionTest::createMixedValue);
    }

    @Test
    void bulkLoadsShareAndAddModels() {
        String firstLetters = "aAa";
        for (int table : new int[] {0, 1, 2}) {
            try (BulkLoader loader = new BulkLoader(directory, directory.resolve("store"), 1)) {
                loader.addRun(new ArrayList<>(IntStream.range(0, ROW_COUNT)
                        .mapToObj(index -> new BulkLoader.Row(
                                createKey(table, index), createValue(firstLetters.charAt(table), index)))
                        .toList()));
                loader.ingest();
            }
        }
        for (int table : new int[] {0, 1, 2}) {
            checkTable(
                    directory.resolve("store"),
                    table,
                    ROW_COUNT,
                    index -> createValue(firstLetters.charAt(table), index));
        }
        try (RocksDatabase database = openDatabase()) {
            assertThat(database.models.getCount()).isEqualTo(2);
            assertThat(database.readTableFileBytes() / (3 * ROW_COUNT)).isBetween(100L, 125L);
        }
    }

    @Test
    void followsAChangeOfTheValuesAndLeavesRepeatedOnesToLz4() {
        ValueSampler sampler = new ValueSampler(new StoredModels(), Runnable::run);
        assertThat(recordRows(sampler, 15_000, index -> createValue('a', index)).id())
                .isEqualTo(0);
        assertThat(recordRows(sampler, 45_000, index -> createValue('A', index)).id())
                .isEqualTo(1);
        assertThat(recordRows(sampler, 175_000, index -> createValue('A', index / 10)))
                .isNull();
        assertThat(sampler.recordRow("other".getBytes(US_ASCII), createValue('a', 0)))
                .isNull();
    }

    private static StoredModels.Encoder recordRows(ValueSampler sampler, int count, IntFunction<byte[]> values) {
        StoredModels.Encoder model = null;
        for (int index = 0; index < count; index++) {
            model = sampler.recordRow(createKey(1, index), values.apply(index));
        }
        return model;
    }
}
