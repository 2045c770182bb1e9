package dev.ordo.storage;

import org.jspecify.annotations.Nullable;

/** A snapshot of a {@link RocksStore}: the versions in {@code layers} up to {@code seqno}. */
record LayeredSnapshot(Layers layers, long seqno) implements Snapshot {
    @Override
    public long getSeqno() {
        return seqno;
    }

    @Override
    public @Nullable VersionedValue get(byte[] key, ReadMode mode) {
        return layers.get(key, seqno, mode, false);
    }

    @Override
    public Cursor scan(byte[] from, byte @Nullable [] to, boolean reverse, ReadMode mode) {
        return layers.scan(from, to, reverse, seqno, mode);
    }

    @Override
    public void close() {
        layers.release();
    }
}
