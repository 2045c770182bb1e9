package dev.ordo.sql.executor.snapshot;

import dev.ordo.sql.keyspace.KeyValueCursor;
import dev.ordo.sql.keyspace.KeyValueTransaction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A transaction that passes every call on to another one. */
public class ForwardingTransaction implements KeyValueTransaction {
    public final KeyValueTransaction delegate;

    protected ForwardingTransaction(KeyValueTransaction delegate) {
        this.delegate = delegate;
    }

    /** Returns a view of transaction whose reads stay out of the read set. */
    public static KeyValueTransaction withUnrecordedReads(KeyValueTransaction transaction) {
        return new ForwardingTransaction(transaction) {
            @Override
            public byte @Nullable [] get(byte[] key) {
                return getUnrecorded(key);
            }

            @Override
            public boolean exists(byte[] key) {
                return getUnrecorded(key) != null;
            }

            @Override
            public KeyValueCursor scan(byte[] start, byte[] end, boolean reverse) {
                return scanUnrecorded(start, end, reverse);
            }
        };
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
        return delegate.get(key);
    }

    @Override
    public boolean exists(byte[] key) {
        return delegate.exists(key);
    }

    @Override
    public KeyValueCursor scan(byte[] start, byte[] end, boolean reverse) {
        return delegate.scan(start, end, reverse);
    }

    @Override
    public void put(byte[] key, byte[] value) {
        delegate.put(key, value);
    }

    @Override
    public void delete(byte[] key) {
        delegate.delete(key);
    }

    @Override
    public void markRowMove() {
        delegate.markRowMove();
    }

    @Override
    public void deleteRange(byte[] start, byte[] end) {
        delegate.deleteRange(start, end);
    }

    @Override
    public byte @Nullable [] getUnrecorded(byte[] key) {
        return delegate.getUnrecorded(key);
    }

    @Override
    public KeyValueCursor scanUnrecorded(byte[] start, byte[] end, boolean reverse) {
        return delegate.scanUnrecorded(start, end, reverse);
    }

    @Override
    public int createSavepoint() {
        return delegate.createSavepoint();
    }

    @Override
    public void rollbackToSavepoint(int savepoint) {
        delegate.rollbackToSavepoint(savepoint);
    }

    @Override
    public <T extends @Nullable Object> T readAtSavepoint(int savepoint, Supplier<T> read) {
        return delegate.readAtSavepoint(savepoint, read);
    }
}
