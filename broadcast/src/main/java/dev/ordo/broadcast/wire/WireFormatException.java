package dev.ordo.broadcast.wire;

/** Bytes that are truncated, malformed or of an unknown format version. */
public final class WireFormatException extends RuntimeException {
    public WireFormatException(String message) {
        super(message);
    }
}
