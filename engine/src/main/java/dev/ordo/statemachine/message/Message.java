package dev.ordo.statemachine.message;

import dev.ordo.changestream.log.SlotTable;
import dev.ordo.sql.catalog.IdAllocator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An input of the state machine. An entry's payload is a batch of them; {@link MessageCodec} has the format. */
public sealed interface Message {
    /**
     * Asks to commit a transaction.
     *
     * @param timestamp its {@code now()}
     * @param requestKey the result of {@link dev.ordo.statemachine.request.RequestTable#createRequestKey}, or null
     * @param chunkGroupId with chunkCount, the {@link Chunk} messages that hold its reads and writes instead of steps
     * @param chunkCount 0 unless the transaction is large
     * @param indexBuilds the new indexes and constraints that are completed at its position, instead of certifying their scans
     * @param predicateReads the conditions that are certified instead of the ranges of their scans
     */
    record Commit(
            long snapshotSeqno,
            long timestamp,
            byte @Nullable [] requestKey,
            List<Step> steps,
            long chunkGroupId,
            int chunkCount,
            CommitGuards guards,
            List<IndexBuild> indexBuilds,
            List<PredicateRead> predicateReads,
            CommitSections sections)
            implements Message {
        public Commit(
                long snapshotSeqno,
                long timestamp,
                byte @Nullable [] requestKey,
                List<Step> steps,
                long chunkGroupId,
                int chunkCount,
                CommitGuards guards) {
            this(
                    snapshotSeqno,
                    timestamp,
                    requestKey,
                    steps,
                    chunkGroupId,
                    chunkCount,
                    guards,
                    List.of(),
                    List.of(),
                    CommitSections.NONE);
        }

        public Commit(
                long snapshotSeqno,
                long timestamp,
                byte @Nullable [] requestKey,
                List<Step> steps,
                long chunkGroupId,
                int chunkCount) {
            this(snapshotSeqno, timestamp, requestKey, steps, chunkGroupId, chunkCount, CommitGuards.NONE);
        }

        public Commit withGuards(CommitGuards newGuards) {
            return new Commit(
                    snapshotSeqno,
                    timestamp,
                    requestKey,
                    steps,
                    chunkGroupId,
                    chunkCount,
                    newGuards,
                    indexBuilds,
                    predicateReads,
                    sections);
        }

        public Commit withSteps(List<Step> newSteps) {
            return new Commit(
                    snapshotSeqno,
                    timestamp,
                    requestKey,
                    newSteps,
                    chunkGroupId,
                    chunkCount,
                    guards,
                    indexBuilds,
                    predicateReads,
                    sections);
        }
    }

    /**
     * A part of a large transaction, which is stored until its {@link Commit}.
     *
     * @param step an encoded {@link Step} with either reads, in key order, or writes. Reads precede writes
     */
    record Chunk(long groupId, int index, byte[] step) implements Message {}

    /** Deletes the stored chunks of a transaction that its origin has given up. */
    record DiscardChunks(long groupId) implements Message {}

    /**
     * A site's periodic no-op. Applying its own renews the site's lease.
     *
     * @param wallClockMillis the origin's clock, from which the ordered time is derived
     * @param supportedVersion the highest cluster version that the origin implements
     * @param digestSeqno with digest, a recent state digest of the origin; 0 if it has none yet
     * @param needsRowIds whether the origin asks for a new block of row ids
     * @param isStarting whether the origin has applied no lease since it started. It has then attached no client, so the
     *     attachments of its earlier runs are removed
     * @param uptimeMicros when the origin sent it, on its monotonic clock and counted from its start. It is 0, for
     *     unknown, below cluster version 2
     * @param unloggedCount how many entries up to digestSeqno the origin's log does not hold durably yet. It is 0 below cluster version 6
     */
    record Lease(
            long wallClockMillis,
            int supportedVersion,
            long digestSeqno,
            long digest,
            boolean needsRowIds,
            boolean isStarting,
            long uptimeMicros,
            long unloggedCount)
            implements Message {
        public Lease(
                long wallClockMillis,
                int supportedVersion,
                long digestSeqno,
                long digest,
                boolean needsRowIds,
                boolean isStarting,
                long uptimeMicros) {
            this(wallClockMillis, supportedVersion, digestSeqno, digest, needsRowIds, isStarting, uptimeMicros, 0);
        }
    }

    /** Has no effect. Once applied, everything that was ordered before its submission is applied too. */
    record Barrier() implements Message {}

    /** Has no effect on the state. It asks the other sites to let the origin write the contended row at key next. */
    record RequestTurn(byte[] key) implements Message {}

    /** Has no effect on the state. It withdraws the origin's {@link RequestTurn}. From cluster version 6. */
    record ReleaseTurn(byte[] key) implements Message {}

    /** Has no effect on the state. The other sites tell the origin as soon as they have applied it. */
    record RequestProgress() implements Message {}

    /** Announces that the client reads at the origin. */
    record Attach(String clientIdentity) implements Message {}

    /** Undoes the {@link Attach} at attachSeqno, unless the client has attached again. */
    record Detach(String clientIdentity, long attachSeqno) implements Message {}

    /** Makes the outcome of a request id final: it is barred unless it has committed. */
    record ResolveRequest(byte[] requestKey) implements Message {}

    /** Makes the outcome of id final: its message fails unless it has been applied. */
    record BarGeneratedRequest(GeneratedRequestId id) implements Message {}

    /** An administrative change, with the fields that a {@link GeneratedRequestId} needs. */
    record IdentifiedChange(long timestamp, long snapshotSeqno, Message change) implements Message {}

