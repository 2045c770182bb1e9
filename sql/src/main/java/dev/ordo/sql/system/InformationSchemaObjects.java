package dev.ordo.sql.system;

import static dev.ordo.sql.catalog.Catalog.DATABASE_NAME;
import static dev.ordo.sql.system.RelationBuilder.inInformationSchema;

import com.google.common.base.Ascii;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.Column;
import dev.ordo.sql.catalog.EnumDefinition;
import dev.ordo.sql.catalog.Grant;
import dev.ordo.sql.catalog.Materialization;
import dev.ordo.sql.catalog.Privilege;
import dev.ordo.sql.catalog.Relation;
import dev.ordo.sql.catalog.Role;
import dev.ordo.sql.catalog.Schema;
import dev.ordo.sql.catalog.Sequence;
import dev.ordo.sql.catalog.SystemRelation;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.catalog.UpdatableView;
import dev.ordo.sql.catalog.View;
import dev.ordo.sql.function.FunctionRegistry;
import dev.ordo.sql.system.CatalogEntries.ColumnEntry;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.TypeKind;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The views of information_schema that describe schemas, tables, columns, sequences, routines and privileges. */
final class InformationSchemaObjects {
    private record PrivilegeEntry(Relation relation, Grant grant) {}

    private InformationSchemaObjects() {}

    static List<SystemRelation> createAll() {
        return List.of(
                createSchemata(),
                createTables(),
                createViews(),
                createColumns(),
                createSequences(),
                createPrivileges(13_007, "table_privileges"),
                createPrivileges(13_008, "role_table_grants"));
    }

    static String formatYesOrNo(boolean value) {
        return value ? "YES" : "NO";
    }

    /** Adds the columns table_catalog, table_schema and table_name. */
    static <T> RelationBuilder<T> addTableName(RelationBuilder<T> builder, Function<T, Relation> relationGetter) {
        return builder.addConstants("table_catalog name", DATABASE_NAME)
                .add(
                        "table_schema name",
                        (catalog, item) -> CatalogEntries.getSchemaName(catalog, relationGetter.apply(item)))
                .add("table_name name", item -> relationGetter.apply(item).name());
    }

    private static List<Relation> listTablesAndViews(Catalog catalog) {
        return catalog.getObjects(Relation.class).stream()
                .filter(relation -> !(relation instanceof Sequence) && Materialization.find(relation) == null)
                .toList();
    }

    private static SystemRelation createSchemata() {
        return inInformationSchema(13_001, "schemata", catalog -> catalog.getObjects(Schema.class))
                .addConstants("catalog_name name", DATABASE_NAME)
                .add("schema_name name", Schema::name)
                .add(
                        "schema_owner name",
                        (catalog, schema) -> catalog.getRole(schema.ownerOid()).name())
                .addConstants(
                        "default_character_set_catalog name, default_character_set_schema name, default_character_set_name name, sql_path varchar",
                        null)
                .build();
    }

    private static SystemRelation createTables() {
        return addTableName(
                        inInformationSchema(13_002, "tables", InformationSchemaObjects::listTablesAndViews),
                        relation -> relation)
                .add(
                        "table_type varchar",
                        relation -> relation instanceof View
                                        || (relation instanceof SystemRelation system && RelationBuilder.isView(system))
                                ? "VIEW"
                                : "BASE TABLE")
                .addConstants("""
                        self_referencing_column_name name, reference_generation varchar, user_defined_type_catalog name,
                        user_defined_type_schema name, user_defined_type_name name""", null)
                .add(
                        "is_insertable_into varchar",
                        (catalog, relation) -> formatUpdatability(catalog, relation, relation.columns()))
                .addConstants("is_typed varchar", "NO")
                .addConstants("commit_action varchar", null)
                .build();
    }

    /** Tells whether a statement can assign one of columns, which belong to relation. */
    private static String formatUpdatability(Catalog catalog, Relation relation, List<Column> columns) {
        UpdatableView updatable = relation instanceof View view
                ? UpdatableView.tryCreate(catalog, view, FunctionRegistry.getBuiltin()::isSetReturning)
                : null;
        return formatYesOrNo(
                updatable == null
                        ? relation instanceof Table
                        : columns.stream().anyMatch(column -> updatable.findTableColumn(catalog, column.id()) != null));
    }

