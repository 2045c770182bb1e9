package dev.ordo.transaction.lock;

import static java.util.Objects.requireNonNull;

import dev.ordo.statemachine.certification.Read;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * An exhausted scan with SKIP LOCKED records its range with a gap for each skipped row. Replay excuses those rows too, and is then
 * cheaper than sending and certifying hundreds of ranges.
 */
public final class SkippedRowGaps {
    private static final int MIN_GAP_COUNT = 16;

    /** The replay of a larger scan might exceed its budget. */
    private static final int MAX_ROW_COUNT = 1000;

    private SkippedRowGaps() {}

    /** Returns the reads of a step that can be replayed, with their gaps closed if there are many. */
    public static List<Read> closeGaps(List<Read> reads) {
        if (reads.size() <= MIN_GAP_COUNT) {
            return reads;
        }

        List<Read> merged = new ArrayList<>();
        int rangeIndex = -1;
        for (Read read : reads) {
            if (read.kind() == Read.Kind.RANGE && rangeIndex >= 0 && followsGap(merged.get(rangeIndex), read)) {
                Read range = merged.get(rangeIndex);
                merged.set(
                        rangeIndex,
                        new Read(Read.Kind.RANGE, range.key(), read.end(), range.rowCount() + 1 + read.rowCount()));
            } else {
                rangeIndex = read.kind() == Read.Kind.RANGE ? merged.size() : rangeIndex;
                merged.add(read);
            }
        }

        return reads.size() - merged.size() >= MIN_GAP_COUNT
                        && merged.stream().mapToLong(Read::rowCount).sum() <= MAX_ROW_COUNT
                ? merged
                : reads;
    }

    /** Returns whether exactly one key lies between the ranges. */
    private static boolean followsGap(Read previous, Read next) {
        byte[] gapKey = requireNonNull(previous.end());
        return Arrays.equals(Arrays.copyOf(gapKey, gapKey.length + 1), next.key());
    }
}
