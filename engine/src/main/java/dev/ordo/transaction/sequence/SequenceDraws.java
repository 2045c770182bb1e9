package dev.ordo.transaction.sequence;

import dev.ordo.statemachine.BufferedResult;
import dev.ordo.statemachine.SessionEffects.SequenceValue;
import dev.ordo.transaction.Connection;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The calls of {@code nextval} in one transaction, so that {@code currval} and {@code lastval} can follow its replay. */
public final class SequenceDraws {
    private record Draw(int stepIndex, SequenceValue result) {}

    /** The last draw from each sequence in each step. */
    private final List<Draw> draws = new ArrayList<>();

    private final Map<Integer, @Nullable Long> initialValuesByOid = new HashMap<>();
    private int initialLastOid;

    /** Records a draw that connection does not show yet. */
    public void recordDraw(int stepIndex, int sequenceOid, long value, Connection connection) {
        if (initialValuesByOid.isEmpty()) {
            initialLastOid = connection.lastSequenceOid;
        }
        if (!initialValuesByOid.containsKey(sequenceOid)) {
            initialValuesByOid.put(sequenceOid, connection.currentSequenceValues.get(sequenceOid));
        }
        draws.removeIf(draw -> draw.stepIndex == stepIndex && draw.result.sequenceOid() == sequenceOid);
        draws.add(new Draw(stepIndex, new SequenceValue(sequenceOid, value)));
    }

    public void undoStep(int stepIndex) {
        draws.removeIf(draw -> draw.stepIndex == stepIndex);
    }

    /** Assigns the draws of the steps from stepCount on to the one step that replaces them. */
    public void rollbackToStep(int stepCount) {
        draws.replaceAll(draw -> new Draw(Math.min(draw.stepIndex, stepCount), draw.result));
    }

    /** Undoes all draws at connection, and repeats those of each step's last execution. */
    public void applyReplay(List<@Nullable BufferedResult> results, Connection connection) {
        initialValuesByOid.forEach((oid, value) -> {
            connection.currentSequenceValues.compute(oid, (_, _) -> value);
            connection.lastSequenceOid = initialLastOid;
        });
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
