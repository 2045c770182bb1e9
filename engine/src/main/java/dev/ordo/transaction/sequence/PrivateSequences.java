package dev.ordo.transaction.sequence;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import dev.ordo.coordinator.commit.SequenceBlocks;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.CatalogKeys;
import dev.ordo.sql.catalog.Sequence;
import dev.ordo.sql.catalog.SequenceStore;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.executor.snapshot.ForwardingTransaction;
import dev.ordo.sql.keyspace.KeyValueTransaction;
import dev.ordo.statemachine.certification.Read;
import dev.ordo.statemachine.message.CapturedValues;
import dev.ordo.statemachine.message.Message;
import dev.ordo.statemachine.version.ClusterVersion;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Snapshot;
import dev.ordo.transaction.participant.CommitResult;
import dev.ordo.transaction.participant.TransactionParticipant;
import dev.ordo.transaction.record.RecordingTransaction;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Draws from the sequences that a transaction has created or changed, whose counters only it can see. */
final class PrivateSequences implements TransactionParticipant {
    /** @param committed the snapshot's version of sequence, or null */
    private record Position(
            Sequence sequence, @Nullable Sequence committed, SequenceStore.Counter firstCounter, long lastValue) {}

    private final SessionSequences session;
    private final RecordingTransaction transaction;

    /** By {@link CapturedValues#getSequenceTag}. */
    private final Map<Long, Position> positionsByTag = new TreeMap<>();

    /** The generations that setval has created, by sequence oid. */
    private final Map<Integer, RangeSet<Integer>> setvalGenerationsByOid = new HashMap<>();

    /** The sequences that the transaction has created. If that is undone, another may get the oid, and must have no currval. */
    private final Set<Integer> createdOids = new HashSet<>();

    private final Map<Integer, Long> drawCountsByOid = new HashMap<>();

    PrivateSequences(SessionSequences session, RecordingTransaction transaction) {
        this.session = session;
        this.transaction = transaction;
    }

    /**
     * Returns the next value of sequence. It may block.
     *
     * @param committed the snapshot's version of sequence, or null
     */
    long nextValue(Sequence sequence, @Nullable Sequence committed) {
        byte[] counterKey = CatalogKeys.encodeCounterKey(sequence.oid());
        long tag = CapturedValues.getSequenceTag(sequence);
        if (committed != null && continuesCounter(sequence, committed)) {
            Long reserved = findReservedValue(sequence, committed);
            if (reserved != null) {
                return reserved;
            }
            // The committed counter has reached a limit of either version, so no later reservation matters.
            SequenceStore.writeCounter(transaction, sequence, session.site.readLatestCounter(committed));
        }
        Position previous = positionsByTag.get(tag);
        SequenceStore.Counter firstCounter =
                previous != null ? previous.firstCounter() : SequenceStore.readCounter(transaction, sequence);
        if (previous == null && committed != null) {
            checkCounterUnchanged(sequence, counterKey);
        }
        long value = SequenceStore.reserve(transaction, sequence, 1).firstValue();
        positionsByTag.put(tag, new Position(sequence, committed, firstCounter, value));
        return value;
    }

    private static boolean hasSameCycle(Sequence cyclic, Sequence altered) {
        return altered.isCyclic() && altered.minValue() == cyclic.minValue() && altered.maxValue() == cyclic.maxValue();
    }

    void recordCreation(int oid) {
        createdOids.add(oid);
    }

    /** Returns whether the transaction has written the counter of the sequence with oid, or will have it certified. */
    boolean usesCounter(int oid) {
        byte[] counterKey = CatalogKeys.encodeCounterKey(oid);
        return transaction.isWritten(counterKey)
                || transaction.getReads().stream().anyMatch(read -> Arrays.equals(read.key(), counterKey));
    }

    /** Returns whether sequence draws from the reserved blocks of committed, its version in the snapshot. */
    boolean continuesCounter(Sequence sequence, Sequence committed) {
        return (!committed.isCyclic() || hasSameCycle(committed, sequence))
                && !transaction.isWritten(CatalogKeys.encodeCounterKey(sequence.oid()));
    }

