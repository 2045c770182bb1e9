package dev.ordo.release;

import dev.ordo.release.api.HostTransaction;
import dev.ordo.release.api.ReleaseFilter;
import dev.ordo.sql.keyspace.KeyValueCursor;
import dev.ordo.sql.keyspace.KeyValueTransaction;
import org.jspecify.annotations.Nullable;

/** Gives the previous release access to transaction. */
public record ExportedTransaction(KeyValueTransaction transaction) implements HostTransaction {
    @Override
    public byte @Nullable [] get(byte[] key, boolean isRecorded) {
        return isRecorded ? transaction.get(key) : transaction.getUnrecorded(key);
    }

    @Override
    public boolean exists(byte[] key) {
        return transaction.exists(key);
    }

    @Override
    public EntryCursor scan(byte[] start, byte[] end, boolean reverse, boolean isRecorded) {
        return new ExportedCursor(
                isRecorded ? transaction.scan(start, end, reverse) : transaction.scanUnrecorded(start, end, reverse));
    }

    @Override
    public EntryCursor scanFiltered(byte[] start, byte[] end, boolean reverse, ReleaseFilter filter) {
        return new ExportedCursor(transaction.scanFiltered(start, end, reverse, new ImportedFilter(filter)));
    }

    @Override
    public void put(byte[] key, byte[] value) {
        transaction.put(key, value);
    }

    @Override
    public void delete(byte[] key) {
        transaction.delete(key);
    }

    @Override
    public void deleteRange(byte[] start, byte[] end) {
        transaction.deleteRange(start, end);
    }

    @Override
    public int createSavepoint() {
        return transaction.createSavepoint();
    }

    @Override
    public void rollbackToSavepoint(int savepoint) {
        transaction.rollbackToSavepoint(savepoint);
    }

    private record ExportedCursor(KeyValueCursor cursor) implements EntryCursor {
        @Override
        public boolean next() {
            return cursor.next();
        }

        @Override
        public byte[] getKey() {
            return cursor.getKey();
        }

        @Override
        public byte[] getValue() {
            return cursor.getValue();
        }

        @Override
        public void markMatch() {
            cursor.markMatch();
        }

        @Override
        public void close() {
            cursor.close();
        }
    }
}
