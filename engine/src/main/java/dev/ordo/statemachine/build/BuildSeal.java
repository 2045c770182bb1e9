package dev.ordo.statemachine.build;

/**
 * Bounds what the commit of a build has left to compute. The origin orders a seal, and waits until the sites have computed all rows up to
 * it. From then on, no version of a row takes more than its allowance: the sites have reported that of the earlier ones, and a later
 * one fails beyond it. The state machine charges each later write with the allowances of its old and its new row, without evaluating them.
 *
 * @param round counts the seals of a build from 1
 * @param seqno that of the entry with the seal
 * @param workPerByte the allowance, in the units of {@link dev.ordo.sql.type.WorkBudget}
 */
public record BuildSeal(int round, long seqno, int workPerByte) {
    /** The limit of the charges of all builds of a commit. That much work takes about a second. */
    public static final long MAX_COMMIT_WORK = 1L << 31;

    /** It covers reading and indexing a row, and simple expressions on all its bytes. */
    public static final int MIN_WORK_PER_BYTE = 16;

    static final BuildSeal NONE = new BuildSeal(0, Long.MAX_VALUE, 0);

    /** What a row counts besides its key and value. */
    private static final int ROW_OVERHEAD_BYTES = 256;

    /** The charge for a write of a key that a foreign key may refer to. */
    static final long PARENT_KEY_WORK = 2L * MIN_WORK_PER_BYTE * ROW_OVERHEAD_BYTES;

    static long countBytes(byte[] key, byte[] value) {
        return ROW_OVERHEAD_BYTES + (long) key.length + value.length;
    }

    long getAllowance(byte[] key, byte[] value) {
        return workPerByte * countBytes(key, value);
    }
}
