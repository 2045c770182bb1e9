package dev.ordo.transaction.readset;

import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.engine.NewMembers;
import dev.ordo.sql.error.SqlException;
import dev.ordo.statemachine.certification.BufferedTransaction;
import dev.ordo.statemachine.certification.Read;
import dev.ordo.statemachine.message.IndexBuild;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Snapshot;
import dev.ordo.transaction.record.DetachedContexts;
import dev.ordo.transaction.record.RecordingTransaction;
import java.util.List;

/** Evaluates at the origin, on the rows that have changed, a migration's new checks that the apply thread cannot evaluate. */
final class OriginChecks {
    private final DetachedContexts contexts;
    private final RecordingTransaction transaction;

    OriginChecks(DetachedContexts contexts, RecordingTransaction transaction) {
        this.contexts = contexts;
        this.transaction = transaction;
    }

    /** Returns whether the rows at changedKeys, as they are in latest, satisfy the checks of table. */
    boolean satisfiesChecks(Table table, List<byte[]> changedKeys, Snapshot latest) {
        BufferedTransaction committed = new BufferedTransaction(transaction.getSnapshot(), BlockingMode.BLOCKING);
        try {
            return contexts.runAsClient(context -> {
                IndexBuild.addRows(
                        new NewMembers(transaction.database.sqlEngine, selectChecks(table), committed, context),
                        changedKeys,
                        latest);
                return true;
            });
        } catch (SqlException _) {
            return false;
        }
    }

    /** Makes each change of table after latest a conflict, and the earlier ones too unless isValid. */
    void certifyLaterChanges(Table table, boolean isValid, Snapshot latest) {
        Read whole = Read.ofStorage(table.storageId());
        transaction.readSet.addRead(new Read(
                Read.Kind.WATCHED_RANGE,
                whole.key(),
                whole.end(),
                isValid ? 0 : Read.CHANGED,
                latest.getSeqno(),
                null));
        transaction.endStep(null, "it adds a check that replay does not support");
    }

    static Table selectChecks(Table table) {
        return table.withForeignKeys(List.of())
                .withIndexes(table.indexes().stream().filter(table::isClustered).toList());
    }
}
