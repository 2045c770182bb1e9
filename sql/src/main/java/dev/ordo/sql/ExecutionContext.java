package dev.ordo.sql;

import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.ExportView;
import dev.ordo.sql.catalog.IdAllocator;
import dev.ordo.sql.catalog.SchemaEvent;
import dev.ordo.sql.catalog.SearchPathGuard;
import dev.ordo.sql.catalog.Sequence;
import dev.ordo.sql.catalog.SequenceStore;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.function.FunctionContext;
import dev.ordo.sql.lock.RowLocker;
import dev.ordo.sql.replay.PlanningLedger;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Everything besides the keyspace and the parameters that a statement depends on. An implementation that returns the
 * same values in the same order makes the statement produce the same result and the same writes.
 */
public interface ExecutionContext extends FunctionContext {
    /** Returns the role whose privileges apply. */
    String getRoleName();

    /** Throws if {@link #getRoleName} no longer denotes, in catalog, the role that the session was given. */
    default void checkRole(Catalog catalog) {}

    /** Returns the schema names of {@code search_path}, with {@code $user} unexpanded. Reuse the list instance. */
    List<String> getSearchPath();

    /** Returns null unless names resolve through the search path of a caller that lacks the privileges of the current role. */
    default @Nullable SearchPathGuard findSearchPathGuard() {
        return null;
    }

    /** Returns a value that no other call at any site returns: the key of a row in a table without a primary key. */
    long nextRowId();

    /** Implements {@code nextval}. */
    long nextSequenceValue(Sequence sequence);

    /** Implements {@code currval}, or {@code lastval} if sequence is null. */
    long getCurrentSequenceValue(@Nullable Sequence sequence);

    /** Returns the OID of the sequence whose value {@code lastval} returns, or 0. */
    default int getLastSequenceOid() {
        return 0;
    }

    /** Reports that {@code setval} has stored value in the transaction, so that {@code currval} returns it. */
    void setCurrentSequenceValue(Sequence sequence, long value);

    /**
     * Accounts for rowCount rows read, produced or written, or as many loop iterations. Throws to enforce a budget, a
     * timeout or a cancellation. It is called once for about every row, so it has to be cheap.
     */
    void chargeRows(int rowCount);

    /** Returns the ledger of a replay, or null in a first execution. */
    default @Nullable PlanningLedger getPlanningLedger() {
        return null;
    }

    /**
     * Reports that the memory that the statement holds has reached byteCount more than ever before, in steps of at least 1
     * MiB. Throws if the site cannot spare it. The memory is free again when the statement's result is closed.
     */
    default void reserveMemory(long byteCount) {}

    /** Returns the heap that this process wastes on an array of arrayBytes. It is 0 wherever all sites must decide alike. */
    default long estimatePaddingBytes(long arrayBytes) {
        return 0;
    }

    /** Returns the size above which {@link #reserveWorkingMemory} throws at every site. Only contexts with the same value share cached plans. */
    default long getMaxWorkingBytes() {
        return Long.MAX_VALUE;
    }

    /** As {@link #reserveWorkingMemory}, before a text that the client has not sent is parsed. */
    default void reserveParserMemory(String text) {}

    /** Returns {@link SpillSpace#getThresholdBytes}, or the largest value if nothing may spill. */
    default long getSpillThresholdBytes() {
        return Long.MAX_VALUE;
    }

    /** Implements {@link SpillSpace#createFile}, for a structure that has exceeded the threshold. */
    default SpillSpace.SpillFile createSpillFile() {
        throw new IllegalStateException("this context has no spill space");
    }

    /** Sends a notice to the client. severity is DEBUG, LOG, INFO, NOTICE or WARNING. */
    void sendNotice(String severity, SqlException notice);

    /** Returns the transaction's deferred constraint checks: the same object for all of its statements. */
    DeferredConstraints getDeferredConstraints();

    /** Returns the action that restores the session's settings to their present values. */
    default Runnable saveSettings() {
        return () -> {};
    }

