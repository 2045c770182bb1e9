package dev.ordo.transaction.record;

import dev.ordo.sql.ast.DdlStatement;
import dev.ordo.sql.ast.DmlStatement;
import dev.ordo.sql.ast.Statement;

/** Whether the running statement has started an INSERT, UPDATE or DELETE, which uses the request id even if it changes no row. */
final class ModificationReport {
    private boolean hasOutermostModification;
    private boolean hasModification;

    void beginStatement() {
        hasOutermostModification = false;
        hasModification = false;
    }

    void recordModification(boolean isOutermost) {
        hasModification = true;
        hasOutermostModification |= isOutermost;
    }

    /** Returns whether statement, which has just completed, has run DML. That of a query's functions does not count. */
    boolean hasRunModification(Statement statement) {
        return statement instanceof DmlStatement
                ? hasOutermostModification
                : hasModification || statement instanceof DdlStatement.Truncate;
    }
}
