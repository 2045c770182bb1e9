package dev.ordo.sql.legacy;

import dev.ordo.sql.bound.InvalidDefinition;
import dev.ordo.sql.bound.StandardBody;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.CatalogEditor;
import dev.ordo.sql.catalog.CatalogKeys;
import dev.ordo.sql.catalog.DefinitionText;
import dev.ordo.sql.catalog.FunctionRevisions;
import dev.ordo.sql.catalog.IdAllocator;
import dev.ordo.sql.catalog.Index;
import dev.ordo.sql.catalog.LostStars;
import dev.ordo.sql.catalog.Routine;
import dev.ordo.sql.catalog.Schema;
import dev.ordo.sql.catalog.SchemaChange;
import dev.ordo.sql.catalog.SchemaObject;
import dev.ordo.sql.catalog.StoredTree;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.catalog.View;
import dev.ordo.sql.codec.KeyCodec;
import dev.ordo.sql.ddl.SchemaChangeProgress;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.executor.table.TableLayout;
import dev.ordo.sql.keyspace.KeyValueTransaction;
import java.util.List;
import java.util.Objects;

/** Converts a catalog at the finalization of an upgrade. It reads no row, and its writes depend on the catalog alone. */
public final class DefinitionMigration {
    private final KeyValueTransaction transaction;
    private final Catalog catalog;
    private final CatalogEditor editor;

    /** catalog is that of transaction, with the trees of a {@link TextDefinitionReader}. */
    public DefinitionMigration(KeyValueTransaction transaction, Catalog catalog) {
        this(transaction, catalog, IdAllocator.SEQUENTIAL);
    }

    /** @param ids must avoid the blocks that sites have reserved, which they do from cluster version 5 on */
    public DefinitionMigration(KeyValueTransaction transaction, Catalog catalog, IdAllocator ids) {
        this.transaction = transaction;
        this.catalog = catalog;
        this.editor = new CatalogEditor(transaction, catalog, ids);
    }

    /** Stores each text as a bound tree, and empties each index whose functions have changed, so that it is rebuilt.
     *
     * @param rejectsLostStars whether a view with {@link LostStars.Evidence#STRONG} becomes invalid, which release 0.4.0 does not do
     */
    public void migrateAll(boolean rejectsLostStars) {
        // A new catalog version makes every transaction that spans the finalization conflict.
        editor.put(catalog.getSchema(Schema.PG_CATALOG_OID));
        for (SchemaObject object : catalog.listUnmigratedObjects()) {
            editor.put(
                    switch (object) {
                        case Table table ->
                            table.mapExpressions(StoredTree::withoutSource)
                                    .mapTriggerConditions(StoredTree::withoutSource);
                        case View view ->
                            new View(
                                    view.header(),
                                    view.columns(),
                                    rejectsLostStars
                                                    && LostStars.findEvidence(view, catalog)
                                                            == LostStars.Evidence.STRONG
                                            ? invalidateQuery(view)
                                            : view.query().withoutSource(),
                                    view.options());
                        case Routine routine -> migrateRoutine(routine);
                        default -> object;
                    });
        }
        editor.getCatalog().getObjects(Table.class).forEach(this::resetOutdatedIndexes);
    }

    private static StoredTree invalidateQuery(View view) {
        DefinitionText source = Objects.requireNonNull(view.query().findSource());
        return StoredTree.of(new InvalidDefinition(
                source.text(),
                SqlState.AMBIGUOUS_COLUMN,
                "a subquery of view \"%s\" may have lost the table name of an outer table's *".formatted(view.name()),
                source.dependencies()));
    }

    /** Empties each index whose entries may be wrong from cluster version 6 on, so that it is rebuilt. */
    public void resetIndexesForVersion6() {
        for (Table table : catalog.getObjects(Table.class)) {
            if (!table.isPartitioned()) {
                resetIndexes(
                        table,
                        table.indexes().stream()
                                .filter(index -> FunctionRevisions.isOutdatedByVersion6(index, catalog))
                                .toList());
            }
        }
    }

    /** A standard body that does not bind, as after the drop of its table, becomes a quoted one. Its names have their schemas. */
    private Routine migrateRoutine(Routine routine) {
        StandardBody body = routine.findStandardBody(catalog);
        return routine.withParameters(routine.parameters().stream()
                        .map(parameter -> parameter.defaultValue() == null
                                ? parameter
                                : parameter.withDefault(parameter.defaultValue().withoutSource()))
                        .toList())
                .withBody(body == null ? routine.body() : "", body == null ? null : StoredTree.of(body))
                .markMigrated();
    }

    private void resetOutdatedIndexes(Table table) {
        List<Index> outdatedIndexes = table.indexes().stream()
                .filter(index -> FunctionRevisions.hasChangedFunction(index, catalog))
                .toList();
        for (Index index : table.indexes()) {
            if (!index.getExpressions().isEmpty() && !outdatedIndexes.contains(index)) {
                editor.put(
                        editor.getCatalog().getTable(table.oid()).withMember(index.withNewEntries(index.storageId())));
            }
        }
        resetIndexes(table, outdatedIndexes);
    }

    private void resetIndexes(Table table, List<Index> outdatedIndexes) {
        for (Index index : outdatedIndexes) {
            deleteStorage(index.storageId());
            editor.put(editor.getCatalog()
                    .getTable(table.oid())
                    .withMember(index.withNewEntries(editor.allocateStorageId())
                            .withState(index.isValid() ? Index.State.OUTDATED : Index.State.WRITE_ONLY)));
        }
        for (SchemaChange change : catalog.getObjects(SchemaChange.class)) {
            if (change.tableOid() == table.oid() && !outdatedIndexes.isEmpty()) {
                restartChange(change);
            }
        }
    }

    /** An index build starts again at the first row. A staged load has outdated entries too, and is canceled. */
    private void restartChange(SchemaChange change) {
        if (change.stagedStorageIds() == null) {
            SchemaChangeProgress.restart(transaction, change);
            return;
        }
        change.stagedStorageIds().stream().distinct().forEach(this::deleteStorage);
        transaction.delete(CatalogKeys.encodeProgressKey(change.oid()));
        editor.remove(change.oid());
    }

    private void deleteStorage(int storageId) {
        byte[] prefix = TableLayout.encodePrefix(storageId);
        transaction.deleteRange(prefix, KeyCodec.getPrefixEnd(prefix));
    }
}
