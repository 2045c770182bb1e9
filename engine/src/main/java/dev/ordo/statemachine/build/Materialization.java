package dev.ordo.statemachine.build;

import dev.ordo.sql.error.SqlException;
import dev.ordo.statemachine.certification.Write;
import dev.ordo.storage.BulkLoad;
import dev.ordo.storage.StoreReader;
import org.jspecify.annotations.Nullable;

/** One site's copy of the output of a build. Used by one thread at a time. */
interface Materialization extends AutoCloseable {
    /**
     * Makes the output that for state, which is a snapshot to take over, or else the writer. Throws a {@link SqlException} if the
     * first pass finds a violation, and {@link SnapshotExpiredException} if it cannot catch up. It can then only be closed.
     */
    void advanceTo(StoreReader state);

    /** Returns the error of a row that violates a constraint in the last state, or null. */
    @Nullable
    SqlException findViolation();

    /** Writes all of the output to the load, and returns that. */
    BulkLoad sealOutput();

    long getKeyCount();

    /** Returns a hash of the entries that this site has computed, which does not depend on the states that it has passed. */
    long getOutputHash();

    /** Returns the write of the output that replaces the committed row at key, or null. */
    default @Nullable Write findWrite(byte[] key) {
        return null;
    }

    @Override
    void close();
}
