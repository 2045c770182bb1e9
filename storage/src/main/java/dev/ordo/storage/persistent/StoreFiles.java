package dev.ordo.storage.persistent;

import com.google.common.io.Files;
import com.google.common.io.MoreFiles;
import com.google.common.primitives.Bytes;
import com.google.common.reflect.Reflection;
import dev.ordo.storage.StorageException;
import dev.ordo.storage.StoreOptions;
import dev.ordo.storage.StoreReader;
import dev.ordo.storage.cache.RowCache;
import dev.ordo.storage.lsm.BaseSnapshot;
import dev.ordo.storage.lsm.LsmTree;
import dev.ordo.storage.overlay.Generation;
import dev.ordo.storage.overlay.RecentWrites;
import dev.ordo.storage.platform.NativeFunctions;
import dev.ordo.storage.rocksdb.RocksDatabase;
import dev.ordo.storage.rocksdb.RocksResources;
import java.io.File;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Function;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;

/** Operations on the directory of a checkpoint or of a closed store. None of them changes a file. */
public final class StoreFiles {
    /** For a store that a command opens briefly, outside a running site. */
    public static final StoreOptions OFFLINE_OPTIONS = StoreOptions.createDefault(8 << 20);

    private static final int SAMPLED_FILE_COUNT = 32;
    private static final byte[] ZSTD_MAGIC_NUMBER = {0x28, (byte) 0xB5, 0x2F, (byte) 0xFD};

    private StoreFiles() {}

    /** Returns the seqno of the state in {@code directory}. */
    public static long readSeqno(Path directory) {
        try (RocksDatabase database = new RocksDatabase(directory, OFFLINE_OPTIONS, RocksDatabase.Access.READ_ONLY)) {
            return database.readFlushedSeqno();
        }
    }

    /** Returns the result of {@code query} on the state in {@code directory}. */
    public static <T> T readStore(Path directory, Function<StoreReader, T> query) {
        try (RocksDatabase database = new RocksDatabase(directory, OFFLINE_OPTIONS, RocksDatabase.Access.READ_ONLY);
                LsmTree tree = new LsmTree(database, 0)) {
            long seqno = database.readFlushedSeqno();
            RecentWrites noWrites = new RecentWrites(1, seqno);
            BaseSnapshot base =
                    new BaseSnapshot(new BaseSnapshot.Context(database, tree, new RowCache(0, noWrites)), seqno);
            try {
                return query.apply(new LayeredSnapshot(new Layers(new Generation[0], base), seqno));
            } finally {
                base.release();
            }
        }
    }

    /** Unpacks and links RocksDB's library now, instead of at the first use of a store. */
    public static void loadNativeCode() {
        Reflection.initialize(NativeFunctions.class);
    }

    /** Returns whether {@code fileName} names a table file. Those never change, so copies may be hard links. */
    public static boolean isTableFile(String fileName) {
        return fileName.endsWith(".sst");
    }

    /** Throws if CURRENT names no file. RocksDB reports that as an I/O error, and takes table files without CURRENT for garbage. */
    static void checkManifestExists(Path directory) {
        File currentFile = directory.resolve("CURRENT").toFile();
        try {
            boolean isMissing = currentFile.exists()
                    ? !new File(
                                    directory.toFile(),
                                    Files.asCharSource(currentFile, StandardCharsets.ISO_8859_1)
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
    static long sumTableFileBytes(Path directory) {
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

    /** Checks the checksum of every block of the table {@code file}. */
    public static void verifyTableFile(Path file) {
        try (RocksResources resources = new RocksResources()) {
            SstFileReader reader = resources.register(new SstFileReader(resources.register(new Options())));
            reader.open(file.toString());
            reader.verifyChecksum();
        } catch (RocksDBException e) {
            throw new StorageException("file=%s is damaged".formatted(file), e);
        }
    }
}
