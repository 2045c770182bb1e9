package dev.ordo.sql.system;

import static dev.ordo.sql.system.RelationBuilder.inPgCatalog;
import static java.util.Objects.requireNonNull;

import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.Column;
import dev.ordo.sql.catalog.Materialization;
import dev.ordo.sql.catalog.Partitions;
import dev.ordo.sql.catalog.Relation;
import dev.ordo.sql.catalog.RowSecurity;
import dev.ordo.sql.catalog.Sequence;
import dev.ordo.sql.catalog.SystemRelation;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.catalog.TableIndex;
import dev.ordo.sql.catalog.View;
import dev.ordo.sql.type.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** pg_class, pg_attribute and the other relations that describe tables, views and sequences. */
final class RelationCatalogs {
    /** A relation, or an index of it if {@code index} is not null. */
    private record ClassEntry(Relation relation, @Nullable TableIndex index) {
        int getOid() {
            return index != null ? index.index().oid() : relation.oid();
        }

        /** Includes a placeholder of unknown type for each dropped column. */
        List<Column> getColumns(Catalog catalog) {
            if (index != null) {
                return CatalogEntries.listKeyColumns(catalog, index);
            }
            List<Column> columns = new ArrayList<>(relation.columns());
            for (int id = 1; relation instanceof Table table && id <= table.lastColumnId(); id++) {
                if (id > columns.size() || columns.get(id - 1).id() != id) {
                    columns.add(id - 1, Column.of(id, "........pg.dropped." + id + "........", Types.UNKNOWN));
                }
            }
            return columns;
        }

        char getKind() {
            return index != null
                    ? (index.table().isPartitioned() ? 'I' : 'i')
                    : switch (relation) {
                        case Table table -> table.materialization() != null ? 'm' : table.isPartitioned() ? 'p' : 'r';
                        case View _ -> 'v';
                        case Sequence _ -> 'S';
                        case SystemRelation system -> RelationBuilder.isView(system) ? 'v' : 'r';
                    };
        }

        @Nullable
        Table findTable() {
            return index == null && relation instanceof Table table ? table : null;
        }
    }

    private record AttributeEntry(int relationOid, Column column) {
        boolean isInherited(Catalog catalog) {
            return catalog.findObject(relationOid) instanceof Table table
                    && table.partition() != null
                    && !column.type().isUnknown();
        }
    }

    private RelationCatalogs() {}

    static List<SystemRelation> createAll() {
        return List.of(
                createClass(),
                createAttribute(),
                createSequence(),
                createTables(),
                createViews(),
                createMaterializedViews(),
                createSequences());
    }

    private static List<ClassEntry> listClasses(Catalog catalog) {
        List<ClassEntry> entries = new ArrayList<>();
        catalog.getObjects(Relation.class).forEach(relation -> entries.add(new ClassEntry(relation, null)));
        CatalogEntries.listIndexes(catalog).forEach(index -> entries.add(new ClassEntry(index.table(), index)));
        return entries;
    }

    /** PostgreSQL implements foreign keys as triggers, and psql shows them only for a table with triggers. */
    private static boolean hasTriggers(Catalog catalog, @Nullable Table table) {
        return table != null
                && (!table.triggers().isEmpty()
                        || !table.foreignKeys().isEmpty()
                        || !Partitions.listReferencingKeys(catalog, table).isEmpty());
    }

