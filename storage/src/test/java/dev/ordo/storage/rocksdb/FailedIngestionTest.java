package dev.ordo.storage.rocksdb;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.RangeDeletion;
import dev.ordo.storage.RowWrite;
import dev.ordo.storage.StorageException;
import dev.ordo.storage.persistent.RocksStore;
import dev.ordo.storage.persistent.StoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FailedIngestionTest {
    private static final byte[] KEY = {2};

    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource({"2, false", "1, false", "2, true"})
    void returnsToTheLastCompleteFlush(int deletedFileCount, boolean rewritesManifest) throws IOException {
        List<Path> files = ingestSecondEntry(false);
        if (rewritesManifest) {
            openDatabase().close();
        }
        for (Path file : files.subList(0, deletedFileCount)) {
            Files.delete(file);
        }

        assertFirstEntryRemains();
    }

    @Test
    void continuesTheManifestInItsNextBlock() throws IOException {
        Files.delete(ingestSecondEntry(false).getFirst());
        Path manifest = directory.resolve(
                Files.readString(RocksFiles.getCurrentFile(directory)).strip());
        Files.write(manifest, new byte[(32 << 10) - 9 - (int) Files.size(manifest)], StandardOpenOption.APPEND);

        assertFirstEntryRemains();
    }

    @Test
    void missingFileOfACompleteFlushIsDamage() throws IOException {
        for (Path file : ingestSecondEntry(true)) {
            Files.delete(file);
        }

        assertThatThrownBy(() -> RocksStore.open(directory, StoreFiles.OFFLINE_OPTIONS))
                .isInstanceOfSatisfying(
                        StorageException.class,
                        failure -> assertThat(failure.isCorruption()).isTrue());
    }

    private void assertFirstEntryRemains() {
        try (RocksStore store = RocksStore.open(directory, StoreFiles.OFFLINE_OPTIONS)) {
            assertThat(store.getPublishedSeqno()).isEqualTo(1);
            assertThat(store.getWriter().get(KEY, BlockingMode.BLOCKING).seqno())
                    .isEqualTo(1);
        }
    }

    /** Returns the two files of that entry, oldest first. */
    private List<Path> ingestSecondEntry(boolean completesFlush) {
        try (RocksDatabase database = openDatabase()) {
            database.rowWriter.writeFile(List.of(), List.of(), List.of(new RowWrite(KEY, 1, new byte[1])), 1);
            database.rowWriter.flush(1);
            database.rowWriter.writeFile(
                    List.of(),
                    List.of(new RangeDeletion(new byte[] {1}, new byte[] {3}, 2)),
                    List.of(new RowWrite(KEY, 2, new byte[1])),
                    2);
            if (completesFlush) {
                database.rowWriter.flush(2);
            }
            return database.listTableFiles().stream()
                    .map(file -> Path.of(file.path(), file.fileName()))
                    .sorted()
                    .skip(1)
                    .toList();
        }
    }

    private RocksDatabase openDatabase() {
        return new RocksDatabase(directory, StoreFiles.OFFLINE_OPTIONS, RocksDatabase.Access.READ_WRITE);
    }
}
