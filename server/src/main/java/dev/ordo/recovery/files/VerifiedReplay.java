package dev.ordo.recovery.files;

import com.google.common.annotations.VisibleForTesting;
import dev.ordo.engine.Engine;
import dev.ordo.recovery.api.AdminFunction;
import dev.ordo.sql.error.SqlState;
import dev.ordo.statemachine.StateMachine;
import dev.ordo.statemachine.cluster.ReplicaTable;
import dev.ordo.statemachine.message.DecodedEntry;
import dev.ordo.statemachine.message.Message;
import dev.ordo.statemachine.message.Outcome;
import dev.ordo.storage.Store;
import java.io.IOException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/** Applies entries outside a site, and compares the result with the state digests in the sites' leases. */
public final class VerifiedReplay {
    private static final int REMEMBERED_DIGEST_COUNT = 4096;

    private final Store store;
    private final StateMachine machine;
    private final LinkedHashMap<Long, Long> digestsBySeqno = new LinkedHashMap<>();
    private final Map<Integer, Long> firstDifferingSeqnosBySite = new HashMap<>();
    private long appliedSeqno;
    private long verifiedSeqno;

    /** The last entry in which an internal error aborted a transaction. The sites may have committed it. */
    private long failedSeqno;

    public VerifiedReplay(Store store) {
        this.store = store;
        this.machine = Engine.createOfflineStateMachine(store, AdminFunction.defineRefusingFunctions());
    }

    /** Returns the highest seqno at which a site has had the same digest. */
    public long getVerifiedSeqno() {
        return verifiedSeqno;
    }

    /** Applies entry without publishing it. */
    public void applyEntry(DecodedEntry entry) throws IOException {
        machine.apply(entry);
        recordOutcomes(entry);
    }

    @VisibleForTesting
    void recordOutcomes(DecodedEntry entry) throws IOException {
        appliedSeqno = entry.getSeqno();
        for (int index = 0; index < entry.getMessages().size(); index++) {
            if (entry.getMessages().get(index) instanceof Message.Lease lease) {
                if (!ReplicaTable.isReplicaId(entry.getOriginId())) {
                    compareDigest(entry, lease);
                }
            } else if (entry.getOutcome(index) instanceof Outcome.Failed(var error)
                    && (error.state() == SqlState.STATEMENT_COMPLETION_UNKNOWN
                            || error.state() == SqlState.INTERNAL_ERROR)) {
                failedSeqno = entry.getSeqno();
            }
        }
    }

    private void compareDigest(DecodedEntry entry, Message.Lease lease) throws IOException {
        digestsBySeqno.put(entry.getSeqno(), entry.getStateDigest());
        Long digest = digestsBySeqno.get(lease.digestSeqno());
        if (digest != null && digest == lease.digest()) {
            verifiedSeqno = Math.max(verifiedSeqno, lease.digestSeqno());
        } else if (digest != null) {
            firstDifferingSeqnosBySite.putIfAbsent(entry.getOriginId(), lease.digestSeqno());
        }
        if (digestsBySeqno.size() > REMEMBERED_DIGEST_COUNT
                && digestsBySeqno.pollFirstEntry().getKey() > verifiedSeqno) {
            throw createDifferenceException(entry.getSeqno());
        }
    }

    /** Lets the applied entries reach the disk, unless no site has confirmed an internal error in them yet. */
    void storeConfirmedEntries() {
        if (failedSeqno <= verifiedSeqno) {
            storeEntries();
        }
    }

    /** Lets the applied entries reach the disk. */
    public void storeEntries() {
        machine.publish();
        store.advanceDurableLogSeqno(appliedSeqno);
    }

    /** Throws if an internal error is unconfirmed, or if a site differs and none has confirmed this state since. */
    void checkResult() throws IOException {
        if (failedSeqno > verifiedSeqno) {
            throw new IOException(
                    "an internal error has aborted a transaction at seqno=%d, which the sites may have committed"
                            .formatted(failedSeqno));
        }
        if (firstDifferingSeqnosBySite.values().stream().anyMatch(seqno -> seqno > verifiedSeqno)) {
            throw createDifferenceException(appliedSeqno);
        }
    }

    private static IOException createDifferenceException(long seqno) {
        return new IOException("the recovered state differs from every site's before seqno=" + seqno);
    }
}
