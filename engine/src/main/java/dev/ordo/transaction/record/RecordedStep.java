package dev.ordo.transaction.record;

import org.jspecify.annotations.Nullable;

/**
 * The end of one statement's reads and writes, and either its inputs or what prevents its replay.
 *
 * @param readEnd the number of the transaction's reads up to and including this step
 * @param writeEnd the same for its writes
 */
public record RecordedStep(
        int readEnd,
        int writeEnd,
        @Nullable CapturedStatement statement,
        @Nullable String nonReplayableReason,
        boolean hasUnrecordedReads) {
    RecordedStep withoutReplay(String reason) {
        return new RecordedStep(readEnd, writeEnd, null, reason, hasUnrecordedReads);
    }
}
