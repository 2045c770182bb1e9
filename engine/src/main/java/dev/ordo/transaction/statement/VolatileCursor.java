package dev.ordo.transaction.statement;

import dev.ordo.sql.PlannedExecution;
import dev.ordo.sql.PreparedSql;
import dev.ordo.sql.StatementResult;
import dev.ordo.sql.executor.snapshot.ForwardingTransaction;
import dev.ordo.sql.keyspace.KeyValueCursor;
import dev.ordo.transaction.record.RecordingTransaction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a cursor whose functions may write. Each row is computed when it is fetched. The query reads the tables as they
 * were at DECLARE, while its volatile functions read and write the current state of the transaction.
 */
final class VolatileCursor implements StatementResult {
    static final String NON_REPLAYABLE_REASON = "the transaction has a cursor that calls a volatile function";

    final PreparedSql query;
    private final RecordingTransaction owner;
    private final @Nullable ReplayableCursor replayable;
    private final int declaredWriteCount;
    private final StatementResult source;

    VolatileCursor(
            PlannedExecution query,
            @Nullable Object[] parameters,
            RecordingTransaction owner,
            @Nullable ReplayableCursor replayable) {
        this.replayable = replayable;
        this.query = query.getStatement();
        this.owner = owner;
        this.declaredWriteCount = owner.getWriteCount();
        this.source = query.openCursor(parameters, new DeclaredState());
    }

    @Override
    public @Nullable Object @Nullable [] nextRow() {

        int writeCount = owner.getWriteCount();
        owner.setVisibleWriteCount(Integer.MAX_VALUE);
        try {
            return replayable == null
                    ? source.nextRow()
                    : replayable.<@Nullable Object @Nullable []>runWithoutReads(source::nextRow);
        } finally {
            if (owner.getWriteCount() != writeCount) {
                owner.endStep(null, NON_REPLAYABLE_REASON); // Savepoints count steps.
            }
        }
    }

    @Override
    public long getRowCount() {
        return source.getRowCount();
    }

    @Override
    public String getCommandTag() {
        return source.getCommandTag();
    }

    @Override
    public void close() {
        if (replayable == null) {
            source.close();
        } else {
            replayable.runWithoutReads(() -> {
                source.close(); // A scan records its range as it closes.
                return true;
            });
        }
    }

    private <T extends @Nullable Object> T readDeclaredState(Supplier<T> read) {
        owner.setVisibleWriteCount(declaredWriteCount);
        try {
            return read.get();
        } finally {
            owner.setVisibleWriteCount(Integer.MAX_VALUE);
        }
    }

    /** The transaction without the writes since DECLARE. */
    private final class DeclaredState extends ForwardingTransaction {
        DeclaredState() {
            super(owner);
        }

        @Override
        public byte @Nullable [] get(byte[] key) {
            return VolatileCursor.this.<byte @Nullable []>readDeclaredState(() -> super.get(key));
        }

        @Override
        public byte @Nullable [] getUnrecorded(byte[] key) {
            return VolatileCursor.this.<byte @Nullable []>readDeclaredState(() -> super.getUnrecorded(key));
        }

        @Override
        public boolean exists(byte[] key) {
            return readDeclaredState(() -> super.exists(key));
        }

        @Override
        public KeyValueCursor scan(byte[] start, byte[] end, boolean reverse) {
            return new DeclaredEntries(super.scan(start, end, reverse));
        }

        @Override
        public KeyValueCursor scanUnrecorded(byte[] start, byte[] end, boolean reverse) {
            return new DeclaredEntries(super.scanUnrecorded(start, end, reverse));
        }
    }

    private final class DeclaredEntries implements KeyValueCursor {
        private final KeyValueCursor entries;

        DeclaredEntries(KeyValueCursor entries) {
            this.entries = entries;
        }

        @Override
        public boolean next() {
            return readDeclaredState(entries::next);
        }

        @Override
        public void ignoreDeletions() {
            entries.ignoreDeletions();
        }

        @Override
        public void excludeEntry(byte[] key) {
            entries.excludeEntry(key);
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
        public void close() {
            entries.close();
        }
    }
}
