package dev.ordo.storage;

/** Whether a read may wait for the disk. */
public enum BlockingMode {
    /** Reads from the disk when necessary. */
    BLOCKING,
    /** Throws {@link WouldBlockException} instead of reading from the disk. For event loop threads. */
    NON_BLOCKING
}
