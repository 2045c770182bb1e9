package dev.ordo.transaction.client;

/** The values of {@code ordo.row_locks}. */
public enum RowLockPolicy {
    /** A locking clause fails if another transaction holds one of its rows. */
    FAIL,
    /** It waits instead, and UPDATE and DELETE lock their rows too. */
    WAIT,
    /** It reserves nothing. */
    OFF
}
