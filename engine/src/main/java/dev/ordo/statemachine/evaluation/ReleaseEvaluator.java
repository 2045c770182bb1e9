package dev.ordo.statemachine.evaluation;

import dev.ordo.release.Conversions;
import dev.ordo.release.ImportedFilter;
import dev.ordo.release.api.EntryEvaluation;
import dev.ordo.release.api.HostState;
import dev.ordo.release.api.PortableOutcome;
import dev.ordo.release.api.PortableResult;
import dev.ordo.release.api.ReleaseEngine;
import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.codec.ByteWriter;
import dev.ordo.sql.keyspace.RowFilter;
import dev.ordo.statemachine.certification.Write;
import dev.ordo.statemachine.message.BufferedResult;
import dev.ordo.statemachine.message.Invocation;
import dev.ordo.statemachine.message.Message;
import dev.ordo.statemachine.message.MessageCodec;
import dev.ordo.statemachine.message.Outcome;
import dev.ordo.statemachine.message.PredicateRead;
import dev.ordo.statemachine.message.SessionEffects;
import dev.ordo.statemachine.message.StatementDefinition;
import dev.ordo.statemachine.message.Step;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Cursor;
import dev.ordo.storage.StoreReader;
import dev.ordo.storage.VersionedValue;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Evaluates entries below {@code ClusterVersion.CURRENT_SQL} with the previous release's own code, so that both releases decide alike. */
final class ReleaseEvaluator implements SqlEvaluator {
    final ReleaseEngine engine;
    private final StatementDictionary dictionary;
    private final IntSupplier clusterVersion;
    private EntryEvaluation entry;

    ReleaseEvaluator(ReleaseEngine engine, StatementDictionary dictionary, IntSupplier clusterVersion) {
        this.engine = engine;
        this.dictionary = dictionary;
        this.clusterVersion = clusterVersion;
        this.entry = engine.beginEntry(1);
    }

    @Override
    public PredicateEvaluation openPredicateEvaluation(ReplayContext context) {
        return new ImportedPredicates(engine.beginEntry(1)
                .openPredicates(
                        clusterVersion.getAsInt(), context.getTransactionTimestamp(), context.getChargedCost()));
    }

    @Override
    public void beginEntry(int messageCount) {
        entry = engine.beginEntry(messageCount);
    }

    @Override
    public ReplayResult replayTransaction(Message.Commit commit, ChangedReads changedReads, StoreReader state) {
        PortableOutcome outcome = entry.replayTransaction(
                clusterVersion.getAsInt(),
                encodeCommit(commit),
                changedReads.listFirstKeys(),
                new ExportedState(state, BlockingMode.BLOCKING),
                false);
        return new ReplayResult(
                importOutcome(outcome),
                outcome instanceof PortableOutcome.Replayed replayed
                        ? decodeWrites(replayed.encodedWrites())
                        : List.of());
    }

    @Override
    public Outcome predictReplay(
            Message.Commit commit, ChangedReads changedReads, StoreReader state, BlockingMode mode) {
        return importOutcome(engine.beginEntry(1)
                .replayTransaction(
                        clusterVersion.getAsInt(),
                        encodeCommit(commit),
                        changedReads.listFirstKeys(),
                        new ExportedState(state, mode),
                        true));
    }

    @Override
    public void verifyTransaction(Message.Commit commit, StoreReader state) {
        entry.verifyTransaction(
                clusterVersion.getAsInt(), encodeCommit(commit), new ExportedState(state, BlockingMode.BLOCKING));
    }

    @Override
    public @Nullable Outcome validatePredicates(Message.Commit commit, StoreReader state) {
        PortableOutcome conflict = entry.validatePredicates(
                clusterVersion.getAsInt(), encodeCommit(commit), new ExportedState(state, BlockingMode.BLOCKING));
        return conflict == null ? null : importOutcome(conflict);
    }

    @Override
    public IndexCompletion completeIndexes(Message.Commit commit, Stream<Step> steps, StoreReader state) {
        return new ImportedCompletion(
                entry.completeIndexes(steps.map(Step::encode), new ExportedState(state, BlockingMode.BLOCKING)));
    }

    private byte[] encodeCommit(Message.Commit commit) {
        return MessageCodec.encodeMessage(commit.withSteps(
                        commit.steps().stream().map(this::inlineDefinition).toList()))
                .toByteArray();
    }

