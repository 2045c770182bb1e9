package dev.ordo.sql.plpgsql;

import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.executor.Execution;
import dev.ordo.sql.replay.ValueCosts;
import dev.ordo.sql.trace.TracedOperator;
import dev.ordo.sql.trace.TracedValue;
import dev.ordo.sql.type.Cast;
import dev.ordo.sql.type.CastContext;
import dev.ordo.sql.type.Casts;
import dev.ordo.sql.type.PaddingCounter;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.TextFormat;
import dev.ordo.sql.type.TypeKind;
import dev.ordo.sql.type.Types;
import dev.ordo.sql.type.Values;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A value whose type is known only at run time. tracedValue may be a {@link TracedValue}. */
record TypedValue(SqlType type, @Nullable Object tracedValue) {
    private static final String UNKNOWN_FIELDS = "a record whose fields are not declared";

    /** Returns the plain value. */
    @Nullable
    Object value() {
        return TracedValue.guard(tracedValue);
    }

    /** Returns this value with the type of its fields, if it is the result of a function that returns record. */
    TypedValue resolveShape(Execution execution) {
        return type.equals(Types.RECORD) && tracedValue instanceof ShapedRecord record
                ? new TypedValue(record.getType(), record)
                : this;
    }

    /** As {@link #convertTraced}, for a result of a function. A record must have as many fields as target. */
    @Nullable
    Object convertResult(SqlType target, Execution execution) {
        Object value = TracedValue.unwrap(tracedValue);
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
        return convertTraced(target, execution);
    }

    /** As {@link #convert}, but the result may be traced. */
    @Nullable
    Object convertTraced(SqlType target, Execution execution) {
        if (!(tracedValue instanceof TracedValue traced) || target.equals(Types.RECORD)) {
            return convert(target, execution);
        }
        if (type.equals(target)) {
            return traced;
        }
        if (target.kind() == TypeKind.RECORD && !type.fields().isEmpty()) {
            @Nullable Object[] fields = new Object[target.fields().size()];
            for (int i = 0; i < fields.length; i++) {
                fields[i] = getField(i).convertTraced(target.fields().get(i).type(), execution);
            }
            return TracedValue.createRecord(fields);
        }
        Cast cast = traced.getValue() == null || type.kind() == TypeKind.RECORD
                ? null
                : Casts.find(type, target, CastContext.ASSIGNMENT);
        return cast == null
                ? convert(target, execution)
                : traced.applyCast(
                        cast, () -> TracedOperator.findCast(type, target, CastContext.ASSIGNMENT), execution);
    }

    /** Converts as an assignment in PL/pgSQL does: by an assignment cast or, if there is none, through text. */
    @Nullable
    Object convert(SqlType target, Execution execution) {
        Object value = value();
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
            PaddingCounter padding = new PaddingCounter(target, execution);
            for (SqlType.Field field : target.fields()) {
                fields.add(padding.countMember(record.getField(fields.size()).convert(field.type(), execution)));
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
        if (type.equals(target)
                || type.category() != target.category()
                || (type.category() != 'N' && type.category() != 'D')
                || target.kind() == TypeKind.FLOAT
                || (type.kind() == TypeKind.FLOAT && target.kind() == TypeKind.NUMERIC)) {
            return false;
        }
        Object value = value();
        Object converted = convert(target, execution);
        Cast inverse = Casts.find(target, type, CastContext.ASSIGNMENT);
        return value != null
                && converted != null
                && (inverse == null || Values.compare(type, value, inverse.apply(converted, execution)) != 0);
    }

    /** Returns a field of this record, or null if there is no such field. */
    TypedValue getField(int index) {
        return index < type.fields().size()
                ? new TypedValue(type.fields().get(index).type(), TracedValue.getField(tracedValue, index))
                : new TypedValue(Types.TEXT, null);
    }

    @Nullable
    String format(Execution execution) {
        Object value = value();
        if (value == null) {
            return null;
        }
        ValueCosts.chargeCast(value, type, Types.TEXT, execution);
        return TextFormat.format(type, value, execution);
    }
}
