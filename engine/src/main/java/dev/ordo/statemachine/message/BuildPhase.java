package dev.ordo.statemachine.message;

/** What the origin of a build asks the sites to do. A build passes the phases in this order. */
public enum BuildPhase {
    /** To store its definition. */
    UPLOADING,
    /** To compute its output, and to keep that current. */
    BUILDING,
    /** To write the changes since then to files, so that few are left for the commit. */
    SEALING,
    DISCARDED
}
