package dev.ordo.adapter;

import dev.ordo.release.api.HostContext;
import dev.ordo.release.api.HostTransaction;
import dev.ordo.sql.keyspace.KeyValueCursor;
import dev.ordo.sql.keyspace.KeyValueTransaction;
import dev.ordo.sql.keyspace.RowFilter;
import org.jspecify.annotations.Nullable;

/** Lets release 0.3.0 use a transaction of the host. */
record ImportedTransaction(HostTransaction host, HostContext context) implements KeyValueTransaction {
    @Override
    public byte @Nullable [] get(byte[] key) {
        return host.get(key, true);
    }

    @Override
    public byte @Nullable [] getUnrecorded(byte[] key) {
        return host.get(key, false);
    }

    @Override
    public boolean exists(byte[] key) {
        return host.exists(key);
    }

    @Override
    public KeyValueCursor scan(byte[] start, byte[] end, boolean reverse) {
        return new ImportedCursor(host.scan(start, end, reverse, true));
    }

    @Override
    public KeyValueCursor scanUnrecorded(byte[] start, byte[] end, boolean reverse) {
        return new ImportedCursor(host.scan(start, end, reverse, false));
    }

    @Override
    public KeyValueCursor scanFiltered(byte[] start, byte[] end, boolean reverse, RowFilter filter) {
        return new ImportedCursor(host.scanFiltered(start, end, reverse, new ExportedFilter(filter)));
    }

    @Override
    public void put(byte[] key, byte[] value) {
        host.put(key, value);
    }

    @Override
    public void delete(byte[] key) {
        host.delete(key);
    }

    @Override
    public void deleteRange(byte[] start, byte[] end) {
        host.deleteRange(start, end);
    }

    @Override
    public ClaimResult tryClaim(byte[] rowKey, boolean allowDeferral) {
        return ClaimResult.valueOf(context.tryClaim(rowKey, allowDeferral).name());
    }

    @Override
    public void reportEndOfCandidates() {
        context.reportEndOfCandidates();
    }

    @Override
    public int createSavepoint() {
        return host.createSavepoint();
    }

    @Override
    public void rollbackToSavepoint(int savepoint) {
        host.rollbackToSavepoint(savepoint);
    }

    private record ImportedCursor(HostTransaction.EntryCursor entries) implements KeyValueCursor {
        @Override
        public boolean next() {
            return entries.next();
        }

        @Override
        public byte[] getKey() {
            return entries.getKey();
        }

        @Override
        public byte[] getValue() {
            return entries.getValue();
        }

        @Override
        public void markMatch() {
            entries.markMatch();
        }

        @Override
        public void close() {
            entries.close();
        }
    }
}
