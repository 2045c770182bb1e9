package dev.ordo.changestream.pgoutput;

import dev.ordo.changestream.log.SlotTable;
import dev.ordo.changestream.log.StreamLog;
import dev.ordo.changestream.slot.ReplicationSlots;
import dev.ordo.changestream.slot.SlotLease;
import dev.ordo.coordinator.commit.Futures;
import dev.ordo.memory.MemoryAccount;
import dev.ordo.session.block.TransactionBlock;
import dev.ordo.session.context.SessionContext;
import dev.ordo.session.output.Suspension;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.Publication;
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
import java.util.concurrent.TimeUnit;

/** One run of START_REPLICATION: sends the {@link StreamLog} as pgoutput messages. It holds no snapshot while it waits. */
public final class ChangeSender {
    public static final long CONSUMER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(60);

    /** Polling spares the apply thread a wake-up, and puts several transactions in each packet. */
    private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private static final long KEEPALIVE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Bounds the time on one snapshot if the publications filter out most changes. */
    private static final long MAX_BATCH_BYTES = 4 << 20;

    private static final long MAX_UNAWAITED_OUTPUT_BYTES = 128 << 10;

    /** A part's size is unknown before it is read, and it can hold an old and a new row of the largest size. */
    private static final long MAX_PART_BYTES = 8 << 20;

    /** A part is held as a block of the store, as bytes and as records. */
    private static final long PART_COPY_COUNT = 3;

    /** For this long, the sender waits for memory that other consumers and transactions hold. */
    private static final long MEMORY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

    /** Finding the start reads whole parts without a reservation, and after a failure all consumers start at once. */
    private static final Object SEEK_LOCK = new Object();

    private final SessionContext context;
    private final TransactionBlock block;
    private final ReplicationSlots slots;
    private final SlotLease lease;
    private final ReplicationCommand.StartReplication command;
    private final TransactionEncoder encoder;

    /** The end of the last part that was read. */
    private long readPosition;

    /** The end of the last transaction that was read completely. */
    private long sentPosition;

    /** Is empty between batches: the output buffer counts toward the session. */
    private final MemoryAccount memory;

    private long reservedBytes;

    /** When the sender last had the memory for a part or a whole batch. */
    private long progressNanos = System.nanoTime();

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
        this.encoder = new TransactionEncoder(command, block.valueContext, context.writer::writeCopyData);
        this.memory = context.engine.openMemoryAccount();
        synchronized (SEEK_LOCK) {
            seekStartPosition();
        }
    }

    private void seekStartPosition() {
        try (Snapshot snapshot = slots.acquireSnapshot()) {
            loadCheckedCatalog(snapshot);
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
        block.output.releaseOutput();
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
            Catalog catalog = loadCheckedCatalog(snapshot);
            SlotTable.Slot slot = lease.readSlot(snapshot);
            long batchEndPosition = readPosition + MAX_BATCH_BYTES;
            while (!context.writer.isFull() && readPosition < batchEndPosition) {
                if (!parts.next()) {
                    exhaustedSeqno = snapshot.getSeqno();
                    return true;
                }
                StreamLog.Part part = StreamLog.Part.read(parts);
                long partBytes = PART_COPY_COUNT * part.records().remaining();
                reserveMemory(partBytes);
                encoder.encodePart(
                        part,
                        new RelationCache.Source(snapshot, catalog, part.transactionStart()),
                        slot,
                        byteCount -> reserveMemory(partBytes + byteCount));
                progressNanos = System.nanoTime();
                readPosition = part.endPosition();
                if (part.isLast()) {
                    sentPosition = readPosition;
                }
            }
            return false;
        } catch (SnapshotExpiredException e) {
            throw new SqlException(
                    SqlState.SERIALIZATION_FAILURE,
                    "the stream's snapshot has been reclaimed; start the stream again",
                    e);
        } finally {
            encoder.releaseBuffer();
        }
    }

    /** Raises the reservation of the current batch to byteCount, or throws 53200. */
    private void reserveMemory(long byteCount) {
        if (byteCount > reservedBytes) {
            memory.resize(byteCount);
            reservedBytes = byteCount;
        }
    }

    /** Throws unless the role may use slots, and the publications exist. */
    private Catalog loadCheckedCatalog(Snapshot snapshot) {
        Catalog catalog = slots.loadCatalog(snapshot);
        slots.checkPrivilege(catalog);
        command.publicationNames().forEach(name -> Publication.getByName(catalog, name));
        return catalog;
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
