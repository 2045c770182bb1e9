package dev.ordo.transaction;

import dev.ordo.sql.ExecutionContext;
import dev.ordo.sql.catalog.Column;
import dev.ordo.sql.catalog.Publication;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.executor.table.TableLayout;
import dev.ordo.statemachine.certification.Write;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.VersionedValue;
import dev.ordo.transaction.record.RecordingTransaction;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The net changes of a published table whose definition, but not its storage, a transaction changes. */
final class AlteredRows {
    private AlteredRows() {}

    /**
     * Returns the net writes to the rows of table in the order of the stream, none if key order will do, or null if the stream
     * needs all its writes in their original order.
     */
    static @Nullable List<Write> orderWrites(
            RecordingTransaction transaction,
            ExecutionContext context,
            Table oldTable,
            Table table,
            List<Publication> publications) {
        List<Write> writes = ReferencingTables.listWrites(transaction, table.storageId());
        if (writes.isEmpty()) {
            return List.of();
        }
        boolean acceptsIntermediateRows = !addsConstraint(oldTable, table);
        if (acceptsIntermediateRows
                && SubscriberConstraints.listUniqueIndexes(oldTable).stream()
                        .anyMatch(index -> table.findMember(index.oid()) == null)) {
            return null;
        }
        UpdateOrder order = new UpdateOrder(transaction, context, oldTable, table);
        if (order.constraints.getKeyCount() == 0) {
            return List.of();
        }
        Map<byte[], Write> writesByKey = new TreeMap<>(Arrays::compareUnsigned);
        writes.forEach(write -> writesByKey.put(write.key(), write));
        TableLayout layout = new TableLayout(table);
        List<Write> deletions = new ArrayList<>();
        List<Write> insertions = new ArrayList<>();
        for (Write write : writesByKey.values()) {
            byte[] value = write.value();
            if (value == null) {
                deletions.add(write);
                continue;
            }
            VersionedValue oldRow = transaction.getSnapshot().get(write.key(), BlockingMode.BLOCKING);
            if (oldRow == null) {
                insertions.add(write);
            } else {
                order.addUpdate(
                        write,
                        order.constraints.hashUniqueValues(table, layout.decodeRow(write.key(), oldRow.value())),
                        order.constraints.hashUniqueValues(table, layout.decodeRow(write.key(), value)));
            }
        }
        boolean hasCycle = order.orderAcyclicUpdates();
        if (acceptsIntermediateRows && hasCycle) {
            return null;
        }
        List<Write> updates = order.completeOrder().stream()
                .map(UpdateOrder.OrderedWrite::write)
                .toList();
        for (Write write : order.listCyclicUpdates()) {
            if (UpdateOrder.canSplitUpdates(publications)) {
                deletions.add(new Write(write.key(), null, null));
            }
            insertions.add(write);
        }
        return Stream.of(deletions, updates, insertions).flatMap(List::stream).toList();
    }

    /** Returns whether a row that was valid in oldTable may violate table. */
    private static boolean addsConstraint(Table oldTable, Table table) {
        Set<Integer> oldNotNullIds = oldTable.columns().stream()
                .filter(Column::notNull)
                .map(Column::id)
                .collect(Collectors.toSet());
        return Stream.concat(table.checks().stream(), SubscriberConstraints.listUniqueIndexes(table).stream())
                        .anyMatch(member -> oldTable.findMember(member.oid()) == null)
                || table.columns().stream()
                        .filter(Column::notNull)
                        .anyMatch(column -> !oldNotNullIds.contains(column.id()));
    }
}
