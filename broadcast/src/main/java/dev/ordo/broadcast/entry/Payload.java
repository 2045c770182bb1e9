package dev.ordo.broadcast.entry;

/**
 * One submission. Its origin, incarnation and counter identify it, and occur in the order at most once.
 *
 * @param incarnation identifies one run of the origin's process; see {@link dev.ordo.broadcast.Broadcast#getIncarnation}
 * @param counter the result of {@link dev.ordo.broadcast.Broadcast#submit}; an incarnation's payloads are ordered by increasing counter
 * @param startsEpoch whether this payload may be ordered although the one before it was not
 * @param data the submitted bytes, which nobody may modify
 */
public record Payload(int originSiteId, long incarnation, long counter, boolean startsEpoch, byte[] data)
        implements Entry.Body {
    /** The size limit of {@code data}. Payloads above about 256 KiB delay the entries that are ordered after them. */
    public static final int MAX_DATA_BYTES = 8 << 20;
}
