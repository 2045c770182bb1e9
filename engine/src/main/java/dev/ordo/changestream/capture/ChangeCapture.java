package dev.ordo.changestream.capture;

import com.google.common.collect.Sets;
import dev.ordo.broadcast.entry.Configuration;
import dev.ordo.changestream.log.SlotTable;
import dev.ordo.changestream.log.StreamAppender;
import dev.ordo.changestream.log.StreamKeys;
import dev.ordo.changestream.log.StreamRecord;
import dev.ordo.changestream.log.StreamRetention;
import dev.ordo.sql.catalog.CatalogKeys;
import dev.ordo.sql.catalog.CatalogStore;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.type.DateTimes;
import dev.ordo.statemachine.certification.BufferedTransaction;
import dev.ordo.statemachine.certification.Read;
import dev.ordo.statemachine.certification.Write;
import dev.ordo.statemachine.cluster.ClusterRecord;
import dev.ordo.statemachine.cluster.HeapSizeTable;
import dev.ordo.statemachine.keyspace.Hashes;
import dev.ordo.statemachine.message.Message;
import dev.ordo.statemachine.message.Outcome;
import dev.ordo.statemachine.version.ClusterVersion;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.StoreWriter;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Appends the published changes of each commit to the {@link StreamLog}, while a slot retains them. It derives them from the
 * writes as they are applied, except for a recorded commit, which brings its {@link RecordFragments}. Apply thread only.
 */
public final class ChangeCapture {
    private final StoreWriter writer;
    private final ClusterRecord record;
    private final CatalogStore catalogStore;
    private final SlotTable slots;
    private final StreamRetention retention;
    private final StreamAppender appender;
    private final NetChangeCapture netChanges;
    private final RowChangeBuilder rowChanges = new RowChangeBuilder();

    /** Null while no slot retains changes. */
    private volatile @Nullable CapturedTables tables;

    private final Set<String> unsafeSlotNames = ConcurrentHashMap.newKeySet();

    /** By slot name, the seqno of its last change since this process started. */
    private final Map<String, Long> slotChangeSeqnos = new ConcurrentHashMap<>();

    // The state of the current transaction.
    private long entrySeqno;
    private boolean hasChangedCatalog;
    private boolean isRecorded;

    public ChangeCapture(StoreWriter writer, ClusterRecord record, CatalogStore catalogStore) {
        this.writer = writer;
        this.record = record;
        this.catalogStore = catalogStore;
        this.slots = SlotTable.read(writer);
        this.retention = new StreamRetention(writer, slots);
        this.appender = new StreamAppender(writer, slots);
        this.netChanges = new NetChangeCapture(writer, appender);
        if (slots.isRetaining()) {
            tables = readTables();
        }
    }

    /** Returns null while no slot retains changes. Thread-safe. */
    public @Nullable CapturedTables getTables() {
        return tables;
    }

    /** Returns the slots that have passed a forced view at a cluster version whose positions skip no gap. Thread-safe. */
    public Set<String> getUnsafeSlotNames() {
        return Set.copyOf(unsafeSlotNames);
    }

    /** Returns a number that changes with each renewal of the slot called name. Thread-safe. */
    public long getSlotChangeSeqno(String name) {
        return slotChangeSeqnos.getOrDefault(name, 0L);
    }

