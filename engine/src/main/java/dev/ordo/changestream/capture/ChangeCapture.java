package dev.ordo.changestream.capture;

import com.google.common.collect.Sets;
import dev.ordo.broadcast.entry.Configuration;
import dev.ordo.changestream.log.PublicationHistory;
import dev.ordo.changestream.log.SlotTable;
import dev.ordo.changestream.log.StreamLog;
import dev.ordo.changestream.log.StreamRecord;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.CatalogKeys;
import dev.ordo.sql.catalog.CatalogStore;
import dev.ordo.sql.catalog.ForeignKey;
import dev.ordo.sql.catalog.PublishedTable;
import dev.ordo.sql.codec.ByteWriter;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.type.DateTimes;
import dev.ordo.statemachine.certification.BufferedTransaction;
import dev.ordo.statemachine.certification.Read;
import dev.ordo.statemachine.certification.TableWatches;
import dev.ordo.statemachine.certification.Write;
import dev.ordo.statemachine.cluster.ClusterRecord;
import dev.ordo.statemachine.cluster.HeapSizeTable;
import dev.ordo.statemachine.keyspace.Hashes;
import dev.ordo.statemachine.message.Message;
import dev.ordo.statemachine.message.Outcome;
import dev.ordo.statemachine.version.ClusterVersion;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.StoreWriter;
import dev.ordo.storage.VersionedValue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Appends the published changes of each commit to the {@link StreamLog}, while a slot retains them. Apply thread only. */
public final class ChangeCapture {
    private static final int PART_BYTES = 32 << 10;

    /** Each range deletion slows reads slightly, so the log is deleted in steps of up to this size. */
    private static final long MAX_DELETION_STEP_BYTES = 256 << 20;

    private final StoreWriter writer;
    private final ClusterRecord record;
    private final CatalogStore catalogStore;
    private final SlotTable slots;
    private final NetChangeCapture rewrites = new NetChangeCapture();

    /** Null while no slot retains changes. */
    private volatile @Nullable CapturedTables tables;

    /** The slots that have passed a forced view at a cluster version whose positions skip no gap. Thread-safe. */
    public final Set<String> unsafeSlotNames = ConcurrentHashMap.newKeySet();

    /** By slot name, the seqno of its last change since this process started. Thread-safe. */
    public final Map<String, Long> slotChangeSeqnos = new ConcurrentHashMap<>();

    // The state of the current transaction.
    private ByteWriter records = new ByteWriter();
    private long transactionStart;
    private long timestamp;
    private long entrySeqno;
    private boolean hasChangedCatalog;
    private Set<Integer> replacedTableOids = Set.of();

    public ChangeCapture(StoreWriter writer, ClusterRecord record, CatalogStore catalogStore) {
        this.writer = writer;
        this.record = record;
        this.catalogStore = catalogStore;
        this.slots = SlotTable.read(writer);
        if (slots.findRetainedPosition().isPresent()) {
            slots.endPosition = StreamLog.readEndPosition(writer);
            tables = new CapturedTables(catalogStore.load(new BufferedTransaction(writer, BlockingMode.BLOCKING)));
        }
    }

    /** Thread-safe. */
    public @Nullable CapturedTables getTables() {
        return tables;
    }

    public Outcome changeSlot(Message.ChangeSlot change, Configuration configuration) {
        try {
            if (change.action().isCreation() && tables == null && isCorrectedVersion()) {
                new CapturedTables(loadCatalog())
                        .checkDefinitionSize(writer, HeapSizeTable.findSmallestHeap(writer, configuration));
            }
            slots.applyChange(change, record.getOrderedTimeMillis());
        } catch (SqlException e) {
            return new Outcome.Failed(e);
        }
        slotChangeSeqnos.put(change.slotName(), entrySeqno);
        storeSlots();
        return Outcome.Applied.INSTANCE;
    }

    public void setRetention(long byteCount) {
        slots.retentionBytes = byteCount;
        storeSlots();
    }

    public void expireSlots() {
        if (slots.expireSlots(record.getOrderedTimeMillis())) {
            storeSlots();
        }
    }