    /** Returns the locks that end with the transaction. By default all are granted, as in a keyspace without other transactions. */
    default TransactionLocks getTransactionLocks() {
        return (_, _, _) -> true;
    }

    /** Returns what implements the locking clauses of the current statement. */
    default RowLocker getRowLocker() {
        return RowLocker.UNCONTENDED;
    }

    /** Runs action, whose site functions and site relations then have the privileges of ownerName instead of the session's. */
    default <T extends @Nullable Object> T runSiteActionAs(String ownerName, Supplier<T> action) {
        return action.get();
    }

    /** Returns the rows of the {@link SiteObjects.Relation} called name. */
    List<@Nullable Object[]> readSiteRelation(String name);

    /** Calls the {@link SiteObjects.Function} called name. No argument is null. */
    @Nullable
    Object callSiteFunction(String name, Object[] arguments);

    /** Returns null unless the client has received the value of an escrow column in this transaction. */
    default @Nullable EscrowWrites getEscrowWrites() {
        return null;
    }

    /** Returns null unless the statement is a CALL or DO that may end its transaction. */
    default @Nullable ProcedureProgress findProcedureProgress() {
        return null;
    }

    /** Returns the rows that a query may read before it is planned again with {@link #getTableSizes}, or the largest value if it never is. */
    default long getReplanningRowCount() {
        return Long.MAX_VALUE;
    }

    default TableSizes getTableSizes() {
        throw new IllegalStateException("this context has no table sizes");
    }

    /** Returns null unless the client copies tables. It is the same object for all statements of a transaction. */
    default @Nullable ExportView getExportView() {
        return null;
    }

    /** Reports that the result may depend on any object of the catalog, and not only on those that the statement uses. */
    default void reportCatalogRead() {}

    /** Reports that the result depends on the definitions of the objects with these distinct oids, even if it reads none of their keys. */
    default void reportObjectUse(List<Integer> oids) {}

    /** Reports that the names of used objects may have been resolved with searchPath, as roleName. */
    default void reportSearchPath(List<String> searchPath, String roleName) {}

    /** Returns the view of catalog in which DDL makes its lookups, so that the result depends on those alone. */
    default Catalog trackLookups(Catalog catalog) {
        reportCatalogRead();
        return catalog;
    }

    /** Returns null if DDL has to read and write all rows in its transaction. */
    default @Nullable TableBuilds findTableBuilds() {
        return null;
    }

    default IdAllocator getIdAllocator() {
        return IdAllocator.SEQUENTIAL;
    }

    /** Reports the start of an INSERT, UPDATE or DELETE. With isOutermost, it is in the first plan of the client's statement. */
    default void reportModification(boolean isOutermost) {}

    /**
     * Reports that the last read was a scan of the whole table, only to build an index or to validate a constraint.
     *
     * @param memberOid for NOT NULL, the negated id of the column
     */
    default void reportMemberScan(int tableOid, int memberOid) {}

    /** Reports event to the change stream, before the writes that it describes. */
    default void reportSchemaEvent(SchemaEvent event) {}

    /** Reports to the audit log that a function, procedure, trigger or DO block starts the DDL statement with text. */
    default void reportRoutineDdl(String text) {}

    /** Returns false if no replication slot can get the changes of this transaction. */
    default boolean mayHaveReplicationSlot() {
        return false;
    }

    /** Reports that setval has created this generation of sequence. */
    default void reportSetval(Sequence sequence) {}

    /** Takes the values through counter at once if it continues a draw of this statement. If so, setval must not write counter. */
    default boolean tryClaimSequenceValues(Sequence sequence, SequenceStore.Counter counter) {
        return false;
    }

    /**
     * Tries to bring the counter of previous within the limit of altered, by taking back the values that sites have reserved
     * and not used. Returns the latest counter, or null if the transaction's own stands.
     */
    default SequenceStore.@Nullable Counter reclaimSequenceValues(Sequence previous, Sequence altered) {
        return null;
    }
}
