package dev.ordo.storage.persistent;

import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Cursor;
import dev.ordo.storage.Snapshot;
import dev.ordo.storage.VersionedValue;
import org.jspecify.annotations.Nullable;

/** A snapshot of a {@link RocksStore}: the versions in {@code layers} up to {@code seqno}. */
record LayeredSnapshot(Layers layers, long seqno) implements Snapshot {
    @Override
    public long getSeqno() {
        return seqno;
    }

    @Override
    public @Nullable VersionedValue get(byte[] key, BlockingMode mode) {
        return layers.get(key, seqno, mode, false);
    }

    @Override
    public Cursor scan(byte[] from, byte @Nullable [] to, boolean reverse, BlockingMode mode) {
        return layers.scan(from, to, reverse, seqno, mode);
    }

    @Override
    public void close() {
        layers.release();
    }
}
