package dev.ordo.transaction;

import com.google.common.base.Suppliers;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.Multiset;
import com.google.common.primitives.Longs;
import dev.ordo.sql.ExecutionContext;
import dev.ordo.sql.catalog.Publication;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.executor.table.TableLayout;
import dev.ordo.statemachine.certification.TableWatches;
import dev.ordo.statemachine.certification.Write;
import dev.ordo.transaction.record.RecordingTransaction;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Orders the net updates of a table so that no two rows have the same unique value at a subscriber, which applies one at a time.
 * One row of each cycle first takes a temporary value, because a deletion would lose the columns that only the subscriber has.
 */
final class UpdateOrder {
    /** A write in the order of the stream. A temporary one is followed by another of the same row. */
    record OrderedWrite(Write write, boolean isTemporary) {}

    /** The change of a row, which must follow those of the rows that hold its new unique values. */
    private static final class Update {
        final Write write;
        final List<Long> releasedHashes = new ArrayList<>(0);
        final List<Long> awaitedHashes = new ArrayList<>(0);
        final long[] keptHashes;
        List<Long> temporaryHashes = List.of();

        Update(Write write, int keyCount) {
            this.write = write;
            this.keptHashes = new long[keyCount];
        }
    }

    final SubscriberConstraints constraints;
    private final RecordingTransaction transaction;
    private final Table oldTable;
    private final Table table;
    private final TableLayout layout;
    private final SequencedSet<Update> pendingUpdates = new LinkedHashSet<>();
    private final ArrayDeque<Update> readyUpdates = new ArrayDeque<>();
    private final Multiset<Long> heldHashes = HashMultiset.create();
    private final Multimap<Long, Update> waitersByHash = ArrayListMultimap.create(0, 1);

    /** The final and the current temporary values of the updates. */
    private final Set<Long> usedHashes = new HashSet<>();

    /** Is filled at the first cycle. */
    private final Multimap<Long, Update> holdersByHash = LinkedHashMultimap.create(0, 1);

    private final Supplier<ListMultimap<byte[], Write>> writesByKey = Suppliers.memoize(this::groupWrites);
    private final List<OrderedWrite> orderedWrites = new ArrayList<>();
    private final List<Write> cyclicUpdates = new ArrayList<>();

    /** oldTable is table as the transaction found it. */
    UpdateOrder(RecordingTransaction transaction, ExecutionContext context, Table oldTable, Table table) {
        this.constraints = new SubscriberConstraints(transaction, context, oldTable, table);
        this.transaction = transaction;
        this.oldTable = oldTable;
        this.table = table;
        this.layout = new TableLayout(table);
    }

    void addUpdate(Write write, long[] oldHashes, long[] newHashes) {
        Update update = new Update(write, oldHashes.length);
        for (int index = 0; index < oldHashes.length; index++) {
            if (oldHashes[index] == newHashes[index]) {
                update.keptHashes[index] = oldHashes[index];
            } else {
                update.releasedHashes.add(oldHashes[index]);
                update.awaitedHashes.add(newHashes[index]);
            }
        }
        heldHashes.addAll(update.releasedHashes);
        usedHashes.addAll(update.awaitedHashes);
        pendingUpdates.add(update);
    }

    /** Returns the updates that {@link #completeOrder} has omitted for lack of a temporary value. Only deleting their rows first avoids a duplicate. */
    List<Write> listCyclicUpdates() {
        return cyclicUpdates;
    }

    /** Returns whether each of publications can express an update as a deletion and an insertion. */
    static boolean canSplitUpdates(List<Publication> publications) {
        return isAlwaysPublished(publications, Publication.Operation.DELETE)
                && isAlwaysPublished(publications, Publication.Operation.INSERT);
    }

    /** Returns whether a truncation and insertions can stand for a rewrite. They would erase what omitted changes have left at a subscriber. */
    static boolean canResendRows(List<Publication> publications) {
        return Stream.of(Publication.Operation.values())
                .allMatch(operation -> isAlwaysPublished(publications, operation));
    }

    private static boolean isAlwaysPublished(List<Publication> publications, Publication.Operation operation) {
        return publications.stream()
                .allMatch(publication -> publication.operations().contains(operation));
    }

    /** Orders the updates that wait for no cycle, and returns whether others remain. Call it once, after the last {@link #addUpdate}. */
    boolean orderAcyclicUpdates() {
        for (Update update : pendingUpdates) {
            update.awaitedHashes.removeIf(hash -> hash == 0 || !heldHashes.contains(hash));
            update.awaitedHashes.forEach(hash -> waitersByHash.put(hash, update));
            if (update.awaitedHashes.isEmpty()) {
                readyUpdates.add(update);
            }
        }
        orderReadyUpdates();
        return !pendingUpdates.isEmpty();
    }

