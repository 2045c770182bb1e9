package dev.ordo.changestream.recording;

import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import dev.ordo.changestream.capture.CapturedTables;
import dev.ordo.sql.catalog.CatalogKeys;
import dev.ordo.sql.catalog.CatalogStore;
import dev.ordo.sql.catalog.PublishedTable;
import dev.ordo.sql.catalog.SchemaEvent;
import dev.ordo.statemachine.certification.BufferedTransaction;
import dev.ordo.statemachine.certification.Write;
import dev.ordo.storage.BlockingMode;
import dev.ordo.transaction.record.RecordingTransaction;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Traverses the writes and events of a transaction in execution order, with the catalog of each one's time. It omits spilled
 * writes, none of which the stream needs.
 */
final class TransactionHistory {
    /** Gets the elements of a transaction. */
    interface Visitor {
        /** The catalog has changed since the last element. */
        void visitSchemaChange(CapturedTables oldTables, CapturedTables newTables);

        void visitEvent(SchemaEvent event, CapturedTables tables);

        /** Gets each write of one row or index entry, published or not, except the copies of a rewrite. */
        void visitWrite(Write write, int writeIndex, CapturedTables tables);
    }

    private final RecordingTransaction transaction;
    private final PeekingIterator<ChangeRecorder.PositionedEvent> events;
    private final CatalogStore catalogStore;

    /** The snapshot with the catalog writes that have been passed. */
    private final BufferedTransaction catalogState;

    /** The new storage ids of the running rewrites, by their old ones. */
    private final Map<Integer, Integer> rewriteTargetIds = new HashMap<>();

    private CapturedTables tables;
    private boolean hasCatalogChanged;

    TransactionHistory(RecordingTransaction transaction, List<ChangeRecorder.PositionedEvent> events) {
        this.transaction = transaction;
        this.events = Iterators.peekingIterator(events.iterator());
        this.catalogStore = transaction.database.sqlEngine.getCatalogStore();
        this.catalogState = new BufferedTransaction(transaction.getSnapshot(), BlockingMode.BLOCKING);
        this.tables = new CapturedTables(catalogStore.load(catalogState));
    }

    /** Returns the published tables at the current element. Before the traversal, they are those of the snapshot. */
    CapturedTables getTables() {
        return tables;
    }

    /** Encodes table, which is one of {@link #getTables}. */
    byte[] encodeDefinition(PublishedTable table) {
        return table.encode(catalogState);
    }

    void visitAll(Visitor visitor) {
        int writeCount = transaction.getWriteCount();
        transaction.visitResidentWrites((write, writeIndex) -> {
            visitEventsThrough(writeIndex, visitor);
            int storageId = write.getStorageId();
            if (write.end() != null) {
                rewriteTargetIds.remove(storageId);
            } else if (storageId < 0) {
                catalogState.append(write);
                hasCatalogChanged |= CatalogKeys.isVersionKey(write.key());
            } else if (!rewriteTargetIds.containsValue(storageId)) {
                refreshTables(visitor);
                visitor.visitWrite(write, writeIndex, tables);
            }
        });
        visitEventsThrough(writeCount - 1, visitor);
        refreshTables(visitor);
    }

    /** Visits the remaining events that precede the write with writeIndex. */
    private void visitEventsThrough(int writeIndex, Visitor visitor) {
        while (events.hasNext() && events.peek().writeIndex() <= writeIndex) {
            SchemaEvent event = events.next().event();
            if (event instanceof SchemaEvent.Rewrite(int oldStorageId, int newStorageId)) {
                rewriteTargetIds.put(oldStorageId, newStorageId);
            }
            refreshTables(visitor);
            visitor.visitEvent(event, tables);
        }
    }

    private void refreshTables(Visitor visitor) {
        if (hasCatalogChanged) {
            hasCatalogChanged = false;
            CapturedTables oldTables = tables;
            tables = new CapturedTables(catalogStore.load(catalogState));
            visitor.visitSchemaChange(oldTables, tables);
        }
    }
}
