package dev.ordo.transaction.commit;

import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import dev.ordo.changestream.recording.ChangeRecorder;
import dev.ordo.coordinator.commit.Futures;
import dev.ordo.coordinator.commit.Submitter;
import dev.ordo.sql.PreparedSql;
import dev.ordo.sql.ResultColumn;
import dev.ordo.sql.catalog.Publication;
import dev.ordo.sql.trace.StatementTrace;
import dev.ordo.statemachine.certification.Read;
import dev.ordo.statemachine.certification.RecentConflicts;
import dev.ordo.statemachine.certification.Write;
import dev.ordo.statemachine.evaluation.StatementDictionary;
import dev.ordo.statemachine.message.BufferedResult;
import dev.ordo.statemachine.message.EscrowCapture;
import dev.ordo.statemachine.message.Invocation;
import dev.ordo.statemachine.message.Message;
import dev.ordo.statemachine.message.StatementDefinition;
import dev.ordo.statemachine.message.Step;
import dev.ordo.statemachine.message.StepTrace;
import dev.ordo.statemachine.version.ClusterVersion;
import dev.ordo.transaction.build.BuildParticipant;
import dev.ordo.transaction.escrow.EscrowReads;
import dev.ordo.transaction.lock.SkippedRowGaps;
import dev.ordo.transaction.readset.BackfillScans;
import dev.ordo.transaction.record.CapturedStatement;
import dev.ordo.transaction.record.RecordedStep;
import dev.ordo.transaction.record.RecordingTransaction;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** Turns a recorded transaction into the steps or chunks of its messages. Thread-safe. */
public final class CommitEncoder {
    /** A statement enters the dictionary when this site has sent its text this often. */
    private static final int DEFINE_USE_COUNT = 8;

    private static final int MAX_COUNTED_DEFINITION_COUNT = 2048;

    /** The limit of all statements of a transaction together. */
    private static final int MAX_TOTAL_INVOCATION_BYTES = 512 << 10;

    /** A step with fewer reads and writes is cheap to execute, so its trace is worth its bytes only if a conflict is likely. */
    private static final int MIN_TRACED_ELEMENT_COUNT = 6;

    /** Lease renewals wait behind a chunk, which takes a quarter of a second at 0.5 Mbit/s. */
    static final int CHUNK_BYTES = 16 << 10;

    /** Up to this count, a linear search finds repeated reads faster than a tree. */
    private static final int MAX_SEARCHED_READ_COUNT = 64;

    private static final Comparator<Read> READ_ORDER = Comparator.<Read, byte[]>comparing(
                    Read::key, Arrays::compareUnsigned)
            .thenComparing(Read::kind)
            .thenComparing((left, right) -> Arrays.compareUnsigned(left.end(), right.end()))
            .thenComparing(Read::ignoresDeletions);

    private final StatementDictionary dictionary;
    private final RecentConflicts conflicts;
    private final Submitter submitter;
    private final DefinitionCache definitions = new DefinitionCache();
    private final IntSupplier clusterVersion;
    private final ConcurrentHashMap<StatementDefinition, Integer> inlineUseCounts = new ConcurrentHashMap<>();

    CommitEncoder(
            StatementDictionary dictionary,
            RecentConflicts conflicts,
            Submitter submitter,
            IntSupplier clusterVersion) {
        this.conflicts = conflicts;
        this.clusterVersion = clusterVersion;
        this.dictionary = dictionary;
        this.submitter = submitter;
    }

