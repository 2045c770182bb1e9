package dev.ordo.storage;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/** Iterates over {@code [from, to)} in a base snapshot's RocksDB state. It reads a value only when asked for it. */
final class RocksCursor implements AutoCloseable {
    /** Only its message tells this refusal from one for a disk read. */
    private static final String SKIP_LIMIT_MESSAGE = "Too many internal keys skipped";

    private final BaseSnapshot base;
    private final byte[] from;
    private final byte @Nullable [] to;
    private final boolean reverse;
    private final ReadMode mode;
    private final boolean fillsCache;

    private @Nullable RocksIteratorHandle iterator;
    private byte @Nullable [] key;

    RocksCursor(
            BaseSnapshot base, byte[] from, byte @Nullable [] to, boolean reverse, ReadMode mode, boolean fillsCache) {
        this.base = base;
        this.from = from;
        this.to = to;
        this.reverse = reverse;
        this.mode = mode;
        this.fillsCache = fillsCache;
    }

    /** Advances to the next row. It must not be called again after it has returned false or thrown. */
    boolean next() {
        RocksIteratorHandle current = iterator;
        if (current != null) {
            current.advance(reverse);
        } else if (Keys.isBelow(from, to)) {
            iterator = current = base.acquireIterator(to, mode, fillsCache);
            current.seek(from, to, reverse);
        } else {
            return false;
        }
        try {
            key = current.readKey();
        } catch (RocksDBException e) {
            // A failed iterator is not reused.
            current.close();
            iterator = null;
            byte[] start = reverse ? to : from;
            if (start != null && String.valueOf(e.getMessage()).contains(SKIP_LIMIT_MESSAGE)) {
                base.getRangeCache().requestLoad(new RangeCache.LoadRequest(start, reverse, true));
            }
            throw base.translateFailure(e);
        }
        return key != null && !(reverse && Keys.isBelow(key, from));
    }

    byte[] getKey() {
        return Objects.requireNonNull(key);
    }

    VersionedValue getRow() {
        return Objects.requireNonNull(iterator).readRow();
    }

    @Override
    public void close() {
        if (iterator != null) {
            base.releaseIterator(iterator, mode);
            iterator = null;
        }
    }
}
