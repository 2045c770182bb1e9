package dev.ordo.sql.executor;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;

/** The reads with which the scans of SKIP LOCKED have found candidates, and that are not in the read set yet. */
public final class CandidateReads {
    private final ListMultimap<Integer, Runnable> recordersByKeySlot = ArrayListMultimap.create();

    /** Adds recorder, which repeats a read of the table with keySlot so that it enters the read set. */
    public void addRead(int keySlot, Runnable recorder) {
        recordersByKeySlot.put(keySlot, recorder);
    }

    /** Adds the reads so far of the table with keySlot to the read set. */
    public void recordReads(int keySlot) {
        recordersByKeySlot.removeAll(keySlot).forEach(Runnable::run);
    }
}