    /** Returns a step for each statement, with what replay needs.  */
    List<Step> createReplayableSteps(RecordingTransaction transaction) {
        EscrowReads escrowReads = transaction.hasReturnedRows() ? EscrowReads.of(transaction) : null;
        List<Read> reads = transaction.getReads();
        List<RecordedStep> stepEnds = transaction.getSteps();
        List<Step> steps = new ArrayList<>(stepEnds.size() + 1);
        int readStart = 0;
        int writeStart = 0;
        int invocationBytes = 0;
        for (RecordedStep end : stepEnds) {
            boolean isReceived = steps.size() < transaction.getReceivedStepCount();
            CapturedStatement captured = invocationBytes < MAX_TOTAL_INVOCATION_BYTES ? end.statement() : null;
            Invocation invocation = captured == null
                    ? null
                    : createInvocation(
                            captured,
                            isReceived,
                            end.hasUnrecordedReads(),
                            escrowReads != null
                                    ? escrowReads.createCapture(steps.size(), captured.escrowRecorder())
                                    : null);
            if (invocation != null && invocation.getByteCount() > MAX_TOTAL_INVOCATION_BYTES) {
                invocation = null;
            }
            invocationBytes += invocation == null ? 0 : invocation.getByteCount();
            List<Read> recordedReads = reads.subList(readStart, end.readEnd());
            List<Read> stepReads = dropRepeatedReads(
                    invocation != null && end.hasUnrecordedReads()
                            ? SkippedRowGaps.closeGaps(recordedReads)
                            : recordedReads);
            List<Write> stepWrites = transaction.getWrites(writeStart, end.writeEnd());
            Step step = new Step(
                    invocation,
                    stepReads,
                    stepWrites,
                    transaction.usesRequestId(steps.size()) && clusterVersion.getAsInt() >= ClusterVersion.CORRECTIONS);
            steps.add(captured == null || invocation == null ? step : attachTrace(step, captured, isReceived, steps));
            if (captured != null && captured.trace() != null) {
                captured.trace()
                        .discardContents(); // The collector would otherwise copy it while the commit is in flight.
            }
            readStart = end.readEnd();
            writeStart = end.writeEnd();
        }
        return steps;
    }

    private Step attachTrace(Step step, CapturedStatement captured, boolean isReceived, List<Step> earlierSteps) {
        StatementTrace trace = captured.trace();
        if (trace == null
                || (step.reads().size() + step.writes().size() < MIN_TRACED_ELEMENT_COUNT
                        && !conflicts.containsAny(step.reads()))) {
            return step;
        }
        // A new result replaces the held notices too.
        boolean isResultFinal = isReceived || captured.hasNotices();
        return StepTrace.attachTrace(
                step,
                trace,
                earlierSteps,
                isResultFinal ? null : Lists.transform(captured.statement().getColumns(), ResultColumn::type));
    }

    /** Returns the whole transaction as one step for plain certification, with its reads in key order. */
    public static Step createPlainStep(RecordingTransaction transaction) {
        List<Read> reads = transaction.readSet.listReadsExcept(BackfillScans.findExemptReads(transaction));
        reads.removeIf(read -> read.kind() == Read.Kind.OWN_WRITE || read.kind() == Read.Kind.OWN_PRESENT);

        reads.sort(READ_ORDER);
        // A subscriber checks its unique indexes row by row, so it needs the writes in their original order.
        boolean keepsWriteOrder = !transaction.hasStructuralWrites()
                && !transaction
                        .loadCommittedCatalog()
                        .getObjects(Publication.class)
                        .isEmpty();
        return new Step(
                null,
                dropRepeatedReads(reads),
                keepsWriteOrder ? transaction.getResidentWrites() : listNetWrites(transaction));
    }

    /** Omits the deletions of storage that the transaction itself has allocated, of which no site has a row. */
    private static List<Write> listNetWrites(RecordingTransaction transaction) {
        if (!transaction.hasStructuralWrites()) {
            return transaction.getResidentNetWrites();
        }
        List<Write> writes = new ArrayList<>(ChangeRecorder.of(transaction).listWrites());
        int firstNewStorageId = transaction.loadCommittedCatalog().getVersion().nextStorageId();
        BuildParticipant builds = transaction.participants.find(BuildParticipant.class);
        writes.removeIf(write -> write.end() != null
                && write.getStorageId() >= firstNewStorageId
                && (builds == null || !builds.isOutput(write.key())));
        return writes;
    }

