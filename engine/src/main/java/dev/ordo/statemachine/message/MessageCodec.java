package dev.ordo.statemachine.message;

import dev.ordo.sql.catalog.IdAllocator;
import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.codec.ByteWriter;
import dev.ordo.statemachine.version.FormatVersions;
import dev.ordo.storage.platform.Lz4;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * The format of payloads. A payload is a version byte, the 8-byte batch id, the varint size of the messages, and the
 * messages, as one LZ4 block if that is smaller than their size. A message is a type byte and its fields. In version 2,
 * a second size follows the first, and the messages have passed {@link HexPacking}.
 */
public final class MessageCodec {
    /** A decoded payload. The origin matches it to its submission by the id. */
    public record Batch(long id, List<Message> messages) {}

    private static final int FORMAT_VERSION = 1;
    private static final int PACKED_FORMAT_VERSION = 2;
    private static final int MAX_HEADER_BYTES = 14;
    private static final int MIN_COMPRESSED_BYTES = 192;

    private static final int COMMIT = 1;
    private static final int CHUNK = 2;
    private static final int DISCARD_CHUNKS = 3;
    private static final int LEASE = 4;
    private static final int BARRIER = 5;
    private static final int ATTACH = 6;
    private static final int DETACH = 7;
    private static final int RESOLVE_REQUEST = 8;
    private static final int RESERVE_SEQUENCE = 9;
    private static final int DEFINE = 10;
    private static final int SET_REPLAY = 11;
    private static final int SET_REQUEST_RETENTION = 12;
    private static final int CHANGE_LOCK = 13;
    private static final int COMMAND = 14;
    private static final int REQUEST_TURN = 15;
    private static final int REQUEST_PROGRESS = 16;
    private static final int RELEASE_TURN = 65;
    private static final int ACQUIRE_LOCK = 24;
    private static final int RELEASE_LOCKS = 25;
    private static final int WATCH_TABLE = 32;
    private static final int SET_REPLICA_MEMBERSHIP = 40;
    private static final int END_REPLICA_RUN = 41;
    private static final int CHANGE_SLOT = 42;
    private static final int SET_STREAM_RETENTION = 43;

    private static final int HAS_REQUEST_KEY = 1;
    private static final int HAS_GUARDS = 2;
    private static final int HAS_INDEX_BUILDS = 4;
    private static final int HAS_SECTIONS = 8;
    private static final int HAS_PREDICATE_READS = 64;

    private static final int DECLARE_HEAP = 50;
    private static final int FINALIZE_UPGRADE = 51;

    // From cluster version 4.
    private static final int SKIP_SEQUENCE_VALUES = 60;
    private static final int RECALL_SEQUENCE_VALUES = 61;
    private static final int RETURN_SEQUENCE_VALUES = 62;
    // From cluster version 5.
    private static final int BAR_GENERATED_REQUEST = 80;
    private static final int IDENTIFIED_CHANGE = 81;
    private static final int RESERVE_CATALOG_IDS = 115;
    private static final int UPDATE_BUILD = 116;
    private static final int REPORT_BUILD = 117;

    // From cluster version 6.
    private static final int SEAL_BUILD = 118;
    private static final int REPORT_SEAL = 119;
    private static final int DEFER_SEQUENCE_SKIP = 63;
    private static final int CANCEL_DEFERRED_SKIPS = 64;

    private static final int ACQUIRE_ROW_LOCKS = 70;
    private static final int ACQUIRE_NEXT_LOCK = 71;

    private static final int NEEDS_ROW_IDS = 1;
    private static final int IS_STARTING = 2;
    private static final int HAS_UPTIME = 4;
    private static final int HAS_UNLOGGED_COUNT = 8;

    private MessageCodec() {}

    /** Returns the payload for the concatenated results of {@link #encodeMessage} in messages. */
    public static byte[] encodeBatch(long batchId, ByteWriter messages) {
        return appendMessages(
                new ByteWriter(MAX_HEADER_BYTES + messages.size())
                        .writeByte(FORMAT_VERSION)
                        .writeLong(batchId),
                messages);
    }

