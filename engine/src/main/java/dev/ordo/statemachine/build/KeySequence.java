package dev.ordo.statemachine.build;

import java.util.Arrays;

/** Follows ascending keys, and runs a checkpoint after every few hundred. */
final class KeySequence {
    private static final int CHECKPOINT_INTERVAL = 256;

    private final Runnable checkpoint;
    private byte[] lastKey = {};
    private long count;

    KeySequence(Runnable checkpoint) {
        this.checkpoint = checkpoint;
    }

    /** Adds key, and returns whether it is the same as the previous one. */
    boolean isRepeated(byte[] key) {
        countKey();
        boolean isRepeated = Arrays.equals(key, lastKey);
        lastKey = key;
        return isRepeated;
    }

    void countKey() {
        if (++count % CHECKPOINT_INTERVAL == 0) {
            checkpoint.run();
        }
    }

    long getCount() {
        return count;
    }
}
