package dev.ordo.sql.ddl;

import static java.util.Objects.requireNonNull;

import dev.ordo.sql.DdlSupport;
import dev.ordo.sql.ExecutionContext;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.Index;
import dev.ordo.sql.catalog.Publication;
import dev.ordo.sql.catalog.SchemaChange;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.keyspace.KeyValueTransaction;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Loads an empty table atomically in several transactions. The first, which has inserted its rows as usual, gives the
 * table new, empty storage and so hides them. The others add to the hidden storage, and the last gives it back to the
 * table. A change of the table's definition cancels the load. An instance serves one call.
 */
public final class StagedLoads {

    private final DdlContext context;

    public StagedLoads(Catalog catalog, KeyValueTransaction transaction, ExecutionContext context, DdlSupport support) {
        this.context = new DdlContext(catalog, transaction, context, support);
    }

    /**
     * Hides the insertedRowCount rows that the transaction has inserted, and returns the oid of the load. Returns 0 if
     * the table has other rows, is being changed, is published while mayHaveSlot, or has a foreign key, whose parent rows could be deleted meanwhile.
     */
    public int tryBegin(int tableOid, int insertedRowCount, BooleanSupplier mayHaveSlot) {
        Table table = context.getTable(tableOid);
        SchemaChangeCommands changes = new SchemaChangeCommands(context);
        // The second scan puts the table's emptiness into the read set, where only a staged load needs it.
        if (!table.foreignKeys().isEmpty()
                || (isPublished(table) && mayHaveSlot.getAsBoolean())
                || !changes.getChangesOn(tableOid).stream().allMatch(SchemaChange::isLoad)
                || context.support.withUnrecordedReads().hasMoreRowsThan(table, insertedRowCount)
                || context.support.hasMoreRowsThan(table, insertedRowCount)) {
            return 0;
        }
        changes.cancelChangesOn(tableOid);
        SchemaChange load = SchemaChange.createLoad(context.editor.allocateOid(), tableOid, getStorageIds(table));
        context.editor.put(new TableStorage(context).allocateStorage(table));
        context.editor.put(load);
        recordProgress(load);
        return load.oid();
    }

    /** Returns the table with the hidden storage of a load, for the next transaction to insert into. */
    public Table resume(int loadOid) {
        SchemaChange load = getLoad(loadOid);
        recordProgress(load);
        return getStagedTable(load);
    }

    /** Makes the loaded rows the rows of the table. */
    public void finish(int loadOid, BooleanSupplier mayHaveSlot) {
        SchemaChange load = getLoad(loadOid);
        Table table = context.getTable(load.tableOid());
        if (!context.isEmpty(table)) {
            throw new SqlException(
                            SqlState.SERIALIZATION_FAILURE,
                            "could not serialize access: rows were inserted into \"%s\" during COPY"
                                    .formatted(table.name()))
                    .withHint("Nothing was loaded. Run the COPY again.");
        }
        if (isPublished(table) && mayHaveSlot.getAsBoolean()) {
            throw new SqlException(
                            SqlState.SERIALIZATION_FAILURE,
                            "could not serialize access: \"%s\" was published during COPY".formatted(table.name()))
                    .withHint("Nothing was loaded. Run the COPY again.");
        }
        context.editor.put(getStagedTable(load));
        new SchemaChangeCommands(context)
                .removeChange(SchemaChange.createLoad(loadOid, table.oid(), getStorageIds(table)));
    }

    /** The change stream would miss the rows of hidden storage. */
    private boolean isPublished(Table table) {
        return !Publication.listByTable(context.getCatalog(), table.oid()).isEmpty();
    }

    private SchemaChange getLoad(int loadOid) {
        if (!(context.getCatalog().findObject(loadOid) instanceof SchemaChange load)) {
            throw new SqlException(SqlState.QUERY_CANCELED, "COPY was canceled, and nothing was loaded")
                    .withDetail(
                            "The table was changed, another large COPY into it began, or the input paused for too long.");
        }
        return load;
    }

    private void recordProgress(SchemaChange load) {
        SchemaChangeProgress.createInitial(context.execution.getTransactionTimestamp())
                .write(context.transaction, load);
    }

    private Table getStagedTable(SchemaChange load) {
        Table table = context.getTable(load.tableOid());
        List<Integer> storageIds = requireNonNull(load.stagedStorageIds());
        return table.withStorage(
                storageIds.getFirst(),
                IntStream.range(0, table.indexes().size())
                        .mapToObj(index -> table.indexes().get(index).withStorage(storageIds.get(index + 1)))
                        .toList());
    }

    private static List<Integer> getStorageIds(Table table) {
        return Stream.concat(
                        Stream.of(table.storageId()), table.indexes().stream().map(Index::storageId))
                .toList();
    }
}
