package dev.ordo.storage.overlay;

import dev.ordo.storage.RangeDeletion;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;

/**
 * An upper bound on each key's last write, in constant memory: one seqno per hash bucket, and the latest range
 * deletions. The writer records range deletions at once. Write-behind records the other writes, so a reader
 * sees at least those up to its base snapshot.
 */
public final class RecentWrites {
    private static final int MAX_RANGE_DELETION_COUNT = 32;

    /** The deletions are in seqno order. Nothing is known about deletions up to {@code forgottenSeqno}. */
    private record RangeDeletions(long forgottenSeqno, long newestSeqno, List<RangeDeletion> deletions) {}

    private final AtomicLongArray lastWriteSeqnos;
    private volatile RangeDeletions rangeDeletions;
    private volatile long lastLoadSeqno;

    public RecentWrites(int bucketCount, long initialSeqno) {
        lastWriteSeqnos = new AtomicLongArray(Integer.highestOneBit(bucketCount));
        rangeDeletions = new RangeDeletions(initialSeqno, initialSeqno, List.of());
    }

    /** Records a write at or before {@code seqno}, which is not below that of any earlier call. */
    public void recordWrite(long hash, long seqno) {
        lastWriteSeqnos.setRelease(getBucket(hash), seqno);
    }

    /** Loads the bucket of {@code hash} into the CPU caches. The caller uses the result, so that the load is not removed. */
    public int prefetchBucket(long hash) {
        return (int) lastWriteSeqnos.getPlain(getBucket(hash));
    }

    /** Records a bulk load, which like a deletion may change any key in {@code range}. */
    public void recordLoad(RangeDeletion range) {
        lastLoadSeqno = range.seqno();
        recordRangeDeletion(range);
    }

    /** Returns the seqno of the last bulk load. Its rows may carry earlier seqnos than that at which they appeared. */
    public long getLastLoadSeqno() {
        return lastLoadSeqno;
    }

    public void recordRangeDeletion(RangeDeletion deletion) {
        RangeDeletions previous = rangeDeletions;
        List<RangeDeletion> deletions = new ArrayList<>(previous.deletions());
        deletions.add(deletion);
        long forgottenSeqno = deletions.size() > MAX_RANGE_DELETION_COUNT
                ? deletions.removeFirst().seqno()
                : previous.forgottenSeqno();
        rangeDeletions = new RangeDeletions(forgottenSeqno, deletion.seqno(), deletions);
    }

    /** False proves that no recorded write after {@code seqno} was of {@code key}. */
    public boolean mayHaveChanged(byte[] key, long hash, long seqno) {
        return lastWriteSeqnos.getAcquire(getBucket(hash)) > seqno || mayHaveDeletedRange(key, seqno);
    }

    /** False proves that no range deletion after {@code seqno} contained {@code key}. */
    public boolean mayHaveDeletedRange(byte[] key, long seqno) {
        RangeDeletions known = rangeDeletions;
        if (known.newestSeqno() <= seqno) {
            return false;
        }
        for (RangeDeletion deletion : known.deletions()) {
            if (deletion.seqno() > seqno && deletion.contains(key)) {
                return true;
            }
        }
        return known.forgottenSeqno() > seqno;
    }

    /** False proves that no range deletion after {@code seqno} overlapped {@code [from, to)}. */
    public boolean mayHaveDeletedRange(byte[] from, byte @Nullable [] to, long seqno) {
        RangeDeletions known = rangeDeletions;
        if (known.newestSeqno() <= seqno) {
            return false;
        }
        for (RangeDeletion deletion : known.deletions()) {
            if (deletion.seqno() > seqno && deletion.overlaps(from, to)) {
                return true;
            }
        }
        return known.forgottenSeqno() > seqno;
    }

    private int getBucket(long hash) {
        return (int) hash & (lastWriteSeqnos.length() - 1);
    }
}
