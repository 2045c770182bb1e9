package dev.ordo.sql.lock;

/** The strength of a row lock, or of the lock that a change of a row needs. The order is part of the message format. */
public enum RowLockMode {
    /** Forbids deleting the row and changing its unique keys. */
    KEY_SHARE,
    /** Forbids every change. */
    SHARE,
    /** Forbids every change but that of escrow columns. Any number of transactions can hold it. */
    ESCROW,
    /** Excludes every other mode but {@link #KEY_SHARE}. */
    NO_KEY_UPDATE,
    UPDATE;

    /** Returns whether two transactions cannot hold this mode and other on one row. */
    public boolean conflictsWith(RowLockMode other) {
        if (this == UPDATE || other == UPDATE) {
            return true;
        }
        return this != KEY_SHARE && other != KEY_SHARE && (this != other || this == NO_KEY_UPDATE);
    }

    /** Returns the weakest mode that excludes all that this mode or other excludes. */
    public RowLockMode combineWith(RowLockMode other) {
        if (this == other || other == KEY_SHARE) {
            return this;
        }
        return this == KEY_SHARE ? other : this == UPDATE || other == UPDATE ? UPDATE : NO_KEY_UPDATE;
    }

    /** Returns whether a holder of this mode has no need of other. */
    public boolean covers(RowLockMode other) {
        return combineWith(other) == this;
    }
}
