package dev.ordo.statemachine.build;

import dev.ordo.bulk.BuildEntry;
import dev.ordo.bulk.BuildWorkers;
import dev.ordo.bulk.EntrySorter;
import dev.ordo.bulk.KeyRange;
import dev.ordo.storage.BulkLoad;
import dev.ordo.storage.Snapshot;
import dev.ordo.storage.SnapshotExpiredException;
import dev.ordo.storage.Store;
import dev.ordo.storage.StoreReader;
import java.util.function.Consumer;

/** The {@link WrittenKeys} that a materialization has taken over, in any number. Used by one thread. */
final class KeyBacklog implements AutoCloseable {
    private final WrittenKeys source;
    private final Store store;
    private final BuildWorkers workers;
    private final BulkLoad directoryOwner;
    private EntrySorter sorter;
    private EntrySorter.Input input;

    KeyBacklog(WrittenKeys source, Store store, BuildWorkers workers, BulkLoad directoryOwner) {
        this.source = source;
        this.store = store;
        this.workers = workers;
        this.directoryOwner = directoryOwner;
        this.sorter = new EntrySorter(directoryOwner, BuildWorkers.BUFFER_BYTES);
        this.input = sorter.new Input();
    }

    /** Returns the seqno of a snapshot, and the largest value for the writer. */
    static long getSeqno(StoreReader state) {
        return state instanceof Snapshot snapshot ? snapshot.getSeqno() : Long.MAX_VALUE;
    }

    /** Takes over the published keys after baseSeqno. Call it now and then during long work. */
    void collectKeys(long baseSeqno) {
        collectKeys(baseSeqno, store.getPublishedSeqno());
    }

    private void collectKeys(long baseSeqno, long lastSeqno) {
        if (!source.drainKeys(baseSeqno, lastSeqno, key -> input.addEntry(new BuildEntry(key, new byte[0], 0)))) {
            throw new SnapshotExpiredException(baseSeqno);
        }
    }

    /** Passes each key that was written after baseSeqno and through lastSeqno to visitor, once and in key order. */
    void drainKeys(long baseSeqno, long lastSeqno, Consumer<byte[]> visitor) {
        collectKeys(baseSeqno, lastSeqno);
        input.flushRun();
        workers.beginActivity("following changes", 1);
        try (EntrySorter keys = sorter) {
            sorter = new EntrySorter(directoryOwner, BuildWorkers.BUFFER_BYTES);
            input = sorter.new Input();
            KeySequence sequence = new KeySequence(() -> {
                workers.passCheckpoint();
                collectKeys(lastSeqno);
            });
            keys.mergeRange(KeyRange.ALL, entry -> {
                if (!sequence.isRepeated(entry.key())) {
                    visitor.accept(entry.key());
                }
            });
        }
    }

    @Override
    public void close() {
        sorter.close();
    }
}
