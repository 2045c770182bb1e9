package dev.ordo.statemachine;

/** The tags of a statement's captured inputs. Replay consumes the values of each tag in the order of their capture. */
public final class CapturedValues {
    public static final long STATEMENT_TIMESTAMP = -1;
    public static final long CLOCK_TIMESTAMP = -2;
    public static final long RANDOM_BITS = -3;
    public static final long ROW_ID = -4;

    private CapturedValues() {}

    public static boolean isSequenceTag(long tag) {
        return tag >= 0;
    }

    /** Returns the tag of the results of {@code nextval} on the sequence with this OID. */
    public static long getSequenceTag(int sequenceOid) {
        return Integer.toUnsignedLong(sequenceOid);
    }
}
