package dev.ordo.sql.system;

import dev.ordo.sql.catalog.SystemRelation;
import dev.ordo.sql.catalog.Table;
import java.util.ArrayList;
import java.util.List;

/** PostgreSQL's views of access statistics, in which frameworks look up names. Their counters are null. */
final class StatisticsCatalogs {
    private StatisticsCatalogs() {}

    static List<SystemRelation> createAll() {
        List<SystemRelation> relations = new ArrayList<>();
        int oid = 12_030;
        for (String scope : List.of("all", "user")) {
            relations.add(
                    createTables(
                            oid++,
                            "pg_stat_" + scope + "_tables",
                            "seq_scan int8, idx_scan int8, n_tup_ins int8, n_tup_upd int8, n_tup_del int8, n_live_tup int8, n_dead_tup int8"));
            relations.add(
                    createTables(oid++, "pg_statio_" + scope + "_tables", "heap_blks_read int8, heap_blks_hit int8"));
            relations.add(createIndexes(oid++, "pg_stat_" + scope + "_indexes"));
        }
        return relations;
    }

    private static SystemRelation createTables(int oid, String name, String counterColumns) {
        return RelationBuilder.inPgCatalog(oid, name, catalog -> catalog.getObjects(Table.class))
                .add("relid oid", Table::oid)
                .add("schemaname name", CatalogEntries::getSchemaName)
                .add("relname name", Table::name)
                .addConstants(counterColumns, null)
                .build();
    }

    private static SystemRelation createIndexes(int oid, String name) {
        return RelationBuilder.inPgCatalog(oid, name, CatalogEntries::listIndexes)
                .add("relid oid", entry -> entry.table().oid())
                .add("indexrelid oid", entry -> entry.index().oid())
                .add("schemaname name", (catalog, entry) -> CatalogEntries.getSchemaName(catalog, entry.table()))
                .add("relname name", entry -> entry.table().name())
                .add("indexrelname name", entry -> entry.index().name())
                .addConstants("idx_scan int8, idx_tup_read int8, idx_tup_fetch int8", null)
                .build();
    }
}
