package dev.ordo.transaction;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.ordo.sql.ExecutionContext;
import dev.ordo.sql.ast.Expression;
import dev.ordo.sql.ast.SourceExpression;
import dev.ordo.sql.ast.SyntaxTrees;
import dev.ordo.sql.catalog.Column;
import dev.ordo.sql.catalog.Index;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.codec.ByteWriter;
import dev.ordo.sql.codec.KeyCodec;
import dev.ordo.sql.engine.RowConstraints;
import dev.ordo.sql.engine.SqlEngine;
import dev.ordo.sql.type.Interval;
import dev.ordo.sql.type.Jsonb;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.TypeKind;
import dev.ordo.sql.type.Types;
import dev.ordo.sql.type.Values;
import dev.ordo.statemachine.certification.BufferedTransaction;
import dev.ordo.storage.BlockingMode;
import dev.ordo.transaction.record.RecordingTransaction;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The constraints that a subscriber may have on a table that a transaction alters: those of its old and of its new definition. */
final class SubscriberConstraints {
    /**
     * A secondary unique index, as either definition or both have it.
     *
     * @param keyColumnIds the columns that its key reads, which stand for the key unless isEvaluated
     */
    private record UniqueKey(
            @Nullable Index oldIndex, @Nullable Index newIndex, List<Integer> keyColumnIds, boolean isEvaluated) {}

    private final Table oldTable;
    private final Table table;
    private final RowConstraints oldConstraints;
    private final RowConstraints newConstraints;
    private final List<UniqueKey> uniqueKeys = new ArrayList<>();

    /** The columns that both the old and the new rows have. Without a rewrite, the old rows are read with the new definition. */
    private final Set<Integer> commonColumnIds = new HashSet<>();

    /** The columns whose values have the same representation in both definitions. */
    private final Set<Integer> compatibleColumnIds = new HashSet<>();

    /** oldTable is table as the transaction found it. */
    SubscriberConstraints(RecordingTransaction transaction, ExecutionContext context, Table oldTable, Table table) {
        this.oldTable = oldTable;
        this.table = table;
        SqlEngine engine = transaction.database.sqlEngine;
        oldConstraints = new RowConstraints(
                engine, oldTable, new BufferedTransaction(transaction.getSnapshot(), BlockingMode.BLOCKING), context);
        newConstraints = new RowConstraints(engine, table, transaction, context);
        List<Integer> oldColumnIds = oldTable.columns().stream().map(Column::id).toList();
        for (Column column : table.columns()) {
            boolean isOld = oldColumnIds.contains(column.id());
            if (isOld || isNewVersion(oldTable)) {
                commonColumnIds.add(column.id());
            }
            if (isOld && areCompatible(oldTable.getColumn(column.id()).type(), column.type())) {
                compatibleColumnIds.add(column.id());
            }
        }
        List<Index> droppedIndexes = new ArrayList<>(listUniqueIndexes(oldTable));
        for (Index index : listUniqueIndexes(table)) {
            Index oldIndex = droppedIndexes.stream()
                    .filter(candidate -> isSameIndex(candidate, index))
                    .findFirst()
                    .orElse(null);
            droppedIndexes.remove(oldIndex);
            addUniqueKey(oldIndex, index);
        }
        droppedIndexes.forEach(index -> addUniqueKey(index, null));
    }

    /** Returns the secondary indexes of table that a subscriber checks at each row. */
    static List<Index> listUniqueIndexes(Table table) {
        return table.indexes().stream()
                .filter(index -> index.isUnique() && !table.isClustered(index) && !index.isDeferrable())
                .toList();
    }

    private static boolean areCompatible(SqlType oldType, SqlType type) {
        return oldType.oid() == type.oid()
                || (oldType.kind() == type.kind() && (type.kind() == TypeKind.INTEGER || type.kind() == TypeKind.TEXT));
    }

    private static boolean isSameIndex(Index oldIndex, Index index) {
        return oldIndex.oid() == index.oid()
                || (oldIndex.getColumnIds().equals(index.getColumnIds())
                        && listExpressionTexts(oldIndex).equals(listExpressionTexts(index)));
    }

    private static List<String> listExpressionTexts(Index index) {
        return index.getExpressions().stream().map(SourceExpression::text).toList();
    }

