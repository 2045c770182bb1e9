package dev.ordo.statemachine.lock;

import com.google.common.collect.Lists;
import dev.ordo.sql.lock.RowLock;
import dev.ordo.statemachine.message.RowLockRequest;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.StoreReader;
import dev.ordo.storage.VersionedValue;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Chooses the rows of the SKIP LOCKED scans of request, at its position in the order. It reads each row, and uses no hint of the store.
 *
 * @param isUncommittedKey accepts the keys of the tables that only the request's transaction has, which release 0.4.0 offers too
 */
record CandidateChooser(
        LockQueues queues,
        StoreReader state,
        Predicate<byte[]> isUncommittedKey,
        long sessionId,
        RowLockRequest request) {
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
            if (queues.mustWaitForRow(lock, sessionId, false) || hasChanged(lock.key())) {
                return false;
            }
        }
        return true;
    }

    private boolean hasChanged(byte[] key) {
        VersionedValue row = state.get(key, BlockingMode.BLOCKING);
        return row == null ? !isUncommittedKey.test(key) : row.seqno() > request.snapshotSeqno();
    }
}
