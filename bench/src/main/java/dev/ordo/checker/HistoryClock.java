package dev.ordo.checker;

import java.time.Instant;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;

/** The time of a history: the wall clock at the process's start plus monotonic time, so that it never jumps. */
public final class HistoryClock {
    private static final long OFFSET_MICROS = measureOffsetMicros();

    private HistoryClock() {}

    public static long getMicros() {
        return OFFSET_MICROS + System.nanoTime() / 1000;
    }

    /** Returns the time of day in UTC, to the millisecond. */
    public static String format(long micros) {
        return LocalTime.ofInstant(Instant.ofEpochMilli(micros / 1000), ZoneOffset.UTC)
                .toString();
    }

    /** The wall clock is read first, so a pause between the readings only lowers a sample. */
    private static long measureOffsetMicros() {
        long offsetMicros = Long.MIN_VALUE;
        for (int sample = 0; sample < 100; sample++) {
            long wallMicros = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
            offsetMicros = Math.max(offsetMicros, wallMicros - System.nanoTime() / 1000);
        }
        return offsetMicros;
    }
}