    private void addUniqueKey(@Nullable Index oldIndex, @Nullable Index newIndex) {
        Table version = newIndex == null ? oldTable : table;
        Index index = newIndex == null ? Objects.requireNonNull(oldIndex) : newIndex;
        List<Integer> keyColumnIds = index.keys().stream()
                .flatMap(key ->
                        key.expression() == null ? Stream.of(key.columnId()) : listColumnIds(version, key.expression()))
                .toList();
        List<Integer> inputIds = listInputColumnIds(version, index).toList();
        boolean isEvaluated = !index.getExpressions().isEmpty()
                && ((newIndex != null && (oldIndex != null || isNewVersion(oldTable)))
                        || compatibleColumnIds.containsAll(inputIds));
        if (commonColumnIds.containsAll(keyColumnIds)) {
            uniqueKeys.add(new UniqueKey(oldIndex, newIndex, keyColumnIds, isEvaluated));
        }
    }

    private static Stream<Integer> listInputColumnIds(Table version, Index index) {
        return Stream.concat(
                index.keys().stream().filter(key -> key.expression() == null).map(Index.Key::columnId),
                index.getExpressions().stream().flatMap(expression -> listColumnIds(version, expression)));
    }

    private static Stream<Integer> listColumnIds(Table version, SourceExpression expression) {
        return SyntaxTrees.findAll(expression, Expression.ColumnReference.class).stream()
                .map(reference -> version.findColumn(reference.name()))
                .filter(Objects::nonNull)
                .map(Column::id);
    }

    Table getTable() {
        return table;
    }

    int getKeyCount() {
        return uniqueKeys.size();
    }

    /** Returns the ordinary columns of the new definition on which the unique key with keyIndex depends. */
    List<Column> listInputColumns(int keyIndex) {
        UniqueKey key = uniqueKeys.get(keyIndex);
        return (key.newIndex == null
                        ? listInputColumnIds(oldTable, Objects.requireNonNull(key.oldIndex))
                        : listInputColumnIds(table, key.newIndex))
                .filter(commonColumnIds::contains)
                .map(table::getColumn)
                .flatMap(column -> column.generation() == null
                        ? Stream.of(column)
                        : listColumnIds(table, column.generation()).map(table::getColumn))
                .distinct()
                .toList();
    }

    /** Returns the hashes of what a row of version holds in the unique keys, with 0 for nothing. */
    long[] hashUniqueValues(Table version, @Nullable Object[] row) {
        return IntStream.range(0, uniqueKeys.size())
                .mapToLong(keyIndex -> hashUniqueValue(keyIndex, version, row))
                .toArray();
    }

    long hashUniqueValue(int keyIndex, Table version, @Nullable Object[] row) {
        UniqueKey key = uniqueKeys.get(keyIndex);
        if (!key.isEvaluated) {
            @Nullable Object[] values = selectValues(version, key.keyColumnIds, row);
            for (int index = 0; index < values.length; index++) {
                int id = key.keyColumnIds.get(index);
                SqlType type = table.getColumn(id).type();
                values[index] = normalizeValue(
                        type, castValue(values[index], version.getColumn(id).type(), type));
            }
            return hashValues(keyIndex, values);
        }
        boolean usesNewIndex = key.oldIndex == null || (key.newIndex != null && isNewVersion(version));
        RowConstraints constraints = usesNewIndex ? newConstraints : oldConstraints;
        @Nullable
        Object[] values = constraints.evaluateKey(
                Objects.requireNonNull(usesNewIndex ? key.newIndex : key.oldIndex),
                usesNewIndex == isNewVersion(version) ? row : convertRow(version, row, constraints.getTable()));
        if (values == null) {
            return 0;
        }
        Index finalIndex = key.newIndex == null ? Objects.requireNonNull(key.oldIndex) : key.newIndex;
        for (int index = 0; index < values.length; index++) {
            SqlType type = finalIndex.keys().get(index).type();
            if (!usesNewIndex && key.oldIndex != null) {
                values[index] =
                        castValue(values[index], key.oldIndex.keys().get(index).type(), type);
            }
            values[index] = normalizeValue(type, values[index]);
        }
        return hashValues(keyIndex, values);
    }

