package dev.ordo.transaction.client;

/** The values of {@code ordo.read_mode}. */
public enum ReadConsistency {
    /** A prefix of the order that includes the client's own commits. */
    SESSION,
    /** As {@link #SESSION}, plus every commit acknowledged to anyone before the transaction began. */
    STRICT,
    /** As {@link #SESSION}, but a cut-off site answers too, with a warning. */
    STALE
}
