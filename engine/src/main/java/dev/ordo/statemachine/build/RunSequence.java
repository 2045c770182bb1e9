package dev.ordo.statemachine.build;

import dev.ordo.statemachine.certification.TableWatches;
import dev.ordo.storage.BulkLoad;
import org.jspecify.annotations.Nullable;

/** Writes ascending keys to one layer of a load, as a run for each table or index. Used by one thread. */
final class RunSequence implements AutoCloseable {
    private final BulkLoad load;
    private final int layer;
    private BulkLoad.@Nullable RunWriter run;
    private int storageId;

    RunSequence(BulkLoad load, int layer) {
        this.load = load;
        this.layer = layer;
    }

    /** Adds a row, or a deletion if value is null. */
    void append(byte[] key, byte @Nullable [] value, long seqno) {
        int keyStorageId = TableWatches.getStorageId(key);
        if (run == null || keyStorageId != storageId) {
            finish();
            run = load.openRun(layer);
            storageId = keyStorageId;
        }
        run.append(key, value, seqno);
    }

    /** Makes all keys so far a part of the load. */
    void finish() {
        if (run != null) {
            run.finish();
        }
        close();
    }

    @Override
    public void close() {
        if (run != null) {
            run.close();
            run = null;
        }
    }
}
