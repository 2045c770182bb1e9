package dev.ordo.changestream.pgoutput;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimap;
import com.google.common.collect.Multimaps;
import dev.ordo.changestream.log.PublicationHistory;
import dev.ordo.changestream.log.SlotTable;
import dev.ordo.changestream.log.StreamLog;
import dev.ordo.changestream.log.StreamRecord;
import dev.ordo.changestream.slot.ReplicationSlots;
import dev.ordo.changestream.slot.SlotLease;
import dev.ordo.coordinator.commit.Futures;
import dev.ordo.memory.MemoryAccount;
import dev.ordo.session.block.TransactionBlock;
import dev.ordo.session.context.SessionContext;
import dev.ordo.session.output.Suspension;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.Publication;
import dev.ordo.sql.catalog.PublishedTable;
import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.codec.ByteWriter;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.type.DateTimes;
import dev.ordo.sql.type.Lsns;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Cursor;
import dev.ordo.storage.Snapshot;
import dev.ordo.storage.SnapshotExpiredException;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One run of START_REPLICATION: sends the {@link StreamLog} as pgoutput messages. It holds no snapshot while it waits. */
public final class ChangeSender {
    public static final long CONSUMER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(60);

    /** Polling spares the apply thread a wake-up, and puts several transactions in each packet. */
    private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private static final long KEEPALIVE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Bounds the time on one snapshot if the publications filter out most changes. */
    private static final long MAX_BATCH_BYTES = 4 << 20;

    private static final long MAX_UNAWAITED_OUTPUT_BYTES = 128 << 10;
    private static final long FIRST_NORMAL_XID = 3;

    /** A part's size is unknown before it is read, and it can hold an old and a new row of the largest size. */
    private static final long MAX_PART_BYTES = 8 << 20;

    /** A part is held as a block of the store, as bytes and as records. */
    private static final long PART_COPY_COUNT = 3;

    /** For this long, the sender waits for memory that other consumers and transactions hold. */
    private static final long MEMORY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

    /** Finding the start reads whole parts without a reservation, and after a failure all consumers start at once. */
    private static final Object SEEK_LOCK = new Object();

    /** Each encoder has its own copy of its table's enums. */
    private static final int MAX_CACHED_LABEL_COUNT = 20_000;

    private final SessionContext context;
    private final TransactionBlock block;
    private final ReplicationSlots slots;
    private final SlotLease lease;
    private final ReplicationCommand.StartReplication command;
    private final Map<Integer, RelationEncoder> encodersByOid = new HashMap<>();
    private final Set<Integer> describedOids = new HashSet<>();

    /** The current transaction's rewrites that are sent as updates or, as in PostgreSQL, not at all. */
    private final Map<Integer, StreamRecord.Rewrite> untruncatedRewritesByOid = new HashMap<>();

    /** Its other rewrites, whose deletions and temporary updates a truncation replaces. */
    private final Map<Integer, StreamRecord.Rewrite> truncatedRewritesByOid = new LinkedHashMap<>();

    /** The tables that the current transaction redefines, and those of them that it sends without their new primary key. */
    private final Set<Integer> redefinedTableOids = new HashSet<>();

    private final Set<Integer> rekeyedTableOids = new HashSet<>();

    /** The tables that the current transaction sends with their previous definitions. */
    private final Set<Integer> previousDefinitionOids = new HashSet<>();

    private ByteWriter message = new ByteWriter();

    /** The end of the last part that was read. */
    private long readPosition;

    /** The end of the last transaction that was read completely. */
    private long sentPosition;

    /** The position of the last record that was sent. A part is read again after a wait for memory. */
    private long recordPosition;

    /** Is empty between batches: the output buffer counts toward the session. */
    private final MemoryAccount memory;

    private long reservedBytes;

    /** When the sender last had the memory for a part or a whole batch. */
    private long progressNanos = System.nanoTime();

    private int cachedLabelCount;

    private boolean hasSentBegin;

    /** The position of the output when the sender last waited for the consumer to read it. */
    private long awaitedOutputPosition;

    /** When the site last held its lease. */
    private long currentNanos = System.nanoTime();

    /** The seqno of the last snapshot whose log was read to its end. */
    private long exhaustedSeqno;