    public Outcome changeSlot(Message.ChangeSlot change, Configuration configuration) {
        try {
            if (change.action().isCreation() && tables == null && isCorrectedVersion()) {
                readTables().checkDefinitionSize(writer, HeapSizeTable.findSmallestHeap(writer, configuration));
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
        slots.setRetentionBytes(byteCount);
        storeSlots();
    }

    public void expireSlots() {
        if (slots.expireSlots(record.getOrderedTimeMillis())) {
            storeSlots();
        }
    }

    /** Keeps the consumers of commits that a forced view has given up from resuming amid other commits. */
    public void handleForcedView() {
        if (isCorrectedVersion()) {
            retention.skipLostPositions();
            slots.write(writer);
        } else {
            slots.getSlots().forEach(slot -> unsafeSlotNames.add(slot.name()));
        }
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
        if (slots.isRetaining() && tables != null) {
            retention.deleteConfirmed();
        } else if (slots.isRetaining()) {
            CapturedTables current = readTables();
            tables = current;
            current.getOids()
                    .forEach(
                            oid -> appender.replaceDefinition(oid, current.encodeDefinition(oid, writer), false, null));
        } else if (tables != null) {
            tables = null;
            retention.deleteAll();
        }
        slots.write(writer);
    }

    public void beginEntry(long seqno) {
        entrySeqno = seqno;
    }

    /** Starts a transaction whose {@code now()} is timestamp. */
    public void beginTransaction(long timestamp) {
        appender.beginTransaction(Math.max(timestamp, DateTimes.fromUnixMicros(record.getOrderedTimeMillis() * 1000)));
        isRecorded = false;
    }

    /**
     * Call it before each write of a commit is applied. Returns false for a fragment, which the store must not get. Fragments
     * precede the writes of rows.
     *
     * @param validReads reads of the same statement that hold on the state before the transaction
     */
    public boolean captureWrite(Write write, List<Read> validReads) {
        CapturedTables current = tables;
        if (StreamKeys.isFragmentKey(write.key())) {
            isRecorded = true;
            if (current != null) {
                appender.appendFragment(Objects.requireNonNull(write.value()));
            }
            return false;
        }
        if (current != null) {
            hasChangedCatalog |= CatalogKeys.isVersionKey(write.key());
            if (!isRecorded) {
                deriveChange(write, validReads, current);
            }
        }
        return true;
    }

    private void deriveChange(Write write, List<Read> validReads, CapturedTables knownTables) {
        StreamRecord markerRecord = netChanges.examineWrite(write);
        CapturedTables current = hasChangedCatalog && (markerRecord != null || write.getStorageId() >= 0)
                ? captureSchemaChange(knownTables)
                : knownTables;
        if (markerRecord != null) {
            appender.appendRecord(markerRecord);
        }
        CapturedTables.Entry entry = current.findEntry(write);
        StreamRecord change =
                entry == null ? null : rowChanges.addWrite(entry, write, readOldValue(entry, write.key(), validReads));
        if (change != null) {
            appender.appendRecord(change);
        }
    }

    public boolean canCaptureStaged(@Nullable StagedCapture capture) {
        return tables == null || (capture != null && capture.hasTables(tables));
    }

    /** Takes the place of {@link #captureWrite} for all writes of a commit, if {@link #canCaptureStaged}. */
    public void captureStaged(@Nullable StagedCapture capture) {
        if (tables != null && capture != null) {
            capture.parts.forEach(appender::appendPart);
        }
    }

    /** Returns null if there is no row, and no bytes if its value is not needed. A certified read spares the disk. */
    private byte @Nullable [] readOldValue(CapturedTables.Entry entry, byte[] key, List<Read> validReads) {
        if (netChanges.isReplaced(entry.getOid())) {
            return netChanges.isWriteTemporary() ? CapturedTables.NO_VALUE : null;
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
        if (appender.endTransaction()) {
            record.digest = Hashes.chain(record.digest, slots.getEndPosition());
            netChanges.endTransaction();
        }
    }

    private CapturedTables captureSchemaChange(CapturedTables previous) {
        hasChangedCatalog = false;
        CapturedTables current = readTables();
        tables = current;
        if (isCorrectedVersion()) {
            appender.recordPublicationNames(previous.getCatalog(), current.getCatalog());
        }
        for (int oid : Sets.union(previous.getOids(), current.getOids())) {
            byte[] definition = current.encodeDefinition(oid, writer);
            StreamRecord marker = netChanges.findDefinitionMarker(oid);
            appender.replaceDefinition(
                    oid,
                    definition,
                    isRecorded || marker != null || (definition == null && isCorrectedVersion()),
                    marker);
        }
        if (!isRecorded) {
            netChanges.captureTruncation(previous, current);
        }
        return current;
    }

    private CapturedTables readTables() {
        return new CapturedTables(catalogStore.load(new BufferedTransaction(writer, BlockingMode.BLOCKING)));
    }
}
