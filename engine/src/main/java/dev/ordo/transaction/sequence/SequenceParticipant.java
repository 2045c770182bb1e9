package dev.ordo.transaction.sequence;

import dev.ordo.coordinator.commit.Futures;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.CatalogKeys;
import dev.ordo.sql.catalog.Sequence;
import dev.ordo.sql.catalog.SequenceStore;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.statemachine.message.BufferedResult;
import dev.ordo.statemachine.message.CapturedValues;
import dev.ordo.statemachine.message.Outcome;
import dev.ordo.statemachine.version.ClusterVersion;
import dev.ordo.storage.BlockingMode;
import dev.ordo.transaction.client.ClientContext;
import dev.ordo.transaction.participant.CommitBuilder;
import dev.ordo.transaction.participant.CommitResult;
import dev.ordo.transaction.participant.RollbackCause;
import dev.ordo.transaction.participant.Savepoint;
import dev.ordo.transaction.participant.TransactionParticipant;
import dev.ordo.transaction.record.RecordingTransaction;
import dev.ordo.transaction.record.StatementAttempt;
import dev.ordo.transaction.retry.StatementAbort;
import dev.ordo.transaction.retry.StatementRestart;
import dev.ordo.transaction.snapshot.LocalDatabase;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Implements the sequence functions for one transaction. A statement that restarts draws the same values again. */
public final class SequenceParticipant implements TransactionParticipant {
    private static final int MAX_DRAW_ATTEMPT_COUNT = 8;

    /** The session's {@code currval} and {@code lastval} before attempt changed them. */
    private record SavedValues(StatementAttempt attempt, Runnable restoration) {}

    private record FrozenValues(Map<Integer, Long> valuesByOid, int lastOid) {}

    private record TakenValue(Sequence sequence, long value) {}

    private final SessionSequences session;
    private final RangeReservations reservations;
    private final LocalDatabase database;
    private final ClientContext client;
    private final RandomGenerator random;

    /** Null until the transaction draws after its own setval. */
    private @Nullable DeferredSkips deferredSkips;

    /** Null unless a value has changed since the last savepoint, to which a restart returns. */
    private @Nullable SavedValues savedValues;

    /** By tag: the values that undone attempts have drawn, which the next attempt uses first. */
    private final Map<Long, ArrayDeque<Long>> unusedValuesByTag = new HashMap<>();

    /** Null, or the values from the site's blocks since {@link #beginSpeculation}. */
    private @Nullable List<TakenValue> speculativeValues;

    /** Null before {@link #freezeCurrentValues}. */
    private @Nullable FrozenValues frozenValues;

    private @Nullable Catalog latestCatalog;
    private long latestCatalogSeqno;

    public SequenceParticipant(SessionSequences session, ClientContext client, RandomGenerator random) {
        this.session = session;
        this.reservations = session.rangeReservations;
        this.database = session.site.database;
        this.client = client;
        this.random = random;
        reservations.beginStatement();
    }

    /** Returns whether replay has drawn values, which it may although the origin has drawn none. */
    public static boolean hasDraws(Outcome.Replayed replay) {
        for (BufferedResult result : replay.results()) {
            if (result != null && !result.replayEffects().sequenceValues().isEmpty()) {
                return true;
            }
        }
        return false;
    }

    /** Makes {@code currval} and {@code lastval} follow the replay of recording. */
    public void followReplay(RecordingTransaction recording) {
        getDraws(recording);
    }

    /** Makes {@code currval} and {@code lastval} follow recording at its commit. The caller has taken its draws back until then. */
    public void postponeDraws(RecordingTransaction recording) {
        getDraws(recording).postponeDraws();
    }

    /** Call it before a statement that may be discarded, and run again in another transaction. */
    public void beginSpeculation() {
        speculativeValues = new ArrayList<>();
    }

    /** Gives the values of that statement back to the site, as far as no other session has drawn since. */
    public void cancelSpeculation() {
        if (speculativeValues != null) {
            speculativeValues
                    .reversed()
                    .forEach(taken -> session.site.blocks.restoreValue(taken.sequence, taken.value));
            speculativeValues = null;
        }
    }

    /** Returns whether the sequences continue after its values, because its site was lost. Its setval must then not run again. It may read the disk. */
    public boolean hasSkippedValues() {
        return deferredSkips != null && deferredSkips.areApplied();
    }

    /** Returns whether the last statement has reserved a range of values. */
    public boolean hasClaimedRange() {
        return reservations.hasClaims();
    }

    /** Implements {@code nextval}. */
    public long drawValue(Sequence sequence, StatementAttempt attempt) {
        RecordingTransaction recording = attempt.findRecording();
        if (recording == null || recording.isWriteForbidden()) {
            throw new SqlException(
                    SqlState.READ_ONLY_SQL_TRANSACTION, "cannot execute nextval() in a read-only transaction");
        }
        recording.usedCatalog.recordObjectUse(List.of(sequence.oid()));
        saveValues(attempt);
        long value;
        Sequence committed = recording.hasStructuralWrites() ? findInSnapshot(sequence, recording) : sequence;
        if (committed == null || committed.generation() != sequence.generation()) {
            attempt.requireWorker(); // An attempt that is undone would leave a gap.
            value = drawPrivateValue(sequence, committed, getPrivateSequences(recording));
        } else {
            long tag = CapturedValues.getSequenceTag(sequence);
            value = attempt.captureInput(tag, drawLatestValue(tag, sequence, recording));
        }
        reservations.recordDraw(sequence.oid(), value);
        if (recording.isReplayable()) {
            getDraws(recording).recordDraw(recording.getStepCount(), sequence.oid(), value);
        }
        session.showDraw(sequence.oid(), value);
        return value;
    }

