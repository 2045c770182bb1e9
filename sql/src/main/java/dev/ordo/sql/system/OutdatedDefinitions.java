package dev.ordo.sql.system;

import dev.ordo.sql.bound.InvalidDefinition;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.FunctionRevisions;
import dev.ordo.sql.catalog.LostStars;
import dev.ordo.sql.catalog.ObjectNames;
import dev.ordo.sql.catalog.Routine;
import dev.ordo.sql.catalog.SchemaObject;
import dev.ordo.sql.catalog.StoredTree;
import dev.ordo.sql.catalog.SystemRelation;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.catalog.TableIndex;
import dev.ordo.sql.catalog.View;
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
                            && FunctionRevisions.isOutdatedByVersion6(entry.index(), catalog))) {
                entries.add(new Entry(
                        Types.REGCLASS,
                        entry.index().oid(),
                        "outdated index",
                        "If no site rebuilds it after the finalization, run SCHEMA CHANGE REBUILD "
                                + entry.index().oid()));
            }
            if (FunctionRevisions.parsesInterval(entry.index(), catalog)) {
                entries.add(
                        new Entry(
                                Types.REGCLASS,
                                entry.index().oid(),
                                "unused index",
                                "It casts text to interval, so no query reads it after the finalization. Index a column of type interval."));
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
            if (object instanceof View view
                    && catalog.hasVersion5Semantics()
                    && LostStars.findEvidence(view, catalog) != LostStars.Evidence.NONE) {
                entries.add(
                        new Entry(
                                regType,
                                object.oid(),
                                "ambiguous view",
                                "If release 0.3.0 has stored it, and a subquery had an outer table's *, define it again with qualified column names."));
            }
            if (object instanceof Table table) {
                for (Routine caller : FunctionRevisions.listAmbiguousCallers(table, true, catalog)) {
                    entries.add(new Entry(
                            regType,
                            object.oid(),
                            "ambiguous call",
                            "Function %s calls a name that both pg_catalog and its own schema have. Qualify it with the schema that the table's writers have used."
                                    .formatted(catalog.getQualifiedName(caller))));
                }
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
