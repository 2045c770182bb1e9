package dev.ordo.storage.lsm;

import dev.ordo.storage.table.Visibility;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDB;
import org.rocksdb.Snapshot;

/**
 * The state of an {@link LsmTree} after one generation. It sees all table files until a flush passes it. That flush first
 * pins it with a RocksDB snapshot, which makes compactions keep its entries. Thread-safe.
 */
final class TreeSnapshot {
    final long seqno;
    private volatile Visibility visibility;
    private @Nullable Snapshot pin;
    private boolean isReleased;

    TreeSnapshot(long seqno) {
        this.seqno = seqno;
        this.visibility = Visibility.createAboveFiles(seqno);
    }

    /** The result is valid for each {@link TreeVersion} that was acquired before this call. */
    Visibility getVisibility() {
        return visibility;
    }

    /** Called while {@code db} holds exactly the state at this snapshot's seqno. */
    synchronized void pin(RocksDB db) {
        if (pin == null && !isReleased) {
            pin = db.getSnapshot();
            visibility = new Visibility(seqno, pin.getSequenceNumber());
        }
    }

    synchronized void release(RocksDB db) {
        isReleased = true;
        if (pin != null) {
            db.releaseSnapshot(pin);
        }
    }
}
