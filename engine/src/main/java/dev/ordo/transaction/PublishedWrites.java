package dev.ordo.transaction;

import com.google.common.collect.Streams;
import dev.ordo.changestream.capture.CapturedTables;
import dev.ordo.changestream.capture.NetChangeCapture.Marker;
import dev.ordo.memory.MemoryAccount;
import dev.ordo.memory.SiteMemory;
import dev.ordo.sql.ExecutionContext;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.ForeignKey;
import dev.ordo.sql.catalog.Publication;
import dev.ordo.sql.catalog.PublishedTable;
import dev.ordo.sql.catalog.RewriteMarker;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.codec.KeyCodec;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.executor.table.TableLayout;
import dev.ordo.sql.keyspace.KeyValueCursor;
import dev.ordo.sql.keyspace.KeyValueTransaction;
import dev.ordo.statemachine.certification.BufferedTransaction;
import dev.ordo.statemachine.certification.TableWatches;
import dev.ordo.statemachine.certification.Write;
import dev.ordo.statemachine.version.ClusterVersion;
import dev.ordo.storage.BlockingMode;
import dev.ordo.transaction.client.SystemClient;
import dev.ordo.transaction.commit.HeapLimit;
import dev.ordo.transaction.record.RecordingTransaction;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Prepares the writes of a transaction with DDL, TRUNCATE or setval for the change stream. */
public final class PublishedWrites {
    private final SiteMemory siteMemory;
    private final RecordingTransaction transaction;
    private final ExecutionContext context;
    private final int clusterVersion;
    private final Catalog oldCatalog;
    private final Catalog newCatalog;

    /** The rewritten tables that only a truncation expresses, and those that a statement has emptied. */
    private final List<Table> rekeyedTables = new ArrayList<>();

    private final List<Table> truncatedTables = new ArrayList<>();

    public PublishedWrites(ExecutionContext context, SiteMemory siteMemory, RecordingTransaction transaction) {
        this.siteMemory = siteMemory;
        this.context = context;
        this.transaction = transaction;
        this.clusterVersion = transaction.database.getClusterVersion();
        this.oldCatalog = transaction.loadCommittedCatalog();
        this.newCatalog = transaction.database.loadCatalog(transaction);
    }

    /** Returns whether {@link #prepareWrites} may read far more rows than transaction has. */
    public static boolean mayReadTables(RecordingTransaction transaction) {
        return transaction.hasStructuralWrites() && transaction.database.stateMachine.getCapturedTables() != null;
    }

    /** Marks the rewritten tables, and names the unaltered ones as those whose writes keep their order. Throws 0A000 if a consumer could not follow. */
    public void prepareWrites() {
        transaction.setReadMode(BlockingMode.BLOCKING);
        new AlteredPublications(transaction, oldCatalog, newCatalog).checkWrites();
        transaction.droppedTableWrites =
                new DroppedTables(transaction, oldCatalog, newCatalog, clusterVersion).listWrites();
        markTables();
    }

    private void markTables() {
        transaction.orderedStorageIds = new HashSet<>();
        transaction.orderedWrites = new ArrayList<>();
        Set<Integer> previousDefinitionOids =
                new RedefinedTables(transaction, oldCatalog, newCatalog).selectPreviousDefinitions(clusterVersion);
        for (PublishedTable published : PublishedTable.listAll(newCatalog)) {
            Table table = published.table();
            if (oldCatalog.findObject(table.oid()) instanceof Table oldTable) {
                if (previousDefinitionOids.contains(table.oid())) {
                    transaction.delete(Marker.PREVIOUS_DEFINITION.createKey(table.oid()));
                    if (CapturedTables.isReplaced(oldTable, table)) {
                        truncatedTables.add(table); // A rewritten table never has its previous definition.
                    } else {
                        transaction.orderedStorageIds.add(table.storageId());
                    }
                } else if (!CapturedTables.isReplaced(oldTable, table)) {
                    // The intermediate rows of an altered table need not satisfy its final definition.
                    List<Write> netWrites = oldTable.equals(table)
                            ? null
                            : AlteredRows.orderWrites(
                                    transaction,
                                    context,
                                    oldTable,
                                    table,
                                    Publication.listByTable(newCatalog, table.oid()));
                    if (netWrites == null) {
                        transaction.orderedStorageIds.add(table.storageId());
                    } else {
                        transaction.orderedWrites.addAll(netWrites);
                    }
                } else if (oldTable.storageId() != table.storageId()) {
                    markRewrite(oldTable, table);
                } else {
                    markNewPrimaryKey(oldTable, table);
                }
            }
        }
        if (clusterVersion >= ClusterVersion.CORRECTIONS) {
            ReferencingTables referencing = new ReferencingTables(transaction, oldCatalog, newCatalog);
            rekeyedTables.forEach(table -> referencing.addTables(table, true));
            truncatedTables.forEach(table -> referencing.addTables(table, false));
            referencing.resentTables.forEach(this::resendRows);
        }
    }

