package dev.ordo.log;

import java.io.IOException;

/** Data that was durable is missing or fails its checksum. */
public final class CorruptionException extends IOException {
    CorruptionException(String message) {
        super(message);
    }
}
