package dev.ordo.statemachine.evaluation;

import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.CatalogCodec;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.engine.NewMembers;
import dev.ordo.sql.engine.SqlEngine;
import dev.ordo.statemachine.certification.BufferedTransaction;
import dev.ordo.statemachine.message.IndexBuild;
import dev.ordo.statemachine.message.PredicateRead;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.SnapshotExpiredException;
import dev.ordo.storage.StorageException;
import dev.ordo.storage.StoreReader;
import java.util.List;

/**
 * Plans, at the origin, what certification will plan for one commit's predicate reads and index builds. What fails here would
 * abort the commit on an idle cluster, so the origin keeps the plain reads instead.
 */
public final class PredicatePlanning {
    /** The part of the budget that is left to the changed rows. */
    private static final long ROW_COST = EntryBudget.MAX_REPLAY_COST / 8;

    private final SqlEngine sqlEngine;
    private final StoreReader snapshot;
    private final ReplayContext context;
    private final SqlEvaluator.PredicateEvaluation predicates;

    public PredicatePlanning(SqlEngine sqlEngine, SqlEvaluator evaluator, StoreReader snapshot, long timestamp) {
        this.sqlEngine = sqlEngine;
        this.snapshot = snapshot;
        this.context = new ReplayContext(timestamp, new EntryBudget(1));
        context.chargeCost(ROW_COST);
        this.predicates = evaluator.openPredicateEvaluation(context);
    }

    /** Returns whether certification can plan predicate in addition to all that was planned before. */
    public boolean tryPlanPredicate(PredicateRead predicate) {
        return tryPlan(() -> predicates.bindFilter(predicate, snapshot));
    }

    /** The same for the {@link IndexBuild#table} encodedTable. */
    public boolean tryPlanMembers(byte[] encodedTable) {
        return tryPlan(() -> bindMembers(encodedTable));
    }

    /** Returns whether certification would accept the rows of encodedTable that state has at changedKeys. */
    public boolean tryAddRows(byte[] encodedTable, List<byte[]> changedKeys, StoreReader state) {
        return tryPlan(() -> IndexBuild.addRows(bindMembers(encodedTable), changedKeys, state));
    }

    private NewMembers bindMembers(byte[] encodedTable) {
        BufferedTransaction transaction = new BufferedTransaction(snapshot, BlockingMode.BLOCKING);
        Catalog catalog = sqlEngine.getCatalogStore().load(transaction);
        return IndexCatchUp.bindMembers(
                sqlEngine, catalog, (Table) CatalogCodec.decode(encodedTable, catalog), transaction, context);
    }

    private static boolean tryPlan(Runnable planner) {
        try {
            planner.run();
            return true;
        } catch (StorageException | SnapshotExpiredException e) {
            throw e;
        } catch (RuntimeException _) {
            return false;
        }
    }
}
