package dev.ordo.transaction;

import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.CatalogKeys;
import dev.ordo.sql.catalog.Sequence;
import dev.ordo.sql.catalog.SequenceStore;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.executor.ForwardingTransaction;
import dev.ordo.sql.keyspace.KeyValueTransaction;
import dev.ordo.statemachine.CapturedValues;
import dev.ordo.statemachine.Read;
import dev.ordo.storage.ReadMode;
import dev.ordo.storage.Snapshot;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Draws from the sequences that a transaction has created or changed, whose counters only it can see. */
final class PrivateSequences {
    private record Position(Sequence sequence, long lastValue) {}

    private final SiteServices site;
    private final RecordingTransaction transaction;

    /** By {@link CapturedValues#getSequenceTag}. */
    private final Map<Long, Position> positionsByTag = new TreeMap<>();

    PrivateSequences(SiteServices site, RecordingTransaction transaction) {
        this.site = site;
        this.transaction = transaction;
    }

    /**
     * Returns the next value of sequence. It may block.
     *
     * @param committed the snapshot's version of sequence, or null
     */
    long nextValue(Sequence sequence, @Nullable Sequence committed) {
        byte[] counterKey = CatalogKeys.encodeCounterKey(sequence.oid());
        Long reserved = committed == null || transaction.isWritten(counterKey) ? null : findReservedValue(committed);
        if (reserved != null && reserved >= sequence.minValue() && reserved <= sequence.maxValue()) {
            return reserved;
        }
        long tag = CapturedValues.getSequenceTag(sequence);

        long value = SequenceStore.reserve(transaction, sequence, 1).firstValue();
        if (positionsByTag.put(tag, new Position(sequence, value)) == null && committed != null) {
            checkCounterUnchanged(sequence, counterKey);
        }
        return value;
    }

    /** Returns null if committed is exhausted, or may start again where its changed version continues. */
    private @Nullable Long findReservedValue(Sequence committed) {
        try {
            return committed.isCyclic() ? null : Long.valueOf(site.sequences.nextValue(committed, ReadMode.BLOCKING));
        } catch (SqlException e) {
            if (e.state() != SqlState.SEQUENCE_GENERATOR_LIMIT_EXCEEDED) {
                throw e;
            }
            return null;
        }
    }

    /** Throws 40001 if the transaction continues the snapshot's counter, and a site has reserved values since. */
    private void checkCounterUnchanged(Sequence sequence, byte[] counterKey) {
        try (Snapshot latest = site.store.acquireSnapshot()) {
            for (Read read : transaction.getReads()) {
                if (Arrays.equals(read.key(), counterKey)
                        && !read.isUnchanged(latest, transaction.getSnapshotSeqno(), ReadMode.BLOCKING)) {
                    positionsByTag.remove(CapturedValues.getSequenceTag(sequence));
                    throw new SqlException(
                                    SqlState.SERIALIZATION_FAILURE,
                                    "could not serialize access: values of sequence \"%s\" were reserved after the snapshot"
                                            .formatted(sequence.name()))
                            .withHint("Retry the transaction.");
                }
            }
        }
    }

    /** After a rollback of writes, writes the counters again that it has set back without undoing their sequences' changes. */
    void restoreCounters() {
        if (positionsByTag.isEmpty()) {
            return;
        }
        ReadMode mode = transaction.getReadMode();
        boolean wasWriteForbidden = transaction.isWriteForbidden();
        transaction.setReadMode(ReadMode.BLOCKING);
        transaction.setWriteForbidden(false);
        try {
            KeyValueTransaction unrecorded = ForwardingTransaction.withUnrecordedReads(transaction);
            Catalog catalog = site.catalogStore.load(unrecorded);
            positionsByTag
                    .values()
                    .removeIf(
                            position -> !(catalog.findObject(position.sequence().oid()) instanceof Sequence current)
                                    || current.generation()
                                            < position.sequence().generation());
            for (Position position : positionsByTag.values()) {
                Sequence current = catalog.getObject(position.sequence().oid(), Sequence.class);
                SequenceStore.Counter counter = new SequenceStore.Counter(position.lastValue(), true);
                if (transaction.isRecording()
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
