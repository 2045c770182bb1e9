package dev.ordo.statemachine;

import dev.ordo.adapter.ExportedFilter;
import dev.ordo.adapter.ImportedState;
import dev.ordo.adapter.ReleaseConversions;
import dev.ordo.release.api.EntryEvaluation;
import dev.ordo.release.api.HostState;
import dev.ordo.release.api.PortableOutcome;
import dev.ordo.release.api.PortableResult;
import dev.ordo.release.api.ReleaseFilter;
import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.codec.ByteWriter;
import dev.ordo.sql.engine.SqlEngine;
import dev.ordo.sql.error.ReplayDeniedException;
import dev.ordo.storage.MemoryStore;
import dev.ordo.storage.ReadMode;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Makes the calls of SQL that the {@link TransactionProcessor} of release 0.3.0 makes. It is in this package to reach its classes. */
public final class EvaluationAdapter implements EntryEvaluation {
    private static final StatementDictionary EMPTY_DICTIONARY = new StatementDictionary(new MemoryStore().getWriter());

    private final SqlEngine sqlEngine;
    private final EntryBudget budget;

    // Those of the last call of validatePredicates.
    private Message.@Nullable Commit validatedCommit;
    private @Nullable ReplayContext context;

    public EvaluationAdapter(SqlEngine sqlEngine, int messageCount) {
        this.sqlEngine = sqlEngine;
        this.budget = new EntryBudget(messageCount);
    }

    @Override
    public PortableOutcome replayTransaction(
            int clusterVersion,
            byte[] encodedCommit,
            List<byte @Nullable []> changedKeys,
            HostState hostState,
            boolean isPrediction) {
        Message.Commit commit = decodeCommit(encodedCommit);
        @Nullable
        Read[] changedReads = changedKeys.stream()
                .map(key -> key == null ? null : Read.ofKey(Read.Kind.VALUE, key))
                .toArray(Read[]::new);
        Replayer replayer = createReplayer(clusterVersion);
        ImportedState state = new ImportedState(hostState);
        try {
            Replayer.Result result = state.runEvaluation(() -> isPrediction
                    ? replayer.replay(commit, changedReads, state, ReadMode.BLOCKING)
                    : replayer.decide(commit, changedReads, state, budget));
            return exportOutcome(result.outcome(), result.writes());
        } catch (UndecidableEntryException e) {
            return new PortableOutcome.Undecidable(e.getMessage());
        }
    }

    @Override
    public void verifyTransaction(int clusterVersion, byte[] encodedCommit, HostState hostState) {
        ImportedState state = new ImportedState(hostState);
        state.runEvaluation(() -> {
            createReplayer(clusterVersion).verify(decodeCommit(encodedCommit), state);
            return null;
        });
    }

    @Override
    public @Nullable PortableOutcome validatePredicates(int clusterVersion, byte[] encodedCommit, HostState hostState) {
        validatedCommit = decodeCommit(encodedCommit);
        budget.beginReplay();
        context = new ReplayContext(validatedCommit.timestamp(), clusterVersion, budget);
        ImportedState state = new ImportedState(hostState);
        for (PredicateRead read : validatedCommit.predicateReads()) {
            Outcome conflict = state.runEvaluation(() -> read.findConflict(sqlEngine, state, context));
            if (conflict != null) {
                return exportOutcome(conflict, List.of());
            }
        }
        return null;
    }

    @Override
    public CompletedIndexes completeIndexes(Stream<byte[]> encodedSteps, HostState hostState) {
        ImportedState state = new ImportedState(hostState);
        IndexCatchUp catchUp = new IndexCatchUp(sqlEngine, state, context);
        // The host reads chunks from its store as the stream advances.
        Iterator<byte[]> steps = encodedSteps.iterator();
        Stream<Write> sentWrites = Stream.generate(() -> state.callHost(() -> steps.hasNext() ? steps.next() : null))
                .takeWhile(Objects::nonNull)
                .flatMap(step -> Step.decode(new ByteReader(step)).writes().stream());
        return new ExportedIndexes(
                catchUp, state.runEvaluation(() -> catchUp.computeEntries(validatedCommit, sentWrites)));
    }

