package dev.ordo.changestream.recording;

import dev.ordo.changestream.capture.CapturedTables;
import dev.ordo.changestream.capture.RowChangeBuilder;
import dev.ordo.changestream.log.RecordFragments;
import dev.ordo.changestream.log.StreamRecord;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.Publication;
import dev.ordo.sql.catalog.PublishedTable;
import dev.ordo.sql.catalog.SchemaChange;
import dev.ordo.sql.catalog.SchemaEvent;
import dev.ordo.statemachine.certification.Write;
import dev.ordo.transaction.record.RecordingTransaction;
import dev.ordo.transaction.record.TransactionSpill;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Turns the history of a transaction into {@link StreamRecord}s, which it adds to the transaction's writes. */
final class RecordEncoder implements TransactionHistory.Visitor {
    private final TransactionHistory history;
    private final RecordingTransaction transaction;
    private final SchemaHistory schemaHistory;
    private final CapturedTables initialTables;
    private final RecordFragments.Writer out;
    private final RowChangeBuilder rowChanges = new RowChangeBuilder();
    private final StopPlanner stops;
    private final HazardDetector hazards;
    private final RepublicationHazards republications;

    /** By table oid, the last definition that a record has used. A sender starts with those of {@link #initialTables}. */
    private final Map<Integer, PublishedTable> usedDefinitions = new HashMap<>();

    /** The tables whose entries in {@link #usedDefinitions} are those of the current catalog. */
    private final Set<Integer> describedOids = new HashSet<>();

    private StreamRecord.@Nullable PublicationNames usedPublicationNames;

    /** The current statement, until it is known that it does not start an online change. */
    private StreamRecord.@Nullable Ddl unsentStatement;

    RecordEncoder(TransactionHistory history, RecordingTransaction transaction, SchemaHistory schemaHistory) {
        this.history = history;
        this.transaction = transaction;
        this.schemaHistory = schemaHistory;
        this.initialTables = history.getTables();
        this.out = new RecordFragments.Writer(transaction, RecordFragments.Section.CHANGES);
        this.stops = new StopPlanner(initialTables);
        Consumer<Hazard> listener =
                hazard -> stops.addHazard(hazard, history.getTables().getCatalog());
        this.hazards = new HazardDetector(schemaHistory, listener);
        TransactionSpill spill = transaction.findSpill();
        this.republications = new RepublicationHazards(
                schemaHistory, spill == null ? Set.of() : spill.listWrittenStorageIds(), listener);
    }

    @Override
    public void visitSchemaChange(CapturedTables oldTables, CapturedTables newTables) {
        describedOids.clear();
        hazards.examineSchemaChange(oldTables, newTables);
        republications.examineSchemaChange(oldTables, newTables);
    }

    @Override
    public void visitEvent(SchemaEvent event, CapturedTables tables) {
        switch (event) {
            case SchemaEvent.StatementStart statement -> {
                flushStatement();
                unsentStatement = new StreamRecord.Ddl(statement);
                stops.beginStatement(statement.text());
                hazards.examineEvent(event, tables);
            }
            case SchemaEvent.OnlineChangeStart(int changeOid) -> {
                schemaHistory.putPendingStatement(changeOid, Objects.requireNonNull(unsentStatement));
                unsentStatement = null;
            }
            case SchemaEvent.OnlineChangeEnd(int changeOid) -> {
                flushStatement();
                unsentStatement = schemaHistory.findPendingStatement(changeOid);
            }
            case SchemaEvent.Truncation truncation -> encodeTruncation(truncation, tables);
            case SchemaEvent.Rewrite _,
                    SchemaEvent.ConvertedValues _,
                    SchemaEvent.IrreproducibleValues _,
                    SchemaEvent.SessionDependentSource _,
                    SchemaEvent.ChangedValueSource _ -> hazards.examineEvent(event, tables);
        }
    }

    private void encodeTruncation(SchemaEvent.Truncation truncation, CapturedTables tables) {
        List<Integer> publishedOids = new ArrayList<>();
        for (int oid : truncation.tableOids()) {
            PublishedTable table = tables.findTable(oid);
            if (table != null) {
                prepareChange(table, tables);
                publishedOids.add(oid);
            }
        }
        if (!publishedOids.isEmpty()) {
            out.addRecord(
                    new StreamRecord.Truncation(publishedOids, truncation.cascades(), truncation.restartsIdentity()));
        }
    }

    @Override
    public void visitWrite(Write write, int writeIndex, CapturedTables tables) {
        republications.recordWrite(write.getStorageId());
        CapturedTables.Entry entry = tables.findEntry(write);
        if (entry == null) {
            return;
        }
        // The statement has read the old row, so certification guarantees that it is still the one at the commit.
        Write previous = transaction.findPreviousWrite(writeIndex);
        StreamRecord.RowChange change = rowChanges.addWrite(
                entry,
                write,
                previous != null
                        ? entry.selectOldValue(previous.value())
                        : entry.readOldValue(transaction.getStoredRows(), write.key()));
        if (change != null) {
            prepareChange(entry.published(), tables);
            out.addRecord(change);
            if (change.operation() == Publication.Operation.INSERT) {
                hazards.recordInsertion(entry.published().table());
            }
        }
    }

    /** Adds the records that must precede a change of table. */
    private void prepareChange(PublishedTable table, CapturedTables tables) {
        flushStatement();
        int oid = table.table().oid();
        stops.addChange(oid);
        if (!describedOids.add(oid)) {
            return;
        }
        StreamRecord.PublicationNames publicationNames = Memberships.describePublications(tables.getCatalog());
        if (!publicationNames.equals(usedPublicationNames)) {
            usedPublicationNames = publicationNames;
            out.addRecord(publicationNames);
        }
        PublishedTable used = usedDefinitions.put(oid, table);
        if (!table.equals(used != null ? used : initialTables.findTable(oid))) {
            out.addRecord(new StreamRecord.Definition(oid, history.encodeDefinition(table)));
        }
    }

    private void flushStatement() {
        if (unsentStatement != null) {
            out.addRecord(unsentStatement);
            unsentStatement = null;
        }
    }

    void finishTransaction() {
        flushStatement();
        out.finishSection();
        Catalog finalCatalog = history.getTables().getCatalog();
        stops.writeStop(transaction, finalCatalog);
        for (SchemaChange change : initialTables.getCatalog().getObjects(SchemaChange.class)) {
            if (finalCatalog.findObject(change.oid()) == null) {
                schemaHistory.removePendingStatement(change.oid());
            }
        }
    }
}
