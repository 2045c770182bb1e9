package dev.ordo.sql.system;

import static dev.ordo.sql.system.RelationBuilder.inPgCatalog;

import dev.ordo.sql.ast.DdlStatement.ParameterMode;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.EnumDefinition;
import dev.ordo.sql.catalog.ObjectNames;
import dev.ordo.sql.catalog.Role;
import dev.ordo.sql.catalog.Routine;
import dev.ordo.sql.catalog.Schema;
import dev.ordo.sql.catalog.SystemRelation;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.TypeKind;
import dev.ordo.sql.type.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/** pg_type, pg_enum, pg_proc and pg_language. pg_proc lists only user-defined routines. */
final class TypeCatalogs {

    private record TypeEntry(SqlType type, int schemaOid, int ownerOid) {}

    private record LabelEntry(EnumDefinition definition, int index) {}

    private TypeCatalogs() {}

    static List<SystemRelation> createAll() {
        return List.of(createType(), createEnum(), createRange(), createProc(), createLanguage());
    }

    static boolean isPassedByValue(SqlType type) {
        return type.length() > 0 && type.length() <= Long.BYTES;
    }

    static char getStorage(SqlType type) {
        return type.length() > 0 ? 'p' : type.kind() == TypeKind.NUMERIC ? 'm' : 'x';
    }

    private static List<TypeEntry> listTypes(Catalog catalog) {
        List<TypeEntry> entries = new ArrayList<>();
        Types.listAll().forEach(type -> entries.add(new TypeEntry(type, Schema.PG_CATALOG_OID, Role.BOOTSTRAP_OID)));
        for (EnumDefinition definition : catalog.getObjects(EnumDefinition.class)) {
            for (SqlType type : List.of(definition.toType(), definition.toType().arrayType())) {
                entries.add(new TypeEntry(
                        type, definition.schemaOid(), definition.header().ownerOid()));
            }
        }
        return entries;
    }

    private static SystemRelation createType() {
        return inPgCatalog(SystemOids.PG_TYPE, "pg_type", TypeCatalogs::listTypes)
                .add("oid oid", entry -> entry.type().oid())
                .add("typname name", entry -> entry.type().name())
                .add("typnamespace oid", TypeEntry::schemaOid)
                .add("typowner oid", TypeEntry::ownerOid)
                .add("typlen int2", entry -> entry.type().length())
                .add("typbyval bool", entry -> isPassedByValue(entry.type()))
                .add("typtype char", entry -> switch (entry.type().kind()) {
                    case ENUM -> 'e';
                    case RANGE -> 'r';
                    case MULTIRANGE -> 'm';
                    default -> entry.type().category() == 'P' || entry.type().isUnknown() ? 'p' : 'b';
                })
                .add("typcategory char", entry -> entry.type().category())
                .add("typispreferred bool", entry -> entry.type().isPreferred())
                .addConstants("typisdefined bool", true)
                .addConstants("typdelim char", ',')
                .addConstants("typrelid oid, typsubscript regproc", 0)
                .add(
                        "typelem oid",
                        entry -> entry.type().isArray()
                                ? entry.type().elementType().oid()
                                : 0)
                .add("typarray oid", entry -> entry.type().arrayOid())
                .add(
                        "typinput regproc",
                        entry -> entry.type().isArray() && entry.type().lowerBound() == 1
                                ? ObjectNames.ARRAY_INPUT_OID
                                : 0)
                .addConstants(
                        "typoutput regproc, typreceive regproc, typsend regproc, typmodin regproc, typmodout regproc, typanalyze regproc",
                        0)
                .addConstants("typalign char", 'i')
                .add("typstorage char", entry -> getStorage(entry.type()))
                .addConstants("typnotnull bool", false)
                .addConstants("typbasetype oid", 0)
                .addConstants("typtypmod int4", -1)
                .addConstants("typndims int4", 0)
                .add("typcollation oid", entry -> CatalogEntries.getCollationOid(entry.type()))
                .addConstants("typdefaultbin pg_node_tree, typdefault text, typacl _aclitem", null)
                .build();
    }

    private static SystemRelation createRange() {
        return inPgCatalog(3541, "pg_range", _ -> Types.MULTIRANGE_TYPES)
                .add("rngtypid oid", multirange -> Types.getSubtype(multirange).oid())
                .add("rngsubtype oid", multirange -> multirange.innermostType().oid())
                .add("rngmultitypid oid", SqlType::oid)
                .addConstants("rngcollation oid, rngsubopc oid, rngcanonical regproc, rngsubdiff regproc", 0)
                .build();
    }