    /** Reserves up to valueCount values of a sequence for the origin. */
    record ReserveSequence(int sequenceOid, int generation, int valueCount) implements Message {}

    /** Makes a sequence continue after lastValue, unless it has passed it. Sites drop their reserved values up to it. */
    record SkipSequenceValues(int sequenceOid, int generation, long lastValue) implements Message {}

    /**
     * Stores skip, which takes effect if the origin is lost before {@link CancelDeferredSkips}. The answer is false if that has happened.
     *
     * @param ticket the random identity of the transaction that has drawn the values
     * @param isFirst whether ticket has no earlier skip
     */
    record DeferSequenceSkip(long ticket, boolean isFirst, SkipSequenceValues skip) implements Message {}

    /** Deletes the deferred skips of a transaction that has ended. */
    record CancelDeferredSkips(long ticket) implements Message {}

    /** Has no effect on the state. Each site answers with {@link ReturnSequenceValues} if it has unused values. */
    record RecallSequenceValues(int sequenceOid) implements Message {}

    /** Gives unused values back. It has no effect unless they are the last that were reserved. */
    record ReturnSequenceValues(int sequenceOid, int generation, long firstValue, long lastValue) implements Message {}

    /** Adds a statement to the {@link dev.ordo.statemachine.evaluation.StatementDictionary}. */
    record Define(StatementDefinition definition) implements Message {}

    /** Starts or renews the change log of a table or index. See {@link dev.ordo.statemachine.certification.TableWatches}. */
    record WatchTable(int storageId) implements Message {}

    /** Reserves idCount oids or storage ids for the new objects of the origin. */
    record ReserveCatalogIds(IdAllocator.Kind kind, int idCount) implements Message {}

    /**
     * Creates, extends or renews a build, and sets its phase. The answer is false if it has ended, or lacks an earlier chunk.
     *
     * @param chunkIndex the number of earlier chunks, or 0 in a renewal
     * @param chunk empty, or the next part of its definition. The first is its header
     * @param round 0, or with workPerByte its latest {@link dev.ordo.statemachine.build.BuildSeal}
     */
    record UpdateBuild(long buildId, BuildPhase phase, int chunkIndex, byte[] chunk, int round, int workPerByte)
            implements Message {
        public UpdateBuild(long buildId, BuildPhase phase, int chunkIndex, byte[] chunk) {
            this(buildId, phase, chunkIndex, chunk, 0, 0);
        }
    }

    /**
     * Has no effect on the state. The origin has completed phase of a build, unless failure describes why not.
     *
     * @param round 0, or that of the seal up to which it has computed all rows, of which none took more than workPerByte
     */
    record ReportBuild(long buildId, BuildPhase phase, String failure, int round, int workPerByte) implements Message {
        public ReportBuild(long buildId, BuildPhase phase, String failure) {
            this(buildId, phase, failure, 0, 0);
        }
    }

    /** Records the heap size of the origin. */
    record DeclareHeap(long heapBytes) implements Message {}

    /** Raises the cluster version to clusterVersion. The answer is false if a site does not support that. */
    record FinalizeUpgrade(int clusterVersion) implements Message {}

    /** Turns replay on or off. */
    record SetReplay(boolean isEnabled) implements Message {}

    /** Sets the least time for which request ids are remembered. */
    record SetRequestRetention(long seconds) implements Message {}

    /**
     * Requests an advisory lock.
     *
     * @param ticket the random identity of this request
     * @param sessionId the random identity of the session, whose own requests never conflict
     * @param waits whether the request is queued if it cannot be granted at once
     */
    record AcquireLock(long lockId, long ticket, long sessionId, boolean isShared, boolean waits) implements Message {}

    /** Has the effect of request if the one with precedingTicket is granted. Otherwise its outcome is {@link Outcome.Applied}. */
    record AcquireNextLock(long precedingTicket, AcquireLock request) implements Message {}

    /**
     * Requests the row locks of one statement. The first two fields are those of {@link AcquireLock}.
     *
     * @param replacedTickets the statement's earlier requests, which end once this one is granted or queued
     */
    record AcquireRowLocks(long ticket, long sessionId, List<Long> replacedTickets, RowLockRequest request)
            implements Message {}

    /** Removes requests for locks, whether they are granted or queued. */
    record ReleaseLocks(List<Long> tickets) implements Message {}

    /** Below cluster version 3: takes an exclusive advisory lock if it is free, or releases it. ownerId is the ticket. */
    record ChangeLock(long lockId, long ownerId, boolean isAcquire) implements Message {}

    /** Adds a replica to the cluster, or removes it. The answer is whether that changed anything. */
    record SetReplicaMembership(int replicaId, boolean isMember) implements Message {}

    /**
     * Ends the run of a replica that holds no lease, and releases its attachments, chunks and locks. From a site, it has no
     * effect if the run has had a payload after lastSeqno. The answer is whether the run ended.
     */
    record EndReplicaRun(int replicaId, long lastSeqno) implements Message {}

    /**
     * Changes a replication slot. See {@link SlotTable}.
     *
     * @param ownerToken the random identity of one use of the slot
     * @param position what the consumer has confirmed, or 0
     */
    record ChangeSlot(SlotAction action, String slotName, long ownerToken, long position) implements Message {}

    /** Sets how much of the change stream a slot may retain. */
    record SetStreamRetention(long byteCount) implements Message {}

    /** An administrative command, which the state machine passes on uninterpreted. */
    record Command(byte[] command) implements Message {}
}
