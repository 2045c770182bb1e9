package dev.ordo.transaction.sequence;

import dev.ordo.statemachine.message.BufferedResult;
import dev.ordo.transaction.participant.CommitResult;
import dev.ordo.transaction.participant.RollbackCause;
import dev.ordo.transaction.participant.Savepoint;
import dev.ordo.transaction.participant.TransactionParticipant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The calls of {@code nextval} in one execution, so that {@code currval} and {@code lastval} can follow its replay. */
final class SequenceDraws implements TransactionParticipant {
    private record Draw(int stepIndex, int sequenceOid, long value) {}

    private final SessionSequences session;

    /** The last draw from each sequence in each step. */
    private final List<Draw> draws = new ArrayList<>();

    private final Map<Integer, @Nullable Long> initialValuesByOid = new HashMap<>();
    private int initialLastOid;
    private boolean arePostponed;

    SequenceDraws(SessionSequences session) {
        this.session = session;
    }

    /** Records a draw that the session does not show yet. */
    void recordDraw(int stepIndex, int sequenceOid, long value) {
        if (initialValuesByOid.isEmpty()) {
            initialLastOid = session.lastOid;
        }
        if (!initialValuesByOid.containsKey(sequenceOid)) {
            initialValuesByOid.put(sequenceOid, session.currentValuesByOid.get(sequenceOid));
        }
        draws.removeIf(draw -> draw.stepIndex == stepIndex && draw.sequenceOid == sequenceOid);
        draws.add(new Draw(stepIndex, sequenceOid, value));
    }

    void postponeDraws() {
        arePostponed = true;
        initialValuesByOid.clear();
    }

    /** Only a restart takes draws back. Otherwise they belong to the one step that replaces the undone ones. */
    @Override
    public void rollbackTo(Savepoint savepoint, RollbackCause cause) {
        int stepCount = savepoint.stepCount();
        if (cause == RollbackCause.STATEMENT_RESTART) {
            draws.removeIf(draw -> draw.stepIndex == stepCount);
        } else {
            draws.replaceAll(draw -> new Draw(Math.min(draw.stepIndex, stepCount), draw.sequenceOid, draw.value));
        }
    }

    /** After a replay, undoes all draws in the session, and repeats those of each step's last execution. */
    @Override
    public void complete(CommitResult result) {
        if (arePostponed && result instanceof CommitResult.Certified) {
            draws.forEach(draw -> session.showDraw(draw.sequenceOid, draw.value));
        }
        if (!(result instanceof CommitResult.Replayed replay)) {
            return;
        }
        initialValuesByOid.forEach((oid, value) -> {
            session.currentValuesByOid.compute(oid, (_, _) -> value);
            session.lastOid = initialLastOid;
        });
        List<@Nullable BufferedResult> results = replay.outcome().results();
        for (int stepIndex = 0; stepIndex < results.size(); stepIndex++) {
            BufferedResult replayed = results.get(stepIndex);
            if (replayed != null && !replayed.isPatch()) {
                replayed.replayEffects()
                        .sequenceValues()
                        .forEach(draw -> session.showDraw(draw.sequenceOid(), draw.value()));
                continue;
            }
            for (Draw draw : draws) {
                if (draw.stepIndex == stepIndex) {
                    session.showDraw(draw.sequenceOid, draw.value);
                }
            }
        }
    }
}
