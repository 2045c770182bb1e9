package dev.ordo.changestream.recording;

import com.google.common.primitives.Ints;
import dev.ordo.changestream.capture.CapturedTables;
import dev.ordo.changestream.log.SlotTable;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.Publication;
import dev.ordo.sql.catalog.SchemaEvent;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.executor.snapshot.ForwardingTransaction;
import dev.ordo.statemachine.certification.BufferedTransaction;
import dev.ordo.statemachine.certification.Write;
import dev.ordo.statemachine.keyspace.SystemKeys;
import dev.ordo.statemachine.version.ClusterVersion;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Snapshot;
import dev.ordo.storage.VersionedValue;
import dev.ordo.transaction.participant.TransactionParticipant;
import dev.ordo.transaction.record.RecordingTransaction;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Gives the change stream a transaction with DDL, TRUNCATE or setval. Its commit has only net writes, and the catalogs between
 * its statements exist only at its origin. So the origin encodes its stream records, which makes it a recorded commit.
 */
public final class ChangeRecorder implements TransactionParticipant {
    private static final int EVENT_OVERHEAD_BYTES = 128;

    /** An event that precedes the write with writeIndex. */
    record PositionedEvent(int writeIndex, SchemaEvent event) {}

    private final RecordingTransaction transaction;
    private final List<PositionedEvent> events = new ArrayList<>();

    /** The heap of events, and the most that has been reserved for them. */
    private long eventBytes;

    private long reservedBytes;

    /** See {@link NetChangeCheck#getOrderedStorageIds}. */
    private Set<Integer> orderedStorageIds = Set.of();

    private boolean isRecorded;

    private ChangeRecorder(RecordingTransaction transaction) {
        this.transaction = transaction;
    }

    public static ChangeRecorder of(RecordingTransaction transaction) {
        ChangeRecorder recorder = transaction.participants.find(ChangeRecorder.class);
        return recorder != null ? recorder : transaction.participants.add(new ChangeRecorder(transaction));
    }

    /** Returns whether a slot may retain changes at the commit of transaction. If not, a new slot now conflicts with it. */
    public static boolean mayHaveSlot(RecordingTransaction transaction) {
        // Each confirmation writes the slots, so only their absence is certified.
        return transaction.database.stateMachine.getCapturedTables() != null
                || SlotTable.hasRetainingSlot(ForwardingTransaction.withUnrecordedReads(transaction))
                || haveSlotsChanged(transaction)
                || SlotTable.hasRetainingSlot(transaction);
    }

    /** The transaction itself may have set the retention or dropped a lost slot, after which its read could never be certified. */
    private static boolean haveSlotsChanged(RecordingTransaction transaction) {
        try (Snapshot latest = transaction.database.store.acquireSnapshot()) {
            VersionedValue row = latest.get(SystemKeys.SLOT_TABLE, transaction.getReadMode());
            return row != null && row.seqno() > transaction.getSnapshotSeqno();
        }
    }

    /** Returns whether {@link #addStreamWrites} may read the disk for each write of transaction. */
    public static boolean mayBlock(RecordingTransaction transaction) {
        return transaction.hasStructuralWrites() && transaction.database.stateMachine.getCapturedTables() != null;
    }

    private static boolean hasPublications(RecordingTransaction transaction) {
        return Stream.of(transaction.loadCommittedCatalog(), transaction.loadCurrentCatalog())
                .anyMatch(catalog -> !catalog.getObjects(Publication.class).isEmpty());
    }

    /**
     * Returns the storage ids of the resident writes whose tables were published at that time, if transaction has changed the catalog.
     * Such storage need be neither in the snapshot's catalog nor in the current one.
     */
    public static Set<Integer> listIdsWrittenWhilePublished(RecordingTransaction transaction) {
        if (!transaction.hasStructuralWrites() || !hasPublications(transaction)) {
            return Set.of();
        }
        Set<Integer> storageIds = new HashSet<>();
        // Without events, the copies of a rewrite count too. A rollback to a savepoint can make their storage current
        // again.
        new TransactionHistory(transaction, List.of()).visitAll(new TransactionHistory.Visitor() {
            @Override
            public void visitSchemaChange(CapturedTables oldTables, CapturedTables newTables) {}

            @Override
            public void visitEvent(SchemaEvent event, CapturedTables tables) {}

            @Override
            public void visitWrite(Write write, int writeIndex, CapturedTables tables) {
                if (tables.findEntry(write) != null) {
                    storageIds.add(write.getStorageId());
                }
            }
        });
        return storageIds;
    }

