package dev.ordo.recovery.bulkimport;

import com.google.common.collect.Iterables;
import com.google.common.math.DoubleMath;
import com.google.common.primitives.Longs;
import dev.ordo.sql.ResultColumn;
import dev.ordo.sql.bound.BoundExpression;
import dev.ordo.sql.bound.Dependency;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.Column;
import dev.ordo.sql.catalog.Partitions;
import dev.ordo.sql.catalog.Sequence;
import dev.ordo.sql.catalog.SequenceStore;
import dev.ordo.sql.catalog.StoredTree;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.keyspace.KeyValueTransaction;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** An imported column whose default is a sequence. A schema has no sequence positions, so the values determine it. */
final class SerialColumn {
    private final int valueIndex;
    private final Sequence sequence;
    private @Nullable Long lastValue;

    private SerialColumn(int valueIndex, Sequence sequence) {
        this.valueIndex = valueIndex;
        this.sequence = sequence;
    }

    /**
     * Returns those of the importedColumns of table that take their values from a sequence. A partition does not inherit an identity, so the
     * columns of its ancestors count too, and so do those of the partitions of table.
     *
     * @param progress receives a line for each sequence whose position the values do not tell
     */
    static List<SerialColumn> listColumns(
            Catalog catalog, Table table, List<ResultColumn> importedColumns, Consumer<String> progress) {
        List<SerialColumn> columns = new ArrayList<>();
        for (int index = 0; index < importedColumns.size(); index++) {
            String name = importedColumns.get(index).name();
            Set<Sequence> sequences = new LinkedHashSet<>();
            Set<Sequence> operandSequences = new LinkedHashSet<>();
            for (Table member :
                    Iterables.concat(Partitions.listPathToRoot(catalog, table), Partitions.listTree(catalog, table))) {
                Column column = member.getColumn(name);
                StoredTree defaultValue = column.defaultValue();
                if (defaultValue == null) {
                    sequences.addAll(catalog.getOwnedSequences(member.oid(), column.id()));
                    continue;
                }
                for (Dependency dependency : defaultValue.getDependencies()) {
                    if (catalog.findObject(dependency.oid()) instanceof Sequence sequence) {
                        (isPlainNextval(defaultValue.decode(catalog)) ? sequences : operandSequences).add(sequence);
                    }
                }
            }
            operandSequences.forEach(sequence -> progress.accept(
                    "Call setval for the sequence %s after the restore: the values of %s.%s do not tell its position"
                            .formatted(sequence.name(), table.name(), name)));
            for (Sequence sequence : sequences) {
                columns.add(new SerialColumn(index, sequence));
            }
        }
        return columns;
    }

    private static boolean isPlainNextval(Object expression) {
        return expression instanceof BoundExpression.Cast cast
                ? isPlainNextval(cast.operand())
                : (expression instanceof BoundExpression.Call call
                        && call.function().name().equals("nextval"));
    }

    void observeRow(@Nullable Object[] values) {
        if (toInteger(values[valueIndex]) instanceof Long value
                && value >= sequence.minValue()
                && value <= sequence.maxValue()
                && (lastValue == null || isAtOrAfter(value, lastValue))) {
            lastValue = value;
        }
    }

    /** Returns value as a {@link Long} if a sequence can have produced it, and otherwise null or value itself. */
    private static @Nullable Object toInteger(@Nullable Object value) {
        return switch (value) {
            case BigDecimal number -> Longs.tryParse(number.stripTrailingZeros().toPlainString());
            case Double number when DoubleMath.isMathematicalInteger(number) -> number.longValue();
            case String text -> Longs.tryParse(text.strip());
            case null, default -> value;
        };
    }

    /** Makes the sequence continue after the observed values, unless it is past them. */
    void advanceSequence(KeyValueTransaction transaction) {
        if (lastValue != null
                && isAtOrAfter(
                        lastValue,
                        SequenceStore.readCounter(transaction, sequence).lastValue())) {
            SequenceStore.writeCounter(transaction, sequence, new SequenceStore.Counter(lastValue, true));
        }
    }

    private boolean isAtOrAfter(long value, long other) {
        return sequence.increment() > 0 ? value >= other : value <= other;
    }
}
