package dev.ordo.storage;

import org.jspecify.annotations.Nullable;

/** The write of {@code key} by the entry at {@code seqno}. A null value is a deletion. */
public record RowWrite(byte[] key, long seqno, byte @Nullable [] value) {
    public @Nullable VersionedValue toRow() {
        return value == null ? null : new VersionedValue(value, seqno);
    }
}
