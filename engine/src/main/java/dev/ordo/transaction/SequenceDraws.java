package dev.ordo.transaction;

import dev.ordo.statemachine.BufferedResult;
import dev.ordo.statemachine.SessionEffects.SequenceValue;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The calls of {@code nextval} in one transaction, so that {@code currval} and {@code lastval} can follow its replay. */
final class SequenceDraws {
    private record Draw(
            int stepIndex, SequenceValue result, @Nullable Long previousValue, int previousLastOid) {}

    private final List<Draw> draws = new ArrayList<>();

    /** Records a draw that connection does not show yet. */
    void recordDraw(int stepIndex, int sequenceOid, long value, Connection connection) {
        draws.add(new Draw(
                stepIndex,
                new SequenceValue(sequenceOid, value),
                connection.currentSequenceValues.get(sequenceOid),
                connection.lastSequenceOid));
    }

    /** Undoes all draws at connection, and repeats those of each step's last execution. */
    void applyReplay(List<@Nullable BufferedResult> results, Connection connection) {
        for (Draw draw : draws.reversed()) {
            connection.currentSequenceValues.compute(draw.result.sequenceOid(), (_, _) -> draw.previousValue);
            connection.lastSequenceOid = draw.previousLastOid;
        }
        for (int stepIndex = 0; stepIndex < results.size(); stepIndex++) {
            BufferedResult replayed = results.get(stepIndex);
            if (replayed != null) {
                replayed.replayEffects().sequenceValues().forEach(result -> showResult(result, connection));
                continue;
            }
            for (Draw draw : draws) {
                if (draw.stepIndex == stepIndex) {
                    showResult(draw.result, connection);
                }
            }
        }
    }

    private static void showResult(SequenceValue result, Connection connection) {
        connection.currentSequenceValues.put(result.sequenceOid(), result.value());
        connection.lastSequenceOid = result.sequenceOid();
    }
}