    private static SystemRelation createClass() {
        return inPgCatalog(SystemOids.PG_CLASS, "pg_class", RelationCatalogs::listClasses)
                .add("oid oid", ClassEntry::getOid)
                .add(
                        "relname name",
                        entry -> entry.index() != null
                                ? entry.index().index().name()
                                : entry.relation().name())
                .add("relnamespace oid", entry -> entry.relation().schemaOid())
                .addConstants("reltype oid, reloftype oid", 0)
                .add("relowner oid", entry -> entry.relation().header().ownerOid())
                .add("relam oid", entry -> switch (entry.getKind()) {
                    case 'r', 'm' -> SystemOids.HEAP_ACCESS_METHOD;
                    case 'i', 'I' ->
                        SystemOids.ACCESS_METHODS.getOrDefault(
                                Objects.requireNonNull(entry.index()).index().getMethod(), 0);
                    default -> 0;
                })
                .addConstants("relfilenode oid, reltablespace oid, relpages int4", 0)
                .addConstants("reltuples float4", -1.0)
                .addConstants("relallvisible int4, reltoastrelid oid", 0)
                .add(
                        "relhasindex bool",
                        entry -> entry.findTable() != null
                                && !entry.findTable().indexes().isEmpty())
                .addConstants("relisshared bool", false)
                .addConstants("relpersistence char", 'p')
                .add("relkind char", ClassEntry::getKind)
                .add(
                        "relnatts int2",
                        (catalog, entry) -> entry.getColumns(catalog).size())
                .add(
                        "relchecks int2",
                        entry -> entry.findTable() == null
                                ? 0
                                : entry.findTable().checks().size())
                .addConstants("relhasrules bool", false)
                .add("relhastriggers bool", (catalog, entry) -> hasTriggers(catalog, entry.findTable()))
                .add(
                        "relhassubclass bool",
                        (catalog, entry) -> entry.relation() instanceof Table table
                                && !Partitions.listChildren(catalog, table).isEmpty())
                .add(
                        "relrowsecurity bool",
                        entry -> RowSecurity.of(entry.findTable()).isEnabled())
                .add(
                        "relforcerowsecurity bool",
                        entry -> RowSecurity.of(entry.findTable()).isForced())
                .add(
                        "relispopulated bool",
                        entry -> Stream.ofNullable(Materialization.find(entry.findTable()))
                                .allMatch(Materialization::isPopulated))
                .add(
                        "relreplident char",
                        entry -> entry.findTable() != null ? (entry.findTable().hasFullIdentity() ? 'f' : 'd') : 'n')
                .add(
                        "relispartition bool",
                        (catalog, entry) -> PartitionCatalogs.findParentOid(catalog, entry.getOid()) != 0)
                .addConstants("relrewrite oid, relfrozenxid xid, relminmxid xid", 0)
                .add(
                        "relacl _aclitem",
                        (catalog, entry) ->
                                entry.index() != null ? null : AccessLists.format(catalog, entry.relation()))
                .add(
                        "reloptions _text",
                        entry -> entry.relation() instanceof View view
                                        && !view.options().isEmpty()
                                ? view.options().entrySet().stream()
                                        .map(option -> option.getKey() + "=" + option.getValue())
                                        .toList()
                                : null)
                .add(
                        "relpartbound pg_node_tree",
                        entry -> entry.index() == null
                                        && entry.relation() instanceof Table table
                                        && table.partition() != null
                                ? TreeReference.format(TreeReference.Kind.PARTITION_BOUND, table, 0)
                                : null)
                .build();
    }

    private static List<AttributeEntry> listAttributes(Catalog catalog) {
        return listClasses(catalog).stream()
                .flatMap(entry ->
                        entry.getColumns(catalog).stream().map(column -> new AttributeEntry(entry.getOid(), column)))
                .toList();
    }

    private static SystemRelation createAttribute() {
        return inPgCatalog(1249, "pg_attribute", RelationCatalogs::listAttributes)
                .add("attrelid oid", AttributeEntry::relationOid)
                .add("attname name", entry -> entry.column().name())
                .add(
                        "atttypid oid",
                        entry -> entry.column().type().isUnknown()
                                ? 0
                                : entry.column().type().oid())
                .addConstants("attstattarget int4", -1)
                .add("attlen int2", entry -> entry.column().type().length())
                .add("attnum int2", entry -> entry.column().id())
                .add("attndims int4", entry -> entry.column().type().isArray() ? 1 : 0)
                .addConstants("attcacheoff int4", -1)
                .add("atttypmod int4", entry -> entry.column().type().modifier())
                .add(
                        "attbyval bool",
                        entry -> TypeCatalogs.isPassedByValue(entry.column().type()))
                .addConstants("attalign char", 'i')
                .add(
                        "attstorage char",
                        entry -> TypeCatalogs.getStorage(entry.column().type()))
                .addConstants("attcompression char", "")
                .add("attnotnull bool", entry -> entry.column().notNull())
                .add(
                        "atthasdef bool",
                        (catalog, entry) -> DefinitionFormatter.findDefault(catalog, entry.column()) != null)
                .add("atthasmissing bool", entry -> entry.column().missingValue() != null)
                .add("attidentity char", entry -> switch (entry.column().identity()) {
                    case NONE -> "";
                    case ALWAYS -> "a";
                    case BY_DEFAULT -> "d";
                })
                .add("attgenerated char", entry -> entry.column().generation() != null ? "s" : "")
                .add("attisdropped bool", entry -> entry.column().type().isUnknown())
                .add("attislocal bool", (catalog, entry) -> !entry.isInherited(catalog))
                .add("attinhcount int4", (catalog, entry) -> entry.isInherited(catalog) ? 1 : 0)
                .add(
                        "attcollation oid",
                        entry -> CatalogEntries.getCollationOid(entry.column().type()))
                .addConstants("attacl _aclitem", null)
                .add(
                        "attoptions _text",
                        entry -> entry.column().escrow() == null
                                ? null
                                : List.of(entry.column().escrow().formatOption()))
                .addConstants("attfdwoptions _text, attmissingval _text", null)
                .build();
    }

