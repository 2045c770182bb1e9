package dev.ordo.transaction.participant;

import dev.ordo.coordinator.commit.RequestReceipt;
import dev.ordo.sql.lock.RowLock;
import dev.ordo.statemachine.message.BuildSection;
import dev.ordo.statemachine.message.CommitGuards;
import dev.ordo.statemachine.message.CommitRowLocks;
import dev.ordo.statemachine.message.CommitSections;
import dev.ordo.statemachine.message.IndexBuild;
import dev.ordo.statemachine.message.Message;
import dev.ordo.statemachine.message.PredicateRead;
import dev.ordo.statemachine.message.Step;
import dev.ordo.statemachine.version.ClusterVersion;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Collects what the participants add to a commit besides its steps. */
public final class CommitBuilder {
    private final long transactionTimestamp;
    private final int clusterVersion;
    private final boolean keepsLocks;
    private boolean affectsLogins;
    private boolean isFence;
    private boolean mayYield;
    private RequestReceipt receipt;
    private byte @Nullable [] requestKey;
    private byte @Nullable [] roleRequestKey;
    private List<Long> lockTickets = List.of();
    private List<Long> releasedLockTickets = List.of();
    private List<Long> weakLockTickets = List.of();
    private CommitRowLocks rowLocks = CommitRowLocks.NONE;
    private List<IndexBuild> indexBuilds = List.of();
    private List<PredicateRead> predicateReads = List.of();
    private CommitSections sections = CommitSections.NONE;

    /** With keepsLocks, the transaction may run again after an abort, so its session releases its locks. */
    public CommitBuilder(long transactionTimestamp, int clusterVersion, boolean keepsLocks) {
        this.transactionTimestamp = transactionTimestamp;
        this.clusterVersion = clusterVersion;
        this.keepsLocks = keepsLocks;
        this.receipt = new RequestReceipt(null, clusterVersion);
    }

    public long getTransactionTimestamp() {
        return transactionTimestamp;
    }

    /** Sets the client's request id, with its keys under the session's user and under the role of SET ROLE. */
    public void setRequestId(String requestId, byte[] userKey, byte @Nullable [] roleKey) {
        receipt = new RequestReceipt(requestId, clusterVersion);
        requestKey = userKey;
        roleRequestKey = roleKey;
    }

    /** Sets the locks that the session must still hold at the commit's seqno, and those that end with the transaction. */
    public void setLockTickets(List<Long> heldTickets, List<Long> transactionTickets) {
        lockTickets = heldTickets;
        releasedLockTickets = keepsLocks ? List.of() : transactionTickets;
    }

    public RequestReceipt getReceipt() {
        return receipt;
    }

    /** Omits the steps of a transaction that has only read. Its commit then only fences the earlier attempts with its request id. */
    public void markFence() {
        isFence = true;
    }

    public boolean isFence() {
        return isFence;
    }

    /** Makes the acknowledgement wait until no site admits a login on the state before the commit. */
    public void markAffectsLogins() {
        affectsLogins = true;
    }

    public boolean affectsLogins() {
        return affectsLogins;
    }

    /** Sets the row locks that the session must still hold, and that end with the transaction. */
    public void setRowLocks(boolean isOff, long sessionId, List<Long> tickets) {
        rowLocks = new CommitRowLocks(
                isOff,
                tickets.isEmpty() ? CommitRowLocks.NO_SESSION_ID : sessionId,
                tickets,
                rowLocks.unreservedLocks(),
                rowLocks.skippedKeys(),
                rowLocks.yielding());
    }

    /** Makes the commit yield to the short batches to which it would add a match, unless it has builds, which end at its first position. */
    public void enableYielding() {
        mayYield = true;
    }

    /** Sets the locks that end with the transaction, but that it need not hold any more. */
    public void setWeakLockTickets(List<Long> tickets) {
        weakLockTickets = tickets;
    }

    public void setUnreservedRows(List<List<RowLock>> locksByStep, List<byte[]> skippedKeys) {
        rowLocks = new CommitRowLocks(
                rowLocks.isOff(),
                rowLocks.sessionId(),
                rowLocks.tickets(),
                locksByStep,
                skippedKeys,
                rowLocks.yielding());
    }

    public void setIndexBuilds(List<IndexBuild> builds) {

        indexBuilds = builds;
    }

    public void setPredicateReads(List<PredicateRead> reads) {
        predicateReads = reads;
    }

    /** Sets the optional section of tag. */
    public void setSection(int tag, byte[] content) {
        if (clusterVersion < ClusterVersion.COMMIT_SECTIONS) {
            throw new IllegalStateException(
                    "no commit has the section of tag=%d at clusterVersion=%d".formatted(tag, clusterVersion));
        }
        sections = sections.withSection(tag, content);
    }

    public Message.Commit buildMessage(long snapshotSeqno, List<Step> steps, long chunkGroupId, int chunkCount) {
        if (mayYield && sections.findSection(BuildSection.TAG) == null) {
            rowLocks = rowLocks.withYielding(CommitRowLocks.Yielding.FOR_ALL_ROWS);
        }
        CommitGuards guards = clusterVersion >= ClusterVersion.COMMIT_GUARDS
                ? new CommitGuards(
                        roleRequestKey,
                        lockTickets,
                        keepsLocks || (rowLocks.tickets().isEmpty() && weakLockTickets.isEmpty())
                                ? releasedLockTickets
                                : Stream.of(releasedLockTickets, rowLocks.tickets(), weakLockTickets)
                                        .flatMap(List::stream)
                                        .toList(),
                        clusterVersion >= ClusterVersion.ROW_LOCKS ? rowLocks : CommitRowLocks.NONE)
                : CommitGuards.NONE;
        return new Message.Commit(
                snapshotSeqno,
                transactionTimestamp,
                requestKey,
                steps,
                chunkGroupId,
                chunkCount,
                guards,
                indexBuilds,
                predicateReads,
                sections);
    }
}
