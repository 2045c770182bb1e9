package dev.ordo.storage;

import org.jspecify.annotations.Nullable;

/** Writes that the writer's thread collects across entries. They exist only in memory, and have no effect until applied. */
public interface StagedWrites {
    /** Adds a put, or a deletion if {@code value} is null. */
    void addWrite(byte[] key, byte @Nullable [] value);

    /** Performs all writes in the current entry. Called at most once. */
    void applyWrites();
}
