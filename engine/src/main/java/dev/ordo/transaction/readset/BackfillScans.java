package dev.ordo.transaction.readset;

import com.google.common.collect.Sets;
import dev.ordo.sql.MemberScans;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.CatalogCodec;
import dev.ordo.sql.catalog.Index;
import dev.ordo.sql.catalog.Partitions;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.codec.KeyCodec;
import dev.ordo.sql.engine.NewMembers;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.executor.snapshot.ForwardingTransaction;
import dev.ordo.sql.executor.table.RowChanges;
import dev.ordo.sql.executor.table.TableLayout;
import dev.ordo.statemachine.certification.Read;
import dev.ordo.statemachine.certification.TableWatches;
import dev.ordo.statemachine.certification.Write;
import dev.ordo.statemachine.evaluation.IndexCatchUp;
import dev.ordo.statemachine.evaluation.PredicatePlanning;
import dev.ordo.statemachine.message.IndexBuild;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Cursor;
import dev.ordo.storage.Snapshot;
import dev.ordo.transaction.participant.CommitBuilder;
import dev.ordo.transaction.participant.TransactionParticipant;
import dev.ordo.transaction.record.DetachedContexts;
import dev.ordo.transaction.record.RecordingTransaction;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A transaction's scans that only build an index or validate a constraint. They leave the read set, and the commit checks and
 * indexes the rows that have changed instead, so that a migration commits on a table that is being written.
 */
public final class BackfillScans implements TransactionParticipant, MemberScans {
    private static final int MAX_MESSAGE_BYTES = 256 << 10;

    /** The scans of the tables whose definitions exceed this total are certified. */
    private static final int MAX_DEFINITION_BYTES = 256 << 10;

    /** The reads in {@code [readStart, readEnd)}: the absent keys of a new unique index, and the table. */
    private record Scan(int memberOid, int readStart, int readEnd, int writeCount) {
        boolean isMemberOf(Table table) {
            return memberOid > 0
                    ? table.findMember(memberOid) != null
                    : table.columns().stream().anyMatch(column -> column.id() == -memberOid && column.notNull());
        }
    }

    private final RecordingTransaction transaction;
    private final DetachedContexts contexts;
    private final Map<Integer, List<Scan>> scansByTableOid = new TreeMap<>();
    private @Nullable List<Table> exemptTables;

    /** The exempt tables whose new checks the apply thread cannot plan. */
    private final List<Table> originCheckedTables = new ArrayList<>();

    private BackfillScans(RecordingTransaction transaction, DetachedContexts contexts) {
        this.transaction = transaction;
        this.contexts = contexts;
    }

    public static BackfillScans of(RecordingTransaction transaction, DetachedContexts contexts) {
        BackfillScans known = transaction.participants.find(BackfillScans.class);
        return known != null ? known : transaction.participants.add(new BackfillScans(transaction, contexts));
    }

    public boolean isEmpty() {
        return scansByTableOid.isEmpty();
    }

    public void addLastRead(int tableOid, int memberOid) {
        if (transaction.isRecording() && transaction.findSpill() == null) {
            List<Read> reads = transaction.getReads();
            Table table = transaction.loadCurrentCatalog().getTable(tableOid);
            // An empty table is not in use, and its watch would cost a commit latency.
            if (reads.getLast().rowCount() > 0 && isTableScan(reads.getLast(), table)) {
                int readStart = reads.size() - 1;
                if (table.findMember(memberOid) instanceof Index index) {
                    while (TableWatches.getStorageId(reads.get(readStart - 1).key()) == index.storageId()) {
                        readStart--;
                    }
                }
                scansByTableOid
                        .computeIfAbsent(tableOid, _ -> new ArrayList<>())
                        .add(new Scan(memberOid, readStart, reads.size(), transaction.getWriteCount()));
            }
        }
    }

    @Override
    public List<Integer> listReplaceableMembers(Table table) {
        List<Scan> scans = scansByTableOid.get(table.oid());
        if (scans == null
                || transaction.findSpill() != null
                || !scans.stream().allMatch(scan -> scan.isMemberOf(table))) {
            return List.of();
        }
        // A build sees the transaction's writes up to now, and the scans have seen those up to their own time.
        RowChanges committed = RowChanges.of(transaction.loadCommittedCatalog());
        AtomicBoolean hasChangedRows = new AtomicBoolean();
        transaction.visitWrites(scans.getFirst().writeCount(), write -> {
            if (committed.isRowKey(write.key())) {
                hasChangedRows.set(true);
            }
        });
        Set<Integer> indexStorageIds = scans.stream()
                .flatMap(scan -> table.findMember(scan.memberOid()) instanceof Index index
                        ? Stream.of(index.storageId())
                        : Stream.empty())
                .collect(Collectors.toSet());
        return hasChangedRows.get()
                        || transaction.readSet.listReadsExcept(collectReadIndexes(List.of(table.oid()))).stream()
                                .anyMatch(read -> indexStorageIds.contains(TableWatches.getStorageId(read.key())))
                ? List.of()
                : scans.stream().map(Scan::memberOid).distinct().toList();
    }

