package dev.ordo.storage;

import java.nio.file.Path;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;

/** Operations on the directory of a checkpoint or of a closed store. None of them changes a file. */
public final class StoreFiles {
    static final StoreOptions OFFLINE_OPTIONS = StoreOptions.createDefault(8 << 20);

    static {
        RocksDB.loadLibrary();
    }

    private StoreFiles() {}

    /** Returns the seqno of the state in {@code directory}. */
    public static long readSeqno(Path directory) {
        try (RocksDatabase database = new RocksDatabase(directory, OFFLINE_OPTIONS, RocksDatabase.Access.READ_ONLY)) {
            return database.readFlushedSeqno();
        }
    }

    /** Returns whether {@code fileName} names a table file. Those never change, so copies may be hard links. */
    public static boolean isTableFile(String fileName) {
        return fileName.endsWith(".sst");
    }

    /** Checks the checksum of every block of the table {@code file}. */
    public static void verifyTableFile(Path file) {
        try (Options options = new Options();
                SstFileReader reader = new SstFileReader(options)) {
            reader.open(file.toString());
            reader.verifyChecksum();
        } catch (RocksDBException e) {
            throw new StorageException("file=%s is damaged".formatted(file), e);
        }
    }
}
