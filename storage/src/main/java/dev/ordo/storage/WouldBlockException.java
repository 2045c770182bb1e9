package dev.ordo.storage;

/** Signals that a {@link BlockingMode#NON_BLOCKING} read needs the disk. Preallocated, without a stack trace. */
public final class WouldBlockException extends RuntimeException {
    @SuppressWarnings("StaticAssignmentOfThrowable") // Immutable: no stack trace, cause or suppressed exceptions.
    public static final WouldBlockException INSTANCE = new WouldBlockException();

    private WouldBlockException() {
        super("read would block", null, false, false);
    }
}