    @Override
    public void dropScans(Table table) {
        Set<Read> reads = Sets.newIdentityHashSet();
        collectReadIndexes(List.of(table.oid())).stream()
                .forEach(index -> reads.add(transaction.getReads().get(index)));
        transaction.readSet.dropReads(0, reads::contains);
        scansByTableOid.remove(table.oid());
    }

    private static boolean isTableScan(Read read, Table table) {
        Read whole = Read.ofStorage(table.storageId());
        return Arrays.equals(read.key(), whole.key()) && Arrays.equals(read.end(), whole.end());
    }

    /**
     * Has the scans certified that a rollback to writeCount writes may have undone. Their oids may come to denote other members,
     * and their indexes other reads.
     */
    @Override
    public void rollbackWrites(int writeCount) {
        scansByTableOid.values().forEach(scans -> scans.removeIf(scan -> scan.writeCount() >= writeCount));
        scansByTableOid.values().removeIf(List::isEmpty);
    }

    /** Returns a test of whether a read is of the kind that {@link #findExemptReads} may return, by its keys alone. */
    Predicate<Read> createExemptionTest() {
        Set<Integer> indexStorageIds = new HashSet<>();
        List<Table> tables = listExemptTables();
        tables.forEach(table -> table.indexes().stream()
                .filter(index -> !table.isClustered(index))
                .forEach(index -> indexStorageIds.add(index.storageId())));
        return read -> indexStorageIds.contains(TableWatches.getStorageId(read.key()))
                || tables.stream().anyMatch(table -> isTableScan(read, table));
    }

    /** Returns the ids of the tables whose change logs {@link #prepareCommit} relies on. */
    List<Integer> listStorageIds() {
        return Stream.concat(listIndexedTables().stream(), originCheckedTables.stream())
                .map(Table::storageId)
                .toList();
    }

    /** Returns the indexes, in the transaction's reads, of those that need no certification. */
    public static BitSet findExemptReads(RecordingTransaction transaction) {
        BackfillScans scans = transaction.participants.find(BackfillScans.class);
        return scans == null
                ? new BitSet()
                : scans.collectReadIndexes(
                        scans.listExemptTables().stream().map(Table::oid).toList());
    }

    private BitSet collectReadIndexes(Collection<Integer> tableOids) {
        BitSet indexes = new BitSet();
        for (int oid : tableOids) {
            Objects.requireNonNull(scansByTableOid.get(oid))
                    .forEach(scan -> indexes.set(scan.readStart(), scan.readEnd()));
        }
        return indexes;
    }

    /** Compares each indexed table with its latest state. Throws 40001 if too many rows differ. */
    @Override
    public void prepareCommit(CommitBuilder commit) {
        OriginChecks originChecks = new OriginChecks(contexts, transaction);
        List<Table> indexedTables = listIndexedTables();
        for (Table table : originCheckedTables) {
            try (Snapshot latest = transaction.database.store.acquireSnapshot()) {
                List<byte[]> keys = listChangedKeys(table, latest);
                originChecks.certifyLaterChanges(
                        table,
                        keys.size() <= IndexCatchUp.MAX_ENTRY_COUNT
                                && originChecks.satisfiesChecks(table, keys, latest),
                        latest);
            }
        }
        List<IndexBuild> builds = new ArrayList<>();
        long byteCount = 0;
        for (Table table : indexedTables) {
            try (Snapshot latest = transaction.database.store.acquireSnapshot()) {
                IndexBuild build =
                        new IndexBuild(CatalogCodec.encode(table), latest.getSeqno(), listChangedKeys(table, latest));
                byteCount += build.changedKeys().stream()
                        .mapToLong(key -> key.length)
                        .sum();
                if (build.changedKeys().size() > IndexCatchUp.MAX_ENTRY_COUNT || byteCount > MAX_MESSAGE_BYTES) {
                    throw new SqlException(
                                    SqlState.SERIALIZATION_FAILURE,
                                    "could not serialize access: the concurrent changes of %s exceed maxRowCount=%d or maxKeyBytes=%d"
                                            .formatted(table.name(), IndexCatchUp.MAX_ENTRY_COUNT, MAX_MESSAGE_BYTES))
                            .withHint("Add the index or constraint outside a transaction block.");
                }
                if (!table.checks().isEmpty()
                        && !createPlanning(transaction, 0)
                                .tryAddRows(
                                        CatalogCodec.encode(OriginChecks.selectChecks(table)),
                                        build.changedKeys(),
                                        latest)
                        && originChecks.satisfiesChecks(table, build.changedKeys(), latest)) {
                    originChecks.certifyLaterChanges(table, true, latest);
                    build = new IndexBuild(
                            CatalogCodec.encode(table.withChecks(List.of())), latest.getSeqno(), build.changedKeys());
                }
                builds.add(build);
            }
        }
        commit.setIndexBuilds(builds);
    }

    private List<Table> listIndexedTables() {
        return listExemptTables().stream()
                .filter(table -> !NewMembers.isEmpty(table))
                .toList();
    }

