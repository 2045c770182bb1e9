package dev.ordo.checker;

import dev.ordo.checker.Attempt.ReadMode;
import dev.ordo.checker.Attempt.Style;
import dev.ordo.checker.Step.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;

/** A client that stays at one site and runs random transactions. */
final class SiteWorker implements Worker {
    /** A transaction's keys come from one of these ranges, so that replays, aborts and certified commits all occur. */
    private static final int[] KEY_COUNTS = {8, 64, 512, 4096};

    private static final Kind[] READ_KINDS = {Kind.READ, Kind.READ_RANGE, Kind.READ_BY_INDEX};
    private static final Style[] STYLES = {Style.AUTOCOMMIT, Style.PIPELINED, Style.INTERACTIVE};
    private static final ReadMode[] READ_MODES = ReadMode.values();
    private static final int MAX_STEP_COUNT = 4;

    private final Recording recording;
    private final RecordingSession session;
    /** Shared by all connections of the client. */
    private final AtomicLong lastCommittedKey;

    SiteWorker(Recording recording, RecordingSession session, AtomicLong lastCommittedKey) {
        this.lastCommittedKey = lastCommittedKey;
        this.recording = recording;
        this.session = session;
    }

    @Override
    public void runRound() {
        var random = ThreadLocalRandom.current();
        Attempt attempt = recording.createAttempt(STYLES[random.nextInt(STYLES.length)]);
        int keyCount = KEY_COUNTS[random.nextInt(KEY_COUNTS.length)];
        int stepCount = attempt.style == Style.AUTOCOMMIT ? 1 : random.nextInt(2, MAX_STEP_COUNT + 1);
        var steps = new ArrayList<Step>();
        if (random.nextBoolean()) {
            attempt.readMode = READ_MODES[random.nextInt(READ_MODES.length)];
            while (steps.size() < stepCount) {
                steps.add(createRead(Recording.chooseKey(keyCount)));
            }
        } else if (stepCount > 1 && random.nextInt(3) == 0) {
            steps.addAll(createWriteSkew(keyCount));
        } else {
            while (steps.size() < stepCount - 1) {
                long key = Recording.chooseKey(keyCount);
                steps.add(random.nextBoolean() ? createRead(key) : createAppend(key));
            }
            steps.add(random.nextInt(stepCount), createAppend(Recording.chooseKey(keyCount)));
            if (attempt.style == Style.INTERACTIVE && random.nextInt(5) == 0) {
                steps.add(1, recording.createAppend(Kind.DISCARDED_APPEND, Recording.chooseKey(keyCount)));
            }
        }
        if (session.execute(attempt, steps).isAcknowledgedUpdate()) {
            steps.stream().filter(Step::isAppend).forEach(step -> lastCommittedKey.set(step.key()));
        }
    }

    @Override
    public void close() {
        session.close();
    }

    /** Reads a bucket and appends to one of its lists. Snapshot isolation lets two such transactions miss each other. */
    private List<Step> createWriteSkew(int keyCount) {
        long key = Recording.chooseKey(keyCount);
        Kind kind = ThreadLocalRandom.current().nextBoolean() ? Kind.READ_RANGE : Kind.READ_BY_INDEX;
        return List.of(new Step(kind, key, 0), recording.createAppend(Kind.APPEND, key));
    }

    private static Step createRead(long key) {
        return new Step(READ_KINDS[ThreadLocalRandom.current().nextInt(READ_KINDS.length)], key, 0);
    }

    private Step createAppend(long key) {
        return recording.createAppend(
                ThreadLocalRandom.current().nextInt(3) == 0 ? Kind.APPEND_RETURNING : Kind.APPEND, key);
    }
}
