package dev.ordo.transaction.build;

import dev.ordo.coordinator.build.OwnBuild;
import dev.ordo.statemachine.build.BuildStage;
import dev.ordo.statemachine.certification.Read;
import dev.ordo.storage.BulkLoad;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One build of a transaction. */
final class TransactionBuild {
    /** Each write of a table raises lastSeqno or lowers rowCount. */
    record SourceVersion(long lastSeqno, long rowCount) {}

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

    /** The seqno of the last grant of a lock at which its source was examined, or 0. */
    long grantSeqno;

    /** The source at that grant, or null. */
    @Nullable
    SourceVersion grantSource;

    /** The outputs for the grants at which the source had changed, oldest first. An open cursor may still read an earlier one. */
    final List<BulkLoad> grantOutputs = new ArrayList<>();

    TransactionBuild(
            OwnBuild handle, List<BuildStage> stages, Set<Integer> inputStorageIds, List<Integer> outputStorageIds) {
        this.handle = handle;
        this.stages = stages;
        this.inputStorageIds = inputStorageIds;
        this.outputStorageIds = outputStorageIds;
    }

    void closeGrantOutputs() {
        grantOutputs.forEach(BulkLoad::close);
        grantOutputs.clear();
    }

    void closeSnapshotOutput() {
        closeGrantOutputs();
        if (snapshotOutput != null) {
            snapshotOutput.close();
            snapshotOutput = null;
        }
    }
}