    void recordSetval(Sequence sequence) {
        setvalGenerationsByOid
                .computeIfAbsent(sequence.oid(), _ -> TreeRangeSet.create())
                .add(Range.openClosed(sequence.generation() - 1, sequence.generation()));
    }

    /** Returns whether only calls of setval lead from earlier to later. A rollback of those takes no drawn value back. */
    private boolean differsOnlyBySetval(Sequence earlier, Sequence later) {
        RangeSet<Integer> generations = setvalGenerationsByOid.get(later.oid());
        return generations != null && generations.encloses(Range.openClosed(earlier.generation(), later.generation()));
    }

    /** Returns whether a rollback must skip the values that {@link #nextValue} has drawn from sequence. */
    boolean needsSkip(Sequence sequence) {
        Position position = positionsByTag.get(CapturedValues.getSequenceTag(sequence));
        return position != null && needsSkip(position);
    }

    /** Treats the valueCount values after the last draw from sequence as drawn, and returns the last of them. It must {@link #needsSkip}. */
    long extendPosition(Sequence sequence, int valueCount) {
        long tag = CapturedValues.getSequenceTag(sequence);
        Position position = requireNonNull(positionsByTag.get(tag));
        long lastValue = position.lastValue() + valueCount * sequence.increment();
        positionsByTag.put(tag, new Position(sequence, position.committed(), position.firstCounter(), lastValue));
        return lastValue;
    }

    private boolean needsSkip(Position position) {
        return position.committed() != null && differsOnlyBySetval(position.committed(), position.sequence());
    }

    /** Unless the transaction has committed, keeps the values that its client may have seen from repeating. */
    @Override
    public void complete(CommitResult result) {
        if (result instanceof CommitResult.Success) {
            return;
        }
        createdOids.forEach(session.currentValuesByOid::remove);
        if (result != CommitResult.Discarded.SUPERSEDED) {
            session.submitSkips(createSkips(
                    positionsByTag.values().stream().filter(this::needsSkip).toList()));
        }
    }

    /** Returns one message for each committed sequence of positions. */
    private List<Message.SkipSequenceValues> createSkips(List<Position> positions) {
        Map<Integer, Message.SkipSequenceValues> skipsByOid = new TreeMap<>();
        for (Position position : positions) {
            Sequence committed = position.committed();
            if (committed != null && transaction.database.getClusterVersion() >= ClusterVersion.CORRECTIONS) {
                skipsByOid.merge(
                        committed.oid(),
                        new Message.SkipSequenceValues(committed.oid(), committed.generation(), position.lastValue()),
                        (known, added) -> committed.isBefore(known.lastValue(), added.lastValue()) ? added : known);
            }
        }
        return List.copyOf(skipsByOid.values());
    }

    /** Returns null if committed has no value left in the range of sequence. */
    private @Nullable Long findReservedValue(Sequence sequence, Sequence committed) {
        try {
            // The commit discards the rest of a block, so blocks grow only with the draws.
            int blockSizeLimit = Math.clamp(
                    drawCountsByOid.merge(sequence.oid(), 1L, Long::sum) / 2,
                    1,
                    SequenceBlocks.getMaxBlockSize(sequence));
            long value;
            do {
                value = session.site.blocks.nextValue(committed, blockSizeLimit, BlockingMode.BLOCKING);
            } while (sequence.increment() > 0 ? value < sequence.minValue() : value > sequence.maxValue());
            return sequence.isInRange(value) ? Long.valueOf(value) : null;
        } catch (SqlException e) {
            if (e.state() != SqlState.SEQUENCE_GENERATOR_LIMIT_EXCEEDED) {
                throw e;
            }
            return null;
        }
    }

    /** Throws 40001 if the transaction continues the snapshot's counter, and a site has reserved values since. */
    private void checkCounterUnchanged(Sequence sequence, byte[] counterKey) {
        try (Snapshot latest = transaction.database.store.acquireSnapshot()) {
            for (Read read : transaction.getReads()) {
                if (Arrays.equals(read.key(), counterKey)
                        && !read.isUnchanged(latest, transaction.getSnapshotSeqno(), BlockingMode.BLOCKING)) {

                    throw new SqlException(
                                    SqlState.SERIALIZATION_FAILURE,
                                    "could not serialize access: values of sequence \"%s\" were reserved after the snapshot"
                                            .formatted(sequence.name()))
                            .withHint("Retry the transaction.");
                }
            }
        }
    }

