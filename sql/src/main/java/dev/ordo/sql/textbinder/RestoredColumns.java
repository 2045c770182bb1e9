package dev.ordo.sql.textbinder;

import dev.ordo.sql.ast.DmlStatement;
import dev.ordo.sql.ast.Expression;
import dev.ordo.sql.ast.Query;
import dev.ordo.sql.catalog.Column;
import dev.ordo.sql.catalog.Table;
import java.util.List;
import java.util.stream.IntStream;

/** Lets a restore store the dumped values of generated columns; see {@link ExportedColumns}. */
final class RestoredColumns {
    private RestoredColumns() {}

    /**
     * Returns definition without the expressions of columnNames, if the session has the empty search path of a restore. That needs the
     * table's owner, who could also drop the expressions.
     */
    static Table omitExpressions(Binder binder, Table definition, List<String> columnNames) {
        Table table = definition;
        if (binder.searchPath.stream().allMatch(String::isEmpty)
                && binder.access.canActAs(table.header().ownerOid())) {
            for (Column column : definition.columns()) {
                if (column.generation() != null && columnNames.contains(column.name())) {
                    table = table.withColumn(column.withGeneration(null));
                }
            }
        }
        return table;
    }

    /** The same for the columns to which statement gives values, if it is an INSERT as pg_dump writes it. */
    static Table omitExpressions(Binder binder, Table definition, DmlStatement statement) {
        if (!(binder.variables == null
                        && statement instanceof DmlStatement.Insert insert
                        && insert.source() != null
                        && insert.source().body() instanceof Query.Values values
                        && insert.returning().isEmpty()
                        && (insert.onConflict() == null
                                || insert.onConflict().assignments().isEmpty()))
                || definition.columns().stream().allMatch(column -> column.generation() == null)) {
            return definition;
        }
        List<String> names = insert.columns().isEmpty()
                ? definition.columns().stream().map(Column::name).toList()
                : insert.columns().stream()
                        .map(DmlStatement.InsertTarget::column)
                        .toList();
        Table table = omitExpressions(
                binder,
                definition,
                IntStream.range(0, names.size())
                        .filter(i -> values.rows().stream()
                                .allMatch(row -> i < row.size() && !(row.get(i) instanceof Expression.Default)))
                        .mapToObj(names::get)
                        .toList());
        return table.equals(definition) || binder.usesOldBehavior("a restored value of a generated column")
                ? definition
                : table;
    }
}
