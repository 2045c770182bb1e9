package dev.ordo.checker;

import dev.ordo.checker.Attempt.ReadMode;
import dev.ordo.checker.Attempt.Style;
import dev.ordo.checker.Step.Kind;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Reads the busiest lists, or its client's latest commit, at one site in one read mode. It never waits for a commit, so it keeps reading while a lease
 * runs out.
 */
final class PollingWorker implements Worker {
    private final Recording recording;
    private final RecordingSession session;
    private final ReadMode readMode;
    private final AtomicLong lastCommittedKey;

    PollingWorker(Recording recording, RecordingSession session, ReadMode readMode, AtomicLong lastCommittedKey) {
        this.lastCommittedKey = lastCommittedKey;
        this.recording = recording;
        this.session = session;
        this.readMode = readMode;
    }

    @Override
    public void runRound() {
        Attempt attempt = recording.createAttempt(Style.AUTOCOMMIT);
        attempt.readMode = readMode;
        long key = ThreadLocalRandom.current().nextBoolean() ? lastCommittedKey.get() : Recording.chooseKey(1);
        session.execute(attempt, List.of(new Step(Kind.READ_RANGE, key, 0)));
    }

    @Override
    public void close() {
        session.close();
    }
}
