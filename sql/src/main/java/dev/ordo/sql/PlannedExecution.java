package dev.ordo.sql;

import dev.ordo.sql.codec.RowOutput;
import dev.ordo.sql.keyspace.KeyValueTransaction;
import dev.ordo.sql.trace.StatementTrace;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A statement with the plan for one transaction's catalog, role and search path. It can be started once. */
public interface PlannedExecution {
    /** Returns the statement as this plan describes it. */
    PreparedSql getStatement();

    /** Returns the oids of all objects that the execution uses, or null if it may use others, as a write or a routine does. */
    default @Nullable List<Integer> findUsedObjectOids() {
        return null;
    }

    /** Makes the execution record its dataflow in trace, if it can. The transaction must report its reads and writes there. */
    default void setTrace(StatementTrace trace) {}

    /** As {@link PreparedSql#execute}, whatever the columns are now. */
    StatementResult execute(@Nullable Object[] parameters);

    /** Runs a read-only query of this release to completion, and returns the number of rows that it has written to output. */
    default long writeRows(@Nullable Object[] parameters, RowOutput output) {
        throw new IllegalStateException("not a plan of this release: " + this);
    }

    /** Opens a query whose rows are computed one by one. It reads reader, and its volatile functions use the transaction. */
    StatementResult openCursor(@Nullable Object[] parameters, KeyValueTransaction reader);
}
