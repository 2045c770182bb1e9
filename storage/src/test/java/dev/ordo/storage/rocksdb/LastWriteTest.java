package dev.ordo.storage.rocksdb;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ordo.storage.StorageException;
import dev.ordo.storage.persistent.RocksStore;
import dev.ordo.storage.persistent.StoreFiles;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.RocksDBException;

class LastWriteTest {
    private static final byte[] KEY = {2};

    @TempDir
    Path directory;

    @Test
    void refusesRowOfAnotherProgramUntilItIsAccepted() throws RocksDBException {
        writeEntry(1);
        writeEntry(2);
        try (var database = new RocksDatabase(directory, StoreFiles.OFFLINE_OPTIONS, RocksDatabase.Access.READ_WRITE)) {
            database.db.delete(KEY);
        }

        assertThatThrownBy(() -> writeEntry(3))
                .hasMessageContaining("another program")
                .matches(failure -> ((StorageException) failure).isCorruption());

        RocksStore.acceptForeignWrites(directory);
        writeEntry(3);
        assertThat(StoreFiles.readSeqno(directory)).isEqualTo(3);
    }

    private void writeEntry(int seqno) {
        try (RocksStore store = RocksStore.open(directory, StoreFiles.OFFLINE_OPTIONS)) {
            store.getWriter().beginEntry(seqno);
            store.getWriter().put(KEY, new byte[] {(byte) seqno});
            store.getWriter().publish();
            store.advanceDurableLogSeqno(seqno);
        }
    }
}
