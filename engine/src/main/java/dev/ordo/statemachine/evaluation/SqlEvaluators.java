package dev.ordo.statemachine.evaluation;

import dev.ordo.release.PreviousRelease;
import dev.ordo.release.api.ReleaseEngine;
import dev.ordo.sql.SiteObjects;
import dev.ordo.sql.engine.SqlEngine;
import dev.ordo.statemachine.version.ClusterVersion;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** Selects the evaluator by the cluster version. */
public final class SqlEvaluators {
    private final SqlEvaluator currentEvaluator;

    /** Null from {@link ClusterVersion#CURRENT_SQL} on. It becomes null before any state of that version is published. */
    private volatile @Nullable ReleaseEvaluator releaseEvaluator;

    /** Throws {@link dev.ordo.release.MissingReleaseException} if clusterVersion needs the previous release, and this build lacks it */
    public SqlEvaluators(
            SqlEngine sqlEngine,
            Replayer replayer,
            ParallelReplay parallelReplay,
            StatementDictionary dictionary,
            IntSupplier clusterVersion) {
        this.currentEvaluator = new CurrentEvaluator(sqlEngine, replayer, parallelReplay);
        if (clusterVersion.getAsInt() < ClusterVersion.CURRENT_SQL) {
            this.releaseEvaluator = new ReleaseEvaluator(
                    PreviousRelease.createEngine(!sqlEngine.getSiteObjects().equals(SiteObjects.NONE)),
                    dictionary,
                    clusterVersion);
        }
    }

    /** Starts an entry in both evaluators, because one of its messages may raise the cluster version. */
    public void beginEntry(int messageCount) {
        currentEvaluator.beginEntry(messageCount);
        ReleaseEvaluator release = releaseEvaluator;
        if (release != null) {
            release.beginEntry(messageCount);
        }
    }

    /** Call it when a message has raised the cluster version. */
    public void handleFinalization(int clusterVersion) {
        if (clusterVersion >= ClusterVersion.CURRENT_SQL) {
            releaseEvaluator = null;
        }
    }

    /** Returns the evaluator of the next message. Thread-safe. */
    public SqlEvaluator getEvaluator() {
        ReleaseEvaluator release = releaseEvaluator;
        return release != null ? release : currentEvaluator;
    }

    /** Returns the previous release's engine, or null once the upgrade is finalized. Thread-safe. */
    public @Nullable ReleaseEngine findReleaseEngine() {
        ReleaseEvaluator release = releaseEvaluator;
        return release == null ? null : release.engine;
    }
}
