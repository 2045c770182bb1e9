package dev.ordo.statemachine.certification;

import dev.ordo.statemachine.keyspace.Hashes;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The keys that have recently failed certification, approximately. It affects only speed. Thread-safe, with one writer. */
public final class RecentConflicts {
    private static final int SLOT_COUNT = 1 << 14;
    private static final int EXECUTION_SCORE = 2;
    private static final int MAX_SCORE = 16;

    /** Direct-mapped. */
    private final int[] hashes = new int[SLOT_COUNT];

    /** By slot: a saturating counter of how often its key's replays have lately executed a statement. */
    private final byte[] executionScores = new byte[SLOT_COUNT];

    public void recordConflict(byte[] key) {
        int hash = computeHash(key);
        if (hashes[getSlot(hash)] != hash) {
            hashes[getSlot(hash)] = hash;
            executionScores[getSlot(hash)] = 0;
        }
    }

    /** Follows {@link #recordConflict} of key. */
    public void recordReplay(byte[] key, boolean isPartial) {
        int slot = getSlot(computeHash(key));
        int score = Math.clamp(executionScores[slot] + (isPartial ? -1L : EXECUTION_SCORE), 0, MAX_SCORE);
        if (executionScores[slot] != score) {
            executionScores[slot] = (byte) score;
        }
    }

    public boolean containsAny(List<Read> reads) {
        return findRead(reads, 0) != null;
    }

    /** Returns the first of reads whose conflicts have lately needed a full replay, or null. */
    public @Nullable Read findExecutedRead(List<Read> reads) {
        return findRead(reads, 1);
    }

    private @Nullable Read findRead(List<Read> reads, int minScore) {
        for (int i = 0; i < reads.size(); i++) {
            int hash = computeHash(reads.get(i).key());
            if (executionScores[getSlot(hash)] >= minScore && hashes[getSlot(hash)] == hash) {
                return reads.get(i);
            }
        }
        return null;
    }

    private static int getSlot(int hash) {
        return hash & (SLOT_COUNT - 1);
    }

    private static int computeHash(byte[] key) {
        return (int) Hashes.mix(Arrays.hashCode(key));
    }
}
