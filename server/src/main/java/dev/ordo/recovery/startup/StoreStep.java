package dev.ordo.recovery.startup;

/** One durable change of a data directory. After a crash during or between steps, the {@link StartupPlanner} plans the remaining ones. */
enum StoreStep {
    /** Moves the log of another history to the discarded files. */
    DISCARD_LOG,
    /** Turns the pending marker into the quarantine marker. */
    BEGIN_QUARANTINE,
    /** Turns the marker of release 0.1.0 into the quarantine marker. */
    RENAME_DISCARD_MARKER,
    /** Copies a log that is unreadable without its quarantined store, and that a state transfer will reset. */
    SAVE_TRIMMED_LOG,
    /** Applies the saved entries to the quarantined store, and moves it to the discarded files, as a backup. */
    BACK_UP_STORE,
    RELEASE_QUARANTINE,
    DELETE_STORE,
    CLEAR_DELETION_MARKER,
    /** Makes the received copy the store. */
    INSTALL_RECEIVED_STORE,
    /** Moves saved entries that were not applied to the discarded files. */
    DISCARD_SAVED_ENTRIES
}
