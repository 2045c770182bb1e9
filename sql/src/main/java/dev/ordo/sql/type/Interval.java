package dev.ordo.sql.type;

/** An interval value. Its fields are independent, as in PostgreSQL; ordering counts 30 days per month. */
public record Interval(int months, int days, long micros) implements Comparable<Interval> {
    public static final Interval ZERO = new Interval(0, 0, 0);

    /** Returns the whole days of the normalized span. */
    public long spanDays() {
        return months * 30L + days + Math.floorDiv(micros, 86_400_000_000L);
    }

    /** Returns the non-negative microseconds of the normalized span that remain after {@link #spanDays()}. */
    public long spanMicros() {
        return Math.floorMod(micros, 86_400_000_000L);
    }

    @Override
    public int compareTo(Interval other) {
        int order = Long.compare(spanDays(), other.spanDays());
        return order != 0 ? order : Long.compare(spanMicros(), other.spanMicros());
    }
}
