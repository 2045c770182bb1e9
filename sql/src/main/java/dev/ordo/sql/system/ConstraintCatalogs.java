package dev.ordo.sql.system;

import static dev.ordo.sql.system.RelationBuilder.inPgCatalog;

import dev.ordo.sql.ast.TableConstraint.Deferrability;
import dev.ordo.sql.ast.TableConstraint.ReferentialAction;
import dev.ordo.sql.catalog.CheckConstraint;
import dev.ordo.sql.catalog.ForeignKey;
import dev.ordo.sql.catalog.Index;
import dev.ordo.sql.catalog.SchemaChange;
import dev.ordo.sql.catalog.SystemRelation;
import dev.ordo.sql.catalog.TableMember;
import java.util.List;
import java.util.Objects;

/** pg_index, pg_constraint and the other relations that describe indexes and constraints. */
final class ConstraintCatalogs {
    private ConstraintCatalogs() {}

    static List<SystemRelation> createAll() {
        return List.of(
                createIndex(),
                createIndexes(),
                createConstraint(),
                createSchemaChanges(),
                OutdatedDefinitions.createView());
    }

    private static SystemRelation createIndex() {
        return inPgCatalog(2610, "pg_index", CatalogEntries::listIndexes)
                .add("indexrelid oid", entry -> entry.index().oid())
                .add("indrelid oid", entry -> entry.table().oid())
                .add("indnatts int2", entry -> entry.index().keys().size())
                .add("indnkeyatts int2", entry -> entry.index().keys().size())
                .add("indisunique bool", entry -> entry.index().isDeclaredUnique())
                .addConstants("indnullsnotdistinct bool", false)
                .add("indisprimary bool", entry -> entry.index().kind() == Index.Kind.PRIMARY_KEY)
                .add("indisexclusion bool", entry -> entry.index().exclusion() != null)
                .add("indimmediate bool", entry -> !entry.index().isDeferrable())
                .addConstants("indisclustered bool", false)
                .add("indisvalid bool", entry -> entry.index().isValid())
                .addConstants("indcheckxmin bool", false)
                .addConstants("indisready bool, indislive bool", true)
                .addConstants("indisreplident bool", false)
                .add("indkey int2vector", entry -> entry.index().getColumnIds())
                .add(
                        "indcollation oidvector",
                        entry -> entry.index().getDeclaredKeys().stream()
                                .map(key -> CatalogEntries.getCollationOid(key.type()))
                                .toList())
                .add(
                        "indclass oidvector",
                        entry -> entry.index().getDeclaredKeys().stream()
                                .map(_ -> 0)
                                .toList())
                .add(
                        "indoption int2vector",
                        entry -> entry.index().getDeclaredKeys().stream()
                                .map(key -> (key.descending() ? 1 : 0) | (key.nullsFirst() ? 2 : 0))
                                .toList())
                .add(
                        "indexprs pg_node_tree",
                        entry -> entry.index().getColumnIds().contains(0)
                                ? TreeReference.format(
                                        TreeReference.Kind.INDEX_KEYS,
                                        entry.table(),
                                        entry.index().oid())
                                : null)
                .add(
                        "indpred pg_node_tree",
                        entry -> entry.index().predicate() == null
                                ? null
                                : TreeReference.format(
                                        TreeReference.Kind.INDEX_PREDICATE,
                                        entry.table(),
                                        entry.index().oid()))
                .build();
    }

    private static SystemRelation createIndexes() {
        return inPgCatalog(12_003, "pg_indexes", CatalogEntries::listIndexes)
                .add("schemaname name", (catalog, entry) -> CatalogEntries.getSchemaName(catalog, entry.table()))
                .add("tablename name", entry -> entry.table().name())
                .add("indexname name", entry -> entry.index().name())
                .addConstants("tablespace name", null)
                .add("indexdef text", (catalog, entry) -> new DefinitionFormatter(catalog).formatIndex(entry, false))
                .build();
    }

    private static SystemRelation createConstraint() {
        return inPgCatalog(SystemOids.PG_CONSTRAINT, "pg_constraint", CatalogEntries::listConstraints)
                .add("oid oid", entry -> entry.member().oid())
                .add("conname name", entry -> entry.member().name())
                .add("connamespace oid", entry -> entry.table().schemaOid())
                .add("contype char", entry -> switch (entry.member()) {
                    case Index index ->
                        index.kind() == Index.Kind.PRIMARY_KEY ? 'p' : index.exclusion() != null ? 'x' : 'u';
                    case CheckConstraint _ -> 'c';
                    case ForeignKey _ -> 'f';
                })
                .add("condeferrable bool", entry -> entry.member().isDeferrable())
                .add("condeferred bool", entry -> entry.member().deferrability() == Deferrability.INITIALLY_DEFERRED)
                .add("convalidated bool", entry -> entry.member().isComplete())
                .add("conrelid oid", entry -> entry.table().oid())
                .addConstants("contypid oid", 0)
                .add("conindid oid", entry -> switch (entry.member()) {
                    case Index index -> index.oid();
                    case CheckConstraint _ -> 0;
                    case ForeignKey key -> key.referencedIndexOid();
                })
                .add("conparentid oid", entry -> entry.member() instanceof CheckConstraint ? 0 : entry.findParentOid())
                .add("confrelid oid", entry -> entry.member() instanceof ForeignKey key ? key.referencedTableOid() : 0)
                .add(
                        "confupdtype char",
                        entry -> entry.member() instanceof ForeignKey key ? abbreviate(key.onUpdate()) : ' ')
                .add(
                        "confdeltype char",
                        entry -> entry.member() instanceof ForeignKey key ? abbreviate(key.onDelete()) : ' ')
                .add(
                        "confmatchtype char",
                        entry -> entry.member() instanceof ForeignKey key ? (key.matchFull() ? 'f' : 's') : ' ')
                .add("conislocal bool", entry -> entry.findParentOid() == 0)
                .add("coninhcount int4", entry -> entry.findParentOid() == 0 ? 0 : 1)
                .add("connoinherit bool", entry -> !(entry.member() instanceof CheckConstraint))
                .add("conkey _int2", (catalog, entry) -> entry.getColumnIds(catalog))
                .add(
                        "confkey _int2",
                        entry -> entry.member() instanceof ForeignKey key ? key.referencedColumnIds() : null)
                .addConstants(
                        "conpfeqop _oid, conppeqop _oid, conffeqop _oid, confdelsetcols _int2, conexclop _oid", null)
                .add(
                        "conbin pg_node_tree",
                        entry -> entry.member() instanceof CheckConstraint check
                                ? TreeReference.format(TreeReference.Kind.CHECK, entry.table(), check.oid())
                                : null)
                .build();
    }

    private static char abbreviate(ReferentialAction action) {
        return switch (action) {
            case NO_ACTION -> 'a';
            case RESTRICT -> 'r';
            case CASCADE -> 'c';
            case SET_NULL -> 'n';
            case SET_DEFAULT -> 'd';
        };
    }

    /** Ordo's own view of the unfinished online schema changes. */
    private static SystemRelation createSchemaChanges() {
        return inPgCatalog(12_004, "ordo_schema_changes", catalog -> catalog.getObjects(SchemaChange.class))
                .includePendingMembers()
                .add("id int4", SchemaChange::oid)
                .add("table_name regclass", SchemaChange::tableOid)
                .add(
                        "object_names _text",
                        (catalog, change) -> change.memberOids().stream()
                                .map(oid -> Objects.requireNonNull(
                                        catalog.getTable(change.tableOid()).findMember(oid)))
                                .map(TableMember::name)
                                .toList())
                .build();
    }
}
