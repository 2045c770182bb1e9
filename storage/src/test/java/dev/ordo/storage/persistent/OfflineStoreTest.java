package dev.ordo.storage.persistent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ordo.storage.StorageException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The stores that backups, restores and imports write without a log. */
class OfflineStoreTest {
    @TempDir
    private Path directory;

    @Test
    void closeStoresThePublishedState() {
        writeEntry().close();

        assertThat(StoreFiles.readSeqno(directory.resolve("store"))).isEqualTo(1);
    }

    @Test
    void closeReportsAFailedFlush() throws IOException {
        RocksStore store = writeEntry();
        Files.move(directory.resolve("store"), directory.resolve("moved"));

        assertThatThrownBy(store::close).isInstanceOf(StorageException.class);
    }

    private RocksStore writeEntry() {
        RocksStore store = RocksStore.openOffline(directory.resolve("store"), StoreFiles.OFFLINE_OPTIONS);
        store.getWriter().beginEntry(1);
        store.getWriter().put(new byte[] {9}, new byte[] {1});
        store.getWriter().publish();
        store.advanceDurableLogSeqno(1);
        return store;
    }
}
