package dev.ordo.sql.catalog;

import dev.ordo.sql.ast.PartitionCommand.Strategy;
import dev.ordo.sql.type.SqlType;
import java.util.List;
import java.util.Objects;

/** The PARTITION BY clause of a table. Such a table stores no rows itself, and does not list its partitions. */
public record PartitionKey(Strategy strategy, List<Index.Key> keys) {
    public List<StoredTree> listExpressions() {
        return keys.stream().map(Index.Key::expression).filter(Objects::nonNull).toList();
    }

    public List<SqlType> listTypes() {
        return keys.stream().map(Index.Key::type).toList();
    }

    public boolean usesColumn(Table table, Column column) {
        return keys.stream().anyMatch(key -> key.columnId() == column.id())
                || listExpressions().stream().anyMatch(expression -> expression.dependsOn(table, column));
    }
}