    public void addEvent(SchemaEvent event) {
        if (event instanceof SchemaEvent.StatementStart) {
            rollbackWrites(transaction.getWriteCount()); // The events of a statement without an effect.
        }
        long missingBytes = eventBytes + estimateBytes(event) - reservedBytes;
        if (missingBytes > 0) {
            transaction.footprint.retainBytes(Ints.saturatedCast(missingBytes));
            reservedBytes += missingBytes;
        }
        eventBytes += estimateBytes(event);
        events.add(new PositionedEvent(transaction.getWriteCount(), event));
    }

    @Override
    public void rollbackWrites(int writeCount) {
        while (!events.isEmpty() && events.getLast().writeIndex() >= writeCount) {
            eventBytes -= estimateBytes(events.removeLast().event());
        }
    }

    private static long estimateBytes(SchemaEvent event) {
        return EVENT_OVERHEAD_BYTES
                + (event instanceof SchemaEvent.StatementStart start
                        ? 2L * start.text().length()
                        : 0);
    }

    /** Completes the writes of a transaction that has changed the catalog. Throws 0A000 if the stream cannot carry it yet. */
    public void addStreamWrites() {
        boolean canRecord = transaction.initialClusterVersion >= ClusterVersion.RECORDED_COMMITS;
        // A recorded commit also serves a publication that is created beside it.
        if ((!canRecord && !hasPublications(transaction)) || !mayHaveSlot(transaction)) {
            return;
        }
        if (canRecord) {
            PublicationReads.addReads(transaction);
            TransactionHistory history = new TransactionHistory(transaction, events);
            RecordEncoder encoder = new RecordEncoder(history, transaction, new SchemaHistory(transaction));
            history.visitAll(encoder);
            encoder.finishTransaction();
            isRecorded = true;
        } else if (transaction.database.getClusterVersion() < ClusterVersion.RECORDED_COMMITS) {
            prepareNetChanges(transaction.loadCurrentCatalog());
        } else {
            throw new SqlException(
                            SqlState.SERIALIZATION_FAILURE,
                            "could not serialize access: the upgrade was finalized during this schema change")
                    .withHint("Retry the transaction.");
        }
    }

    private void prepareNetChanges(Catalog finalCatalog) {
        TransactionHistory history = new TransactionHistory(
                transaction, NetChangeCheck.deriveEvents(transaction.getWrites(0, transaction.getWriteCount())));
        // Sites of the earlier release would never delete its rows, so they stay out of the commit.
        SchemaHistory schemaHistory =
                new SchemaHistory(new BufferedTransaction(transaction.getSnapshot(), BlockingMode.BLOCKING));
        NetChangeCheck check = new NetChangeCheck(history.getTables(), new CapturedTables(finalCatalog), schemaHistory);
        history.visitAll(check);
        check.checkNoRewrite();
        if (transaction.initialClusterVersion < ClusterVersion.CORRECTIONS) {
            check.checkPublicationNames(transaction.loadCommittedCatalog());
        }
        orderedStorageIds = check.getOrderedStorageIds();
    }

    /** Returns whether its writes include its stream records, so that the state machine captures none of its rows. */
    public boolean isRecorded() {
        return isRecorded;
    }

    /** Returns the writes that its commit carries itself. */
    public List<Write> listWrites() {
        if (orderedStorageIds.isEmpty()) {
            return transaction.getResidentNetWrites();
        }
        Predicate<Write> isOrdered = write -> orderedStorageIds.contains(write.getStorageId());
        return Stream.concat(
                        transaction.getNetWrites().stream().filter(isOrdered.negate()),
                        transaction.getWrites(0, transaction.getWriteCount()).stream()
                                .filter(isOrdered))
                .toList();
    }
}