    /** Handles a table that was empty when it got a primary key. */
    private void markNewPrimaryKey(Table oldTable, Table table) {
        if (clusterVersion >= ClusterVersion.CORRECTIONS && wasEmpty(oldTable) && mayEraseKeptRows(table)) {
            transaction.delete(Marker.COPIED_WITH_SAME_KEYS.createKey(table.oid()));
            transaction.orderedWrites.addAll(Objects.requireNonNull(orderWrites(oldTable, table, List.of())));
            return;
        }
        checkUnmarkedRewrite(oldTable, table);
        rekeyedTables.add(table);
    }

    private void checkUnmarkedRewrite(Table oldTable, Table table) {
        if (!wasEmpty(oldTable) || mayEraseKeptRows(table)) {
            checkTruncationPublished(table);
        }
    }

    /** Returns whether a truncation of table may reach a subscriber that keeps the deleted rows. */
    private boolean mayEraseKeptRows(Table table) {
        List<Publication> publications = Publication.listByTable(newCatalog, table.oid());
        return publications.stream()
                .map(Publication::operations)
                .anyMatch(operations -> operations.contains(Publication.Operation.TRUNCATE)
                        && !operations.contains(Publication.Operation.DELETE));
    }

    private void resendRows(Table table) {
        if (ReferencingTables.listWrites(transaction, table.storageId()).isEmpty()) {
            transaction.delete(Marker.COPIED_WITH_OTHER_KEYS.createKey(table.oid()));
        } else {
            checkTruncationPublished(table);
        }
        transaction.delete(Marker.RESENT.createKey(table.oid()));
        transaction.orderedStorageIds.remove(table.storageId());
        ReferencingTables.readRows(transaction, table, transaction::put);
    }

    /** Returns the writes of the dropped tables, the net writes of transaction with its ordered writes last, and then all writes to its ordered storage. */
    public static List<Write> listWrites(RecordingTransaction transaction) {
        if (transaction.orderedStorageIds.isEmpty()
                && transaction.orderedWrites.isEmpty()
                && transaction.droppedTableWrites.isEmpty()) {
            return transaction.getNetWrites();
        }
        Set<byte[]> orderedKeys = new TreeSet<>(Arrays::compareUnsigned);
        transaction.orderedWrites.forEach(write -> orderedKeys.add(write.key()));
        Predicate<Write> isOrdered =
                write -> transaction.orderedStorageIds.contains(TableWatches.getStorageId(write.key()));
        return Streams.concat(
                        transaction.droppedTableWrites.stream(),
                        transaction.getNetWrites().stream()
                                .filter(write -> !isOrdered.test(write) && !orderedKeys.contains(write.key())),
                        transaction.orderedWrites.stream(),
                        transaction.getWrites(0, transaction.getWriteCount()).stream()
                                .filter(isOrdered))
                .toList();
    }

