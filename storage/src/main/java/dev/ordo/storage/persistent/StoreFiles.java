package dev.ordo.storage.persistent;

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
import java.nio.file.Path;
import java.util.function.Function;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;

/** Operations on the directory of a checkpoint or of a closed store. None of them changes a file. */
public final class StoreFiles {
    /** For a store that a command opens briefly, outside a running site. */
    public static final StoreOptions OFFLINE_OPTIONS = StoreOptions.createDefault(8 << 20);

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
