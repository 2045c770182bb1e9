package dev.ordo.sql.executor.table;

import dev.ordo.sql.catalog.Index;
import dev.ordo.sql.executor.Execution;
import dev.ordo.sql.executor.StatementEvents;

/** A constraint that is checked by scanning the entries of its index, possibly some time after they were written. */
public abstract sealed class EntryConstraint permits DeferrableKey, ExclusionConstraint {
    private static final int EVENT_BYTES = 96;

    public abstract Index getIndex();

    /** Checks a written entry, which need not be stored any more. */
    public abstract void checkEntry(byte[] entryKey, byte[] entryValue, Execution execution);

    /** Checks the entries that start with prefix, which {@link #queuePrefixCheck} has received. */
    public abstract void checkPrefix(byte[] prefix, Execution execution);

    public abstract void checkAllEntries(Execution execution);

    /** Has prefix checked when the statement ends, or at the commit if the constraint is deferred by then. */
    final void queuePrefixCheck(byte[] prefix, Execution execution) {
        String triggerName =
                getIndex().kind() == Index.Kind.PRIMARY_KEY ? "PK_ConstraintTrigger_" : "Unique_ConstraintTrigger_";
        StatementEvents.of(execution).addEvent(triggerName, EVENT_BYTES + prefix.length, execution, _ -> {
            if (execution.getDeferredConstraints().isDeferred(getIndex())) {
                execution.getDeferredConstraints().addKeyCheck(prefix);
            } else {
                checkPrefix(prefix, execution);
            }
        });
    }
}