    /** As {@link #encodeBatch}, but uses version 2 where that applies. */
    public static byte[] encodePackedBatch(long batchId, ByteWriter messages) {
        ByteWriter packed = HexPacking.packRuns(messages);
        return packed == null
                ? encodeBatch(batchId, messages)
                : appendMessages(
                        new ByteWriter(messages.size())
                                .writeByte(PACKED_FORMAT_VERSION)
                                .writeLong(batchId)
                                .writeVarInt(messages.size()),
                        packed);
    }

    private static byte[] appendMessages(ByteWriter out, ByteWriter messages) {
        int size = messages.size();
        out.writeVarInt(size);
        if (size >= MIN_COMPRESSED_BYTES) {
            byte[] compressed = new byte[size - 1];
            int compressedSize = Lz4.compressBlock(messages.array(), size, compressed);
            if (compressedSize > 0) {
                return out.writeBytes(compressed, 0, compressedSize).toByteArray();
            }
        }
        return out.writeBytes(messages.array(), 0, size).toByteArray();
    }

    /** Decodes a payload. It throws if the payload comes from a newer version, which must halt the site. */
    public static Batch decodeBatch(byte[] payload) {
        ByteReader in = new ByteReader(payload);
        int version = in.readByte();
        boolean isPacked = version == PACKED_FORMAT_VERSION;
        FormatVersions.checkVersion("payload", version, isPacked ? PACKED_FORMAT_VERSION : FORMAT_VERSION);
        long batchId = in.readLong();
        if (isPacked) {
            in.readVarInt();
        }
        int size = in.readVarInt();
        if (in.remaining() < size) {
            in = new ByteReader(Lz4.decompressBlock(payload, in.position(), size));
        }
        if (isPacked) {
            in = new ByteReader(HexPacking.unpackRuns(in));
        }
        List<Message> messages = new ArrayList<>();
        while (in.hasRemaining()) {
            messages.add(decodeMessage(in));
        }
        return new Batch(batchId, messages);
    }

    /** Returns the size of the messages in the payload that starts at offset in data. */
    public static int readUncompressedBytes(byte[] data, int offset) {
        return new ByteReader(Arrays.copyOfRange(data, offset + 1 + Long.BYTES, offset + MAX_HEADER_BYTES))
                .readVarInt();
    }