    /** Gives values that an index takes for equal the same {@link #formatValue text}. After a failed cast, value is not of type. */
    private static @Nullable Object normalizeValue(SqlType type, @Nullable Object value) {
        return switch (value) {
            case String text when type.kind() == TypeKind.PADDED_TEXT -> Values.stripPadding(text);
            case Double number -> number + 0.0;
            case Interval interval -> List.of(interval.spanDays(), interval.spanMicros());
            case Jsonb _ -> {
                ByteWriter key = new ByteWriter();
                KeyCodec.encode(key, Types.JSONB, value);
                yield key.toByteArray();
            }
            case List<?> elements ->
                elements.stream()
                        .<@Nullable Object>map(element -> normalizeValue(type.scalarType(), element))
                        .toList();
            case null, default -> value;
        };
    }

    /** Converts an old value as a subscriber does when it alters the type. An enum may exist in only one of the catalogs. */
    private @Nullable Object castValue(@Nullable Object value, SqlType oldType, SqlType type) {
        if (oldType.equals(type) || oldType.scalarType().kind() != TypeKind.ENUM) {
            return newConstraints.castValue(value, oldType, type);
        }
        SqlType textType = oldType.isArray() ? Types.TEXT.arrayType() : Types.TEXT;
        return newConstraints.castValue(oldConstraints.castValue(value, oldType, textType), textType, type);
    }

    /** Returns whether no row has the value of row in the unique key with keyIndex, neither before nor after the transaction. */
    boolean isKeyFree(int keyIndex, @Nullable Object[] row) {
        UniqueKey key = uniqueKeys.get(keyIndex);
        return (key.oldIndex == null || oldConstraints.isKeyFree(key.oldIndex, convertRow(table, row, oldTable)))
                && (key.newIndex == null || newConstraints.isKeyFree(key.newIndex, row));
    }

    /** Returns a copy of row with value in column, or null if that violates a type, NOT NULL or a check of either definition. */
    @Nullable
    Object @Nullable [] tryChangeRow(@Nullable Object[] row, Column column, @Nullable Object value) {
        @Nullable Object[] changedRow = row.clone();
        changedRow[table.getColumnIndex(column.id())] = value;
        return newConstraints.tryGenerateColumns(changedRow)
                        && newConstraints.acceptsChange(row, changedRow)
                        && oldConstraints.acceptsChange(
                                convertRow(table, row, oldTable), convertRow(table, changedRow, oldTable))
                ? changedRow
                : null;
    }

    /** Returns a row of source as one of target, the other definition, with null for each incompatible column. */
    @Nullable
    Object[] convertRow(Table source, @Nullable Object[] row, Table target) {
        @Nullable Object[] convertedRow = new Object[target.columns().size()];
        compatibleColumnIds.forEach(id -> convertedRow[target.getColumnIndex(id)] = row[source.getColumnIndex(id)]);
        return convertedRow;
    }

    private boolean isNewVersion(Table version) {
        return version.storageId() == table.storageId();
    }

    /** Returns 0 if one of the values with columnIds is null. */
    static long hashColumns(Table version, List<Integer> columnIds, @Nullable Object[] row) {
        return hashValues(0, selectValues(version, columnIds, row));
    }

    private static @Nullable Object[] selectValues(Table version, List<Integer> columnIds, @Nullable Object[] row) {
        @Nullable Object[] values = new Object[columnIds.size()];
        for (int index = 0; index < values.length; index++) {
            values[index] = row[version.getColumnIndex(columnIds.get(index))];
        }
        return values;
    }

    private static long hashValues(int seed, @Nullable Object[] values) {
        Hasher hasher = Hashing.murmur3_128().newHasher().putInt(seed);
        for (Object value : values) {
            if (value == null) {
                return 0;
            }
            String text = formatValue(value);
            hasher.putUnencodedChars(text).putInt(text.length());
        }
        return hasher.hash().asLong();
    }

    /** The length keeps an element's text from imitating a separator, NULL or an empty array. */
    private static String formatElement(@Nullable Object element) {
        if (element == null) {
            return "null";
        }
        String text = formatValue(element);
        return text.length() + ":" + text;
    }

    private static String formatValue(@Nullable Object value) {
        return switch (value) {
            case BigDecimal number -> number.stripTrailingZeros().toPlainString();
            case byte[] bytes -> HexFormat.of().formatHex(bytes);
            case List<?> elements ->
                elements.stream()
                        .map(SubscriberConstraints::formatElement)
                        .toList()
                        .toString();
            case null, default -> String.valueOf(value);
        };
    }
}
