package dev.ordo.checker;

import dev.ordo.checker.Attempt.Style;
import dev.ordo.checker.HistoryDirectory.AttemptWriter;
import dev.ordo.checker.Step.Kind;
import java.io.Closeable;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;

/** One recorder's file, and its source of keys and of ids that differ from other recorders'. Thread-safe. */
final class Recording implements Closeable {
    /** All recorders move to new keys this often, which keeps the lists short. */
    private static final long KEY_PERIOD_MICROS = 3_000_000;

    private static final int KEYS_PER_PERIOD = 1_000_000;

    /** The ids that errors with an unknown outcome have reported, and that are not resolved yet. */
    final Queue<String> generatedRequestIds = new ConcurrentLinkedQueue<>();

    private final AtomicLong lastId;
    private final AttemptWriter writer;

    Recording(HistoryDirectory directory) throws IOException {
        long recorderId = new SecureRandom().nextLong(1, 1_000_000_000);
        lastId = new AtomicLong(recorderId * 1_000_000_000);
        writer = directory.createWriter(recorderId);
    }

    /** Returns one of the first {@code keyCount} keys of this period or, sometimes, of the last. */
    static long chooseKey(int keyCount) {
        var random = ThreadLocalRandom.current();
        long period = HistoryClock.getMicros() / KEY_PERIOD_MICROS - (random.nextInt(8) == 0 ? 1 : 0);
        return period * KEYS_PER_PERIOD + random.nextInt(keyCount);
    }

    long createId() {
        return lastId.incrementAndGet();
    }

    Attempt createAttempt(Style style) {
        var attempt = new Attempt();
        attempt.id = createId();
        attempt.style = style;
        return attempt;
    }

    Step createAppend(Kind kind, long key) {
        return new Step(kind, key, createId());
    }

    void write(Attempt attempt) {
        writer.write(attempt);
    }

    @Override
    public void close() throws IOException {
        writer.close();
    }
}
