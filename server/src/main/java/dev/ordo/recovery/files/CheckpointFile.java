package dev.ordo.recovery.files;

import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import dev.ordo.storage.persistent.StoreFiles;
import dev.ordo.storage.rocksdb.RocksFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * One file of a checkpoint.
 *
 * @param fingerprint identifies the content. For a table file it is the SHA-256 of the tail, where RocksDB stores the
 *     file's unique id, and the blocks carry their own checksums. For the small other files it covers every byte
 */
public record CheckpointFile(String name, long sizeBytes, String fingerprint) {
    private static final int TABLE_TAIL_BYTES = 16 << 10;

    public CheckpointFile {
        if (!name.matches("[A-Za-z0-9][A-Za-z0-9.-]{0,99}") || sizeBytes < 0) {
            throw new IllegalArgumentException(
                    "invalid checkpoint file: name=%s, sizeBytes=%d".formatted(name, sizeBytes));
        }
    }

    /** Describes the content of {@code file} under the given name. */
    static CheckpointFile describeFile(Path file, String name) throws IOException {
        long sizeBytes = Files.size(file);
        long offset = RocksFiles.isTableFile(name) ? Math.max(0, sizeBytes - TABLE_TAIL_BYTES) : 0;
        String fingerprint = MoreFiles.asByteSource(file)
                .slice(offset, sizeBytes - offset)
                .hash(Hashing.sha256())
                .toString();
        return new CheckpointFile(name, sizeBytes, fingerprint);
    }

    /** Describes the files in {@code directory}, in name order. */
    public static List<CheckpointFile> describeDirectory(Path directory) throws IOException {
        List<CheckpointFile> files = new ArrayList<>();
        for (Path file : RocksFiles.listStoreFiles(directory)) {
            files.add(describeFile(file, file.getFileName().toString()));
        }
        return files;
    }

    public static List<Path> listDirectory(Path directory) throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            return files.sorted().toList();
        }
    }

    public static long sumSizes(List<CheckpointFile> files) {
        return files.stream().mapToLong(CheckpointFile::sizeBytes).sum();
    }

    /** Returns whether {@code file} has this size and fingerprint. */
    public boolean matchesFile(Path file) throws IOException {
        return Files.isRegularFile(file) && equals(describeFile(file, name));
    }

    /** Checks that {@code file} is an undamaged copy of this file. It reads every byte. */
    public void verifyCopy(Path file) throws IOException {
        if (!matchesFile(file)) {
            throw new IOException("file=%s is missing or damaged: expected sizeBytes=%d, fingerprint=%s"
                    .formatted(file, sizeBytes, fingerprint));
        }
        if (RocksFiles.isTableFile(name)) {
            StoreFiles.verifyTableFile(file);
        }
    }
}