    /** Keeps the consumers of commits that a forced view has given up from resuming amid other commits. */
    public void handleForcedView() {
        if (!isCorrectedVersion()) {
            slots.getSlots().forEach(slot -> unsafeSlotNames.add(slot.name()));
            return;
        }
        long gapStart = slots.endPosition;
        slots.endPosition += SlotTable.FORCED_VIEW_POSITION_GAP;
        if (tables == null) {
            slots.startPosition = slots.endPosition;
        } else {
            StreamLog.putPart(writer, gapStart, slots.endPosition, true, 0, new ByteWriter());
        }
        slots.write(writer);
    }

    public boolean isCorrectedVersion() {
        return record.getClusterVersion() >= ClusterVersion.CORRECTIONS;
    }

    /** Also starts or stops the capture, and deletes what no slot retains. */
    private void storeSlots() {
        List<String> slotNames =
                slots.getSlots().stream().map(SlotTable.Slot::name).toList();
        unsafeSlotNames.retainAll(slotNames);
        slotChangeSeqnos.keySet().retainAll(slotNames);
        OptionalLong retainedPosition = slots.findRetainedPosition();
        if (retainedPosition.isEmpty()) {
            if (tables != null) {
                tables = null;
                slots.startPosition = slots.endPosition;
                StreamLog.deleteAll(writer);
            }
        } else if (tables == null) {
            loadTables()
                    .tablesByOid
                    .forEach((oid, table) ->
                            writer.put(StreamLog.createTableKey(oid, StreamLog.CURRENT), encodeTable(table)));
        } else if (retainedPosition.getAsLong() - slots.startPosition
                >= Math.min(MAX_DELETION_STEP_BYTES, slots.retentionBytes / 8)) {
            long position = StreamLog.findTransactionStart(writer, retainedPosition.getAsLong());
            if (position > slots.startPosition) {
                slots.startPosition = position;
                StreamLog.deleteThrough(writer, position);
            }
        }
        slots.write(writer);
    }

    public void beginEntry(long seqno) {
        entrySeqno = seqno;
    }

    public void beginTransaction(Message.Commit commit) {
        transactionStart = slots.endPosition;
        timestamp = Math.max(commit.timestamp(), DateTimes.fromUnixMicros(record.getOrderedTimeMillis() * 1000));
    }

    /**
     * Call it before each write of a commit is applied. A schema change writes the catalog before the rows, except those of
     * the tables that it drops.
     *
     * @param validReads reads of the same statement that hold on the state before the transaction
     */
    public void captureWrite(Write write, List<Read> validReads) {
        CapturedTables current = tables;
        if (current == null) {
            return;
        }
        StreamRecord markerRecord = rewrites.examineWrite(write);
        if (CatalogKeys.isVersionKey(write.key())) {
            hasChangedCatalog = true;
        } else if (hasChangedCatalog && (markerRecord != null || TableWatches.getStorageId(write.key()) >= 0)) {
            current = captureSchemaChange(current);
        }
        if (markerRecord != null) {
            appendRecord(markerRecord);
        }
        CapturedTables.Entry entry = current.findEntry(write);
        if (entry == null) {
            return;
        }
        StreamRecord change = entry.createChange(write, readOldValue(entry, write.key(), validReads));
        if (change != null) {
            appendRecord(change);
        }
    }

    public boolean canCaptureStaged(@Nullable StagedCapture capture) {
        return tables == null || (capture != null && capture.hasTables(tables));
    }

    /** Takes the place of {@link #captureWrite} for all writes of a commit, if {@link #canCaptureStaged}. */
    public void captureStaged(@Nullable StagedCapture capture) {
        if (tables == null || capture == null) {
            return;
        }
        for (ByteWriter part : capture.parts) {
            if (records.size() > 0) {
                storePart(false);
            }
            records = part;
        }
    }

    /** Returns null if there is no row, and no bytes if its value is not needed. A certified read spares the disk. */
    private byte @Nullable [] readOldValue(CapturedTables.Entry entry, byte[] key, List<Read> validReads) {
        if (!replacedTableOids.isEmpty() && replacedTableOids.contains(entry.getOid())) {
            return rewrites.isWriteTemporary ? CapturedTables.NO_VALUE : null;
        }
        Read read = entry.findSufficientRead(key, validReads);
        if (read != null && !writer.mayHaveChanged(key, entrySeqno - 1)) {
            return read.kind() == Read.Kind.ABSENT ? null : CapturedTables.NO_VALUE;
        }
        return entry.readOldValue(writer, key);
    }

