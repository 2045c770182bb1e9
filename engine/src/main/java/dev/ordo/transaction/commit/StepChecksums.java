package dev.ordo.transaction.commit;

import dev.ordo.statemachine.RowVerifier;
import dev.ordo.statemachine.message.RowChecksum;
import dev.ordo.statemachine.message.Step;
import dev.ordo.statemachine.version.ClusterVersion;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Snapshot;
import dev.ordo.transaction.snapshot.LocalDatabase;
import java.util.ArrayList;
import java.util.List;

/**
 * Adds a {@link RowChecksum} to the final steps of one transaction. It reads their rows again, so that queries pay nothing.
 *
 * @param hasLargeScans whether the transaction has read ranges that the other sites do not scan
 */
record StepChecksums(LocalDatabase database, long snapshotSeqno, boolean hasLargeScans) {
    List<Step> addChecksums(List<Step> steps) {
        List<Step> result = new ArrayList<>(steps);
        result.replaceAll(step -> addChecksum(step, steps, false));
        return result;
    }

    byte[] encodeChunk(Step step) {
        return RowVerifier.encodeChunk(addChecksum(step, List.of(), hasLargeScans), snapshotSeqno);
    }

    private Step addChecksum(Step step, List<Step> steps, boolean coversReplacedRows) {
        if (database.getClusterVersion() < ClusterVersion.ROW_CHECKSUMS) {
            return step;
        }
        // The transaction's own snapshot may have been reclaimed. A row that is newer in this one fails certification
        // anyway.
        try (Snapshot latest = database.store.acquireSnapshot()) {
            return step.withChecksum(
                    RowChecksum.compute(step, steps, coversReplacedRows, latest, snapshotSeqno, BlockingMode.BLOCKING));
        }
    }
}
