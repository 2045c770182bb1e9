package dev.ordo.transaction.readset;

import com.google.common.collect.Iterables;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.statemachine.certification.Read;
import dev.ordo.statemachine.certification.TableWatches;
import dev.ordo.statemachine.message.Step;
import dev.ordo.transaction.record.RecordingTransaction;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/**
 * Verifies that a commit certifies each read of its transaction, or carries what replaces it. The optimizations omit reads by
 * their indexes. This check compares keys, so that a wrong index aborts the transaction instead of losing an update.
 */
public final class ReadSetCheck {
    private static final Comparator<Read> READ_ORDER = Comparator.<Read, byte[]>comparing(
                    Read::key, Arrays::compareUnsigned)
            .thenComparing(read -> read.kind() == Read.Kind.WATCHED_RANGE ? Read.Kind.RANGE : read.kind())
            .thenComparing((left, right) -> Arrays.compareUnsigned(left.end(), right.end()))
            .thenComparing(Read::ignoresDeletions);

    private final RecordingTransaction transaction;
    private final List<Read> recordedReads;

    /** Call it before any read of transaction is omitted. It throws if the read set is incomplete. */
    public ReadSetCheck(RecordingTransaction transaction) {
        this.transaction = transaction;
        this.recordedReads = new ArrayList<>(transaction.getReads());
        if (transaction.getOpenCursorCount() > 0) {
            throw createError("the range of an open cursor");
        }
    }

    /** Throws XX000 if steps lack a read that nothing replaces. */
    public void checkSteps(List<Step> steps, CatalogReads catalogReads) {
        List<Read> sentReads = new ArrayList<>();
        steps.forEach(step -> sentReads.addAll(step.reads()));
        List<Read> unmatchedReads = listUnmatchedReads(sentReads);
        if (unmatchedReads.isEmpty()) {
            return;
        }
        sentReads.sort(READ_ORDER);
        BackfillScans backfills = transaction.participants.find(BackfillScans.class);
        FilteredScans filteredScans = transaction.participants.find(FilteredScans.class);
        Predicate<Read> isExempt = backfills == null ? _ -> false : backfills.createExemptionTest();
        for (Read read : unmatchedReads) {
            if ((read.isPointRead() || read.end() != null)
                    && Collections.binarySearch(sentReads, read, READ_ORDER) < 0
                    && !catalogReads.isReplaced(read)
                    && (filteredScans == null || !filteredScans.isReplaced(read))
                    && !isExempt.test(read)
                    && !isInsideRange(read, sentReads)) {
                throw createError("a read of kind=%s, storageId=%d"
                        .formatted(read.kind(), TableWatches.getStorageId(read.key())));
            }
        }
    }

    private static boolean isInsideRange(Read part, List<Read> sentReads) {
        return part.kind() == Read.Kind.RANGE
                && Iterables.any(
                        sentReads,
                        range -> range.kind() == Read.Kind.RANGE
                                && (part.ignoresDeletions() || !range.ignoresDeletions())
                                && Arrays.compareUnsigned(range.key(), part.key()) <= 0
                                && Arrays.compareUnsigned(part.end(), range.end()) <= 0);
    }

    /** Most commits send the recorded objects themselves, in their order. Returns the reads for which that does not hold. */
    @SuppressWarnings("ReferenceEquality")
    private List<Read> listUnmatchedReads(List<Read> sentReads) {
        List<Read> unmatched = new ArrayList<>();
        int sentIndex = 0;
        for (Read read : recordedReads) {
            if (sentIndex < sentReads.size() && sentReads.get(sentIndex) == read) {
                sentIndex++;
            } else {
                unmatched.add(read);
            }
        }
        return unmatched;
    }

    private static SqlException createError(String omission) {
        return new SqlException(
                SqlState.INTERNAL_ERROR, "transaction aborted: its commit would not certify " + omission);
    }
}