    private static SystemRelation createSequence() {
        return inPgCatalog(2224, "pg_sequence", catalog -> catalog.getObjects(Sequence.class))
                .add("seqrelid oid", Sequence::oid)
                .add("seqtypid oid", sequence -> sequence.type().oid())
                .add("seqstart int8", Sequence::start)
                .add("seqincrement int8", Sequence::increment)
                .add("seqmax int8", Sequence::maxValue)
                .add("seqmin int8", Sequence::minValue)
                .add("seqcache int8", Sequence::cacheSize)
                .add("seqcycle bool", Sequence::isCyclic)
                .build();
    }

    private static SystemRelation createTables() {
        return inPgCatalog(12_000, "pg_tables", catalog -> listTables(catalog, false))
                .add("schemaname name", CatalogEntries::getSchemaName)
                .add("tablename name", Table::name)
                .add("tableowner name", CatalogEntries::getOwnerName)
                .addConstants("tablespace name", null)
                .add("hasindexes bool", table -> !table.indexes().isEmpty())
                .addConstants("hasrules bool", false)
                .add("hastriggers bool", RelationCatalogs::hasTriggers)
                .add("rowsecurity bool", table -> RowSecurity.of(table).isEnabled())
                .build();
    }

    private static SystemRelation createViews() {
        return inPgCatalog(12_001, "pg_views", catalog -> catalog.getObjects(View.class))
                .add("schemaname name", CatalogEntries::getSchemaName)
                .add("viewname name", View::name)
                .add("viewowner name", CatalogEntries::getOwnerName)
                .add("definition text", (catalog, view) -> new DefinitionFormatter(catalog).formatView(view, false))
                .build();
    }

    private static List<Table> listTables(Catalog catalog, boolean areMaterializedViews) {
        return catalog.getObjects(Table.class).stream()
                .filter(table -> (table.materialization() != null) == areMaterializedViews)
                .toList();
    }

    private static SystemRelation createMaterializedViews() {
        return inPgCatalog(12_008, "pg_matviews", catalog -> listTables(catalog, true))
                .add("schemaname name", CatalogEntries::getSchemaName)
                .add("matviewname name", Table::name)
                .add("matviewowner name", CatalogEntries::getOwnerName)
                .addConstants("tablespace name", null)
                .add("hasindexes bool", view -> !view.indexes().isEmpty())
                .add(
                        "ispopulated bool",
                        view -> requireNonNull(view.materialization()).isPopulated())
                .add(
                        "definition text",
                        (catalog, view) -> new DefinitionFormatter(catalog)
                                .formatView(requireNonNull(Materialization.findDefinition(view)), false))
                .build();
    }

    private static SystemRelation createSequences() {
        return inPgCatalog(12_002, "pg_sequences", catalog -> catalog.getObjects(Sequence.class))
                .add("schemaname name", CatalogEntries::getSchemaName)
                .add("sequencename name", Sequence::name)
                .add("sequenceowner name", CatalogEntries::getOwnerName)
                .add("data_type regtype", sequence -> sequence.type().oid())
                .add("start_value int8", Sequence::start)
                .add("min_value int8", Sequence::minValue)
                .add("max_value int8", Sequence::maxValue)
                .add("increment_by int8", Sequence::increment)
                .add("cycle bool", Sequence::isCyclic)
                .add("cache_size int8", Sequence::cacheSize)
                .build();
    }
}
