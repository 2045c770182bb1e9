package dev.ordo.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.storage.persistent.RocksStore;
import dev.ordo.storage.persistent.StoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The marker that makes an offline backup refuse an incomplete replica. */
class ReplicaShutdownTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsTheMarkerOnlyIfTheFinalFlushFails(boolean failsFlush, @TempDir Path directory) throws IOException {
        Path marker = Files.createFile(directory.resolve("unflushed"));
        RocksStore store = RocksStore.open(directory.resolve("store"), StoreFiles.OFFLINE_OPTIONS);
        store.getWriter().beginEntry(1);
        store.getWriter().put(new byte[] {9}, new byte[] {1});
        store.getWriter().publish();
        if (failsFlush) {
            Files.move(directory.resolve("store"), directory.resolve("moved"));
        }
        store.advanceDurableLogSeqno(1);

        Replica.closeStore(store, marker);

        assertThat(Files.exists(marker)).isEqualTo(failsFlush);
    }
}
