package dev.ordo.storage;

import org.jspecify.annotations.Nullable;

/**
 * The write of {@code key} by the entry at {@code seqno}. A null value is a deletion.
 *
 * @param isFragment whether the value is one of a row's {@link dev.ordo.storage.table.RowFragments}
 */
public record RowWrite(byte[] key, long seqno, byte @Nullable [] value, boolean isFragment) {
    public RowWrite(byte[] key, long seqno, byte @Nullable [] value) {
        this(key, seqno, value, false);
    }
}