    /** Continues {@link #orderAcyclicUpdates}, and returns the writes of both in an order without a duplicate. */
    List<OrderedWrite> completeOrder() {
        while (!pendingUpdates.isEmpty()) {
            breakCycle(findCycle());
            orderReadyUpdates();
        }
        return orderedWrites;
    }

    private void orderReadyUpdates() {
        while (!readyUpdates.isEmpty()) {
            Update update = readyUpdates.remove();
            if (pendingUpdates.remove(update)) {
                orderedWrites.add(new OrderedWrite(update.write, false));
                update.temporaryHashes.forEach(usedHashes::remove);
                releaseValues(update);
            }
        }
    }

    private void releaseValues(Update update) {
        for (Long hash : update.releasedHashes) {
            holdersByHash.remove(hash, update);
            if (heldHashes.remove(hash, 1) == 1) {
                for (Update waiter : waitersByHash.removeAll(hash)) {
                    waiter.awaitedHashes.remove(hash);
                    if (waiter.awaitedHashes.isEmpty()) {
                        readyUpdates.add(waiter);
                    }
                }
            }
        }
        update.releasedHashes.clear();
    }

    /** Each pending update must be waiting for another. */
    private List<Update> findCycle() {
        if (holdersByHash.isEmpty()) {
            pendingUpdates.forEach(holder -> holder.releasedHashes.forEach(hash -> holdersByHash.put(hash, holder)));
        }
        SequencedSet<Update> path = new LinkedHashSet<>();
        Update update = pendingUpdates.getFirst();
        while (path.add(update)) {
            update = holdersByHash
                    .get(update.awaitedHashes.getFirst())
                    .iterator()
                    .next();
        }
        List<Update> updates = List.copyOf(path);
        return updates.subList(updates.indexOf(update), updates.size());
    }

    private void breakCycle(List<Update> cycle) {
        TemporaryRows temporaryRows = new TemporaryRows(constraints);
        for (Update update : cycle) {
            byte[] key = update.write.key();
            @Nullable
            Object[] row = temporaryRows.findRow(
                    decodeRow(update.write),
                    writesByKey.get().get(key).stream()
                            .<@Nullable Object[]>map(this::decodeRow)
                            .toList(),
                    (keyIndex, candidate) -> isAvailable(update, keyIndex, candidate));
            if (row != null) {
                orderedWrites.add(new OrderedWrite(new Write(key, layout.encodeValue(row), null), true));
                update.temporaryHashes = Longs.asList(constraints.hashUniqueValues(table, row));
                usedHashes.addAll(update.temporaryHashes);
                releaseValues(update);
                return;
            }
        }
        cyclicUpdates.add(cycle.getFirst().write);
        pendingUpdates.remove(cycle.getFirst());
        releaseValues(cycle.getFirst());
    }

    private boolean isAvailable(Update update, int keyIndex, @Nullable Object[] row) {
        long hash = constraints.hashUniqueValue(keyIndex, table, row);
        return (hash != 0 && hash == update.keptHashes[keyIndex])
                || ((hash == 0 || (!heldHashes.contains(hash) && !usedHashes.contains(hash)))
                        && constraints.isKeyFree(keyIndex, row));
    }

    /** Returns the rows that the transaction has written to the old and the new storage, by their keys in the new one. */
    private ListMultimap<byte[], Write> groupWrites() {
        ListMultimap<byte[], Write> writes = MultimapBuilder.<byte[]>treeKeys(Arrays::compareUnsigned)
                .arrayListValues(1)
                .build();
        Stream.of(oldTable.storageId(), table.storageId())
                .distinct()
                .flatMap(storageId -> ReferencingTables.listWrites(transaction, storageId).stream())
                .filter(write -> write.value() != null)
                .forEach(write -> writes.put(RewriteDifference.moveToStorage(write.key(), table), write));
        return writes;
    }

    /** Returns the row of write in the new definition. */
    private @Nullable Object[] decodeRow(Write write) {
        byte[] value = Objects.requireNonNull(write.value());
        return TableWatches.getStorageId(write.key()) == table.storageId()
                ? layout.decodeRow(write.key(), value)
                : constraints.convertRow(oldTable, new TableLayout(oldTable).decodeRow(write.key(), value), table);
    }
}