    /** The previous release has an empty dictionary, so it too misses a definition that has been evicted. */
    private Step inlineDefinition(Step step) {
        Invocation invocation = step.invocation();
        StatementDefinition definition =
                invocation == null ? null : dictionary.findDefinition(invocation.definitionId());
        return invocation == null || definition == null
                ? step
                : new Step(
                        invocation.withInlineDefinition(definition), step.reads(), step.writes(), step.usesRequestId());
    }

    private static List<Write> decodeWrites(byte[] encodedStep) {
        return Step.decode(new ByteReader(encodedStep)).writes();
    }

    private static Outcome importOutcome(PortableOutcome outcome) {
        return switch (outcome) {
            case PortableOutcome.Replayed replayed -> {
                List<@Nullable BufferedResult> results = new ArrayList<>();
                replayed.results().forEach(result -> results.add(importResult(result)));
                yield new Outcome.Replayed(replayed.conflictKey(), results, replayed.leavesRequestId());
            }
            case PortableOutcome.Conflict conflict ->
                new Outcome.Conflict(
                        conflict.key(),
                        conflict.reason(),
                        conflict.stepIndex(),
                        importResult(conflict.result()),
                        conflict.error() == null ? null : Conversions.importError(conflict.error()));
            case PortableOutcome.Failed failed -> new Outcome.Failed(Conversions.importError(failed.error()));
            case PortableOutcome.Undecidable undecidable -> throw new UndecidableEntryException(undecidable.message());
        };
    }

    private static @Nullable BufferedResult importResult(@Nullable PortableResult result) {
        if (result == null) {
            return null;
        }
        SessionEffects effects = new SessionEffects(
                result.notices().stream()
                        .map(notice ->
                                new SessionEffects.Notice(notice.severity(), Conversions.importError(notice.notice())))
                        .toList(),
                result.sequenceValues().stream()
                        .map(drawn -> new SessionEffects.SequenceValue(drawn.sequenceOid(), drawn.value()))
                        .toList());
        List<@Nullable Object[]> rows = new ArrayList<>(result.rows());
        rows.replaceAll(Conversions::importRow);
        return new BufferedResult(
                Conversions.importColumns(result.columns()), rows, result.rowCount(), result.commandTag(), effects);
    }

    private record ImportedPredicates(EntryEvaluation.Predicates predicates) implements PredicateEvaluation {
        @Override
        public RowFilter bindFilter(PredicateRead predicate, StoreReader state) {
            return new ImportedFilter(
                    predicates.bindFilter(encodePredicate(predicate), new ExportedState(state, BlockingMode.BLOCKING)));
        }

        @Override
        public boolean hasConflict(PredicateRead predicate, StoreReader state) {
            return predicates.hasConflict(encodePredicate(predicate), new ExportedState(state, BlockingMode.BLOCKING));
        }

        private static byte[] encodePredicate(PredicateRead predicate) {
            ByteWriter out = new ByteWriter();
            predicate.encode(out);
            return out.toByteArray();
        }
    }

    private record ImportedCompletion(EntryEvaluation.CompletedIndexes indexes) implements IndexCompletion {
        @Override
        public @Nullable Outcome findFailure() {
            PortableOutcome failure = indexes.findFailure();
            return failure == null ? null : importOutcome(failure);
        }

        @Override
        public boolean isOutdated(Write write) {
            return indexes.isOutdated(write.key(), write.value());
        }

        @Override
        public List<Write> getCurrentEntries() {
            return decodeWrites(indexes.encodeCurrentEntries());
        }
    }

    private record ExportedState(StoreReader state, BlockingMode mode) implements HostState {
        @Override
        public @Nullable Row findRow(byte[] key) {
            VersionedValue row = state.get(key, mode);
            return row == null ? null : new Row(key, row.value(), row.seqno());
        }

        @Override
        public RowCursor scanRows(byte[] start, byte @Nullable [] end, boolean reverse) {
            return new ExportedCursor(state.scan(start, end, reverse, mode));
        }
    }

    private record ExportedCursor(Cursor cursor) implements HostState.RowCursor {
        @Override
        public HostState.@Nullable Row nextRow() {
            return cursor.next() ? new HostState.Row(cursor.getKey(), cursor.getValue(), cursor.getSeqno()) : null;
        }

        @Override
        public void close() {
            cursor.close();
        }
    }
}