    public static ByteWriter encodeMessage(Message message) {
        ByteWriter out = new ByteWriter(message instanceof Message.Commit ? 768 : 48);
        return switch (message) {
            case Message.Commit commit -> encodeCommit(commit, out.writeByte(COMMIT));
            case Message.Chunk chunk ->
                out.writeByte(CHUNK)
                        .writeLong(chunk.groupId())
                        .writeVarInt(chunk.index())
                        .writeSizedBytes(chunk.step());
            case Message.DiscardChunks discard -> out.writeByte(DISCARD_CHUNKS).writeLong(discard.groupId());
            case Message.Lease lease -> encodeLease(lease, out.writeByte(LEASE));
            case Message.RequestTurn request -> out.writeByte(REQUEST_TURN).writeSizedBytes(request.key());
            case Message.ReleaseTurn release -> out.writeByte(RELEASE_TURN).writeSizedBytes(release.key());
            case Message.RequestProgress _ -> out.writeByte(REQUEST_PROGRESS);
            case Message.ReserveCatalogIds reserve ->
                out.writeByte(RESERVE_CATALOG_IDS)
                        .writeString(reserve.kind().name())
                        .writeVarInt(reserve.idCount());
            case Message.UpdateBuild seal
            when seal.round() > 0 ->
                out.writeByte(SEAL_BUILD)
                        .writeLong(seal.buildId())
                        .writeVarInt(seal.round())
                        .writeVarInt(seal.workPerByte());
            case Message.ReportBuild report
            when report.round() > 0 ->
                out.writeByte(REPORT_SEAL)
                        .writeLong(report.buildId())
                        .writeString(report.failure())
                        .writeVarInt(report.round())
                        .writeVarInt(report.workPerByte());
            case Message.UpdateBuild update ->
                out.writeByte(UPDATE_BUILD)
                        .writeLong(update.buildId())
                        .writeString(update.phase().name())
                        .writeVarInt(update.chunkIndex())
                        .writeSizedBytes(update.chunk());
            case Message.ReportBuild report ->
                out.writeByte(REPORT_BUILD)
                        .writeLong(report.buildId())
                        .writeString(report.phase().name())
                        .writeString(report.failure());
            case Message.WatchTable watch -> out.writeByte(WATCH_TABLE).writeVarInt(watch.storageId());
            case Message.FinalizeUpgrade upgrade ->
                out.writeByte(FINALIZE_UPGRADE).writeVarInt(upgrade.clusterVersion());
            case Message.DeclareHeap heap -> out.writeByte(DECLARE_HEAP).writeVarLong(heap.heapBytes());
            case Message.Barrier _ -> out.writeByte(BARRIER);
            case Message.Attach attach -> out.writeByte(ATTACH).writeString(attach.clientIdentity());
            case Message.Detach detach ->
                out.writeByte(DETACH).writeString(detach.clientIdentity()).writeVarLong(detach.attachSeqno());
            case Message.ResolveRequest resolve ->
                out.writeByte(RESOLVE_REQUEST).writeSizedBytes(resolve.requestKey());
            case Message.BarGeneratedRequest bar ->
                out.writeByte(BAR_GENERATED_REQUEST).writeString(bar.id().toString());
            case Message.IdentifiedChange identified ->
                out.writeByte(IDENTIFIED_CHANGE)
                        .writeLong(identified.timestamp())
                        .writeVarLong(identified.snapshotSeqno())
                        .writeBytes(encodeMessage(identified.change()).toByteArray());
            case Message.ReserveSequence reserve ->
                out.writeByte(RESERVE_SEQUENCE)
                        .writeVarInt(reserve.sequenceOid())
                        .writeVarInt(reserve.generation())
                        .writeVarInt(reserve.valueCount());
            case Message.Define define ->
                out.writeByte(DEFINE).writeSizedBytes(define.definition().getEncoding());
            case Message.SkipSequenceValues skip -> encodeSkip(skip, out.writeByte(SKIP_SEQUENCE_VALUES));
            case Message.DeferSequenceSkip deferred ->
                encodeSkip(
                        deferred.skip(),
                        out.writeByte(DEFER_SEQUENCE_SKIP)
                                .writeLong(deferred.ticket())
                                .writeBoolean(deferred.isFirst()));
            case Message.CancelDeferredSkips cancel ->
                out.writeByte(CANCEL_DEFERRED_SKIPS).writeLong(cancel.ticket());
            case Message.RecallSequenceValues recall ->
                out.writeByte(RECALL_SEQUENCE_VALUES).writeVarInt(recall.sequenceOid());
            case Message.ReturnSequenceValues unused ->
                out.writeByte(RETURN_SEQUENCE_VALUES)
                        .writeVarInt(unused.sequenceOid())
                        .writeVarInt(unused.generation())
                        .writeLong(unused.firstValue())
                        .writeLong(unused.lastValue());
            case Message.SetReplay setting -> out.writeByte(SET_REPLAY).writeBoolean(setting.isEnabled());
            case Message.SetRequestRetention setting ->
                out.writeByte(SET_REQUEST_RETENTION).writeVarLong(setting.seconds());
            case Message.AcquireLock request -> encodeLockRequest(request, out.writeByte(ACQUIRE_LOCK));
            case Message.AcquireNextLock next ->
                encodeLockRequest(
                        next.request(), out.writeByte(ACQUIRE_NEXT_LOCK).writeLong(next.precedingTicket()));
            case Message.AcquireRowLocks rows ->
                rows.request()
                        .encode(CommitGuards.encodeTickets(
                                rows.replacedTickets(),
                                out.writeByte(ACQUIRE_ROW_LOCKS)
                                        .writeLong(rows.ticket())
                                        .writeLong(rows.sessionId())));
            case Message.ReleaseLocks release ->
                CommitGuards.encodeTickets(release.tickets(), out.writeByte(RELEASE_LOCKS));
            case Message.ChangeLock lock ->
                out.writeByte(CHANGE_LOCK)
                        .writeLong(lock.lockId())
                        .writeLong(lock.ownerId())
                        .writeBoolean(lock.isAcquire());
            case Message.SetReplicaMembership change ->
                out.writeByte(SET_REPLICA_MEMBERSHIP)
                        .writeByte(change.replicaId())
                        .writeBoolean(change.isMember());
            case Message.EndReplicaRun end ->
                out.writeByte(END_REPLICA_RUN).writeByte(end.replicaId()).writeVarLong(end.lastSeqno());
            case Message.ChangeSlot change ->
                out.writeByte(CHANGE_SLOT)
                        .writeString(change.action().name())
                        .writeString(change.slotName())
                        .writeLong(change.ownerToken())
                        .writeVarLong(change.position());
            case Message.SetStreamRetention setting ->
                out.writeByte(SET_STREAM_RETENTION).writeVarLong(setting.byteCount());
            case Message.Command command -> out.writeByte(COMMAND).writeSizedBytes(command.command());
        };
    }

