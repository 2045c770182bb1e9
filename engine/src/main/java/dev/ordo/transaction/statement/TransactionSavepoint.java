package dev.ordo.transaction.statement;

import dev.ordo.sql.DeferredConstraints;
import dev.ordo.transaction.participant.Participants;
import dev.ordo.transaction.participant.RollbackCause;
import dev.ordo.transaction.record.RecordingTransaction;
import org.jspecify.annotations.Nullable;

/** The state of a transaction's participants and constraint modes between two statements. */
public final class TransactionSavepoint {
    private static final int[] NO_MARKS = {};

    /** The number of steps before it. */
    public final int stepCount;

    private final int[] transactionMarks;

    /** Null before the first statement. */
    private final @Nullable Participants executionParticipants;

    private final int[] executionMarks;
    final DeferredConstraints.Modes constraintModes;

    public TransactionSavepoint(OriginContext context, @Nullable RecordingTransaction recording) {
        stepCount = recording == null ? 0 : recording.getStepCount();
        transactionMarks = context.participants.createSavepoint();
        executionParticipants = recording == null ? null : recording.participants;
        executionMarks = recording == null ? NO_MARKS : recording.participants.createSavepoint();
        constraintModes = context.getConstraintModes();
    }

    /** Call it once recording has undone its writes. */
    public void restoreState(OriginContext context, @Nullable RecordingTransaction recording, RollbackCause cause) {
        if (recording != null) {
            // A re-execution has other participants.
            int[] marks = recording.participants.equals(executionParticipants) ? executionMarks : NO_MARKS;
            recording.participants.rollbackTo(stepCount, marks, cause);
        }
        // The steps of the first execution outlast a failed re-execution.
        boolean keepsSteps =
                cause != RollbackCause.SAVEPOINT && context.getAttempt().isReexecution();
        context.participants.rollbackTo(keepsSteps ? Integer.MAX_VALUE : stepCount, transactionMarks, cause);
        context.restoreConstraintModes(constraintModes);
    }
}
