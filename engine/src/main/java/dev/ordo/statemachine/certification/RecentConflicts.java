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
        int slot = getSlot(hash);
        if (hashes[slot] != hash && executionScores[slot] > EXECUTION_SCORE) {
            executionScores[slot] = (byte) (executionScores[slot] / 2); // A single conflict does not evict a hot row.
        } else if (hashes[slot] != hash) {
            hashes[slot] = hash;
            executionScores[slot] = 0;
        }
    }

    /** Follows {@link #recordConflict} of key. */
    public void recordReplay(byte[] key, boolean isPartial) {
        int hash = computeHash(key);
        int slot = getSlot(hash);
        int score = Math.clamp(executionScores[slot] + (isPartial ? -1L : EXECUTION_SCORE), 0, MAX_SCORE);
        if (hashes[slot] == hash && executionScores[slot] != score) {
            executionScores[slot] = (byte) score;
        }
    }

    public boolean containsAny(List<Read> reads) {
        return findRead(reads, 0) != null;
    }

    /** Returns the one of reads whose conflicts have lately needed most full replays, or null if none has needed any. */
    public @Nullable Read findExecutedRead(List<Read> reads) {
        return findRead(reads, 1);
    }

    private @Nullable Read findRead(List<Read> reads, int minScore) {
        Read best = null;
        int requiredScore = minScore;
        for (int i = 0; i < reads.size() && requiredScore <= MAX_SCORE; i++) {
            int hash = computeHash(reads.get(i).key());
            int slot = getSlot(hash);
            if (executionScores[slot] >= requiredScore && hashes[slot] == hash) {
                best = reads.get(i);
                requiredScore = executionScores[slot] + 1;
            }
        }
        return best;
    }

    private static int getSlot(int hash) {
        return hash & (SLOT_COUNT - 1);
    }

    private static int computeHash(byte[] key) {
        return (int) Hashes.mix(Arrays.hashCode(key));
    }
}
