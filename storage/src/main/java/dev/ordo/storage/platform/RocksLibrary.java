package dev.ordo.storage.platform;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.ordo.storage.StorageException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.RocksDB;

/** Loads RocksDB's native library. */
public final class RocksLibrary {
    private static boolean isLibraryLoaded;

    private RocksLibrary() {}

    /** RocksDB deletes its unpacked library only at a clean exit, so each crash would leave a copy behind. */
    public static synchronized void loadLibrary() {
        if (isLibraryLoaded) {
            return;
        }
        try {
            Path directory = Files.createTempDirectory("ordo-rocksdb");
            try {
                NativeLibraryLoader.getInstance().loadLibrary(directory.toString());
            } finally {
                MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
            }
        } catch (IOException e) {
            throw new StorageException("cannot unpack the RocksDB library into java.io.tmpdir", e);
        }
        RocksDB.loadLibrary();
        isLibraryLoaded = true;
    }
}
