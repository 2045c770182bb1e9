package dev.ordo.sql.system;

import dev.ordo.sql.bound.InvalidDefinition;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.FunctionRevisions;
import dev.ordo.sql.catalog.ObjectNames;
import dev.ordo.sql.catalog.Routine;
import dev.ordo.sql.catalog.SchemaObject;
import dev.ordo.sql.catalog.StoredTree;
import dev.ordo.sql.catalog.SystemRelation;
import dev.ordo.sql.catalog.TableIndex;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.Types;
import java.util.ArrayList;
import java.util.List;

/** The view {@code ordo_outdated_definitions}, which lists what an upgrade has yet to rebuild, or cannot convert. */
final class OutdatedDefinitions {
    private record Entry(SqlType regType, int oid, String problem, String detail) {}

    private OutdatedDefinitions() {}

    static SystemRelation createView() {
        return RelationBuilder.inPgCatalog(12_090, "ordo_outdated_definitions", OutdatedDefinitions::listEntries)
                .add(
                        "object_name text",
                        (catalog, entry) ->
                                new ObjectNames(catalog, List.of("public")).findName(entry.regType, entry.oid))
                .add("problem text", Entry::problem)
                .add("detail text", Entry::detail)
                .build();
    }

    private static List<Entry> listEntries(Catalog catalog) {
        List<Entry> entries = new ArrayList<>();
        for (TableIndex entry : CatalogEntries.listIndexes(catalog)) {
            if (entry.index().isOutdated()
                    || FunctionRevisions.hasChangedFunction(entry.index(), catalog)
                    || (catalog.hasVersion5Semantics()
                            && FunctionRevisions.mayCallHiddenRoutine(entry.index(), catalog))) {
                entries.add(new Entry(
                        Types.REGCLASS,
                        entry.index().oid(),
                        "outdated index",
                        "If no site rebuilds it after the finalization, run SCHEMA CHANGE REBUILD "
                                + entry.index().oid()));
            }
        }
        for (SchemaObject object : catalog.getObjects(SchemaObject.class)) {
            SqlType regType = object instanceof Routine ? Types.REGPROCEDURE : Types.REGCLASS;
            if (object instanceof Routine routine && routine.hasAmbiguousBody()) {
                entries.add(new Entry(
                        regType,
                        object.oid(),
                        "ambiguous body",
                        "It may be quoted or standard. Run its CREATE OR REPLACE again."));
            }
            for (StoredTree tree : object.listTrees()) {
                if (tree.decode(catalog) instanceof InvalidDefinition invalid) {
                    entries.add(new Entry(
                            regType, object.oid(), "invalid definition", invalid.message() + ": " + invalid.text()));
                }
            }
        }
        return entries;
    }
}
