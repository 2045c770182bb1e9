package dev.ordo.sql.bound;

import dev.ordo.sql.type.SqlType;
import java.util.List;

/** A named value, such as an item of a SELECT or RETURNING list. Stars are expanded. */
public record OutputColumn(String name, BoundExpression value) {
    public OutputColumn withValue(BoundExpression newValue) {
        return new OutputColumn(name, newValue);
    }

    public static List<BoundExpression> listValues(List<OutputColumn> columns) {
        return columns.stream().map(OutputColumn::value).toList();
    }

    /** Returns the name and type of each of columns. */
    public static List<SqlType.Field> listFields(List<OutputColumn> columns) {
        return columns.stream()
                .map(column -> new SqlType.Field(column.name, column.value.type()))
                .toList();
    }
}