    private static List<LabelEntry> listLabels(Catalog catalog) {
        return catalog.getObjects(EnumDefinition.class).stream()
                .flatMap(definition -> IntStream.range(0, definition.labels().size())
                        .mapToObj(index -> new LabelEntry(definition, index)))
                .toList();
    }

    private static SystemRelation createEnum() {
        return inPgCatalog(3501, "pg_enum", TypeCatalogs::listLabels)
                .add("oid oid", entry -> entry.index() + 1)
                .add("enumtypid oid", entry -> entry.definition().oid())
                .add("enumsortorder float4", entry -> entry.index() + 1.0)
                .add(
                        "enumlabel name",
                        entry -> entry.definition().labels().get(entry.index()).name())
                .build();
    }

    private static boolean hasOutputs(Routine routine) {
        return !routine.getOutputParameters().isEmpty();
    }

    private static SystemRelation createProc() {
        return inPgCatalog(SystemOids.PG_PROC, "pg_proc", catalog -> catalog.getObjects(Routine.class))
                .add("oid oid", Routine::oid)
                .add("proname name", Routine::name)
                .add("pronamespace oid", Routine::schemaOid)
                .add("proowner oid", routine -> routine.header().ownerOid())
                .add(
                        "prolang oid",
                        routine -> routine.language() == Routine.Language.SQL
                                ? SystemOids.SQL_LANGUAGE
                                : SystemOids.PLPGSQL_LANGUAGE)
                .addConstants("procost float4", 100.0)
                .add("prorows float4", routine -> routine.returnsSet() ? 1000.0 : 0.0)
                .addConstants("provariadic oid, prosupport regproc", 0)
                .add("prokind char", routine -> routine.isProcedure() ? 'p' : 'f')
                .add("prosecdef bool", Routine::isSecurityDefiner)
                .addConstants("proleakproof bool", false)
                .add("proisstrict bool", Routine::isStrict)
                .add("proretset bool", Routine::returnsSet)
                .add(
                        "provolatile char",
                        routine -> Character.toLowerCase(
                                routine.volatility().name().charAt(0)))
                .addConstants("proparallel char", 'u')
                .add("pronargs int2", routine -> routine.getInputTypes().size())
                .add(
                        "pronargdefaults int2",
                        routine -> routine.parameters().stream()
                                .filter(parameter -> parameter.defaultValue() != null)
                                .count())
                .add("prorettype oid", routine -> routine.returnType().oid())
                .add(
                        "proargtypes oidvector",
                        routine -> routine.getInputTypes().stream()
                                .map(SqlType::oid)
                                .toList())
                .add(
                        "proallargtypes _oid",
                        routine -> hasOutputs(routine)
                                ? routine.parameters().stream()
                                        .map(parameter -> parameter.type().oid())
                                        .toList()
                                : null)
                .add(
                        "proargmodes _char",
                        routine -> hasOutputs(routine)
                                ? routine.parameters().stream()
                                        .map(parameter -> abbreviate(parameter.mode()))
                                        .toList()
                                : null)
                .add(
                        "proargnames _text",
                        routine -> routine.parameters().stream().allMatch(parameter -> parameter.name() == null)
                                ? null
                                : routine.parameters().stream()
                                        .map(parameter -> Objects.requireNonNullElse(parameter.name(), ""))
                                        .toList())
                .addConstants("proargdefaults pg_node_tree, protrftypes _oid", null)
                .add("prosrc text", Routine::body)
                .addConstants("probin text, prosqlbody pg_node_tree", null)
                .add(
                        "proconfig _text",
                        routine -> routine.searchPath() == null
                                ? null
                                : List.of("search_path=" + DefinitionFormatter.joinIdentifiers(routine.searchPath())))
                .add("proacl _aclitem", AccessLists::format)
                .build();
    }

    private static char abbreviate(ParameterMode mode) {
        return switch (mode) {
            case IN -> 'i';
            case OUT -> 'o';
            case INOUT -> 'b';
            case TABLE -> 't';
            case VARIADIC -> 'v';
        };
    }

    private static SystemRelation createLanguage() {
        return inPgCatalog(2612, "pg_language", _ -> List.of(SystemOids.SQL_LANGUAGE, SystemOids.PLPGSQL_LANGUAGE))
                .add("oid oid", oid -> oid)
                .add("lanname name", oid -> oid == SystemOids.SQL_LANGUAGE ? "sql" : "plpgsql")
                .addConstants("lanowner oid", Role.BOOTSTRAP_OID)
                .add("lanispl bool", oid -> oid == SystemOids.PLPGSQL_LANGUAGE)
                .addConstants("lanpltrusted bool", true)
                .addConstants("lanplcallfoid oid, laninline oid, lanvalidator oid", 0)
                .addConstants("lanacl _aclitem", null)
                .build();
    }
}
