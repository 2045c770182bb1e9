package dev.ordo.storage.persistent;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ordo.storage.StorageException;
import dev.ordo.storage.rocksdb.RocksFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StoreFilesTest {
    @Test
    void reportsUnreadableStartOfTableFileAsReadError(@TempDir Path directory) throws IOException {
        Files.createDirectory(directory.resolve("000001.sst")); // It can be opened, but not read.
        assertThatThrownBy(() -> RocksFiles.estimateZstdBytes(directory))
                .matches(failure -> failure instanceof StorageException cause && cause.isReadError());
    }
}
