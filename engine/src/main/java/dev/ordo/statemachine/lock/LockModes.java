package dev.ordo.statemachine.lock;

import dev.ordo.sql.lock.RowLockMode;
import java.util.stream.IntStream;

/**
 * The modes of a {@link LockQueue}, as bit indexes. Each {@link RowLockMode} has a direct one, and an intention that a row's holder
 * takes on its table. Intentions conflict only with direct modes, which on a table lock all of its rows.
 */
@SuppressWarnings("EnumOrdinal")
final class LockModes {
    private static final RowLockMode[] ROW_MODES = RowLockMode.values();

    /** The mode of a weak lock on a row. For requests that wait, it conflicts as {@link RowLockMode#SHARE} does. */
    static final int WEAK_MODE = 2 * ROW_MODES.length;

    static final int COUNT = WEAK_MODE + 1;

    private static final int[] CONFLICT_MASKS =
            IntStream.range(0, COUNT).map(LockModes::computeConflictMask).toArray();

    private LockModes() {}

    static int getDirectMode(RowLockMode mode) {
        return mode.ordinal();
    }

    static int getIntentionMode(RowLockMode mode) {
        return ROW_MODES.length + mode.ordinal();
    }

    static boolean isIntention(int mode) {
        return mode >= ROW_MODES.length && mode != WEAK_MODE;
    }

    static boolean isShared(int mode) {
        return !conflictsWithAny(mode, 1 << mode);
    }

    static int getConflictMask(int mode) {
        return CONFLICT_MASKS[mode];
    }

    /** As {@link #getConflictMask}, without {@link #WEAK_MODE}. */
    static int getStrongConflictMask(int mode) {
        return CONFLICT_MASKS[mode] & ~(1 << WEAK_MODE);
    }

    private static RowLockMode getRowMode(int mode) {
        return mode == WEAK_MODE ? RowLockMode.SHARE : ROW_MODES[mode % ROW_MODES.length];
    }

    static boolean conflictsWithAny(int mode, int modeMask) {
        return (CONFLICT_MASKS[mode] & modeMask) != 0;
    }

    private static int computeConflictMask(int mode) {
        return IntStream.range(0, COUNT)
                .filter(other -> !(isIntention(mode) && isIntention(other))
                        && getRowMode(mode).conflictsWith(getRowMode(other)))
                .map(other -> 1 << other)
                .sum();
    }
}