    private static Message decodeMessage(ByteReader in) {
        int type = in.readByte();
        return switch (type) {
            case COMMIT -> decodeCommit(in);
            case CHUNK -> new Message.Chunk(in.readLong(), in.readVarInt(), in.readSizedBytes());
            case DISCARD_CHUNKS -> new Message.DiscardChunks(in.readLong());
            case LEASE -> decodeLease(in);
            case REQUEST_TURN -> new Message.RequestTurn(in.readSizedBytes());
            case RELEASE_TURN -> new Message.ReleaseTurn(in.readSizedBytes());
            case REQUEST_PROGRESS -> new Message.RequestProgress();
            case RESERVE_CATALOG_IDS ->
                new Message.ReserveCatalogIds(IdAllocator.Kind.valueOf(in.readString()), in.readVarInt());
            case UPDATE_BUILD ->
                new Message.UpdateBuild(
                        in.readLong(), BuildPhase.valueOf(in.readString()), in.readVarInt(), in.readSizedBytes());
            case SEAL_BUILD ->
                new Message.UpdateBuild(
                        in.readLong(), BuildPhase.SEALING, 0, new byte[0], in.readVarInt(), in.readVarInt());
            case REPORT_SEAL ->
                new Message.ReportBuild(
                        in.readLong(), BuildPhase.SEALING, in.readString(), in.readVarInt(), in.readVarInt());
            case REPORT_BUILD ->
                new Message.ReportBuild(in.readLong(), BuildPhase.valueOf(in.readString()), in.readString());
            case WATCH_TABLE -> new Message.WatchTable(in.readVarInt());
            case FINALIZE_UPGRADE -> new Message.FinalizeUpgrade(in.readVarInt());
            case DECLARE_HEAP -> new Message.DeclareHeap(in.readVarLong());
            case BARRIER -> new Message.Barrier();
            case ATTACH -> new Message.Attach(in.readString());
            case DETACH -> new Message.Detach(in.readString(), in.readVarLong());
            case RESOLVE_REQUEST -> new Message.ResolveRequest(in.readSizedBytes());
            case BAR_GENERATED_REQUEST -> new Message.BarGeneratedRequest(GeneratedRequestId.parse(in.readString()));
            case IDENTIFIED_CHANGE -> new Message.IdentifiedChange(in.readLong(), in.readVarLong(), decodeMessage(in));
            case RESERVE_SEQUENCE -> new Message.ReserveSequence(in.readVarInt(), in.readVarInt(), in.readVarInt());
            case SKIP_SEQUENCE_VALUES -> decodeSkip(in);
            case DEFER_SEQUENCE_SKIP -> new Message.DeferSequenceSkip(in.readLong(), in.readBoolean(), decodeSkip(in));
            case CANCEL_DEFERRED_SKIPS -> new Message.CancelDeferredSkips(in.readLong());
            case RECALL_SEQUENCE_VALUES -> new Message.RecallSequenceValues(in.readVarInt());
            case RETURN_SEQUENCE_VALUES ->
                new Message.ReturnSequenceValues(in.readVarInt(), in.readVarInt(), in.readLong(), in.readLong());
            case DEFINE -> new Message.Define(new StatementDefinition(in.readSizedBytes()));
            case SET_REPLAY -> new Message.SetReplay(in.readBoolean());
            case SET_REQUEST_RETENTION -> new Message.SetRequestRetention(in.readVarLong());
            case ACQUIRE_LOCK -> decodeLockRequest(in);
            case ACQUIRE_NEXT_LOCK -> new Message.AcquireNextLock(in.readLong(), decodeLockRequest(in));
            case ACQUIRE_ROW_LOCKS ->
                new Message.AcquireRowLocks(
                        in.readLong(), in.readLong(), CommitGuards.decodeTickets(in), RowLockRequest.decode(in));
            case RELEASE_LOCKS -> new Message.ReleaseLocks(CommitGuards.decodeTickets(in));
            case CHANGE_LOCK -> new Message.ChangeLock(in.readLong(), in.readLong(), in.readBoolean());
            case SET_REPLICA_MEMBERSHIP -> new Message.SetReplicaMembership(in.readByte(), in.readBoolean());
            case END_REPLICA_RUN -> new Message.EndReplicaRun(in.readByte(), in.readVarLong());
            case CHANGE_SLOT ->
                new Message.ChangeSlot(
                        SlotAction.valueOf(in.readString()), in.readString(), in.readLong(), in.readVarLong());
            case SET_STREAM_RETENTION -> new Message.SetStreamRetention(in.readVarLong());
            case COMMAND -> new Message.Command(in.readSizedBytes());
            default -> throw new IllegalStateException("unknown message: type=" + type + "; upgrade this site");
        };
    }

