package dev.ordo.sql.trace;

import org.jspecify.annotations.Nullable;

/** The read set and the write set of a statement, to whose elements its encoded trace refers by their indexes. */
public interface TracedStep {
    int getReadCount();

    /** Returns the key of a point read, or null for a range. */
    byte @Nullable [] getReadKey(int index);

    /** Returns whether a point read has seen a value, and not only whether the key exists. */
    boolean isValueRead(int index);

    int getWriteCount();

    byte[] getWriteKey(int index);

    /** Returns null for a deletion. */
    byte @Nullable [] getWriteValue(int index);
}
