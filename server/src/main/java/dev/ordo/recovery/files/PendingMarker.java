package dev.ordo.recovery.files;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Remembers the marker of a store with wrong rows until the disk has taken it. It outlives the site's restarts within one process. Thread-safe. */
public final class PendingMarker {
    /** Writes one marker durably. */
    @FunctionalInterface
    public interface Writer {
        void writeMarker() throws IOException;
    }

    private @Nullable Writer pendingWriter;

    /** Runs writer. If that throws, its marker is pending. */
    public synchronized void writeMarker(Writer writer) throws IOException {
        pendingWriter = writer;
        flushMarker();
    }

    /** Writes the pending marker, if there is one. The store must not be opened before this has succeeded. */
    public synchronized void flushMarker() throws IOException {
        if (pendingWriter != null) {
            pendingWriter.writeMarker();
            pendingWriter = null;
        }
    }
}
