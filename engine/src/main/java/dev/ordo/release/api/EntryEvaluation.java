package dev.ordo.release.api;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Evaluates the commits of one entry, in their order. Each is encoded as a message, with its statement definitions inline. */
public interface EntryEvaluation {
    /** Evaluates encoded predicate reads within one budget. */
    interface Predicates {
        /** This method and the filter throw a SQL error where certification would abort the transaction. */
        ReleaseFilter bindFilter(byte[] predicate, HostState state);

        boolean hasConflict(byte[] predicate, HostState state);
    }

    /** The index entries of the rows that have changed since a transaction's snapshot. */
    interface CompletedIndexes {
        @Nullable
        PortableOutcome findFailure();

        /** Returns whether the transaction's write of key is the index entry of a row that has changed. */
        boolean isOutdated(byte[] key, byte @Nullable [] value);

        /** Returns a step that holds only the writes of the current entries. */
        byte[] encodeCurrentEntries();
    }

    /**
     * Replays commit on state.
     *
     * @param changedKeys by step: the key of its first read that has changed in state, or null
     * @param isPrediction whether state is not that of the commit's position in the order
     */
    PortableOutcome replayTransaction(
            int clusterVersion,
            byte[] commit,
            List<byte @Nullable []> changedKeys,
            HostState state,
            boolean isPrediction);

    /** Executes a certified transaction again, and throws unless its writes and results are the same. */
    void verifyTransaction(int clusterVersion, byte[] commit, HostState state);

    /** Returns null, or the outcome of commit if a changed row matches one of its predicates. */
    @Nullable
    PortableOutcome validatePredicates(int clusterVersion, byte[] commit, HostState state);

    /** For an origin: evaluates predicates as {@link #validatePredicates} will, within a budget that lacks reservedCost. */
    Predicates openPredicates(int clusterVersion, long transactionTimestamp, long reservedCost);

    /** Continues with the commit of the last {@link #validatePredicates}, whose writes are in encodedSteps. */
    CompletedIndexes completeIndexes(Stream<byte[]> encodedSteps, HostState state);
}
