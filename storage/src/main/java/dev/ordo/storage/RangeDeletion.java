package dev.ordo.storage;

import org.jspecify.annotations.Nullable;

/** The deletion of {@code [from, to)} by the entry at {@code seqno}. */
public record RangeDeletion(byte[] from, byte[] to, long seqno) {
    public boolean contains(byte[] key) {
        return !Keys.isBelow(key, from) && Keys.isBelow(key, to);
    }

    public boolean overlaps(byte[] otherFrom, byte @Nullable [] otherTo) {
        return Keys.isBelow(from, otherTo) && Keys.isBelow(otherFrom, to);
    }
}
