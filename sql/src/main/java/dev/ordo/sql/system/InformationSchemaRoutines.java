package dev.ordo.sql.system;

import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.Routine;
import dev.ordo.sql.catalog.SystemRelation;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.Types;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The views of information_schema on routines, and its functions on types. */
final class InformationSchemaRoutines {
    /** The types of parameters and results have no modifiers. */
    private static final String MODIFIER_COLUMNS =
            "character_maximum_length int4, numeric_precision int4, numeric_scale int4, datetime_precision int4";

    private record ParameterEntry(Routine routine, int position, Routine.Parameter parameter) {}

    private InformationSchemaRoutines() {}

    static List<SystemRelation> createAll() {
        return List.of(createRoutines(), createParameters());
    }

    static void addFunctions(FunctionList functions) {
        Map.<String, Function<SqlType, @Nullable Integer>>of(
                        "_pg_char_max_length",
                        InformationSchemaObjects::findCharacterLength,
                        "_pg_numeric_precision",
                        InformationSchemaObjects::findNumericPrecision,
                        "_pg_numeric_scale",
                        InformationSchemaObjects::findNumericScale,
                        "_pg_datetime_precision",
                        InformationSchemaObjects::findDatetimePrecision)
                .forEach((name, getter) -> functions.add(name, List.of(Types.OID, Types.INT4), Types.INT4, call -> {
                    SqlType type = call.getCatalog().findType(call.getInt(0));
                    return type == null ? null : getter.apply(type.withModifier(call.getInt(1)));
                }));
    }

    private static SystemRelation createRoutines() {
        RelationBuilder<Routine> builder =
                RelationBuilder.inInformationSchema(13_006, "routines", catalog -> catalog.getObjects(Routine.class));
        return addSpecificName(builder, routine -> routine)
                .addConstants("routine_catalog name", Catalog.DATABASE_NAME)
                .add("routine_schema name", CatalogEntries::getSchemaName)
                .add("routine_name name", Routine::name)
                .add("routine_type varchar", routine -> routine.isProcedure() ? "PROCEDURE" : "FUNCTION")
                .add(
                        "data_type varchar",
                        routine -> routine.isProcedure()
                                ? null
                                : InformationSchemaObjects.formatDataType(routine.returnType()))
                .add("routine_body varchar", routine -> routine.language() == Routine.Language.SQL ? "SQL" : "EXTERNAL")
                .add("routine_definition varchar", Routine::body)
                .add("external_language varchar", routine -> routine.language().name())
                .add(
                        "is_deterministic varchar",
                        routine -> routine.volatility() == Routine.Volatility.IMMUTABLE ? "YES" : "NO")
                .add("security_type varchar", routine -> routine.isSecurityDefiner() ? "DEFINER" : "INVOKER")
                .add("type_udt_catalog name", routine -> routine.isProcedure() ? null : Catalog.DATABASE_NAME)
                .add(
                        "type_udt_schema name",
                        (catalog, routine) -> routine.isProcedure()
                                ? null
                                : InformationSchemaObjects.getTypeSchemaName(catalog, routine.returnType()))
                .add(
                        "type_udt_name name",
                        routine -> routine.isProcedure()
                                ? null
                                : routine.returnType().name())
                .addConstants("udt_catalog name, udt_schema name, udt_name name, " + MODIFIER_COLUMNS, null)
                .build();
    }

    private static SystemRelation createParameters() {
        RelationBuilder<ParameterEntry> builder = RelationBuilder.inInformationSchema(
                13_030,
                "parameters",
                catalog -> catalog.getObjects(Routine.class).stream()
                        .flatMap(routine -> IntStream.range(
                                        0, routine.parameters().size())
                                .mapToObj(index -> new ParameterEntry(
                                        routine, index + 1, routine.parameters().get(index))))
                        .toList());
        return addSpecificName(builder, ParameterEntry::routine)
                .add("ordinal_position int4", ParameterEntry::position)
                .add(
                        "parameter_mode varchar",
                        entry -> (entry.parameter.mode().isInput() ? "IN" : "")
                                + (entry.parameter.mode().isOutput() ? "OUT" : ""))
                .add("parameter_name name", entry -> entry.parameter.name())
                .add("data_type varchar", entry -> InformationSchemaObjects.formatDataType(entry.parameter.type()))
                .addConstants(MODIFIER_COLUMNS, null)
                .addConstants("udt_catalog name", Catalog.DATABASE_NAME)
                .add(
                        "udt_schema name",
                        (catalog, entry) -> InformationSchemaObjects.getTypeSchemaName(catalog, entry.parameter.type()))
                .add("udt_name name", entry -> entry.parameter.type().name())
                .add(
                        "parameter_default varchar",
                        (catalog, entry) -> entry.parameter.defaultValue() == null
                                ? null
                                : new DefinitionFormatter(catalog)
                                        .formatExpression(null, entry.parameter.defaultValue(), false))
                .build();
    }

    private static <T> RelationBuilder<T> addSpecificName(
            RelationBuilder<T> builder, Function<T, Routine> routineGetter) {
        return builder.addConstants("specific_catalog name", Catalog.DATABASE_NAME)
                .add(
                        "specific_schema name",
                        (catalog, item) -> CatalogEntries.getSchemaName(catalog, routineGetter.apply(item)))
                .add(
                        "specific_name name",
                        item -> routineGetter.apply(item).name() + "_"
                                + routineGetter.apply(item).oid());
    }
}
