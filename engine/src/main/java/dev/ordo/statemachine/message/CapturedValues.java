package dev.ordo.statemachine.message;

import dev.ordo.sql.catalog.Sequence;
import dev.ordo.statemachine.keyspace.Hashes;

/** The tags of a statement's captured inputs. Replay consumes the values of each tag in the order of their capture. */
public final class CapturedValues {
    public static final long STATEMENT_TIMESTAMP = -1;
    public static final long CLOCK_TIMESTAMP = -2;
    public static final long RANDOM_BITS = -3;
    public static final long ROW_ID = -4;

    /** The {@link #describeLock} of a call that took a transaction-level advisory lock; its complement if it failed. */
    public static final long ADVISORY_LOCK = -5;

    public static final long SETTING = -6;

    /** The {@link CapturedModes} with which the statement began. */
    public static final long INITIAL_CONSTRAINT_MODES = -7;

    /** The {@link CapturedModes} with which it ended. */
    public static final long FINAL_CONSTRAINT_MODES = -8;

    /** The {@link Invocation#computeLabelDigest} of its parameters, if one has an enum type. */
    public static final long PARAMETER_LABELS = -9;

    /** In a {@link PredicateRead} of a partitioned table, the storage id of the one partition that it covers. */
    public static final long PARTITION_STORAGE_ID = -10;

    private CapturedValues() {}

    /** Returns the value of {@link #PARTITION_STORAGE_ID} in capturedValues, or -1. */
    public static int findPartitionStorageId(long[] capturedValues) {
        for (int index = 0; index < capturedValues.length; index += 2) {
            if (capturedValues[index] == PARTITION_STORAGE_ID) {
                return (int) capturedValues[index + 1];
            }
        }
        return -1;
    }

    public static long describeLock(long lockId, boolean isShared, boolean waits) {
        return Hashes.chain(lockId, (isShared ? 1 : 0) + (waits ? 2L : 0));
    }

    public static boolean isSequenceTag(long tag) {
        return tag >= 0;
    }

    /** Returns the tag of the results of {@code nextval}. A restarted sequence has another, since it repeats values. */
    public static long getSequenceTag(Sequence sequence) {
        return (long) sequence.generation() << Integer.SIZE | Integer.toUnsignedLong(sequence.oid());
    }
}
