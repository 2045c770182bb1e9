package dev.ordo.sql.system;

import static dev.ordo.sql.system.RelationBuilder.inPgCatalog;

import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.Column;
import dev.ordo.sql.catalog.Relation;
import dev.ordo.sql.catalog.Sequence;
import dev.ordo.sql.catalog.SystemRelation;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.catalog.TableIndex;
import dev.ordo.sql.catalog.View;
import dev.ordo.sql.system.CatalogEntries.ColumnEntry;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** pg_class, pg_attribute and the other relations that describe tables, views and sequences. */
final class RelationCatalogs {
    /** A relation, or an index of it if {@code index} is not null. */
    private record ClassEntry(Relation relation, @Nullable TableIndex index) {
        int getOid() {
            return index != null ? index.index().oid() : relation.oid();
        }

        List<Column> getColumns() {
            return index != null ? CatalogEntries.listKeyColumns(index) : relation.columns();
        }

        char getKind() {
            return index != null
                    ? 'i'
                    : switch (relation) {
                        case Table _ -> 'r';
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

    private record AttributeEntry(int relationOid, Column column) {}

    private RelationCatalogs() {}

    static List<SystemRelation> createAll() {
        return List.of(
                createClass(),
                createAttribute(),
                createAttrdef(),
                createSequence(),
                createDepend(),
                createTables(),
                createViews(),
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
                && (!table.foreignKeys().isEmpty()
                        || !catalog.getReferencingKeys(table.oid()).isEmpty());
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
                    case 'r' -> SystemOids.HEAP_ACCESS_METHOD;
                    case 'i' -> SystemOids.BTREE_ACCESS_METHOD;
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
                .add("relnatts int2", entry -> entry.getColumns().size())
                .add(
                        "relchecks int2",
                        entry -> entry.findTable() == null
                                ? 0
                                : entry.findTable().checks().size())
                .addConstants("relhasrules bool", false)
                .add("relhastriggers bool", (catalog, entry) -> hasTriggers(catalog, entry.findTable()))
                .addConstants("relhassubclass bool, relrowsecurity bool, relforcerowsecurity bool", false)
                .addConstants("relispopulated bool", true)
                .add("relreplident char", entry -> entry.findTable() != null ? 'd' : 'n')
                .addConstants("relispartition bool", false)
                .addConstants("relrewrite oid, relfrozenxid xid, relminmxid xid", 0)
                .add(
                        "relacl _aclitem",
                        (catalog, entry) ->
                                entry.index() != null ? null : AccessLists.format(catalog, entry.relation()))
                .addConstants("reloptions _text, relpartbound pg_node_tree", null)
                .build();
    }

    private static List<AttributeEntry> listAttributes(Catalog catalog) {
        return listClasses(catalog).stream()
                .flatMap(entry -> entry.getColumns().stream().map(column -> new AttributeEntry(entry.getOid(), column)))
                .toList();
    }

    private static SystemRelation createAttribute() {
        return inPgCatalog(1249, "pg_attribute", RelationCatalogs::listAttributes)
                .add("attrelid oid", AttributeEntry::relationOid)
                .add("attname name", entry -> entry.column().name())
                .add("atttypid oid", entry -> entry.column().type().oid())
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
                .add("atthasdef bool", entry -> DefinitionFormatter.findDefault(entry.column()) != null)
                .add("atthasmissing bool", entry -> entry.column().missingValue() != null)
                .add("attidentity char", entry -> switch (entry.column().identity()) {
                    case NONE -> "";
                    case ALWAYS -> "a";
                    case BY_DEFAULT -> "d";
                })
                .add("attgenerated char", entry -> entry.column().generation() != null ? "s" : "")
                .addConstants("attisdropped bool", false)
                .addConstants("attislocal bool", true)
                .addConstants("attinhcount int4", 0)
                .add(
                        "attcollation oid",
                        entry -> CatalogEntries.getCollationOid(entry.column().type()))
                .addConstants("attacl _aclitem, attoptions _text, attfdwoptions _text, attmissingval _text", null)
                .build();
    }

    private static List<ColumnEntry> listDefaults(Catalog catalog) {
        return CatalogEntries.listColumns(catalog.getObjects(Table.class)).stream()
                .filter(entry -> DefinitionFormatter.findDefault(entry.column()) != null)
                .toList();
    }

    private static SystemRelation createAttrdef() {
        return inPgCatalog(2604, "pg_attrdef", RelationCatalogs::listDefaults)
                .addConstants("oid oid", 0)
                .add("adrelid oid", entry -> entry.relation().oid())
                .add("adnum int2", entry -> entry.column().id())
                .add(
                        "adbin pg_node_tree",
                        (catalog, entry) -> new DefinitionFormatter(catalog, List.of()).formatDefault(entry.column()))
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

    /** Lists only the dependencies of sequences on their columns, which clients use to find serial columns. */
    private static SystemRelation createDepend() {
        return inPgCatalog(
                        2608,
                        "pg_depend",
                        catalog -> catalog.getObjects(Sequence.class).stream()
                                .filter(sequence -> sequence.ownerTableOid() != 0)
                                .toList())
                .addConstants("classid oid", SystemOids.PG_CLASS)
                .add("objid oid", Sequence::oid)
                .addConstants("objsubid int4", 0)
                .addConstants("refclassid oid", SystemOids.PG_CLASS)
                .add("refobjid oid", Sequence::ownerTableOid)
                .add("refobjsubid int4", Sequence::ownerColumnId)
                .add("deptype char", (catalog, sequence) -> catalog.isIdentitySequence(sequence) ? 'i' : 'a')
                .build();
    }

    private static SystemRelation createTables() {
        return inPgCatalog(12_000, "pg_tables", catalog -> catalog.getObjects(Table.class))
                .add("schemaname name", CatalogEntries::getSchemaName)
                .add("tablename name", Table::name)
                .add("tableowner name", CatalogEntries::getOwnerName)
                .addConstants("tablespace name", null)
                .add("hasindexes bool", table -> !table.indexes().isEmpty())
                .addConstants("hasrules bool", false)
                .add("hastriggers bool", RelationCatalogs::hasTriggers)
                .addConstants("rowsecurity bool", false)
                .build();
    }

    private static SystemRelation createViews() {
        return inPgCatalog(12_001, "pg_views", catalog -> catalog.getObjects(View.class))
                .add("schemaname name", CatalogEntries::getSchemaName)
                .add("viewname name", View::name)
                .add("viewowner name", CatalogEntries::getOwnerName)
                .add("definition text", view -> view.queryText() + ";")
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