    private long drawPrivateValue(Sequence sequence, @Nullable Sequence committed, PrivateSequences privateSequences) {
        Long own = committed == null || !privateSequences.continuesCounter(sequence, committed)
                ? null
                : reservations.takeOwnValues(committed, 1);
        long value = own != null && sequence.isInRange(own) ? own : privateSequences.nextValue(sequence, committed);
        if (committed == null) {
            privateSequences.recordCreation(sequence.oid());
        } else if (privateSequences.needsSkip(sequence)) {
            deferSkip(committed, value);
        }
        return value;
    }

    private void deferSkip(Sequence committed, long value) {
        if (database.getClusterVersion() >= ClusterVersion.SECOND_CORRECTIONS) {
            deferredSkips = deferredSkips != null ? deferredSkips : new DeferredSkips(session, random.nextLong());
            deferredSkips.coverValue(committed, value);
        }
    }

    /** Draws from the latest version of sequence, also if a setval is ordered just before this site's reservation. */
    private long drawLatestValue(long tag, Sequence sequence, RecordingTransaction recording) {
        for (int attemptCount = 1; ; attemptCount++) {
            Sequence latest = findLatestVersion(sequence, recording);
            try {
                return drawReservedValue(tag, latest, recording.getReadMode());
            } catch (SqlException e) {
                if (attemptCount == MAX_DRAW_ATTEMPT_COUNT
                        || e.state() != SqlState.SERIALIZATION_FAILURE
                        || findLatestVersion(sequence, recording).generation() <= latest.generation()) {
                    throw e;
                }
                client.checkInterrupted();
            }
        }
    }

    private long drawReservedValue(long tag, Sequence latest, BlockingMode mode) {
        Long own = reservations.takeOwnValues(latest, 1);
        if (own != null) {
            unusedValuesByTag.remove(tag);
            return own;
        }
        ArrayDeque<Long> unused = unusedValuesByTag.get(tag);
        if (unused != null && !unused.isEmpty()) {
            return unused.removeFirst();
        }
        long value = session.site.blocks.nextValue(latest, mode);
        if (speculativeValues != null) {
            speculativeValues.add(new TakenValue(latest, value));
        }
        return value;
    }

    /** The blocks of an earlier version may hold values that a later setval has made available again. */
    private Sequence findLatestVersion(Sequence sequence, RecordingTransaction recording) {
        long publishedSeqno = database.store.getPublishedSeqno();
        if (publishedSeqno == recording.getSnapshotSeqno()) {
            return sequence;
        }
        if (latestCatalog == null || latestCatalogSeqno != publishedSeqno) {
            latestCatalog = database.loadLatestCatalog(recording.getReadMode());
            latestCatalogSeqno = publishedSeqno;
        }
        return latestCatalog.findObject(sequence.oid()) instanceof Sequence latest ? latest : sequence;
    }

    private @Nullable Sequence findInSnapshot(Sequence sequence, RecordingTransaction recording) {
        Catalog committed = database.loadCatalog(recording.getSnapshot(), recording.getReadMode());
        return committed.findObject(sequence.oid()) instanceof Sequence stored ? stored : null;
    }

    /** Makes {@code currval} and {@code lastval} ignore the session's later transactions. This one must not change a sequence. */
    public void freezeCurrentValues() {
        frozenValues = new FrozenValues(Map.copyOf(session.currentValuesByOid), session.lastOid);
    }

    /** Returns the OID of the sequence whose current value is {@code lastval}, or 0. */
    public int getLastOid() {
        return frozenValues != null ? frozenValues.lastOid : session.getLastOid();
    }

