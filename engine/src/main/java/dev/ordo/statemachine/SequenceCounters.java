package dev.ordo.statemachine;

import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.CatalogStore;
import dev.ordo.sql.catalog.Sequence;
import dev.ordo.sql.catalog.SequenceStore;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.statemachine.certification.BufferedTransaction;
import dev.ordo.statemachine.message.Message;
import dev.ordo.statemachine.message.Outcome;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.StoreWriter;
import org.jspecify.annotations.Nullable;

/** Applies the messages that change the counter of a sequence outside any transaction. */
final class SequenceCounters {
    private final StoreWriter writer;
    private final CatalogStore catalogStore;

    SequenceCounters(StoreWriter writer, CatalogStore catalogStore) {
        this.writer = writer;
        this.catalogStore = catalogStore;
    }

    Outcome reserveValues(Message.ReserveSequence reserve) {
        BufferedTransaction transaction = new BufferedTransaction(writer, BlockingMode.BLOCKING);
        Sequence sequence = findSequence(transaction, reserve.sequenceOid(), reserve.generation());
        if (sequence == null) {
            return new Outcome.Failed(new SqlException(
                    SqlState.SERIALIZATION_FAILURE,
                    "could not serialize access: the sequence with oid=%d was changed concurrently; retry"
                            .formatted(reserve.sequenceOid())));
        }
        try {
            SequenceStore.Reservation block = SequenceStore.reserve(transaction, sequence, reserve.valueCount());
            applyWrites(transaction);
            return new Outcome.Block(block.firstValue(), block.valueCount());
        } catch (SqlException e) {
            return new Outcome.Failed(e);
        }
    }

    /** Returns skip for the current generation of its sequence, unless setval or RESTART has set the counter since. Otherwise it returns skip. */
    Message.SkipSequenceValues updateGeneration(Message.SkipSequenceValues skip) {
        BufferedTransaction transaction = new BufferedTransaction(writer, BlockingMode.BLOCKING);
        Catalog catalog = catalogStore.load(transaction);
        if (catalog.hasVersion5Semantics()
                || !(catalog.findObject(skip.sequenceOid()) instanceof Sequence sequence)
                || sequence.generation() <= skip.generation()
                || SequenceStore.readResetGeneration(transaction, sequence) > skip.generation()) {
            return skip;
        }
        // The drawn values may start below a new limit.
        long lastValue = !sequence.isCyclic() && sequence.isPastLimit(skip.lastValue())
                ? Math.clamp(skip.lastValue(), sequence.minValue(), sequence.maxValue())
                : skip.lastValue();
        return new Message.SkipSequenceValues(sequence.oid(), sequence.generation(), lastValue);
    }

    void skipValues(Message.SkipSequenceValues skip) {
        BufferedTransaction transaction = new BufferedTransaction(writer, BlockingMode.BLOCKING);
        Sequence sequence = findSequence(transaction, skip.sequenceOid(), skip.generation());
        if (sequence != null
                && sequence.isInRange(skip.lastValue())
                && !SequenceStore.readCounter(transaction, sequence).hasPassed(sequence, skip.lastValue())) {
            SequenceStore.writeCounter(transaction, sequence, new SequenceStore.Counter(skip.lastValue(), true));
            applyWrites(transaction);
        }
    }

    void returnValues(Message.ReturnSequenceValues unused) {
        BufferedTransaction transaction = new BufferedTransaction(writer, BlockingMode.BLOCKING);
        Sequence sequence = findSequence(transaction, unused.sequenceOid(), unused.generation());
        if (sequence != null
                && SequenceStore.readCounter(transaction, sequence)
                        .equals(new SequenceStore.Counter(unused.lastValue(), true))) {
            long predecessor = unused.firstValue() - sequence.increment();
            boolean hasPredecessor =
                    sequence.isBefore(predecessor, unused.firstValue()) && sequence.isInRange(predecessor);
            SequenceStore.writeCounter(
                    transaction,
                    sequence,
                    new SequenceStore.Counter(hasPredecessor ? predecessor : unused.firstValue(), hasPredecessor));
            applyWrites(transaction);
        }
    }

    private @Nullable Sequence findSequence(BufferedTransaction transaction, int oid, int generation) {
        return catalogStore.load(transaction).findObject(oid) instanceof Sequence sequence
                        && sequence.generation() == generation
                ? sequence
                : null;
    }

    private void applyWrites(BufferedTransaction transaction) {
        transaction.getNetWrites().forEach(write -> write.applyTo(writer));
    }
}
