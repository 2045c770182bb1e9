package dev.ordo.sql.plpgsql;

import dev.ordo.sql.type.SqlType;
import java.util.AbstractList;
import java.util.List;
import java.util.RandomAccess;
import org.jspecify.annotations.Nullable;

/** A value of the type record that knows the types of its fields, which the caller's plan does not. */
final class ShapedRecord extends AbstractList<@Nullable Object> implements RandomAccess {
    private final SqlType type;
    private final List<@Nullable Object> fields;

    ShapedRecord(SqlType type, List<@Nullable Object> fields) {
        this.type = type;
        this.fields = fields instanceof ShapedRecord record ? record.fields : fields;
    }

    SqlType getType() {
        return type;
    }

    @Override
    public @Nullable Object get(int index) {
        return fields.get(index);
    }

    @Override
    public int size() {
        return fields.size();
    }
}