    public static ByteWriter encodeSkip(Message.SkipSequenceValues skip, ByteWriter out) {
        return out.writeVarInt(skip.sequenceOid())
                .writeVarInt(skip.generation())
                .writeLong(skip.lastValue());
    }

    public static Message.SkipSequenceValues decodeSkip(ByteReader in) {
        return new Message.SkipSequenceValues(in.readVarInt(), in.readVarInt(), in.readLong());
    }

    private static ByteWriter encodeLease(Message.Lease lease, ByteWriter out) {
        boolean hasUptime = lease.uptimeMicros() != 0;
        out.writeVarLong(lease.wallClockMillis()).writeVarInt(lease.supportedVersion());
        out.writeVarLong(lease.digestSeqno()).writeLong(lease.digest());
        out.writeByte((lease.needsRowIds() ? NEEDS_ROW_IDS : 0)
                | (lease.isStarting() ? IS_STARTING : 0)
                | (hasUptime ? HAS_UPTIME : 0)
                | (lease.unloggedCount() != 0 ? HAS_UNLOGGED_COUNT : 0));
        if (hasUptime) {
            out.writeVarLong(lease.uptimeMicros());
        }
        return lease.unloggedCount() != 0 ? out.writeVarLong(lease.unloggedCount()) : out;
    }

    private static Message.Lease decodeLease(ByteReader in) {
        long wallClockMillis = in.readVarLong();
        int supportedVersion = in.readVarInt();
        long digestSeqno = in.readVarLong();
        long digest = in.readLong();
        int flags = in.readByte();
        return new Message.Lease(
                wallClockMillis,
                supportedVersion,
                digestSeqno,
                digest,
                (flags & NEEDS_ROW_IDS) != 0,
                (flags & IS_STARTING) != 0,
                (flags & HAS_UPTIME) != 0 ? in.readVarLong() : 0,
                (flags & HAS_UNLOGGED_COUNT) != 0 ? in.readVarLong() : 0);
    }

