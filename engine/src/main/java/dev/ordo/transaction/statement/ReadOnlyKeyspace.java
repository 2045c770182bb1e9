package dev.ordo.transaction.statement;

import dev.ordo.sql.keyspace.KeyValueCursor;
import dev.ordo.sql.keyspace.KeyValueTransaction;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Cursor;
import dev.ordo.storage.Snapshot;
import dev.ordo.storage.VersionedValue;
import dev.ordo.transaction.retry.TransactionRequired;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A snapshot as the keyspace of an {@link AutocommitQuery}. It records nothing, and never blocks. */
final class ReadOnlyKeyspace implements KeyValueTransaction, AutoCloseable {
    /** A larger row needs the memory account of a transaction. */
    private static final int MAX_VALUE_BYTES = 64 << 10;

    private final Snapshot snapshot;

    /** The head of the list of open cursors. */
    private @Nullable StoredCursor newestCursor;

    /** Takes over snapshot. */
    ReadOnlyKeyspace(Snapshot snapshot) {
        this.snapshot = snapshot;
    }

    long getSeqno() {
        return snapshot.getSeqno();
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
        byte[] value = getUnrecorded(key);
        return value == null ? null : checkSize(value);
    }

    @Override
    public byte @Nullable [] getUnrecorded(byte[] key) {
        VersionedValue row = snapshot.get(key, BlockingMode.NON_BLOCKING);
        return row == null ? null : row.value();
    }

    private static byte[] checkSize(byte[] value) {
        if (value.length > MAX_VALUE_BYTES) {
            throw TransactionRequired.INSTANCE;
        }
        return value;
    }

    @Override
    public KeyValueCursor scan(byte[] start, byte[] end, boolean reverse) {
        byte[] orderedEnd = Arrays.compareUnsigned(start, end) < 0 ? end : start;
        newestCursor =
                new StoredCursor(snapshot.scan(start, orderedEnd, reverse, BlockingMode.NON_BLOCKING), newestCursor);
        return newestCursor;
    }

    @Override
    public boolean exists(byte[] key) {
        return getUnrecorded(key) != null;
    }

    @Override
    public KeyValueCursor scanUnrecorded(byte[] start, byte[] end, boolean reverse) {
        return scan(start, end, reverse);
    }

    @Override
    public void put(byte[] key, byte[] value) {
        throw TransactionRequired.INSTANCE;
    }

    @Override
    public void delete(byte[] key) {
        throw TransactionRequired.INSTANCE;
    }

    @Override
    public void deleteRange(byte[] start, byte[] end) {
        throw TransactionRequired.INSTANCE;
    }

    @Override
    public int createSavepoint() {
        throw TransactionRequired.INSTANCE;
    }

    @Override
    public void rollbackToSavepoint(int savepoint) {
        throw TransactionRequired.INSTANCE;
    }

    @Override
    public void close() {
        while (newestCursor != null) {
            newestCursor.close();
        }
        snapshot.close();
    }

    private final class StoredCursor implements KeyValueCursor {
        private final Cursor rows;
        private final @Nullable StoredCursor olderCursor;
        private boolean isExhausted;
        private boolean isClosed;

        StoredCursor(Cursor rows, @Nullable StoredCursor olderCursor) {
            this.rows = rows;
            this.olderCursor = olderCursor;
        }

        @Override
        public boolean next() {
            isExhausted = isExhausted || !rows.next();
            return !isExhausted;
        }

        @Override
        public byte[] getKey() {
            return rows.getKey();
        }

        @Override
        public byte[] getValue() {
            return checkSize(rows.getValue());
        }

        @Override
        public void close() {
            if (!isClosed) {
                isClosed = true;
                rows.close();
            }
            while (newestCursor != null && newestCursor.isClosed) {
                newestCursor = newestCursor.olderCursor;
            }
        }
    }
}