    private long feedbackNanos = System.nanoTime();
    private long keepaliveNanos = feedbackNanos - KEEPALIVE_INTERVAL_NANOS;
    private boolean isEndRequested;

    public ChangeSender(
            SessionContext context,
            TransactionBlock block,
            ReplicationSlots slots,
            SlotLease lease,
            ReplicationCommand.StartReplication command) {
        this.context = context;
        this.block = block;
        this.slots = slots;
        this.lease = lease;
        this.command = command;
        this.memory = context.engine.openMemoryAccount();
        synchronized (SEEK_LOCK) {
            seekStartPosition();
        }
    }

    private void seekStartPosition() {
        try (Snapshot snapshot = slots.acquireSnapshot()) {
            checkCatalog(snapshot);
            long endPosition = StreamLog.readEndPosition(snapshot);
            if (command.position() > endPosition) {
                throw new SqlException(
                                SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                                "the start position %s is after the end of the change stream at %s"
                                        .formatted(Lsns.format(command.position()), Lsns.format(endPosition)))
                        .withHint("The consumer has changes that this cluster lacks. Start again from a new snapshot.");
            }
            long confirmedPosition = lease.readSlot(snapshot).confirmedPosition();
            if (command.position() > confirmedPosition && StreamLog.isInGap(snapshot, command.position())) {
                throw new SqlException(
                                SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                                "the start position %s is among the commits that the recovery from a lost majority gave up"
                                        .formatted(Lsns.format(command.position())))
                        .withHint("The consumer has changes that this cluster lacks. Start again from a new snapshot.");
            }
            readPosition = StreamLog.findTransactionStart(snapshot, Math.max(command.position(), confirmedPosition));
            sentPosition = readPosition;
        }
    }

    /** Handles the content of the consumer's CopyData. */
    public void handleFeedback(byte[] data) {
        feedbackNanos = System.nanoTime();
        if (data.length != 2 + 4 * Long.BYTES || data[0] != 'r') {
            throw new SqlException(SqlState.PROTOCOL_VIOLATION, "expected a standby status update");
        }
        long flushedPosition = new ByteReader(data, 1 + Long.BYTES, Long.BYTES).readLong();
        lease.confirmPosition(Math.min(flushedPosition, sentPosition));
        if (data[data.length - 1] != 0) {
            keepaliveNanos = feedbackNanos - KEEPALIVE_INTERVAL_NANOS;
        }
    }

    /** Handles the consumer's CopyDone. */
    public void requestEnd() {
        isEndRequested = true;
    }

    public boolean isEndRequested() {
        return isEndRequested;
    }

    /** Sends the next changes, if there are any. */
    public Suspension sendChanges(BlockingMode mode) {
        context.checkInterrupted();
        boolean isExhausted = context.engine.getAppliedSeqno() == exhaustedSeqno;
        boolean lacksMemory = false;
        if (!isExhausted) {
            if (mode == BlockingMode.NON_BLOCKING) {
                return Suspension.WORKER;
            }
            try {
                reserveMemory(MAX_PART_BYTES);
                isExhausted = sendBatch();
            } catch (SqlException e) {
                if (e.state() != SqlState.OUT_OF_MEMORY || System.nanoTime() - progressNanos > MEMORY_TIMEOUT_NANOS) {
                    throw e;
                }
                lacksMemory = true;
            } finally {
                memory.resize(0);
                reservedBytes = 0;
            }
        }
        if (!lacksMemory) {
            progressNanos = System.nanoTime();
        }
        sendKeepaliveIfDue();
        block.releaseOutput();
        if ((isExhausted || lacksMemory)
                && context.writer.getPosition() - awaitedOutputPosition < MAX_UNAWAITED_OUTPUT_BYTES) {
            return new Suspension.Completion(slots.createTimer(POLL_INTERVAL_NANOS));
        }
        awaitedOutputPosition = context.writer.getPosition();
        return Suspension.OUTPUT;
    }

