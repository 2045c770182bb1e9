package dev.ordo.sql.lock;

/** The strength of a row lock, or of the lock that a change of a row needs. The order is part of the message format. */
public enum RowLockMode {
    /** Forbids deleting the row and changing its unique keys. */
    KEY_SHARE,
    /** Forbids every change. */
    SHARE,
    /** What a change of escrow columns needs. It forbids every other change. Any number of transactions can hold it. */
    ESCROW,
    /** Excludes every other mode but {@link #KEY_SHARE}. */
    NO_KEY_UPDATE,
    UPDATE,
    /** As {@link #SHARE}, but it permits {@link #ESCROW}. This mode and the next two exist from cluster version 6. */
    ESCROW_SHARE,
    /** As {@link #NO_KEY_UPDATE}, but it permits {@link #ESCROW}. */
    ESCROW_NO_KEY_UPDATE,
    /** As {@link #UPDATE}, but it permits {@link #ESCROW}. */
    ESCROW_UPDATE;

    /** Returns whether two transactions cannot hold this mode and other on one row. */
    public boolean conflictsWith(RowLockMode other) {
        if (this == ESCROW || other == ESCROW) {
            return excludesEscrowChanges() || other.excludesEscrowChanges();
        }
        RowLockMode first = getBaseMode();
        RowLockMode second = other.getBaseMode();
        if (first == UPDATE || second == UPDATE) {
            return true;
        }
        return first != KEY_SHARE && second != KEY_SHARE && (first != second || first == NO_KEY_UPDATE);
    }

    /** Returns the weakest mode that excludes all that this mode or other excludes. Every mode counts as covering {@link #KEY_SHARE}. */
    public RowLockMode combineWith(RowLockMode other) {
        if (this == other || other == KEY_SHARE) {
            return this;
        }
        if (this == KEY_SHARE) {
            return other;
        }
        RowLockMode first = getBaseMode();
        RowLockMode second = other.getBaseMode();
        RowLockMode combined = first == second ? first : first == UPDATE || second == UPDATE ? UPDATE : NO_KEY_UPDATE;
        return excludesEscrowChanges() || other.excludesEscrowChanges() ? combined : combined.permitEscrowChanges();
    }

    /** Returns whether a holder of this mode has no need of other. */
    public boolean covers(RowLockMode other) {
        return combineWith(other) == this;
    }

    /** Returns the mode that conflicts as this one does, but not with {@link #ESCROW}. */
    public RowLockMode permitEscrowChanges() {
        return switch (this) {
            case SHARE -> ESCROW_SHARE;
            case NO_KEY_UPDATE -> ESCROW_NO_KEY_UPDATE;
            case UPDATE -> ESCROW_UPDATE;
            default -> this;
        };
    }

    /** Returns whether only a locking clause on a table with an escrow column takes this mode. */
    public boolean isEscrowClauseMode() {
        return getBaseMode() != this;
    }

    private boolean excludesEscrowChanges() {
        return permitEscrowChanges() != this;
    }

    /** The inverse of {@link #permitEscrowChanges}. */
    private RowLockMode getBaseMode() {
        return switch (this) {
            case ESCROW_SHARE -> SHARE;
            case ESCROW_NO_KEY_UPDATE -> NO_KEY_UPDATE;
            case ESCROW_UPDATE -> UPDATE;
            default -> this;
        };
    }
}