    private static SystemRelation createViews() {
        return addTableName(
                        inInformationSchema(13_003, "views", catalog -> catalog.getObjects(View.class)), view -> view)
                .add(
                        "view_definition varchar",
                        (catalog, view) -> new DefinitionFormatter(catalog).formatView(view, false))
                .add(
                        "check_option varchar",
                        view -> Ascii.toUpperCase(view.options().getOrDefault(View.CHECK_OPTION, "none")))
                .add("is_updatable varchar", (catalog, view) -> formatUpdatability(catalog, view, view.columns()))
                .add("is_insertable_into varchar", (catalog, view) -> formatUpdatability(catalog, view, view.columns()))
                .build();
    }

    private static SystemRelation createColumns() {
        return addTableName(
                        inInformationSchema(
                                13_004, "columns", catalog -> CatalogEntries.listColumns(listTablesAndViews(catalog))),
                        ColumnEntry::relation)
                .add("column_name name", entry -> entry.column().name())
                .add("ordinal_position int4", entry -> entry.column().id())
                .add(
                        "column_default varchar",
                        (catalog, entry) -> entry.column().generation() != null
                                ? null
                                : new DefinitionFormatter(catalog).formatDefault(entry.relation(), entry.column()))
                .add(
                        "is_nullable varchar",
                        entry -> formatYesOrNo(!entry.column().notNull()))
                .add("data_type varchar", entry -> formatDataType(entry.getType()))
                .add("character_maximum_length int4", entry -> findCharacterLength(entry.getType()))
                .add(
                        "character_octet_length int4",
                        entry -> entry.getType().category() != 'S'
                                ? null
                                : entry.getType().precision() < 0
                                        ? 1 << 30
                                        : 4 * entry.getType().precision())
                .add("numeric_precision int4", entry -> findNumericPrecision(entry.getType()))
                .add("numeric_precision_radix int4", entry -> findNumericRadix(entry.getType()))
                .add("numeric_scale int4", entry -> findNumericScale(entry.getType()))
                .add("datetime_precision int4", entry -> findDatetimePrecision(entry.getType()))
                .addConstants("""
                        interval_type varchar, interval_precision int4, character_set_catalog name, character_set_schema name,
                        character_set_name name, collation_catalog name, collation_schema name, collation_name name,
                        domain_catalog name, domain_schema name, domain_name name""", null)
                .addConstants("udt_catalog name", DATABASE_NAME)
                .add("udt_schema name", (catalog, entry) -> getTypeSchemaName(catalog, entry.getType()))
                .add("udt_name name", entry -> entry.getType().name())
                .addConstants("scope_catalog name, scope_schema name, scope_name name, maximum_cardinality int4", null)
                .add(
                        "dtd_identifier name",
                        entry -> Integer.toString(entry.column().id()))
                .addConstants("is_self_referencing varchar", "NO")
                .add(
                        "is_identity varchar",
                        entry -> formatYesOrNo(entry.column().identity() != Column.Identity.NONE))
                .add(
                        "identity_generation varchar",
                        entry -> entry.column().identity() == Column.Identity.NONE
                                ? null
                                : entry.column().identity().name().replace('_', ' '))
                .add("identity_start varchar", (catalog, entry) -> findIdentityOption(catalog, entry, Sequence::start))
                .add(
                        "identity_increment varchar",
                        (catalog, entry) -> findIdentityOption(catalog, entry, Sequence::increment))
                .add(
                        "identity_maximum varchar",
                        (catalog, entry) -> findIdentityOption(catalog, entry, Sequence::maxValue))
                .add(
                        "identity_minimum varchar",
                        (catalog, entry) -> findIdentityOption(catalog, entry, Sequence::minValue))
                .add(
                        "identity_cycle varchar",
                        (catalog, entry) ->
                                formatYesOrNo("true".equals(findIdentityOption(catalog, entry, Sequence::isCyclic))))
                .add("is_generated varchar", entry -> entry.column().generation() != null ? "ALWAYS" : "NEVER")
                .add(
                        "generation_expression varchar",
                        (catalog, entry) -> entry.column().generation() == null
                                ? null
                                : new DefinitionFormatter(catalog).formatDefault(entry.relation(), entry.column()))
                .add(
                        "is_updatable varchar",
                        (catalog, entry) -> formatUpdatability(catalog, entry.relation(), List.of(entry.column())))
                .build();
    }

    private static @Nullable String findIdentityOption(
            Catalog catalog, ColumnEntry entry, Function<Sequence, Object> getter) {
        return catalog
                .findIdentitySequence(entry.relation().oid(), entry.column().id())
                .stream()
                .map(getter)
                .map(Object::toString)
                .findFirst()
                .orElse(null);
    }

