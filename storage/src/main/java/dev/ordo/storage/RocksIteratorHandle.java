package dev.ordo.storage;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.rocksdb.DirectSlice;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;

/**
 * A RocksDB iterator that successive scans reuse, because creating one costs more than a short scan. RocksDB permits
 * changing the contents of the upper bound before a seek. The caller checks the lower bound of a reverse scan.
 */
final class RocksIteratorHandle implements AutoCloseable {
    static final int POOLED_BOUND_BYTES = 256;

    private final ReadOptions options;
    private final @Nullable ByteBuffer boundBytes;
    private final @Nullable DirectSlice bound;
    private final RocksIterator iterator;
    private final boolean isPoolable;
    private final byte[] buffer = new byte[1024];

    /** Creates an iterator for upper bounds of up to {@code boundCapacity} bytes, or for none if that is 0. */
    RocksIteratorHandle(RocksDB db, ReadOptions template, int boundCapacity, boolean fillsCache) {
        options = new ReadOptions(template).setFillCache(fillsCache);
        isPoolable = isPoolable(boundCapacity, fillsCache);
        if (boundCapacity == 0) {
            boundBytes = null;
            bound = null;
        } else {
            boundBytes = ByteBuffer.allocateDirect(boundCapacity);
            bound = new DirectSlice(boundBytes, boundCapacity);
            options.setIterateUpperBound(bound);
        }
        iterator = db.newIterator(options);
    }

    static boolean isPoolable(int boundCapacity, boolean fillsCache) {
        return fillsCache && boundCapacity == POOLED_BOUND_BYTES;
    }

    boolean isPoolable() {
        return isPoolable;
    }

    void seek(byte[] from, byte @Nullable [] to, boolean reverse) {
        if (to != null && boundBytes != null && bound != null) {
            boundBytes.put(0, to);
            bound.setLength(to.length);
        }
        if (reverse) {
            iterator.seekToLast();
        } else {
            iterator.seek(from);
        }
    }

    void advance(boolean reverse) {
        if (reverse) {
            iterator.prev();
        } else {
            iterator.next();
        }
    }

    /** Returns the current key, or null at the end. */
    byte @Nullable [] readKey() throws RocksDBException {
        if (!iterator.isValid()) {
            iterator.status();
            return null;
        }
        int length = iterator.key(buffer);
        return length <= buffer.length ? Arrays.copyOf(buffer, length) : iterator.key();
    }

    VersionedValue readRow() {
        int length = iterator.value(buffer);
        return RowFormat.decode(length <= buffer.length ? buffer : iterator.value(), length);
    }

    @Override
    public void close() {
        iterator.close();
        options.close();
        if (bound != null) {
            bound.close();
        }
    }
}
