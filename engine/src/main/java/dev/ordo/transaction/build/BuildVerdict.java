package dev.ordo.transaction.build;

import dev.ordo.bulk.KeyRange;
import dev.ordo.sql.error.SqlException;
import dev.ordo.storage.BulkLoad;
import dev.ordo.storage.Cursor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What a client has learned from a build that will not commit. That build has judged the latest rows, and not those of the snapshot.
 *
 * @param errorCode that with which a row has made it fail, or null if none has
 */
record BuildVerdict(TransactionBuild build, @Nullable String errorCode) {
    /** Returns whether the rows of a build can cause error: a data exception, a violation or RAISE. */
    static boolean isRowError(SqlException error) {
        return error.code().startsWith("2") || error.code().startsWith("P0");
    }

    /** Returns whether repetition, which computes the build for another state, has this result. */
    boolean isRepeatedBy(Supplier<BulkLoad> repetition) {
        try (BulkLoad output = repetition.get()) {
            return errorCode == null && (build.keyCount < 0 || build.keyCount == countKeys(output));
        } catch (SqlException e) {
            if (!e.code().equals(errorCode) && !isRowError(e)) {
                throw e;
            }
            return e.code().equals(errorCode);
        }
    }

    private long countKeys(BulkLoad output) {
        long keyCount = 0;
        for (int storageId : build.outputStorageIds) {
            try (Cursor keys = KeyRange.ofStorage(storageId).scan(output)) {
                while (keys.next()) {
                    keyCount++;
                }
            }
        }
        return keyCount;
    }
}
