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

/** Traverses the writes and events of a transaction in execution order, with the catalog of each one's time. */
final class TransactionHistory {
    /** Gets the elements of a transaction. */
    interface Visitor {
        /** The catalog has changed since the last element. */
        void visitSchemaChange(CapturedTables oldTables, CapturedTables newTables);

        void visitEvent(SchemaEvent event, CapturedTables tables);

        /** Gets each write of one row or index entry, published or not, except the copies of a rewrite. */
        void visitWrite(Write write, int writeIndex, CapturedTables tables);
    }

    private final List<Write> writes;
    private final PeekingIterator<ChangeRecorder.PositionedEvent> events;
    private final CatalogStore catalogStore;

    /** The snapshot with the catalog writes that have been passed. */
    private final BufferedTransaction catalogState;

    /** The new storage ids of the running rewrites, by their old ones. */
    private final Map<Integer, Integer> rewriteTargetIds = new HashMap<>();

    private CapturedTables tables;
    private boolean hasCatalogChanged;

    TransactionHistory(RecordingTransaction transaction, List<ChangeRecorder.PositionedEvent> events) {
        this.writes = transaction.getWrites(0, transaction.getWriteCount());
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
        for (int index = 0; index < writes.size(); index++) {
            while (events.hasNext() && events.peek().writeIndex() == index) {
                SchemaEvent event = events.next().event();
                if (event instanceof SchemaEvent.Rewrite(int oldStorageId, int newStorageId)) {
                    rewriteTargetIds.put(oldStorageId, newStorageId);
                }
                refreshTables(visitor);
                visitor.visitEvent(event, tables);
            }
            Write write = writes.get(index);
            int storageId = write.getStorageId();
            if (write.end() != null) {
                rewriteTargetIds.remove(storageId);
            } else if (storageId < 0) {
                catalogState.append(write);
                hasCatalogChanged |= CatalogKeys.isVersionKey(write.key());
            } else if (!rewriteTargetIds.containsValue(storageId)) {
                refreshTables(visitor);
                visitor.visitWrite(write, index, tables);
            }
        }
        refreshTables(visitor);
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
