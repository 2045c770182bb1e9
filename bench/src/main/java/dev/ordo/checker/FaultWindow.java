package dev.ordo.checker;

import java.util.Set;

/**
 * A period of a fault, in {@link HistoryClock} time. A site outside all windows must serve normally.
 *
 * @param name the fault, under which the report lists its figures
 */
public record FaultWindow(String name, Effect effect, Set<Integer> sites, long startMicros, long endMicros) {
    /** What a fault does to {@code sites}. */
    public enum Effect {
        /** They may fail to answer. Without sites, the fault must disturb nobody. */
        UNAVAILABLE,
        /** They run, but reach no majority at any time in the window. An {@link #UNAVAILABLE} one encloses it. */
        CUT_OFF,
        /** Their connected standbys have their votes, so their outages do not count against the majority. */
        REPLACED
    }

    public FaultWindow {
        if (endMicros < startMicros) {
            throw new IllegalArgumentException(
                    "fault %s has endMicros=%d before startMicros=%d".formatted(name, endMicros, startMicros));
        }
    }
}
