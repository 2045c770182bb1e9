package dev.ordo.transaction.record;

import dev.ordo.sql.PreparedSql;
import dev.ordo.transaction.participant.TransactionParticipant;
import java.util.IdentityHashMap;
import org.jspecify.annotations.Nullable;

/** The statements of the steps that replay cannot run, for a re-execution and for the report of a conflict. */
public final class NonReplayableSteps implements TransactionParticipant {
    private final RecordingTransaction transaction;
    private final IdentityHashMap<RecordedStep, String> textsByStep = new IdentityHashMap<>(2);

    /** The inputs of the steps that only their SQL bars from replay, such as queries of the catalog. */
    private final IdentityHashMap<RecordedStep, CapturedStatement> deniedStatements = new IdentityHashMap<>(2);

    /** The steps that call site functions. They are not repeated, but kept if no change can affect them. */
    private final IdentityHashMap<RecordedStep, PreparedSql> siteFunctionStatements = new IdentityHashMap<>(2);

    private int lastDeniedUpdateIndex = -1;

    private NonReplayableSteps(RecordingTransaction transaction) {
        this.transaction = transaction;
    }

    public static NonReplayableSteps of(RecordingTransaction transaction) {
        NonReplayableSteps known = transaction.participants.find(NonReplayableSteps.class);
        return known != null ? known : transaction.participants.add(new NonReplayableSteps(transaction));
    }

    /** Returns whether transaction has a step that only a re-execution can repeat. */
    public static boolean hasDeniedStatement(RecordingTransaction transaction) {
        NonReplayableSteps steps = transaction.participants.find(NonReplayableSteps.class);
        return steps != null && !steps.deniedStatements.isEmpty();
    }

    /** Returns whether transaction has a step that calls a site function without replay, and that a re-execution may keep. */
    public static boolean hasSiteFunctionStatement(RecordingTransaction transaction) {
        NonReplayableSteps steps = transaction.participants.find(NonReplayableSteps.class);
        return steps != null
                && steps.siteFunctionStatements.keySet().stream().anyMatch(step -> step.statement() == null);
    }

    /** Notes the statement of the last step, with its inputs if a re-execution can repeat it. */
    public void addStatement(String text, @Nullable CapturedStatement inputs) {
        textsByStep.put(transaction.getSteps().getLast(), text);
        if (inputs != null) {
            deniedStatements.put(transaction.getSteps().getLast(), inputs);
            if (!inputs.statement().isReadOnly()) {
                lastDeniedUpdateIndex = transaction.getStepCount() - 1;
            }
        }
    }

    /** Notes the statement of the last step, which has not queried the catalog. */
    public void addSiteFunctionStatement(PreparedSql statement) {
        siteFunctionStatements.put(transaction.getSteps().getLast(), statement);
    }

    public @Nullable String findText(RecordedStep step) {
        return textsByStep.get(step);
    }

    public @Nullable CapturedStatement findDeniedStatement(RecordedStep step) {
        return deniedStatements.get(step);
    }

    public @Nullable PreparedSql findSiteFunctionStatement(RecordedStep step) {
        return siteFunctionStatements.get(step);
    }

    /** Returns the index of the last step that may write, and that only a re-execution can repeat; or -1. */
    public int getLastDeniedUpdateIndex() {
        return lastDeniedUpdateIndex;
    }
}
