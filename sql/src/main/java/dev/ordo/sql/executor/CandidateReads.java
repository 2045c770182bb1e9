package dev.ordo.sql.executor;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import dev.ordo.sql.lock.RowLocker;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The reads with which the scans of SKIP LOCKED have found candidates, and that are not in the read set yet. */
public final class CandidateReads {
    /** Repeats a read so that it enters the read set, as far as possible without the rows at skippedKeys. */
    @FunctionalInterface
    public interface Recorder {
        void recordRead(Set<ByteBuffer> skippedKeys);
    }

    private final ListMultimap<Integer, Recorder> recordersByKeySlot = ArrayListMultimap.create();

    private final Map<Integer, RowLocker.KeyRange> boundsByKeySlot = new HashMap<>();

    /** As {@link RowLocker.Selection#findBounds}, for the table with keySlot. */
    public void setBounds(int keySlot, RowLocker.@Nullable KeyRange bounds) {
        boundsByKeySlot.compute(keySlot, (_, _) -> bounds);
    }

    public RowLocker.@Nullable KeyRange findBounds(int keySlot) {
        return boundsByKeySlot.get(keySlot);
    }

    public void addRead(int keySlot, Recorder recorder) {
        recordersByKeySlot.put(keySlot, recorder);
    }

    /** Adds the reads so far of the table with keySlot to the read set. */
    public void recordReads(int keySlot, Set<ByteBuffer> skippedKeys) {
        recordersByKeySlot.removeAll(keySlot).forEach(recorder -> recorder.recordRead(skippedKeys));
    }
}
