package dev.ordo.statemachine.evaluation;

import dev.ordo.sql.engine.SqlEngine;
import dev.ordo.statemachine.message.Message;
import dev.ordo.statemachine.message.Outcome;
import dev.ordo.statemachine.message.PredicateRead;
import dev.ordo.statemachine.message.Step;
import dev.ordo.statemachine.version.ClusterVersion;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.StoreReader;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Evaluates entries from {@link ClusterVersion#CURRENT_SQL} on, with this release's SQL engine. */
final class CurrentEvaluator implements SqlEvaluator {
    private final SqlEngine sqlEngine;
    private final Replayer replayer;
    private final ParallelReplay parallelReplay;
    private EntryBudget budget = new EntryBudget(1);

    /** That of the last commit whose predicates were validated. */
    private @Nullable ReplayContext context;

    CurrentEvaluator(SqlEngine sqlEngine, Replayer replayer, ParallelReplay parallelReplay) {
        this.parallelReplay = parallelReplay;
        this.sqlEngine = sqlEngine;
        this.replayer = replayer;
    }

    @Override
    public PredicateEvaluation openPredicateEvaluation(ReplayContext originContext) {
        return new PredicateCertifier(sqlEngine, originContext);
    }

    @Override
    public void beginEntry(int messageCount) {
        budget = new EntryBudget(messageCount);
    }

    @Override
    public ReplayResult replayTransaction(Message.Commit commit, ChangedReads changedReads, StoreReader state) {
        return parallelReplay.replay(commit, changedReads, state, budget);
    }

    @Override
    public Outcome predictReplay(
            Message.Commit commit, ChangedReads changedReads, StoreReader state, BlockingMode mode) {
        return replayer.replay(commit, changedReads, state, mode, new EntryBudget(1), false)
                .outcome();
    }

    @Override
    public void verifyTransaction(Message.Commit commit, StoreReader state) {
        replayer.verify(commit, state);
    }

    @Override
    public @Nullable Outcome validatePredicates(Message.Commit commit, StoreReader state) {
        budget.beginReplay();
        context = new ReplayContext(commit.timestamp(), budget);
        for (PredicateRead read : commit.predicateReads()) {
            Outcome conflict = new PredicateCertifier(sqlEngine, context).findConflict(read, state);
            if (conflict != null) {
                return conflict;
            }
        }
        return null;
    }

    @Override
    public IndexCompletion completeIndexes(Message.Commit commit, Stream<Step> steps, StoreReader state) {
        return IndexCatchUp.completeIndexes(
                sqlEngine,
                state,
                Objects.requireNonNull(context),
                commit,
                steps.flatMap(step -> step.writes().stream()));
    }
}