    static String formatDataType(SqlType type) {
        return type.isArray() ? "ARRAY" : type.kind() == TypeKind.ENUM ? "USER-DEFINED" : type.displayName();
    }

    static String getTypeSchemaName(Catalog catalog, SqlType type) {
        return catalog.findObject(type.scalarType().oid()) instanceof EnumDefinition definition
                ? CatalogEntries.getSchemaName(catalog, definition)
                : "pg_catalog";
    }

    static @Nullable Integer findCharacterLength(SqlType type) {
        return (type.category() == 'S' || type.kind() == TypeKind.BIT_STRING) && type.precision() >= 0
                ? type.precision()
                : null;
    }

    static @Nullable Integer findNumericPrecision(SqlType type) {
        return switch (type.kind()) {
            case INTEGER -> type.length() * Byte.SIZE;
            case FLOAT -> type.length() == Float.BYTES ? Float.PRECISION : Double.PRECISION;
            case NUMERIC -> type.precision() < 0 ? null : type.precision();
            default -> null;
        };
    }

    private static @Nullable Integer findNumericRadix(SqlType type) {
        return switch (type.kind()) {
            case INTEGER, FLOAT -> 2;
            case NUMERIC -> 10;
            default -> null;
        };
    }

    static @Nullable Integer findNumericScale(SqlType type) {
        return switch (type.kind()) {
            case INTEGER -> 0;
            case NUMERIC -> type.precision() < 0 ? null : type.scale();
            default -> null;
        };
    }

    static @Nullable Integer findDatetimePrecision(SqlType type) {
        return switch (type.kind()) {
            case DATE -> 0;
            case TIME, TIMESTAMP, TIMESTAMPTZ, INTERVAL -> type.precision() < 0 ? 6 : type.precision();
            default -> null;
        };
    }

    private static SystemRelation createSequences() {
        return inInformationSchema(
                        13_005,
                        "sequences",
                        catalog -> catalog.getObjects(Sequence.class).stream()
                                .filter(sequence -> !catalog.isIdentitySequence(sequence))
                                .toList())
                .addConstants("sequence_catalog name", DATABASE_NAME)
                .add("sequence_schema name", CatalogEntries::getSchemaName)
                .add("sequence_name name", Sequence::name)
                .add("data_type varchar", sequence -> formatDataType(sequence.type()))
                .add("numeric_precision int4", sequence -> findNumericPrecision(sequence.type()))
                .addConstants("numeric_precision_radix int4", 2)
                .addConstants("numeric_scale int4", 0)
                .add("start_value varchar", sequence -> Long.toString(sequence.start()))
                .add("minimum_value varchar", sequence -> Long.toString(sequence.minValue()))
                .add("maximum_value varchar", sequence -> Long.toString(sequence.maxValue()))
                .add("increment varchar", sequence -> Long.toString(sequence.increment()))
                .add("cycle_option varchar", sequence -> formatYesOrNo(sequence.isCyclic()))
                .build();
    }

    private static List<PrivilegeEntry> listPrivileges(Catalog catalog) {
        return listTablesAndViews(catalog).stream()
                .filter(relation -> !(relation instanceof SystemRelation))
                .flatMap(relation -> CatalogEntries.listGrants(
                                relation.header().ownerOid(),
                                Privilege.getApplicable(relation),
                                relation.header().grants())
                        .stream()
                        .map(grant -> new PrivilegeEntry(relation, grant)))
                .toList();
    }

    private static SystemRelation createPrivileges(int oid, String name) {
        RelationBuilder<PrivilegeEntry> builder = inInformationSchema(
                        oid, name, InformationSchemaObjects::listPrivileges)
                .add("grantor name", (catalog, entry) -> CatalogEntries.getOwnerName(catalog, entry.relation()))
                .add(
                        "grantee name",
                        (catalog, entry) -> entry.grant().granteeOid() == Role.PUBLIC_OID
                                ? "PUBLIC"
                                : catalog.getRole(entry.grant().granteeOid()).name());
        return addTableName(builder, PrivilegeEntry::relation)
                .add(
                        "privilege_type varchar",
                        entry -> entry.grant().privilege().name())
                .add(
                        "is_grantable varchar",
                        entry -> formatYesOrNo(entry.grant().granteeOid()
                                == entry.relation().header().ownerOid()))
                .add(
                        "with_hierarchy varchar",
                        entry -> formatYesOrNo(entry.grant().privilege() == Privilege.SELECT))
                .build();
    }
}
