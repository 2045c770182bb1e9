package dev.ordo.broadcast;

/** Bytes that are truncated, malformed or of an unknown format version. */
public final class WireFormatException extends RuntimeException {
    WireFormatException(String message) {
        super(message);
    }
}
