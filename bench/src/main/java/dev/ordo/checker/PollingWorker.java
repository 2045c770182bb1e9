package dev.ordo.checker;

import dev.ordo.checker.Attempt.ReadMode;
import dev.ordo.checker.Attempt.Style;
import dev.ordo.checker.Step.Kind;
import java.util.List;

/**
 * Reads the busiest lists at one site in one read mode. It never waits for a commit, so it keeps reading while a lease
 * runs out.
 */
final class PollingWorker implements Worker {
    private final Recording recording;
    private final RecordingSession session;
    private final ReadMode readMode;

    PollingWorker(Recording recording, RecordingSession session, ReadMode readMode) {
        this.recording = recording;
        this.session = session;
        this.readMode = readMode;
    }

    @Override
    public void runRound() {
        Attempt attempt = recording.createAttempt(Style.AUTOCOMMIT);
        attempt.readMode = readMode;
        session.execute(attempt, List.of(new Step(Kind.READ_RANGE, Recording.chooseKey(1), 0)));
    }

    @Override
    public void close() {
        session.close();
    }
}
