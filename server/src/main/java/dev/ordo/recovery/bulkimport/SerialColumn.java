package dev.ordo.recovery.bulkimport;

import com.google.common.collect.Iterables;
import dev.ordo.sql.ResultColumn;
import dev.ordo.sql.bound.BoundExpression;
import dev.ordo.sql.bound.Dependencies;
import dev.ordo.sql.bound.Dependency;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.Partitions;
import dev.ordo.sql.catalog.Sequence;
import dev.ordo.sql.catalog.SequenceStore;
import dev.ordo.sql.catalog.StoredTree;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.keyspace.KeyValueTransaction;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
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

    /** Returns those of the importedColumns of table whose default is a plain call of nextval. A partition does not inherit an identity, so the
     * defaults of its ancestors count too, and so do those of the partitions of table. */
    static List<SerialColumn> listColumns(Catalog catalog, Table table, List<ResultColumn> importedColumns) {
        List<SerialColumn> columns = new ArrayList<>();
        for (int index = 0; index < importedColumns.size(); index++) {
            Set<Sequence> sequences = new LinkedHashSet<>();
            for (Table member :
                    Iterables.concat(Partitions.listPathToRoot(catalog, table), Partitions.listTree(catalog, table))) {
                addSequences(
                        catalog,
                        member.getColumn(importedColumns.get(index).name()).defaultValue(),
                        sequences);
            }
            for (Sequence sequence : sequences) {
                columns.add(new SerialColumn(index, sequence));
            }
        }
        return columns;
    }

    private static void addSequences(Catalog catalog, @Nullable StoredTree defaultValue, Set<Sequence> sequences) {
        Object value = defaultValue == null ? null : defaultValue.decode(catalog);
        if ((value instanceof BoundExpression.Cast cast ? cast.operand() : value) instanceof BoundExpression.Call call
                && call.function().name().equals("nextval")) {
            for (Dependency dependency : Dependencies.of(call)) {
                if (catalog.findObject(dependency.oid()) instanceof Sequence sequence) {
                    sequences.add(sequence);
                }
            }
        }
    }

    void observeRow(@Nullable Object[] values) {
        if (values[valueIndex] instanceof Long value
                && value >= sequence.minValue()
                && value <= sequence.maxValue()
                && (lastValue == null || isAtOrAfter(value, lastValue))) {
            lastValue = value;
        }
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
