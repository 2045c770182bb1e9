package dev.ordo.transaction.participant;

import dev.ordo.sql.error.SqlException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The participants that have been used so far, at most one of each class. It calls them in the order of their creation. */
public final class Participants {
    private static final TransactionParticipant[] NO_PARTICIPANTS = {};
    private static final int[] NO_MARKS = {};

    private TransactionParticipant[] participants = NO_PARTICIPANTS;

    public <T extends TransactionParticipant> @Nullable T find(Class<T> type) {
        for (TransactionParticipant participant : participants) {
            if (participant.getClass() == type) {
                return type.cast(participant);
            }
        }
        return null;
    }

    /** Returns participant. */
    public <T extends TransactionParticipant> T add(T participant) {
        TransactionParticipant[] extended = Arrays.copyOf(participants, participants.length + 1);
        extended[participants.length] = participant;
        participants = extended;
        return participant;
    }

    /** Returns the marks for {@link #rollbackTo}. */
    public int[] createSavepoint() {
        int[] marks = participants.length == 0 ? NO_MARKS : new int[participants.length];
        for (int index = 0; index < marks.length; index++) {
            marks[index] = participants[index].createSavepoint();
        }
        return marks;
    }

    public void rollbackTo(int stepCount, int[] marks, RollbackCause cause) {
        for (int index = 0; index < participants.length; index++) {
            participants[index].rollbackTo(new Savepoint(stepCount, index < marks.length ? marks[index] : 0), cause);
        }
    }

    public void rollbackWrites(int writeCount) {
        for (TransactionParticipant participant : participants) {
            participant.rollbackWrites(writeCount);
        }
    }

    public void completeAttempt() {
        for (TransactionParticipant participant : participants) {
            participant.completeAttempt();
        }
    }

    public void handleAttemptError(SqlException error) {
        for (TransactionParticipant participant : participants) {
            participant.handleAttemptError(error);
        }
    }

    public void endStatement() {
        for (TransactionParticipant participant : participants) {
            participant.endStatement();
        }
    }

    public void prepareCommit(CommitBuilder commit) {
        for (TransactionParticipant participant : participants) {
            participant.prepareCommit(commit);
        }
    }

    public void releaseResources() {
        for (TransactionParticipant participant : participants) {
            participant.releaseResources();
        }
    }

    public void complete(CommitResult result) {
        for (TransactionParticipant participant : participants) {
            participant.complete(result);
        }
    }
}