    @Override
    public Predicates openPredicates(int clusterVersion, long transactionTimestamp, long reservedCost) {
        ReplayContext predicateContext = new ReplayContext(transactionTimestamp, clusterVersion, budget);
        predicateContext.chargeCost(reservedCost);
        return new ExportedPredicates(sqlEngine, predicateContext);
    }

    /** Returns whether failure ends an evaluation with a conflict. */
    public static boolean isAbort(RuntimeException failure) {
        return failure instanceof ReplayContext.Abort || failure instanceof ReplayDeniedException;
    }

    private Replayer createReplayer(int clusterVersion) {
        return new Replayer(sqlEngine, EMPTY_DICTIONARY, () -> clusterVersion);
    }

    /** The codec decodes only whole payloads, so this prepends the header of an uncompressed one. */
    private static Message.Commit decodeCommit(byte[] message) {
        ByteWriter payload =
                new ByteWriter(message.length + 16).writeByte(1).writeLong(0).writeSizedBytes(message);
        return (Message.Commit)
                MessageCodec.decodeBatch(payload.toByteArray()).messages().getFirst();
    }

    private static byte[] encodeWrites(List<Write> writes) {
        return new Step(null, List.of(), writes).encode();
    }

    private static PortableOutcome exportOutcome(Outcome outcome, List<Write> writes) {
        return switch (outcome) {
            case Outcome.Replayed replayed ->
                new PortableOutcome.Replayed(
                        replayed.conflictKey(),
                        replayed.results().stream()
                                .map(EvaluationAdapter::exportResult)
                                .toList(),
                        replayed.leavesRequestId(),
                        encodeWrites(writes));
            case Outcome.Conflict conflict ->
                new PortableOutcome.Conflict(
                        conflict.key(),
                        conflict.reason(),
                        conflict.stepIndex(),
                        exportResult(conflict.result()),
                        conflict.error() == null ? null : ReleaseConversions.exportError(conflict.error()));
            case Outcome.Failed failed -> new PortableOutcome.Failed(ReleaseConversions.exportError(failed.error()));
            default -> throw new AssertionError("an evaluation has returned outcome=" + outcome);
        };
    }

    private static @Nullable PortableResult exportResult(@Nullable BufferedResult result) {
        if (result == null) {
            return null;
        }
        SessionEffects effects = result.replayEffects();
        return new PortableResult(
                ReleaseConversions.exportColumns(result.columns()),
                result.rows().stream().map(ReleaseConversions::exportRow).toList(),
                result.rowCount(),
                result.commandTag(),
                effects.notices().stream()
                        .map(notice -> new PortableResult.Notice(
                                notice.severity(), ReleaseConversions.exportError(notice.notice())))
                        .toList(),
                effects.sequenceValues().stream()
                        .map(drawn -> new PortableResult.SequenceValue(drawn.sequenceOid(), drawn.value()))
                        .toList());
    }

    private record ExportedPredicates(SqlEngine sqlEngine, ReplayContext context) implements Predicates {
        @Override
        public ReleaseFilter bindFilter(byte[] predicate, HostState hostState) {
            ImportedState state = new ImportedState(hostState);
            return new ExportedFilter(state.runEvaluation(
                    () -> PredicateRead.decode(new ByteReader(predicate)).bindFilter(sqlEngine, state, context)));
        }

        @Override
        public boolean hasConflict(byte[] predicate, HostState hostState) {
            ImportedState state = new ImportedState(hostState);
            return state.runEvaluation(() ->
                            PredicateRead.decode(new ByteReader(predicate)).findConflict(sqlEngine, state, context))
                    != null;
        }
    }

    private record ExportedIndexes(
            IndexCatchUp catchUp, @Nullable Outcome failure) implements CompletedIndexes {
        @Override
        public @Nullable PortableOutcome findFailure() {
            return failure == null ? null : exportOutcome(failure, List.of());
        }

        @Override
        public boolean isOutdated(byte[] key, byte @Nullable [] value) {
            return catchUp.isOutdated(new Write(key, value, null));
        }

        @Override
        public byte[] encodeCurrentEntries() {
            return encodeWrites(catchUp.getCurrentEntries());
        }
    }
}
