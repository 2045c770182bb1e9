package dev.ordo.sql.executor.partition;

import dev.ordo.sql.ast.DdlStatement.TriggerEvent;
import dev.ordo.sql.catalog.Index;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.executor.Execution;
import dev.ordo.sql.executor.Frame;
import dev.ordo.sql.executor.Operator;
import dev.ordo.sql.executor.StatementEvents;
import dev.ordo.sql.executor.operator.Modifications;
import dev.ordo.sql.executor.operator.Modifications.Assignments;
import dev.ordo.sql.executor.operator.Modifications.ConflictAction;
import dev.ordo.sql.executor.operator.Modifications.Delete;
import dev.ordo.sql.executor.operator.Modifications.Insert;
import dev.ordo.sql.executor.operator.Modifications.Target;
import dev.ordo.sql.executor.operator.Modifications.Update;
import dev.ordo.sql.executor.operator.RowCheck;
import dev.ordo.sql.executor.table.IndexLayout;
import dev.ordo.sql.executor.table.TableTriggers;
import dev.ordo.sql.executor.table.TableWriter;
import dev.ordo.sql.trace.TracedValue;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Derives from one modification of a partitioned table that of each partition, when a row first needs it. Thread-safe. */
public final class PartitionedTarget implements Modifications.Routing {
    private final PartitionTree tree;
    private final Map<Integer, Operator> modificationsByOid = new ConcurrentHashMap<>();

    public PartitionedTarget(PartitionTree tree) {
        this.tree = tree;
    }

    @Override
    public Insert routeInsert(Insert insert, @Nullable Object[] row, Execution execution) {
        Table leaf = tree.routeRow(row, execution);
        return (Insert) modificationsByOid.computeIfAbsent(leaf.oid(), _ -> {
            Target target = createTarget(insert.target(), leaf);
            ConflictAction action = insert.onConflict();
            return new Insert(
                    insert.input(),
                    target,
                    insert.values(),
                    action == null ? null : adaptAction(action, target.writer()),
                    insert.xmaxSlot(),
                    target.writer().selectTriggers(TriggerEvent.INSERT, Set.of()));
        });
    }

    private ConflictAction adaptAction(ConflictAction action, TableWriter writer) {
        List<Integer> arbiterOids = action.arbiters().stream()
                .map(arbiter -> arbiter.getIndex().oid())
                .toList();
        List<IndexLayout> arbiters = writer.getIndexes().stream()
                .filter(index -> action.hasTarget()
                        ? arbiterOids.contains(
                                tree.findRootIndexOid(writer.getLayout().getTable(), index.getIndex()))
                        : index.getIndex().kind() != Index.Kind.PLAIN)
                .toList();
        return new ConflictAction(
                arbiters,
                action.hasTarget(),
                action.assignments() == null ? null : adaptAssignments(action.assignments(), writer),
                action.condition(),
                action.firstExcludedSlot());
    }

    private static Assignments adaptAssignments(Assignments assignments, TableWriter writer) {
        Set<Integer> columnIndexes =
                Arrays.stream(assignments.columnIndexes()).boxed().collect(Collectors.toSet());
        return new Assignments(
                assignments.columnIndexes(),
                assignments.values(),
                writer.findKeptColumns(columnIndexes),
                assignments.triggerColumns(),
                writer.selectTriggers(TriggerEvent.UPDATE, assignments.triggerColumns()));
    }

    @Override
    public Update routeUpdate(Update update, byte[] rowKey) {
        Table leaf = tree.getTableOfKey(rowKey);
        return (Update) modificationsByOid.computeIfAbsent(
                leaf.oid(),
                _ -> new Update(
                        update.input(),
                        createTarget(update.target(), leaf),
                        adaptAssignments(update.assignments(), tree.getWriter(leaf))));
    }

    @Override
    public Delete routeDelete(Delete delete, byte[] rowKey) {
        Table leaf = tree.getTableOfKey(rowKey);
        return (Delete) modificationsByOid.computeIfAbsent(
                leaf.oid(),
                _ -> new Delete(
                        delete.input(),
                        createTarget(delete.target(), leaf),
                        tree.getWriter(leaf).selectTriggers(TriggerEvent.DELETE, Set.of())));
    }

    private Target createTarget(Target rootTarget, Table leaf) {
        return new Target(
                tree.getWriter(leaf),
                rootTarget.firstSlot(),
                rootTarget.columnCount(),
                this,
                rootTarget.checks(),
                rootTarget.isKeyRead());
    }

    /** As in PostgreSQL, the triggers of DELETE and INSERT fire, and foreign keys see an update. */
    @Override
    public byte @Nullable [] moveRow(
            Target source, byte[] key, @Nullable Object[] oldRow, @Nullable Object[] newRow, Frame frame) {
        if (modificationsByOid.get(tree.getTableOfKey(key).oid()) instanceof Insert) {
            throw SqlException.unsupported("ON CONFLICT DO UPDATE that moves a row to another partition");
        }
        Execution execution = frame.execution;
        TableTriggers.Selection triggers = source.writer().selectTriggers(TriggerEvent.DELETE, Set.of());
        if (triggers != null && source.fireBeforeChange(triggers, key, oldRow, null, frame) == null) {
            return null;
        }
        source.writer().deleteEntries(key, oldRow, execution);
        if (triggers != null) {
            triggers.queueAfterRow(oldRow, null, StatementEvents.countPending(execution), execution);
        }

        Table destination = tree.routeRow(TracedValue.guardAll(newRow), execution);
        TableWriter writer = tree.getWriter(destination);
        triggers = writer.selectTriggers(TriggerEvent.INSERT, Set.of());
        @Nullable Object[] insertedRow = triggers == null ? newRow : triggers.fireBeforeRow(null, newRow, execution);
        byte[] newKey = null;
        if (insertedRow != null) {
            RowCheck.checkRow(source.checks().updatedRows(), insertedRow, frame);
            writer.checkDefinitionIsCurrent(execution);
            int firstEventIndex = StatementEvents.countPending(execution);
            Frame row = writer.completeRow(insertedRow, execution);
            newKey = writer.insertRow(row);
            insertedRow = row.slots;
            RowCheck.checkRow(source.checks().writtenRows(), insertedRow, frame);
            if (triggers != null) {
                triggers.queueAfterRow(null, insertedRow, firstEventIndex, execution);
            }
            source.storeRow(frame, insertedRow, newKey);
        }
        source.writer().recordMove(oldRow, insertedRow, destination, execution);
        return newKey;
    }
}