    /** Returns the planning of the index builds of transaction, whose budget the predicate reads share. */
    static PredicatePlanning planMembers(RecordingTransaction transaction, long transactionTimestamp) {
        PredicatePlanning planning = createPlanning(transaction, transactionTimestamp);
        BackfillScans scans = transaction.participants.find(BackfillScans.class);
        if (scans != null) {
            scans.listIndexedTables().forEach(table -> planning.tryPlanMembers(CatalogCodec.encode(table)));
        }
        return planning;
    }

    private static PredicatePlanning createPlanning(RecordingTransaction transaction, long transactionTimestamp) {
        return new PredicatePlanning(
                transaction.database.sqlEngine,
                transaction.database.getEvaluator(),
                transaction.getSnapshot(),
                transactionTimestamp);
    }

    /** Call it only at COMMIT. The first result stays, since only those tables are watched. */
    private List<Table> listExemptTables() {
        if (exemptTables == null) {
            exemptTables = isEmpty() || transaction.findSpill() != null
                    ? List.of()
                    : selectExemptTables(createPlanning(transaction, 0));
        }
        return exemptTables;
    }

    private List<Table> selectExemptTables(PredicatePlanning planning) {
        Catalog before = transaction.loadCommittedCatalog();
        transaction.setReadMode(BlockingMode.BLOCKING);
        Catalog after = transaction.loadCurrentCatalog();
        Set<Integer> writtenStorageIds = new HashSet<>();
        // A read through a new index sees only the snapshot's rows, and only the table's scan certifies that. A key
        // that
        // was deleted from it again may have been the duplicate of a concurrent row.
        Set<Integer> usedStorageIds = new HashSet<>();
        for (Write write : transaction.getWrites(0, transaction.getWriteCount())) {
            int storageId = TableWatches.getStorageId(write.key());
            writtenStorageIds.add(storageId);
            if (write.value() == null) {
                usedStorageIds.add(storageId);
            }
        }
        transaction
                .readSet
                .listReadsExcept(collectReadIndexes(scansByTableOid.keySet()))
                .forEach(read -> usedStorageIds.add(TableWatches.getStorageId(read.key())));
        List<Table> tables = new ArrayList<>();
        scansByTableOid.forEach((oid, scans) -> {
            Table table = contexts.<@Nullable Table>runAsSystem(context -> NewMembers.selectMembers(
                    transaction.database.sqlEngine,
                    oid,
                    before,
                    ForwardingTransaction.withUnrecordedReads(transaction),
                    context));
            if (table != null
                    && scans.stream().allMatch(scan -> scan.isMemberOf(after.getTable(oid)))
                    && table.indexes().stream()
                            .allMatch(index -> table.isClustered(index) || !usedStorageIds.contains(index.storageId()))
                    && table.foreignKeys().stream()
                            .flatMap(key ->
                                    Partitions.listLeaves(before, before.getTable(key.referencedTableOid())).stream())
                            .noneMatch(parent -> writtenStorageIds.contains(parent.storageId()))) {
                tables.add(table);
            }
        });
        List<Table> plannedTables = new ArrayList<>();
        long byteCount = 0;
        for (Table table : tables) {
            for (Table planned :
                    table.checks().isEmpty() ? List.of(table) : List.of(table, table.withChecks(List.of()))) {
                byte[] definition = NewMembers.isEmpty(planned) ? new byte[0] : CatalogCodec.encode(planned);
                if (definition.length == 0
                        || (byteCount + definition.length <= MAX_DEFINITION_BYTES
                                && planning.tryPlanMembers(definition))) {
                    byteCount += definition.length;
                    plannedTables.add(planned);
                    if (!planned.equals(table)) {
                        originCheckedTables.add(table);
                    }
                    break;
                }
            }
        }
        return plannedTables;
    }

    private List<byte[]> listChangedKeys(Table table, Snapshot latest) {
        byte[] start = TableLayout.encodePrefix(table.storageId());
        byte[] end = KeyCodec.getPrefixEnd(start);
        List<byte[]> keys = new ArrayList<>();
        try (Cursor oldRows = transaction.getSnapshot().scan(start, end, false, BlockingMode.BLOCKING);
                Cursor newRows = latest.scan(start, end, false, BlockingMode.BLOCKING)) {
            boolean hasOld = oldRows.next();
            boolean hasNew = newRows.next();
            while ((hasOld || hasNew) && keys.size() <= IndexCatchUp.MAX_ENTRY_COUNT) {
                int order = !hasNew ? -1 : !hasOld ? 1 : Arrays.compareUnsigned(oldRows.getKey(), newRows.getKey());
                if (order != 0 || oldRows.getSeqno() != newRows.getSeqno()) {
                    keys.add(order < 0 ? oldRows.getKey() : newRows.getKey());
                }
                hasOld = order <= 0 ? oldRows.next() : hasOld;
                hasNew = order >= 0 ? newRows.next() : hasNew;
            }
        }
        return keys;
    }
}
