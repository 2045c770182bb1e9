package dev.ordo.recovery;

import com.google.common.primitives.Longs;
import dev.ordo.recovery.verification.StateChecksum;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Cursor;
import dev.ordo.storage.Snapshot;
import dev.ordo.storage.Store;
import dev.ordo.storage.StoreOptions;
import dev.ordo.storage.persistent.RocksStore;
import java.nio.file.Path;
import java.util.Random;

/** Stores with reproducible content. */
public final class TestStores {
    public static final int ENTRY_COUNT = 2;
    public static final int ENTRY_BYTES = 2_000_000;

    private TestStores() {}

    public static RocksStore openStore(Path directory) {
        return RocksStore.open(directory, StoreOptions.createDefault(8 << 20));
    }

    /** Creates a store with one table file of incompressible rows for each entry. */
    public static RocksStore createStore(Path directory) {
        for (long seqno = 1; seqno <= ENTRY_COUNT; seqno++) {
            try (RocksStore store = openStore(directory)) {
                writeEntry(store, seqno);
            }
        }
        return openStore(directory);
    }

    public static void writeEntry(Store store, long seqno) {
        Random random = new Random(seqno);
        store.getWriter().beginEntry(seqno);
        for (int row = 0; row < ENTRY_BYTES / 1000; row++) {
            byte[] value = new byte[1000];
            random.nextBytes(value);
            store.getWriter().put(Longs.toByteArray(random.nextLong()), value);
        }
        store.getWriter().publish();
        store.advanceDurableLogSeqno(seqno);
    }

    public static StateChecksum computeChecksum(Store store) {
        try (Snapshot snapshot = store.acquireSnapshot();
                Cursor cursor = snapshot.scan(new byte[0], null, false, BlockingMode.BLOCKING)) {
            return StateChecksum.compute(cursor, _ -> {});
        }
    }
}
