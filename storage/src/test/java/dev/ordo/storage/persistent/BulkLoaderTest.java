package dev.ordo.storage.persistent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Longs;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Cursor;
import dev.ordo.storage.VersionedValue;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BulkLoaderTest {
    @TempDir
    Path directory;

    private static List<BulkLoader.Row> createRows(LongStream keys, int valueBytes) {
        return new ArrayList<>(keys.mapToObj(key -> new BulkLoader.Row(Longs.toByteArray(key), new byte[valueBytes]))
                .toList()
                .reversed());
    }

    @Test
    void loadsDisjointAndOverlappingRuns() {
        // The three interleaved runs are large enough to be merged in two parts.
        try (BulkLoader loader = new BulkLoader(directory, directory.resolve("store"), 7)) {
            loader.addRun(createRows(LongStream.range(30_000, 31_000), 1));
            for (long first = 0; first < 3; first++) {
                loader.addRun(createRows(LongStream.iterate(first, key -> key < 30_000, key -> key + 3), 4000));
            }
            loader.ingest();
        }
        List<Long> keys = new ArrayList<>();
        try (RocksStore store = RocksStore.open(directory.resolve("store"), StoreFiles.OFFLINE_OPTIONS);
                Cursor cursor = store.getWriter().scan(new byte[0], null, false, BlockingMode.BLOCKING)) {
            while (cursor.next()) {
                keys.add(Longs.fromByteArray(cursor.getKey()));
                assertThat(cursor.getSeqno()).isEqualTo(7);
            }
        }
        assertThat(keys).isEqualTo(LongStream.range(0, 31_000).boxed().toList());
    }

    @Test
    void readsABlockOfMoreThan16MiB() {
        try (BulkLoader loader = new BulkLoader(directory, directory.resolve("store"), 1)) {
            loader.addRun(new ArrayList<>(List.of(new BulkLoader.Row(new byte[] {1}, createRandomBytes(17 << 20)))));
            loader.ingest();
        }
        VersionedValue row = StoreFiles.readStore(
                directory.resolve("store"), state -> state.get(new byte[] {1}, BlockingMode.BLOCKING));
        assertThat(Arrays.mismatch(row.value(), createRandomBytes(17 << 20))).isEqualTo(-1);
    }

    private static byte[] createRandomBytes(int length) {
        byte[] bytes = new byte[length];
        new SplittableRandom(1).nextBytes(bytes);
        return bytes;
    }

    @Test
    void reportsADuplicateKeyWithinARunAndAcrossRuns() {
        try (BulkLoader loader = new BulkLoader(directory, directory.resolve("store"), 1)) {
            assertThatThrownBy(() -> loader.addRun(createRows(LongStream.of(1, 2, 1), 1)))
                    .isInstanceOf(BulkLoader.DuplicateKeyException.class);
            loader.addRun(createRows(LongStream.of(1, 5), 1));
            loader.addRun(createRows(LongStream.of(5, 9), 1));
            assertThatThrownBy(() -> loader.ingest())
                    .isInstanceOfSatisfying(
                            BulkLoader.DuplicateKeyException.class,
                            e -> assertThat(e.getKey()).isEqualTo(Longs.toByteArray(5)));
        }
    }
}