    /** Returns whether it has reached the end of the log. */
    private boolean sendBatch() {
        try (Snapshot snapshot = slots.acquireSnapshot();
                Cursor parts = StreamLog.scanParts(snapshot, readPosition)) {
            checkCatalog(snapshot);
            lease.readSlot(snapshot);
            long batchEndPosition = readPosition + MAX_BATCH_BYTES;
            while (!context.writer.isFull() && readPosition < batchEndPosition) {
                if (!parts.next()) {
                    exhaustedSeqno = snapshot.getSeqno();
                    return true;
                }
                sendPart(StreamLog.Part.read(parts), snapshot);
            }
            return false;
        } catch (SnapshotExpiredException e) {
            throw new SqlException(
                    SqlState.SERIALIZATION_FAILURE,
                    "the stream's snapshot has been reclaimed; start the stream again",
                    e);
        } finally {
            message = new ByteWriter();
        }
    }

    /** Raises the reservation of the current batch to byteCount, or throws 53200. */
    private void reserveMemory(long byteCount) {
        if (byteCount > reservedBytes) {
            memory.resize(byteCount);
            reservedBytes = byteCount;
        }
    }

    private void checkCatalog(Snapshot snapshot) {
        Catalog catalog = slots.loadCatalog(snapshot);
        slots.checkPrivilege(catalog);
        command.publicationNames().forEach(name -> Publication.getByName(catalog, name));
    }

    private void sendPart(StreamLog.Part part, Snapshot snapshot) {
        long partBytes = PART_COPY_COUNT * part.records().remaining();
        reserveMemory(partBytes);
        while (part.records().hasRemaining()) {
            long position = part.getRecordPosition();
            StreamRecord streamRecord = StreamRecord.decode(part.records());
            if (position <= recordPosition) {
                continue;
            }
            switch (streamRecord) {
                case StreamRecord.Redefinition(int tableOid) -> {
                    forgetDefinition(tableOid);
                    redefinedTableOids.add(tableOid);
                }
                case StreamRecord.PreviousDefinition(int tableOid) -> previousDefinitionOids.add(tableOid);
                case StreamRecord.Rewrite rewrite -> {
                    if ((rewrite.keepsKeys() && !rewrite.isTruncatable())
                            || !getEncoder(rewrite.tableOid(), part.transactionStart(), snapshot)
                                    .isFullyPublished()) {
                        untruncatedRewritesByOid.put(rewrite.tableOid(), rewrite);
                    } else {
                        truncatedRewritesByOid.put(rewrite.tableOid(), rewrite);
                    }
                }
                case StreamRecord.OldRowDeletion deletion ->
                    sendChange(deletion.toRowChange(), position, part, partBytes, snapshot);
                case StreamRecord.RewriteEnd(int tableOid) -> untruncatedRewritesByOid.remove(tableOid);
                case StreamRecord.RowChange change
                when change.operation() != Publication.Operation.INSERT -> {
                    if (!truncatedRewritesByOid.containsKey(change.tableOid())) {
                        sendChange(change, position, part, partBytes, snapshot);
                    }
                }
                case StreamRecord.RowChange change -> {
                    StreamRecord.Rewrite rewrite = untruncatedRewritesByOid.get(change.tableOid());
                    if (rewrite == null || rewrite.keepsKeys()) {
                        sendChange(rewrite == null ? change : change.toUpdate(), position, part, partBytes, snapshot);
                    }
                }
                case StreamRecord.Truncation(List<Integer> tableOids) -> {
                    List<Integer> publishedOids = selectTruncatedTables(tableOids, part, snapshot).stream()
                            .filter(oid -> prepareTable(oid, Publication.Operation.TRUNCATE, part, snapshot) != null)
                            .toList();
                    if (!publishedOids.isEmpty()) {
                        beginMessage(position)
                                .writeByte('T')
                                .writeInt(publishedOids.size())
                                .writeByte(0);
                        publishedOids.forEach(message::writeInt);
                        context.writer.writeCopyData(message);
                    }
                }
            }
            recordPosition = position;
        }
        progressNanos = System.nanoTime();
        readPosition = part.endPosition();
        if (part.isLast()) {
            if (hasSentBegin) {
                beginMessage(readPosition).writeByte('C').writeByte(0).writeLong(readPosition - 1);
                context.writer.writeCopyData(message.writeLong(readPosition).writeLong(part.timestamp()));
            }
            hasSentBegin = false;
            untruncatedRewritesByOid.clear();
            truncatedRewritesByOid.clear();
            rekeyedTableOids.forEach(this::forgetDefinition);
            rekeyedTableOids.clear();
            previousDefinitionOids.forEach(this::forgetDefinition);
            previousDefinitionOids.clear();
            redefinedTableOids.clear();
            sentPosition = readPosition;
        }
    }

