package dev.ordo.release;

import dev.ordo.release.api.PortableColumn;
import dev.ordo.release.api.PortableError;
import dev.ordo.release.api.PortableType;
import dev.ordo.release.api.PortableValue;
import dev.ordo.sql.ResultColumn;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.type.EnumLabel;
import dev.ordo.sql.type.Interval;
import dev.ordo.sql.type.Json;
import dev.ordo.sql.type.Jsonb;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.TypeKind;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Converts this release's values, types and errors to their portable forms, and back. */
public final class Conversions {
    /** The kinds of type that the previous release lacks. */
    private static final Set<TypeKind> LATER_KINDS =
            Set.of(TypeKind.RANGE, TypeKind.MULTIRANGE, TypeKind.BIT_STRING, TypeKind.NETWORK, TypeKind.ROW_KEY);

    private Conversions() {}

    public static @Nullable Object exportValue(@Nullable Object value) {
        return PortableValue.mapScalars(value, scalar -> switch (scalar) {
            case Interval interval ->
                new PortableValue.IntervalValue(interval.months(), interval.days(), interval.micros());
            case Jsonb document -> new PortableValue.JsonbValue(Json.format(document.root()));
            default -> scalar;
        });
    }

    public static @Nullable Object importValue(@Nullable Object value) {
        return PortableValue.mapScalars(value, scalar -> switch (scalar) {
            case PortableValue.IntervalValue interval ->
                new Interval(interval.months(), interval.days(), interval.micros());
            case PortableValue.JsonbValue document -> Json.parse(document.text());
            default -> scalar;
        });
    }

    public static @Nullable Object[] exportRow(@Nullable Object[] row) {
        return Arrays.stream(row).map(Conversions::exportValue).toArray();
    }

    public static @Nullable Object[] importRow(@Nullable Object[] row) {
        return Arrays.stream(row).map(Conversions::importValue).toArray();
    }

    public static PortableType exportType(SqlType type) {
        if (LATER_KINDS.contains(type.kind())) {
            throw SqlException.unsupported("the type " + type + " before the upgrade is finalized");
        }
        return new PortableType(
                type.oid(),
                type.name(),
                type.kind().name(),
                type.category(),
                type.length(),
                type.arrayOid(),
                type.modifier(),
                type.element() == null ? null : exportType(type.element()),
                type.labels().stream()
                        .map(label -> new PortableType.Label(label.name(), label.sortKey()))
                        .toList(),
                type.fields().stream()
                        .map(field -> new PortableType.Field(field.name(), exportType(field.type())))
                        .toList());
    }

    public static SqlType importType(PortableType type) {
        return new SqlType(
                type.oid(),
                type.name(),
                TypeKind.valueOf(type.kind()),
                type.category(),
                type.length(),
                type.arrayOid(),
                type.modifier(),
                type.element() == null ? null : importType(type.element()),
                type.labels().stream()
                        .map(label -> new EnumLabel(label.name(), label.sortKey()))
                        .toList(),
                type.fields().stream()
                        .map(field -> new SqlType.Field(field.name(), importType(field.type())))
                        .toList());
    }

    public static PortableError exportError(SqlException error) {
        return new PortableError(
                error.state().code(),
                error.code(),
                error.getMessage(),
                error.position(),
                error.detail(),
                error.hint(),
                error.context(),
                error.schemaName(),
                error.tableName(),
                error.columnName(),
                error.constraintName());
    }

    /** Returns null unless failure is a SQL error. */
    public static @Nullable PortableError describeError(RuntimeException failure) {
        return failure instanceof SqlException error ? exportError(error) : null;
    }

    public static SqlException importError(PortableError error) {
        SqlState state = Arrays.stream(SqlState.values())
                .filter(known -> known.code().equals(error.stateCode()))
                .findFirst()
                .orElse(SqlState.INTERNAL_ERROR);
        return new SqlException(state, error.message())
                .withCode(error.code())
                .withPosition(error.position())
                .withDetail(error.detail())
                .withHint(error.hint())
                .withContext(error.context())
                .withSchema(error.schemaName())
                .withTable(error.tableName())
                .withColumn(error.columnName())
                .withConstraint(error.constraintName());
    }

    public static List<ResultColumn> importColumns(List<PortableColumn> columns) {
        return columns.stream()
                .map(column -> new ResultColumn(
                        column.name(),
                        importType(column.type()),
                        column.tableOid(),
                        column.columnId(),
                        column.scanId()))
                .toList();
    }
}
