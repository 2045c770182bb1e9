package dev.ordo.sql.ddl;

import dev.ordo.sql.ast.Expression;
import dev.ordo.sql.ast.SourceExpression;
import dev.ordo.sql.catalog.Column;
import dev.ordo.sql.catalog.Publication;
import dev.ordo.sql.catalog.PublishedTable;
import dev.ordo.sql.catalog.SchemaEvent;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.TextFormat;
import dev.ordo.sql.type.TypeKind;
import dev.ordo.sql.type.Types;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reports the columns of a published table whose values a type change alters, since the change stream omits a rewrite. */
final class ConversionCheck {
    private static final Pattern TRAILING_ZEROS = Pattern.compile("\\.0*$|(\\.\\d*[1-9])0+$");

    private final DdlContext context;
    private final Table oldTable;
    private final Table newTable;

    /** The indexes of the columns in which no value has changed so far. */
    private final List<Integer> unchangedIndexes = new ArrayList<>();

    ConversionCheck(DdlContext context, Table oldTable, Table newTable) {
        this.context = context;
        this.oldTable = oldTable;
        this.newTable = newTable;
    }

    /** Adds a converted column with its USING clause. Call it before the rewrite. */
    void addColumn(Column column, @Nullable SourceExpression conversion) {
        if (Publication.listByTable(context.getCatalog(), oldTable.oid()).isEmpty()
                || !PublishedTable.isSent(oldTable, column)) {
            return;
        }
        if (conversion == null || isCastOf(column, conversion.expression())) {
            unchangedIndexes.add(oldTable.getColumnIndex(column.id()));
        } else {
            // Even if it changes no row here, a subscriber that runs it later would convert the newer rows.
            context.execution.reportSchemaEvent(new SchemaEvent.ConvertedValues(oldTable.oid(), column.name()));
        }
    }

    /** Returns whether expression casts column only to its new type and to text. Another cast could round or truncate. */
    private boolean isCastOf(Column column, Expression expression) {
        return expression instanceof Expression.Cast cast
                ? isExactTarget(column, context.getType(cast.type())) && isCastOf(column, cast.operand())
                : expression instanceof Expression.ColumnReference reference
                        && reference.name().equals(column.name());
    }

    private boolean isExactTarget(Column column, SqlType target) {
        SqlType newType = newTable.getColumn(column.name()).type();
        return List.of(newType, newType.withoutModifier(), Types.TEXT, Types.VARCHAR)
                .contains(target);
    }

    /** Returns whether {@link #compareRows} has to see each row. */
    boolean hasComparedColumns() {
        return !unchangedIndexes.isEmpty();
    }

    /** Takes the place of {@link #compareRows} if the statement does not see the rows. It judges the columns by their types. */
    void compareTypes() {
        for (int index : unchangedIndexes) {
            Column column = oldTable.columns().get(index);
            if (!preservesAllValues(column.type(), newTable.columns().get(index).type())) {
                context.execution.reportSchemaEvent(new SchemaEvent.ConvertedValues(oldTable.oid(), column.name()));
            }
        }
    }

    private static boolean preservesAllValues(SqlType oldType, SqlType newType) {
        boolean isUnlimited = newType.precision() < 0;
        return switch (oldType.kind()) {
            case INTEGER ->
                newType.kind() == TypeKind.INTEGER
                        || newType.isSameAs(Types.TEXT)
                        || (newType.kind() == TypeKind.NUMERIC && (isUnlimited || newType.scale() >= 0));
            case NUMERIC ->
                newType.kind() == TypeKind.NUMERIC
                        && (isUnlimited || (oldType.precision() >= 0 && newType.scale() >= oldType.scale()));
            default -> oldType.equals(newType);
        };
    }

    void compareRows(@Nullable Object[] oldRow, @Nullable Object[] newRow) {
        for (Iterator<Integer> indexes = unchangedIndexes.iterator(); indexes.hasNext(); ) {
            int index = indexes.next();
            Column column = oldTable.columns().get(index);
            if (!isPreserved(
                    column.type(), oldRow[index], newTable.columns().get(index).type(), newRow[index])) {
                context.execution.reportSchemaEvent(new SchemaEvent.ConvertedValues(oldTable.oid(), column.name()));
                indexes.remove();
            }
        }
    }

    /** Returns whether both values have the same text, apart from the trailing zeros of two numbers. */
    private boolean isPreserved(
            SqlType oldType, @Nullable Object oldValue, SqlType newType, @Nullable Object newValue) {
        if (oldValue == null || newValue == null) {
            return oldValue == null && newValue == null;
        }
        String oldText = TextFormat.format(oldType, oldValue, context.execution);
        String newText = TextFormat.format(newType, newValue, context.execution);
        return oldText.equals(newText)
                || (oldType.category() == 'N'
                        && newType.category() == 'N'
                        && stripZeros(oldText).equals(stripZeros(newText)));
    }

    private static String stripZeros(String number) {
        return TRAILING_ZEROS.matcher(number).replaceFirst("$1");
    }
}
