package dev.ordo.sql.plpgsql;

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
    /** Converts as an assignment in PL/pgSQL does: by an assignment cast or, if there is none, through text. */
    @Nullable
    Object convert(SqlType target, Execution execution) {
        if (value == null
                || (type.isSameAs(target)
                        && target.modifier() < 0
                        && target.fields().isEmpty())) {
            return value;
        }
        if (type.kind() == TypeKind.RECORD && target.kind() == TypeKind.RECORD) {
            List<@Nullable Object> fields = new ArrayList<>();
            for (SqlType.Field field : target.fields()) {
                fields.add(getField(fields.size()).convert(field.type(), execution));
            }
            return fields;
        }
        ValueCosts.chargeCast(value, type, target, execution);
        Cast cast = Casts.find(type, target, CastContext.ASSIGNMENT);
        return cast != null
                ? cast.apply(value, execution)
                : TextFormat.parse(target, TextFormat.format(type, value, execution), execution);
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
