package dev.ordo.transaction.build;

import dev.ordo.coordinator.build.OwnBuild;
import dev.ordo.statemachine.build.BuildStage;
import dev.ordo.statemachine.certification.Read;
import dev.ordo.storage.BulkLoad;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One build of a transaction. */
final class TransactionBuild {
    final OwnBuild handle;
    final List<BuildStage> stages;
    final Set<Integer> inputStorageIds;
    final List<Integer> outputStorageIds;

    /** Whether its output replaces the table from which it is built. */
    boolean isRewrite;

    /** A rollback to fewer writes undoes it. */
    int writeCount;

    /** The size of the output as the client was told it, or -1. */
    long keyCount = -1;

    List<Read> certifiedReads = List.of();

    /** The output for the transaction's snapshot. Null until a statement reads it. */
    @Nullable
    BulkLoad snapshotOutput;

    TransactionBuild(
            OwnBuild handle, List<BuildStage> stages, Set<Integer> inputStorageIds, List<Integer> outputStorageIds) {
        this.handle = handle;
        this.stages = stages;
        this.inputStorageIds = inputStorageIds;
        this.outputStorageIds = outputStorageIds;
    }

    void closeSnapshotOutput() {
        if (snapshotOutput != null) {
            snapshotOutput.close();
            snapshotOutput = null;
        }
    }
}
