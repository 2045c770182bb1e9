package dev.ordo.storage.rocksdb;

import com.google.common.io.MoreFiles;
import com.google.common.primitives.Bytes;
import dev.ordo.storage.StorageException;
import java.io.File;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/** Inspects the files of a RocksDB directory without opening the database. */
public final class RocksFiles {
    private static final int SAMPLED_FILE_COUNT = 32;
    private static final byte[] ZSTD_MAGIC_NUMBER = {0x28, (byte) 0xB5, 0x2F, (byte) 0xFD};

    private RocksFiles() {}

    /** Returns whether {@code fileName} names a table file. Those never change, so copies may be hard links. */
    public static boolean isTableFile(String fileName) {
        return fileName.endsWith(".sst");
    }

    /** Returns the files of the store in directory, in name order, without the temporary ones that a crash has left. */
    public static List<Path> listStoreFiles(Path directory) throws IOException {
        return MoreFiles.listFiles(directory).stream()
                .filter(path -> !Files.isDirectory(path)
                        && !path.getFileName().toString().startsWith(RowWriter.TEMPORARY_PREFIX))
                .sorted()
                .toList();
    }

    /** Returns the file that names the store's MANIFEST. */
    static Path getCurrentFile(Path directory) {
        return directory.resolve("CURRENT");
    }

    /** Throws if CURRENT names no file. RocksDB reports that as an I/O error, and takes table files without CURRENT for garbage. */
    public static void checkManifestExists(Path directory) {
        File currentFile = getCurrentFile(directory).toFile();
        try {
            boolean isMissing = currentFile.exists()
                    ? !new File(
                                    directory.toFile(),
                                    com.google.common.io.Files.asCharSource(currentFile, StandardCharsets.ISO_8859_1)
                                            .read()
                                            .strip())
                            .isFile()
                    : listTableFiles(directory).length > 0;
            if (isMissing) {
                throw StorageException.createCorruption(
                        currentFile.toPath(), "it is missing, or names a missing MANIFEST file");
            }
        } catch (FileNotFoundException e) {
            throw new StorageException("cannot open file=" + currentFile, e);
        } catch (IOException e) {
            throw StorageException.createReadError(currentFile.toPath(), 0, e.toString());
        }
    }

    /** Returns the size of the table files in {@code directory}, or 0 if it does not exist. */
    public static long sumTableFileBytes(Path directory) {
        return Arrays.stream(listTableFiles(directory)).mapToLong(File::length).sum();
    }

    /** Estimates the size of the table files in {@code directory} that use ZSTD, from the first block of a few. */
    public static long estimateZstdBytes(Path directory) throws IOException {
        File[] files = listTableFiles(directory);
        int stride = Math.ceilDiv(files.length, SAMPLED_FILE_COUNT);
        long sizeBytes = 0;
        for (int index = 0; index < files.length; index += stride) {
            // The frame follows the block's uncompressed length.
            byte[] header = readHeader(files[index].toPath());
            sizeBytes += Bytes.indexOf(header, ZSTD_MAGIC_NUMBER) > 0 ? stride * files[index].length() : 0;
        }
        return sizeBytes;
    }

    private static byte[] readHeader(Path file) throws IOException {
        try (InputStream input = MoreFiles.asByteSource(file).openStream()) {
            try {
                return input.readNBytes(Long.BYTES);
            } catch (IOException e) {
                throw StorageException.createReadError(file, 0, e.toString());
            }
        }
    }

    private static File[] listTableFiles(Path directory) {
        return Objects.requireNonNullElse(
                directory.toFile().listFiles(file -> isTableFile(file.getName())), new File[0]);
    }
}