    /** Returns tableOids without the empty tables and the untruncated rewrites, except those that refer to a returned table. */
    private List<Integer> selectTruncatedTables(List<Integer> tableOids, StreamLog.Part part, Snapshot snapshot) {
        if (untruncatedRewritesByOid.isEmpty() && truncatedRewritesByOid.isEmpty()) {
            return tableOids;
        }
        int replacedCount = Iterables.concat(untruncatedRewritesByOid.values(), truncatedRewritesByOid.values())
                .iterator()
                .next()
                .replacedTableCount();
        Multimap<Integer, Integer> oidsByReferencedOid = ArrayListMultimap.create();
        Set<Integer> partlyPublishedOids = new HashSet<>();
        for (int oid : tableOids) {
            RelationEncoder encoder = getEncoder(oid, part.transactionStart(), snapshot);
            if (encoder.isPublished(Publication.Operation.TRUNCATE)) {
                readFinalTable(oid, part.transactionStart(), snapshot)
                        .table()
                        .foreignKeys()
                        .forEach(key -> oidsByReferencedOid.put(key.referencedTableOid(), oid));
                if (!encoder.isFullyPublished()) {
                    partlyPublishedOids.add(oid);
                }
            }
        }
        // Only a TRUNCATE statement may empty a partly published table, so updates are preferred for those that it
        // refers to.
        if (!Collections.disjoint(oidsByReferencedOid.values(), partlyPublishedOids)) {
            untruncatedRewritesByOid.putAll(Maps.filterValues(truncatedRewritesByOid, StreamRecord.Rewrite::keepsKeys));
            truncatedRewritesByOid.keySet().removeAll(untruncatedRewritesByOid.keySet());
        } else if (untruncatedRewritesByOid.isEmpty()) {
            return tableOids;
        }
        Set<Integer> selectedOids = new LinkedHashSet<>(tableOids.subList(0, replacedCount));
        selectedOids.removeAll(untruncatedRewritesByOid.keySet());
        selectedOids.removeAll(truncatedRewritesByOid.keySet());
        addReferencingOids(selectedOids, oidsByReferencedOid);
        selectedOids.addAll(truncatedRewritesByOid.keySet());
        addReferencingOids(
                selectedOids, Multimaps.filterValues(oidsByReferencedOid, oid -> !partlyPublishedOids.contains(oid)));
        for (int oid : selectedOids) {
            StreamRecord.Rewrite rewrite = untruncatedRewritesByOid.remove(oid);
            if (rewrite != null) {
                truncatedRewritesByOid.put(oid, rewrite);
            }
        }
        return List.copyOf(selectedOids);
    }

    /** Adds to oids the tables that refer to them, also indirectly. */
    private static void addReferencingOids(Set<Integer> oids, Multimap<Integer, Integer> oidsByReferencedOid) {
        ArrayDeque<Integer> pendingOids = new ArrayDeque<>(oids);
        while (!pendingOids.isEmpty()) {
            for (int oid : oidsByReferencedOid.get(pendingOids.remove())) {
                if (oids.add(oid)) {
                    pendingOids.add(oid);
                }
            }
        }
    }

    private void sendChange(
            StreamRecord.RowChange change, long position, StreamLog.Part part, long partBytes, Snapshot snapshot) {
        RelationEncoder encoder = prepareTable(change.tableOid(), change.operation(), part, snapshot);
        if (encoder != null) {
            encoder.encodeChange(change, beginMessage(position), byteCount -> reserveMemory(partBytes + byteCount));
            context.writer.writeCopyData(message);
        }
    }