    private void markRewrite(Table oldTable, Table table) {
        int storageId = oldTable.storageId();
        RewriteMarker rewrite = null;
        List<byte[]> changedKeys = new ArrayList<>();
        for (Write write : transaction.getWrites(0, transaction.getWriteCount())) {
            RewriteMarker marker = RewriteMarker.decodeKey(write.key());
            if (marker != null && marker.oldStorageId() == storageId) {
                rewrite = marker;
            } else if (TableWatches.getStorageId(write.key()) == storageId) {
                if (write.end() == null) {
                    changedKeys.add(write.key());
                } else if (rewrite == null) {
                    truncatedTables.add(table); // After a TRUNCATE, all rows are new.
                    return;
                } else {
                    storageId = rewrite.newStorageId();
                    rewrite = null;
                }
            }
        }
        if (clusterVersion < ClusterVersion.CORRECTIONS) {
            checkUnmarkedRewrite(oldTable, table);
            return;
        }
        List<Write> orderedWrites = orderWrites(oldTable, table, changedKeys);
        if (orderedWrites != null) {
            transaction.delete(Marker.COPIED_WITH_SAME_KEYS.createKey(table.oid()));
            transaction.orderedWrites.addAll(orderedWrites);
            return;
        }
        rekeyedTables.add(table);
        if (changedKeys.isEmpty()) {
            transaction.delete(Marker.COPIED_WITH_OTHER_KEYS.createKey(table.oid()));
        } else {
            checkTruncationPublished(table);
        }
    }

    private @Nullable List<Write> orderWrites(Table oldTable, Table table, List<byte[]> changedKeys) {
        List<Publication> publications = Publication.listByTable(newCatalog, table.oid());
        RewriteDifference difference = new RewriteDifference(transaction, context, oldTable, table, publications);
        difference.markDeletedRows(changedKeys);
        if (newCatalog.getReferencingKeys(table.oid()).isEmpty() && UpdateOrder.canResendRows(publications)) {
            return null;
        }
        MemoryAccount memory = new MemoryAccount(siteMemory, SystemClient.INSTANCE, SiteMemory.Eviction.NEVER);
        try {
            return difference.orderWrites(changedKeys, memory);
        } finally {
            memory.resize(0);
        }
    }

    private boolean wasEmpty(Table oldTable) {
        return isEmpty(new BufferedTransaction(transaction.getSnapshot(), BlockingMode.BLOCKING), oldTable);
    }

    static boolean isEmpty(KeyValueTransaction state, Table table) {
        try (KeyValueCursor rows = scanRows(state, table)) {
            return !rows.next();
        }
    }

    /** The rewrite's own scan has put the old rows into the read set. */
    static KeyValueCursor scanRows(KeyValueTransaction state, Table table) {
        byte[] prefix = TableLayout.encodePrefix(table.storageId());
        return state.scanUnrecorded(prefix, KeyCodec.getPrefixEnd(prefix), false);
    }

    /** An unmarked rewrite is sent as a TRUNCATE and insertions, which suit only a consumer of all kinds of change. */
    private void checkTruncationPublished(Table table) {
        for (Publication publication : listTruncatedPublications(table)) {
            List<String> omittedNames = Stream.of(Publication.Operation.values())
                    .filter(operation -> !publication.operations().contains(operation))
                    .map(operation -> operation.name().toLowerCase(Locale.ROOT))
                    .toList();
            if (!omittedNames.isEmpty() && !HeapLimit.requireNoSlot(transaction)) {
                throw SqlException.unsupported(
                                "this rewrite of table \"%s\", which affects publication \"%s\" without %s,"
                                        .formatted(
                                                table.name(), publication.name(), String.join(" and ", omittedNames)))
                        .withHint(
                                clusterVersion >= ClusterVersion.CORRECTIONS
                                        ? "Change its rows in another transaction."
                                        : "Upgrade all sites, and call ordo_finalize_upgrade().");
            }
        }
    }

    /** Returns the publications of table, and those that carry the truncation of the tables that refer to it. */
    private List<Publication> listTruncatedPublications(Table table) {
        List<Publication> publications = new ArrayList<>(Publication.listByTable(newCatalog, table.oid()));
        List<Integer> tableOids = new ArrayList<>(List.of(table.oid()));
        for (int index = 0; index < tableOids.size(); index++) {
            for (ForeignKey key : newCatalog.getReferencingKeys(tableOids.get(index))) {
                if (!tableOids.contains(key.tableOid())) {
                    tableOids.add(key.tableOid());
                    Publication.listByTable(newCatalog, key.tableOid()).stream()
                            .filter(publication -> publication.operations().contains(Publication.Operation.TRUNCATE))
                            .forEach(publications::add);
                }
            }
        }
        return publications;
    }
}
