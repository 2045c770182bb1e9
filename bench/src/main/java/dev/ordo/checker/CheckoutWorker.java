package dev.ordo.checker;

import dev.ordo.checker.Attempt.Style;
import dev.ordo.checker.Step.Kind;
import java.util.concurrent.ThreadLocalRandom;

/** A client at one site that loads, changes and saves a counter as an ORM does, or reads a counter together with its list. */
final class CheckoutWorker implements Worker {
    /** Above the keys of the other workers' lists. */
    private static final int KEY_OFFSET = 500_000;

    private static final int[] DIFFERENCES = {-1, 0, 1, 2, 3};

    private final Recording recording;
    private final RecordingSession session;

    CheckoutWorker(Recording recording, RecordingSession session) {
        this.recording = recording;
        this.session = session;
    }

    @Override
    public void runRound() {
        long key = Recording.chooseKey(2) + KEY_OFFSET;
        int difference = DIFFERENCES[ThreadLocalRandom.current().nextInt(DIFFERENCES.length)];
        session.executeWithCounter(
                recording.createAttempt(Style.INTERACTIVE),
                difference == 0 ? new Step(Kind.READ, key, 0) : recording.createAppend(Kind.APPEND, key),
                difference);
    }

    @Override
    public void close() {
        session.close();
    }
}
