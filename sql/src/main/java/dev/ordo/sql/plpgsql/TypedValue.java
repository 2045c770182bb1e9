package dev.ordo.sql.plpgsql;

import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.executor.Execution;
import dev.ordo.sql.replay.ValueCosts;
import dev.ordo.sql.type.Cast;
import dev.ordo.sql.type.CastContext;
import dev.ordo.sql.type.Casts;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.TextFormat;
import dev.ordo.sql.type.TypeKind;
import dev.ordo.sql.type.Types;
import dev.ordo.sql.type.Values;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A value whose type is known only at run time. */
record TypedValue(SqlType type, @Nullable Object value) {
    private static final String UNKNOWN_FIELDS = "a record whose fields are not declared";

    /** Returns this value with the type of its fields, if it is the result of a function that returns record. */
    TypedValue resolveShape(Execution execution) {
        return type.equals(Types.RECORD) && value instanceof ShapedRecord record
                ? new TypedValue(record.getType(), value)
                : this;
    }

    /** As {@link #convert}, for a result of a function. A record must have as many fields as target. */
    @Nullable
    Object convertResult(SqlType target, Execution execution) {
        if (value != null
                && type.kind() == TypeKind.RECORD
                && !target.fields().isEmpty()
                && Values.asList(value).size() != target.fields().size()) {
            throw new SqlException(
                            SqlState.DATATYPE_MISMATCH, "returned record type does not match expected record type")
                    .withDetail("Number of returned columns (%d) does not match expected column count (%d)."
                            .formatted(
                                    Values.asList(value).size(), target.fields().size()));
        }
        return convert(target, execution);
    }

    /** Converts as an assignment in PL/pgSQL does: by an assignment cast or, if there is none, through text. */
    @Nullable
    Object convert(SqlType target, Execution execution) {
        if (value != null && target.equals(Types.RECORD) && !type.fields().isEmpty()) {
            return new ShapedRecord(type, Values.asList(value));
        }
        if (value == null
                || (type.isSameAs(target)
                        && target.modifier() < 0
                        && target.fields().isEmpty())) {
            return value;
        }
        if (type.kind() == TypeKind.RECORD && target.kind() == TypeKind.RECORD) {
            TypedValue record = resolveShape(execution);
            if (record.type.fields().isEmpty() && !Values.asList(value).isEmpty()) {
                throw SqlException.unsupported("converting " + UNKNOWN_FIELDS);
            }
            List<@Nullable Object> fields = new ArrayList<>();
            for (SqlType.Field field : target.fields()) {
                fields.add(record.getField(fields.size()).convert(field.type(), execution));
            }
            return fields;
        }
        ValueCosts.chargeCast(value, type, target, execution);
        Cast cast = Casts.find(type, target, CastContext.ASSIGNMENT);
        return cast != null
                ? cast.apply(value, execution)
                : TextFormat.parse(target, TextFormat.format(type, value, execution), execution);
    }

    /** Returns whether this is a number or a time that has another value after a cast to target and back. */
    boolean isRoundedBy(SqlType target, Execution execution) {
        if (value == null
                || type.equals(target)
                || type.category() != target.category()
                || (type.category() != 'N' && type.category() != 'D')
                || target.kind() == TypeKind.FLOAT
                || (type.kind() == TypeKind.FLOAT && target.kind() == TypeKind.NUMERIC)) {
            return false;
        }
        Object converted = convert(target, execution);
        Cast inverse = Casts.find(target, type, CastContext.ASSIGNMENT);
        return converted != null
                && (inverse == null || Values.compare(type, value, inverse.apply(converted, execution)) != 0);
    }

    /** Returns a field of this record, or null if there is no such field. */
    TypedValue getField(int index) {
        return index < type.fields().size()
                ? new TypedValue(
                        type.fields().get(index).type(),
                        value == null ? null : Values.asList(value).get(index))
                : new TypedValue(Types.TEXT, null);
    }

    @Nullable
    String format(Execution execution) {
        if (value == null) {
            return null;
        }
        ValueCosts.chargeCast(value, type, Types.TEXT, execution);
        return TextFormat.format(type, value, execution);
    }
}