    /** Gives current the position of an undone version of it, if that one has continued or passed its private counter. */
    private void inheritPosition(Sequence current, Position undone, KeyValueTransaction unrecorded) {
        long tag = CapturedValues.getSequenceTag(current);
        Position own = positionsByTag.get(tag);
        SequenceStore.Counter counter = own != null
                ? new SequenceStore.Counter(own.lastValue(), true)
                : SequenceStore.readCounter(unrecorded, current);
        if ((counter.equals(undone.firstCounter())
                        && current.increment() == undone.sequence().increment())
                || (differsOnlyBySetval(current, undone.sequence())
                        && !counter.hasPassed(current, undone.lastValue()))) {
            positionsByTag.put(
                    tag,
                    new Position(
                            current,
                            undone.committed(),
                            own != null ? own.firstCounter() : counter,
                            undone.lastValue()));
        }
    }

    /** Tells a sequence that no longer exists from a dropped one, which a further rollback may restore. */
    private boolean isCreationUndone(int oid) {
        return !transaction.isWritten(CatalogKeys.encodeObjectKey(oid));
    }

    /** After a rollback of writes, writes the counters again that it has set back without undoing their sequences' changes. */
    @SuppressWarnings("FutureReturnValueIgnored")
    // A skip takes effect at this site at once.
    @Override
    public void rollbackWrites(int writeCount) {
        if (positionsByTag.isEmpty() && setvalGenerationsByOid.isEmpty() && createdOids.isEmpty()) {
            return;
        }
        BlockingMode mode = transaction.getReadMode();
        boolean wasWriteForbidden = transaction.isWriteForbidden();
        transaction.setReadMode(BlockingMode.BLOCKING);
        transaction.setWriteForbidden(false);
        try {
            KeyValueTransaction unrecorded = ForwardingTransaction.withUnrecordedReads(transaction);
            Catalog catalog = transaction.database.loadCatalog(unrecorded);
            List<Position> skippedPositions = new ArrayList<>();
            for (Position position : List.copyOf(positionsByTag.values())) {
                Sequence current =
                        catalog.findObject(position.sequence().oid()) instanceof Sequence found ? found : null;
                if (current == null
                        ? isCreationUndone(position.sequence().oid())
                        : current.generation() < position.sequence().generation()) {
                    positionsByTag.remove(CapturedValues.getSequenceTag(position.sequence()));
                    if (current != null && transaction.isWritten(CatalogKeys.encodeCounterKey(current.oid()))) {
                        inheritPosition(current, position, unrecorded);
                    } else if (current != null && differsOnlyBySetval(current, position.sequence())) {
                        skippedPositions.add(position);
                    }
                }
            }
            for (Message.SkipSequenceValues skip : createSkips(skippedPositions)) {
                session.site.blocks.submitSkip(skip);
            }
            setvalGenerationsByOid.forEach((oid, generations) -> {
                if (catalog.findObject(oid) instanceof Sequence current) {
                    generations.remove(Range.greaterThan(current.generation()));
                } else if (isCreationUndone(oid)) {
                    generations.clear();
                }
            });
            for (int oid : List.copyOf(createdOids)) {
                if (isCreationUndone(oid)) {
                    createdOids.remove(oid);
                    session.currentValuesByOid.remove(oid);
                }
            }
            for (Position position : positionsByTag.values()) {
                SequenceStore.Counter counter = new SequenceStore.Counter(position.lastValue(), true);
                if (transaction.isRecording()
                        && catalog.findObject(position.sequence().oid()) instanceof Sequence current
                        && current.generation() == position.sequence().generation()
                        && !counter.equals(SequenceStore.readCounter(unrecorded, current))) {
                    SequenceStore.writeCounter(transaction, current, counter);
                }
            }
        } finally {
            transaction.setReadMode(mode);
            transaction.setWriteForbidden(wasWriteForbidden);
        }
    }
}
