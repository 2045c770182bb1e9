package dev.ordo.statemachine.lock;

import com.google.common.collect.Lists;
import dev.ordo.sql.lock.RowLock;
import dev.ordo.statemachine.certification.Read;
import dev.ordo.statemachine.message.RowLockRequest;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.StoreWriter;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;

/** Chooses the rows of the SKIP LOCKED scans of request, at its position in the order. */
record CandidateChooser(LockQueues queues, StoreWriter state, long sessionId, RowLockRequest request) {
    /** Adds the first free and unchanged candidates to chosenLocks, and returns whether each scan has got its row count. */
    boolean tryChooseAll(List<RowLock> chosenLocks) {
        Set<ByteBuffer> chosenKeys = new HashSet<>();
        boolean hasAllChoices = true;

        for (RowLockRequest.Choice choice : request.choices()) {
            int missingCount = choice.rowCount();
            for (Iterator<List<RowLock>> candidates = choice.candidates().iterator();
                    missingCount > 0 && candidates.hasNext(); ) {
                List<RowLock> candidate = candidates.next();
                if (isAvailable(candidate)
                        && chosenKeys.addAll(Lists.transform(candidate, lock -> ByteBuffer.wrap(lock.key())))) {
                    chosenLocks.addAll(candidate);
                    missingCount--;
                }
            }
            hasAllChoices &= missingCount == 0;
        }
        return hasAllChoices;
    }

    private boolean isAvailable(List<RowLock> candidate) {
        for (int index = 0; index < candidate.size(); index++) {
            RowLock lock = candidate.get(index);
            if (queues.mustWaitForRow(lock, sessionId, false)
                    || (state.mayHaveChanged(lock.key(), request.snapshotSeqno())
                            && !Read.ofKey(Read.Kind.VALUE, lock.key())
                                    .isUnchanged(state, request.snapshotSeqno(), BlockingMode.BLOCKING))) {
                return false;
            }
        }
        return true;
    }
}