    /** Implements {@code currval}, or {@code lastval} if sequence is null. */
    public long getCurrentValue(@Nullable Sequence sequence, StatementAttempt attempt) {
        attempt.disableReplay("it calls currval or lastval");
        attempt.recordSideEffect();
        RecordingTransaction recording = attempt.findRecording();
        if (recording != null) {
            // Replay might draw fewer values than currval has shown.
            recording.disableStepReplay(
                    earlier -> earlier.hasValue(CapturedValues::isSequenceTag),
                    "currval or lastval has read its sequence value");
        }
        Map<Integer, Long> valuesByOid = frozenValues != null ? frozenValues.valuesByOid : session.currentValuesByOid;
        Long value = valuesByOid.get(sequence == null ? getLastOid() : sequence.oid());
        if (value == null) {
            String subject = sequence == null ? "lastval" : "currval of sequence \"" + sequence.name() + "\"";
            throw new SqlException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, subject + " is not yet defined in this session");
        }
        return value;
    }

    public void setCurrentValue(Sequence sequence, long value, StatementAttempt attempt) {
        attempt.disableReplay("it calls setval");
        saveValues(attempt);
        session.currentValuesByOid.put(sequence.oid(), value);
    }

    /** Notes that setval has created this generation of sequence. */
    public void recordSetval(Sequence sequence, StatementAttempt attempt) {
        RecordingTransaction recording = attempt.findRecording();
        if (recording != null) {
            getPrivateSequences(recording).recordSetval(sequence);
            if (findInSnapshot(sequence, recording) == null) {
                getPrivateSequences(recording).recordCreation(sequence.oid());
            }
        }
    }

    /** Implements {@link dev.ordo.sql.ExecutionContext#tryClaimSequenceValues}. If others have drawn one of the values, the statement restarts with mayRestart. */
    public boolean tryClaimValues(
            Sequence sequence, SequenceStore.Counter counter, StatementAttempt attempt, boolean mayRestart) {
        Integer valueCount = reservations.countValues(sequence, counter);
        RecordingTransaction recording = attempt.findRecording();
        if (valueCount == null || recording == null) {
            return false;
        }
        attempt.requireWorker();
        Sequence committed = findInSnapshot(sequence, recording);
        if (committed != null
                && valueCount > 0
                && getPrivateSequences(recording).needsSkip(sequence)) {
            // The counter is the transaction's own, so setval writes it.
            deferSkip(committed, getPrivateSequences(recording).extendPosition(sequence, valueCount));
            return false;
        }
        if (committed == null
                || !getPrivateSequences(recording).continuesCounter(sequence, committed)
                || !committed.isInRange(counter.lastValue())) {
            return false;
        }
        // A failed claim changes the counter too.
        recording.readSet.deferReadsUntilWrite(CatalogKeys.encodeCounterKey(sequence.oid()));
        if (reservations.tryClaimValues(committed, valueCount, counter)) {
            return true;
        }
        SqlException error = new SqlException(
                        SqlState.SERIALIZATION_FAILURE,
                        "could not serialize access: another session drew from sequence \"%s\" between nextval and setval"
                                .formatted(sequence.name()))
                .withHint("Retry the transaction.");
        throw mayRestart ? new StatementRestart(Futures.DONE, false, error) : new StatementAbort(error);
    }

    /** Implements {@link dev.ordo.sql.ExecutionContext#reclaimSequenceValues}. */
    public SequenceStore.@Nullable Counter reclaimValues(
            Sequence previous, Sequence altered, StatementAttempt attempt) {
        attempt.requireWorker();
        RecordingTransaction recording = attempt.findRecording();
        Sequence committed = recording != null && !recording.isWritten(CatalogKeys.encodeCounterKey(previous.oid()))
                ? findInSnapshot(previous, recording)
                : null;
        return committed != null && database.getClusterVersion() >= ClusterVersion.CORRECTIONS
                ? session.site.reclaimValues(committed, altered)
                : null;
    }

    private void saveValues(StatementAttempt attempt) {
        if (savedValues == null) {
            savedValues = new SavedValues(attempt, session.saveValues());
        }
    }

    private PrivateSequences getPrivateSequences(RecordingTransaction recording) {
        PrivateSequences known = recording.participants.find(PrivateSequences.class);
        return known != null ? known : recording.participants.add(new PrivateSequences(session, recording));
    }

    private SequenceDraws getDraws(RecordingTransaction recording) {
        SequenceDraws known = recording.participants.find(SequenceDraws.class);
        return known != null ? known : recording.participants.add(new SequenceDraws(session));
    }

    @Override
    public int createSavepoint() {
        savedValues = null;
        reservations.beginStatement();
        return 0;
    }

    @Override
    public void completeAttempt() {
        // A claim continues a draw of the same attempt.
        if (savedValues != null && savedValues.attempt().isInStatementLoop() && reservations.hasClaims()) {
            RecordingTransaction recording = savedValues.attempt().getRecording();
            reservations.endStatement(recording, getPrivateSequences(recording)::usesCounter);
        }
    }

    @Override
    public void rollbackTo(Savepoint savepoint, RollbackCause cause) {
        SavedValues saved = savedValues;
        savedValues = null;
        if (saved == null || cause != RollbackCause.STATEMENT_RESTART) {
            return;
        }
        saved.restoration().run();
        long[] values = saved.attempt().copyCapturedValues();
        for (int index = values.length - 2; index >= 0; index -= 2) {
            if (CapturedValues.isSequenceTag(values[index])) {
                unusedValuesByTag
                        .computeIfAbsent(values[index], _ -> new ArrayDeque<>())
                        .addFirst(values[index + 1]);
            }
        }
    }

    @Override
    public void endStatement() {
        unusedValuesByTag.clear();
    }

    @Override
    public void prepareCommit(CommitBuilder commit) {
        if (deferredSkips != null) {
            deferredSkips.prepareCommit(commit);
        }
    }

    @Override
    public void complete(CommitResult result) {
        if (deferredSkips != null) {
            deferredSkips.cancelSkips();
        }
    }
}
