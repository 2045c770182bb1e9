package dev.ordo.broadcast.entry;

/** Identifies an entry, and by log matching the whole log up to it. Ordered by view number, then by seqno. */
public record LogPosition(long view, long seqno) implements Comparable<LogPosition> {
    public static final LogPosition NONE = new LogPosition(0, 0);

    /** A forced reconfiguration starts a generation, by jumping to the next multiple of this view number. */
    public static final long VIEWS_PER_GENERATION = 1_000_000_000;

    public static long getGeneration(long view) {
        return view / VIEWS_PER_GENERATION;
    }

    public boolean isAfter(LogPosition other) {
        return compareTo(other) > 0;
    }

    @Override
    public int compareTo(LogPosition other) {
        return view != other.view ? Long.compare(view, other.view) : Long.compare(seqno, other.seqno);
    }
}
