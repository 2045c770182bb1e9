package dev.ordo.checker;

import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/** A client at one site that locks a list, and appends to it. Sometimes it appends without the lock. */
final class LockingWorker implements Worker {
    /** Above the keys of the other workers' lists. */
    private static final int KEY_OFFSET = 600_000;

    private static final int KEY_COUNT = 3;
    private static final List<Step.Kind> FIRST_STEP_KINDS =
            List.of(Step.Kind.LOCK, Step.Kind.LOCK_OR_WAIT, Step.Kind.LOCK_OR_SKIP, Step.Kind.APPEND);
    private static final long PROBE_INTERVAL_MICROS = 1_000_000;

    private final Recording recording;
    private final RecordingSession session;
    private boolean hasRowLocks;
    private long nextProbeMicros;

    LockingWorker(Recording recording, RecordingSession session) {
        this.recording = recording;
        this.session = session;
    }

    @Override
    public void runRound() {
        if (!hasRowLocks) {
            if (HistoryClock.getMicros() >= nextProbeMicros) {
                hasRowLocks = session.hasRowLocks();
                nextProbeMicros = HistoryClock.getMicros() + PROBE_INTERVAL_MICROS;
            }
            return;
        }
        Step append = recording.createAppend(Step.Kind.APPEND, Recording.chooseKey(KEY_COUNT) + KEY_OFFSET);
        Step.Kind kind = FIRST_STEP_KINDS.get(ThreadLocalRandom.current().nextInt(FIRST_STEP_KINDS.size()));
        if (kind == Step.Kind.APPEND) {
            session.execute(recording.createAttempt(Attempt.Style.AUTOCOMMIT), List.of(append));
        } else {
            session.executeWithLock(
                    recording.createAttempt(Attempt.Style.INTERACTIVE), new Step(kind, append.key(), 0), append);
        }
    }

    @Override
    public void close() {
        session.close();
    }
}