    /** Returns null unless the consumer gets operation on the table. Otherwise it sends what must precede that. */
    private @Nullable RelationEncoder prepareTable(
            int tableOid, Publication.Operation operation, StreamLog.Part part, Snapshot snapshot) {
        RelationEncoder encoder = getEncoder(tableOid, part.transactionStart(), snapshot);
        if (!encoder.isPublished(operation)) {
            return null;
        }
        if (!hasSentBegin) {
            hasSentBegin = true;
            long commitPosition = StreamLog.findTransactionEnd(snapshot, part) - 1;
            int xid = (int) (FIRST_NORMAL_XID + commitPosition % ((1L << Integer.SIZE) - FIRST_NORMAL_XID));
            beginMessage(part.transactionStart() + 1).writeByte('B').writeLong(commitPosition);
            context.writer.writeCopyData(message.writeLong(part.timestamp()).writeInt(xid));
        }
        if (describedOids.add(tableOid)) {
            encoder.encodeDefinition()
                    .forEach(definition ->
                            context.writer.writeCopyData(beginMessage(0).writeBytes(definition.toByteArray())));
        }
        return encoder;
    }

    private void forgetDefinition(int tableOid) {
        encodersByOid.remove(tableOid);
        describedOids.remove(tableOid);
    }

    private PublishedTable readFinalTable(int tableOid, long transactionStart, Snapshot snapshot) {
        return StreamLog.readTable(
                snapshot,
                tableOid,
                previousDefinitionOids.contains(tableOid) ? transactionStart + 1 : transactionStart);
    }

    private RelationEncoder getEncoder(int tableOid, long transactionStart, Snapshot snapshot) {
        RelationEncoder encoder = encodersByOid.get(tableOid);
        if (encoder == null) {
            if (cachedLabelCount > MAX_CACHED_LABEL_COUNT) {
                encodersByOid.clear();
                cachedLabelCount = 0;
            }
            PublishedTable published = readFinalTable(tableOid, transactionStart, snapshot);
            if (previousDefinitionOids.contains(tableOid)) {
                PublishedTable previous = StreamLog.readTable(snapshot, tableOid, transactionStart);
                published = new PublishedTable(
                        previous.schemaName(), previous.table(), published.memberships(), previous.enums());
            } else if (redefinedTableOids.contains(tableOid)
                    && StreamLog.mayHaveAddedKey(snapshot, published.table(), transactionStart)) {
                rekeyedTableOids.add(tableOid);
            }
            encoder = new RelationEncoder(
                    published,
                    PublicationHistory.resolveNames(
                            snapshot, slots.loadCatalog(snapshot), command.publicationNames(), transactionStart),
                    command.isBinary(),
                    rekeyedTableOids.contains(tableOid),
                    block.valueContext);
            encodersByOid.put(tableOid, encoder);
            cachedLabelCount += encoder.countEnumLabels();
        }
        return encoder;
    }

    /** Starts an XLogData. */
    private ByteWriter beginMessage(long position) {
        message.truncate(0);
        return message.writeByte('w')
                .writeLong(position)
                .writeLong(position)
                .writeLong(DateTimes.fromInstant(Instant.now()));
    }

    /** Also ends the stream of a silent consumer, and that of a cut-off site, so that its consumer moves to another. */
    private void sendKeepaliveIfDue() {
        long nowNanos = System.nanoTime();
        if (context.engine.isCurrent()) {
            currentNanos = nowNanos;
        } else if (nowNanos - currentNanos > TimeUnit.MILLISECONDS.toNanos(SlotTable.LEASE_MILLIS)) {
            throw Futures.createUnreachableError();
        }
        if (nowNanos - feedbackNanos > CONSUMER_TIMEOUT_NANOS) {
            throw new SqlException(
                    SqlState.CONNECTION_FAILURE,
                    "the consumer has sent no status for timeoutSeconds="
                            + TimeUnit.NANOSECONDS.toSeconds(CONSUMER_TIMEOUT_NANOS));
        }
        if (nowNanos - keepaliveNanos >= KEEPALIVE_INTERVAL_NANOS) {
            keepaliveNanos = nowNanos;
            context.writer.writeCopyData(new ByteWriter()
                    .writeByte('k')
                    .writeLong(sentPosition)
                    .writeLong(DateTimes.fromInstant(Instant.now()))
                    .writeBoolean(nowNanos - feedbackNanos > CONSUMER_TIMEOUT_NANOS / 2));
        }
    }
}
