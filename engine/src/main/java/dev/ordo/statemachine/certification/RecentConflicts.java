package dev.ordo.statemachine.certification;

import dev.ordo.statemachine.keyspace.Hashes;
import java.util.Arrays;
import java.util.List;

/** The keys that have recently failed certification, approximately. It affects only speed. Thread-safe, with one writer. */
public final class RecentConflicts {
    private static final int SLOT_COUNT = 1 << 14;

    /** Direct-mapped. */
    private final int[] hashes = new int[SLOT_COUNT];

    public void addKey(byte[] key) {
        int hash = computeHash(key);
        if (hashes[hash & (SLOT_COUNT - 1)] != hash) {
            hashes[hash & (SLOT_COUNT - 1)] = hash;
        }
    }

    public boolean containsAny(List<Read> reads) {
        for (int i = 0; i < reads.size(); i++) {
            int hash = computeHash(reads.get(i).key());
            if (hashes[hash & (SLOT_COUNT - 1)] == hash) {
                return true;
            }
        }
        return false;
    }

    private static int computeHash(byte[] key) {
        return (int) Hashes.mix(Arrays.hashCode(key));
    }
}
