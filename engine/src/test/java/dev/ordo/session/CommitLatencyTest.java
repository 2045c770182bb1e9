package dev.ordo.session;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.session.settings.SessionSettings;
import dev.ordo.session.tracking.OutcomeListener;
import dev.ordo.session.tracking.SlowStatementLog;
import dev.ordo.session.tracking.StatementTracker;
import dev.ordo.transaction.activity.SessionActivity;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class CommitLatencyTest {
    @Test
    void laterCommitOfAProcedureHasItsOwnLatency() {
        List<Long> latencies = new ArrayList<>();
        StatementTracker tracker = new StatementTracker(
                new SessionActivity(new SessionActivity.Identity(1, 10, "ordo", "::1", 1), null),
                new SessionSettings("ordo"),
                null,
                new SlowStatementLog(),
                new OutcomeListener() {
                    @Override
                    public void recordLatency(long durationNanos) {
                        latencies.add(durationNanos);
                    }
                });
        long startNanos = System.nanoTime();

        tracker.endTransaction(true);
        tracker.beginCommit();
        tracker.endCommit(true, false);

        assertThat(latencies).hasSize(1);
        assertThat(latencies.getFirst()).isBetween(0L, System.nanoTime() - startNanos);
    }
}