    private static ByteWriter encodeCommit(Message.Commit commit, ByteWriter out) {
        out.writeVarLong(commit.snapshotSeqno()).writeSignedVarLong(commit.timestamp());
        byte[] requestKey = commit.requestKey();
        out.writeByte((requestKey != null ? HAS_REQUEST_KEY : 0)
                | (commit.guards().isEmpty() ? 0 : HAS_GUARDS)
                | (commit.indexBuilds().isEmpty() ? 0 : HAS_INDEX_BUILDS)
                | (commit.sections().isEmpty() ? 0 : HAS_SECTIONS)
                | (commit.predicateReads().isEmpty() ? 0 : HAS_PREDICATE_READS));
        if (requestKey != null) {
            out.writeSizedBytes(requestKey);
        }
        if (!commit.guards().isEmpty()) {
            commit.guards().encode(out);
        }
        if (!commit.indexBuilds().isEmpty()) {
            out.writeVarInt(commit.indexBuilds().size());
            commit.indexBuilds().forEach(build -> build.encode(out));
        }
        if (!commit.predicateReads().isEmpty()) {
            out.writeVarInt(commit.predicateReads().size());
            commit.predicateReads().forEach(read -> read.encode(out));
        }
        if (!commit.sections().isEmpty()) {
            commit.sections().encode(out);
        }
        out.writeVarInt(commit.chunkCount());
        if (commit.chunkCount() > 0) {
            out.writeLong(commit.chunkGroupId());
        }
        out.writeVarInt(commit.steps().size());
        for (Step step : commit.steps()) {
            step.encode(out);
        }
        return out;
    }

    private static Message.Commit decodeCommit(ByteReader in) {
        long snapshotSeqno = in.readVarLong();
        long timestamp = in.readSignedVarLong();
        int flags = in.readByte();
        byte[] requestKey = (flags & HAS_REQUEST_KEY) != 0 ? in.readSizedBytes() : null;
        CommitGuards guards = (flags & HAS_GUARDS) != 0 ? CommitGuards.decode(in) : CommitGuards.NONE;
        List<IndexBuild> indexBuilds = (flags & HAS_INDEX_BUILDS) == 0
                ? List.of()
                : Stream.generate(() -> IndexBuild.decode(in))
                        .limit(in.readVarInt())
                        .toList();
        List<PredicateRead> predicateReads = (flags & HAS_PREDICATE_READS) == 0
                ? List.of()
                : Stream.generate(() -> PredicateRead.decode(in))
                        .limit(in.readVarInt())
                        .toList();
        CommitSections sections = (flags & HAS_SECTIONS) == 0 ? CommitSections.NONE : CommitSections.decode(in);
        int chunkCount = in.readVarInt();
        long chunkGroupId = chunkCount > 0 ? in.readLong() : 0;
        Step[] steps = new Step[in.readVarInt()];
        for (int i = 0; i < steps.length; i++) {
            steps[i] = Step.decode(in);
        }
        return new Message.Commit(
                snapshotSeqno,
                timestamp,
                requestKey,
                Arrays.asList(steps),
                chunkGroupId,
                chunkCount,
                guards,
                indexBuilds,
                predicateReads,
                sections);
    }

    private static ByteWriter encodeLockRequest(Message.AcquireLock request, ByteWriter out) {
        out.writeLong(request.lockId()).writeLong(request.ticket()).writeLong(request.sessionId());
        return out.writeBoolean(request.isShared()).writeBoolean(request.waits());
    }

    private static Message.AcquireLock decodeLockRequest(ByteReader in) {
        return new Message.AcquireLock(in.readLong(), in.readLong(), in.readLong(), in.readBoolean(), in.readBoolean());
    }
}
