package dev.ordo.session;

import dev.ordo.sql.ast.QualifiedName;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.Index;
import dev.ordo.sql.catalog.Publication;
import dev.ordo.sql.catalog.PublishedTable;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.statemachine.SlotTable;
import dev.ordo.storage.ReadMode;
import dev.ordo.storage.Snapshot;
import dev.ordo.storage.WouldBlockException;
import dev.ordo.transaction.GeneratedKeyDetector;
import dev.ordo.transaction.ReplicationSlots;
import java.util.List;

/** One attempt of a PostgreSQL subscriber to copy a table. It stores in the slots what {@link GeneratedKeyDetector} finds. */
final class InitialCopy {
    final GeneratedKeyDetector.Attempt attempt;
    private final SessionContext context;
    private final GeneratedKeyDetector detector;
    private final String copySlotName;

    InitialCopy(SessionContext context, String copySlotName) {
        this.context = context;
        this.detector = context.engine.getGeneratedKeyDetector();
        this.copySlotName = copySlotName;
        this.attempt = detector.beginAttempt(copySlotName);
    }

    /** Precedes the COPY of tableName. Throws 55000 if the subscriber must make another attempt. */
    void prepareCopy(Catalog catalog, QualifiedName tableName, ReadMode mode) {
        List<Integer> affectedOids = PublishedTable.listAll(catalog).stream()
                .map(PublishedTable::table)
                .filter(InitialCopy::hasGeneratedKey)
                .map(Table::oid)
                .toList();
        if (affectedOids.isEmpty() || !(catalog.findRelation(tableName, List.of()) instanceof Table table)) {
            return;
        }
        if (mode == ReadMode.NON_BLOCKING) {
            throw WouldBlockException.INSTANCE;
        }
        if (hasGeneratedKey(table) && !detector.recordCopyRequest(copySlotName, attempt)) {
            throw new SqlException(
                            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                            "another attempt must confirm that the subscriber refuses the generated key columns of table \"%s\""
                                    .formatted(table.name()))
                    .withHint("The subscriber tries again by itself.");
        }
        ReplicationSlots slots = context.engine.openSlots(context);
        List<Publication> publications = Publication.listByTable(catalog, table.oid());
        List<String> slotNames;
        try (Snapshot snapshot = slots.acquireSnapshot()) {
            slotNames = SlotTable.read(snapshot).getSlots().stream()
                    .map(SlotTable.Slot::name)
                    .filter(name -> detector.isStreamedBy(name, context.activity.identity, publications))
                    .toList();
        }
        // The copy's own stream has all tables. The subscriber checks the columns of the others, but ignores their
        // changes.
        affectedOids.forEach(
                oid -> slots.setGeneratedKeyOmitted(copySlotName, oid, oid != table.oid() || attempt.hidesColumns()));
        if (hasGeneratedKey(table) && slotNames.size() == 1) {
            slots.setGeneratedKeyOmitted(slotNames.getFirst(), table.oid(), attempt.hidesColumns());
        }
    }

    private static boolean hasGeneratedKey(Table table) {
        Index identity = table.findIdentityIndex();
        return identity != null
                && identity.getColumnIds().stream()
                        .anyMatch(id -> table.getColumn(id).generation() != null);
    }
}
