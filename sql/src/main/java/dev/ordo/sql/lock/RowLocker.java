package dev.ordo.sql.lock;

import com.google.common.collect.Comparators;
import dev.ordo.sql.keyspace.KeyValueTransaction;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Implements the locking clauses of queries. */
public interface RowLocker {
    /** Grants every lock, for a keyspace without other transactions. */
    RowLocker UNCONTENDED = () -> (_, _) -> Decision.TAKE;

    /** What SKIP LOCKED does with a candidate. */
    enum Decision {
        TAKE,
        SKIP,
        /** Offer it again if the later candidates do not suffice. */
        DEFER
    }

    /** Repeats the search of a scan with SKIP LOCKED. */
    @FunctionalInterface
    interface CandidateSearch {
        /** Returns whether state has a qualifying row whose locks satisfy condition. */
        boolean hasCandidate(KeyValueTransaction state, Predicate<List<RowLock>> condition);
    }

    /** The keys from start, inclusive, to end, exclusive. */
    @SuppressWarnings("ArrayRecordComponent")
    record KeyRange(byte[] start, byte[] end) {
        /** Null stands for all keys. */
        public KeyRange intersect(@Nullable KeyRange other) {
            if (other == null) {
                return this;
            }
            byte[] commonStart = Comparators.max(start, other.start, Arrays::compareUnsigned);
            byte[] commonEnd = Comparators.min(end, other.end, Arrays::compareUnsigned);
            return new KeyRange(commonStart, Comparators.max(commonStart, commonEnd, Arrays::compareUnsigned));
        }
    }

    /** One scan with SKIP LOCKED. */
    interface Selection {
        int DEFAULT_MAX_DEFERRED_COUNT = 1024;

        /**
         * Decides on the next qualifying row, in result order.
         *
         * @param locks one for each locked table of the row
         * @param allowsDeferral whether the answer may be {@link Decision#DEFER}
         */
        Decision offerCandidate(List<RowLock> locks, boolean allowsDeferral);

        /** Returns whether it may take a candidate while an earlier one, which it may still take, is deferred. The scan then restores their order. */
        default boolean takesOutOfOrder() {
            return false;
        }

        /** Returns the number of deferred candidates at which the first of them is offered again. */
        default int getMaxDeferredCount() {
            return DEFAULT_MAX_DEFERRED_COUNT;
        }

        /** Returns null, or a range of row keys outside of which the scan may omit candidates. {@link #reportExhaustion} must then throw. */
        default @Nullable KeyRange findBounds() {
            return null;
        }

        /** Runs before {@link #reportExhaustion}, and throws if a skipped row should have been returned. */
        default void checkSkippedRows(CandidateSearch search) {}

        /** Reports that the query needs another row, and has no more candidates. */
        default void reportExhaustion() {}
    }

    /** Locks a row that a query without SKIP LOCKED is about to return. */
    default void lockRow(RowLock lock, boolean isNowait) {}

    /** Locks all rows of the tables with tableOids in mode, and excludes insertions into them. It ignores an oid that no committed table has. */
    default void lockTables(Collection<Integer> tableOids, RowLockMode mode, boolean isNowait) {}

    /** Makes DDL that changes which rows the tables with tableOids have meet their locks of {@link #lockTables}, as an insertion does. */
    default void honorTableLocks(Collection<Integer> tableOids) {}

    Selection openSelection();
}