    /** Encodes reads and then writes as steps of bounded size. It empties both, so that the heap never holds a row twice. */
    static List<byte[]> encodeChunks(Queue<Read> allReads, Queue<Write> allWrites, Function<Step, byte[]> encoder) {
        List<byte[]> chunks = new ArrayList<>();
        addChunks(allReads, Read::getByteCount, reads -> encoder.apply(new Step(null, reads, List.of())), chunks);
        addChunks(allWrites, Write::getByteCount, writes -> encoder.apply(new Step(null, List.of(), writes)), chunks);
        return chunks;
    }

    private static <T> void addChunks(
            Queue<T> elements, ToIntFunction<T> sizer, Function<List<T>, byte[]> encoder, List<byte[]> chunks) {
        while (!elements.isEmpty()) {
            List<T> chunkElements = new ArrayList<>();
            for (long byteCount = 0; byteCount < CHUNK_BYTES && !elements.isEmpty(); ) {
                chunkElements.add(elements.remove());
                byteCount += sizer.applyAsInt(chunkElements.getLast()) + 2L;
            }
            chunks.add(encoder.apply(chunkElements));
        }
    }

    /** Drops each read that equals an earlier one, unless it has the candidates for replay. */
    private static List<Read> dropRepeatedReads(List<Read> reads) {
        List<Read> distinct = new ArrayList<>(reads.size());
        boolean isFew = reads.size() <= MAX_SEARCHED_READ_COUNT;
        boolean isSorted = !isFew && Comparators.isInOrder(reads, READ_ORDER);
        Set<Read> earlierReads = isFew || isSorted ? Set.of() : new TreeSet<>(READ_ORDER);
        for (Read read : reads) {
            boolean isNew = isFew
                    ? !containsRead(distinct, read)
                    : isSorted
                            ? distinct.isEmpty() || READ_ORDER.compare(distinct.getLast(), read) != 0
                            : earlierReads.add(read);
            if (isNew || read.candidateKeys() != null) {
                distinct.add(read);
            }
        }
        return distinct;
    }

    private static boolean containsRead(List<Read> reads, Read expected) {
        for (Read read : reads) {
            if (read.kind() == expected.kind()
                    && Arrays.equals(read.key(), expected.key())
                    && Arrays.equals(read.end(), expected.end())
                    && read.ignoresDeletions() == expected.ignoresDeletions()) {
                return true;
            }
        }
        return false;
    }

    private @Nullable Invocation createInvocation(
            CapturedStatement captured,
            boolean isReceived,
            boolean hasUnrecordedReads,
            @Nullable EscrowCapture escrow) {
        if (isReceived && captured.hasNotices()) {
            return null; // The digest does not cover what the notices have shown.
        }
        PreparedSql statement = captured.statement();
        StatementDefinition definition = definitions.getDefinition(captured);
        if (definition.getByteCount() > CapturedStatement.MAX_INVOCATION_BYTES) {
            return null;
        }
        byte[] parameters = Invocation.encodeParameters(statement, captured.parameters());
        if (parameters.length > CapturedStatement.MAX_INVOCATION_BYTES) {
            return null;
        }
        long definitionId = dictionary.findId(definition);
        if (definitionId == 0) {
            countInlineUse(definition);
        }
        BufferedResult result = captured.result().getBuffered();
        return new Invocation(
                definitionId,
                definitionId == 0 ? definition : null,
                parameters,
                captured.capturedValues(),
                isReceived
                        ? Invocation.computeResultDigest(statement, result, escrow, clusterVersion.getAsInt())
                        : null,
                isReceived && !result.rows().isEmpty(),
                hasUnrecordedReads,
                escrow);
    }

    private void countInlineUse(StatementDefinition definition) {
        if (definition.getByteCount() > StatementDictionary.MAX_DEFINITION_BYTES) {
            return;
        }
        if (inlineUseCounts.size() >= MAX_COUNTED_DEFINITION_COUNT) {
            inlineUseCounts.clear();
        }
        if (inlineUseCounts.merge(definition, 1, Integer::sum) == DEFINE_USE_COUNT) {
            Futures.whenDone(submitter.submit(new Message.Define(definition)), _ -> inlineUseCounts.remove(definition));
        }
    }
}
