package dev.ordo.storage.rocksdb;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.RangeDeletion;
import dev.ordo.storage.RowWrite;
import dev.ordo.storage.StorageException;
import dev.ordo.storage.persistent.RocksStore;
import dev.ordo.storage.persistent.StoreFiles;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.RocksDBException;

class LastWriteTest {
    private static final byte[] KEY = {2};

    @TempDir
    Path directory;

    private boolean flushesDirectly;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesRowOfAnotherProgramUntilItIsAccepted(boolean flushesDirectly) throws RocksDBException {
        this.flushesDirectly = flushesDirectly;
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

    /** The process ends between the ingestion of a file and the flush of the metadata. */
    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void takesTheSeqnoOfAnIngestedFileWithoutMetadata(int seqno) {
        flushesDirectly = true;
        IntStream.range(1, seqno).forEach(this::writeEntry);
        try (var database = new RocksDatabase(directory, StoreFiles.OFFLINE_OPTIONS, RocksDatabase.Access.READ_WRITE)) {
            database.rowWriter.writeFile(
                    List.of(),
                    List.of(new RangeDeletion(new byte[0], KEY, seqno)),
                    List.of(new RowWrite(KEY, seqno, new byte[1])),
                    seqno);
        }
        assertThat(StoreFiles.readSeqno(directory)).isEqualTo(seqno);
        try (RocksStore store = RocksStore.open(directory, StoreFiles.OFFLINE_OPTIONS)) {
            assertThat(store.getPublishedSeqno()).isEqualTo(seqno);
            assertThat(store.getWriter().get(KEY, BlockingMode.BLOCKING).seqno())
                    .isEqualTo(seqno);
        }
        writeEntry(seqno + 1);
        assertThat(StoreFiles.readSeqno(directory)).isEqualTo(seqno + 1);
    }

    private void writeEntry(int seqno) {
        try (RocksStore store = RocksStore.open(directory, StoreFiles.OFFLINE_OPTIONS)) {
            if (flushesDirectly) {
                store.enableDirectFlush();
            }
            store.getWriter().beginEntry(seqno);
            store.getWriter().put(KEY, new byte[] {(byte) seqno});
            store.getWriter().publish();
            store.advanceDurableLogSeqno(seqno);
        }
    }
}