    public void endTransaction() {
        if (hasChangedCatalog) {
            captureSchemaChange(Objects.requireNonNull(tables));
        }
        if (records.size() > 0) {
            storePart(true);
            record.digest = Hashes.chain(record.digest, slots.endPosition);
            replacedTableOids = Set.of();
        }
    }

    private CapturedTables captureSchemaChange(CapturedTables previous) {
        hasChangedCatalog = false;
        CapturedTables current = loadTables();
        if (isCorrectedVersion()) {
            PublicationHistory.recordChanges(writer, previous.catalog, current.catalog, transactionStart);
        }
        for (int oid : Sets.union(previous.tablesByOid.keySet(), current.tablesByOid.keySet())) {
            PublishedTable table = current.tablesByOid.get(oid);
            replaceDefinition(oid, table == null ? null : encodeTable(table));
        }
        replacedTableOids = current.findReplacedTables(previous);
        replacedTableOids.addAll(rewrites.resentTableOids);
        if (!replacedTableOids.isEmpty()) {
            List<Integer> truncatedOids =
                    current.addEmptyReferencingTables(replacedTableOids, rewrites.emptiedTableOids, writer);
            rewrites.listRecords(current.containsReferencingTables(truncatedOids), replacedTableOids.size())
                    .forEach(this::appendRecord);
            appendRecord(new StreamRecord.Truncation(addDroppedReferencingTables(truncatedOids, previous, current)));
        }
        rewrites.clear();
        return current;
    }

    /** Returns tableOids, and the tables that referred to them and that the transaction has truncated and dropped. */
    private List<Integer> addDroppedReferencingTables(
            List<Integer> tableOids, CapturedTables previous, CapturedTables current) {
        List<Integer> oids = new ArrayList<>(tableOids);
        for (int index = 0; index < oids.size(); index++) {
            for (ForeignKey key : previous.catalog.getReferencingKeys(oids.get(index))) {
                if (rewrites.emptiedTableOids.contains(key.tableOid())
                        && current.catalog.findObject(key.tableOid()) == null
                        && !oids.contains(key.tableOid())) {
                    oids.add(key.tableOid());
                }
            }
        }
        return oids;
    }

    private void replaceDefinition(int tableOid, byte @Nullable [] definition) {
        byte[] key = StreamLog.createTableKey(tableOid, StreamLog.CURRENT);
        VersionedValue old = writer.get(key, BlockingMode.BLOCKING);
        if (old != null) {
            if (Arrays.equals(old.value(), definition)) {
                return;
            }
            // The old definition also applies to a transaction that drops the table, or whose changes precede its DDL.
            boolean usesPrevious = rewrites.previousDefinitionOids.contains(tableOid);
            long validityEnd = usesPrevious || (definition == null && isCorrectedVersion())
                    ? transactionStart + 1
                    : transactionStart;
            writer.put(StreamLog.createTableKey(tableOid, validityEnd), old.value());
            appendRecord(new StreamRecord.Redefinition(tableOid));
            if (usesPrevious) {
                appendRecord(new StreamRecord.PreviousDefinition(tableOid));
            }
            slots.endPosition += old.value().length; // It counts toward the retention.
        }
        new Write(key, definition, null).applyTo(writer);
    }

    private CapturedTables loadTables() {
        CapturedTables current = new CapturedTables(loadCatalog());
        tables = current;
        return current;
    }

    private Catalog loadCatalog() {
        return catalogStore.load(new BufferedTransaction(writer, BlockingMode.BLOCKING));
    }

    private byte[] encodeTable(PublishedTable table) {
        return table.encode(new BufferedTransaction(writer, BlockingMode.BLOCKING));
    }

    private void appendRecord(StreamRecord streamRecord) {
        if (isPartFull(records)) {
            storePart(false);
        }
        streamRecord.encode(records);
    }

    static boolean isPartFull(ByteWriter partRecords) {
        return partRecords.size() >= PART_BYTES;
    }

    private void storePart(boolean isLast) {
        slots.endPosition += records.size() + (long) StreamLog.PART_OVERHEAD;
        StreamLog.putPart(writer, transactionStart, slots.endPosition, isLast, timestamp, records);
        if (records.size() > 2 * PART_BYTES) {
            records = new ByteWriter();
        }
        records.truncate(0);
    }
}
