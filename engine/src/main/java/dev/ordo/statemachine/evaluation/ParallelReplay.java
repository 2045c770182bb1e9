package dev.ordo.statemachine.evaluation;

import dev.ordo.sql.lock.RowLock;
import dev.ordo.statemachine.certification.BufferedTransaction;
import dev.ordo.statemachine.certification.Read;
import dev.ordo.statemachine.certification.RecentConflicts;
import dev.ordo.statemachine.lock.LockTable;
import dev.ordo.statemachine.message.CommitRowLocks;
import dev.ordo.statemachine.message.DecodedEntry;
import dev.ordo.statemachine.message.Message;
import dev.ordo.statemachine.message.Outcome;
import dev.ordo.statemachine.message.RowDelta;
import dev.ordo.statemachine.message.StatementDefinition;
import dev.ordo.statemachine.message.Step;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Snapshot;
import dev.ordo.storage.Store;
import dev.ordo.storage.StoreReader;
import dev.ordo.storage.StoreWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the full replays of a backlog ahead on workers. The commits that contend for one row form a chain, which one worker replays in
 * order. The apply thread takes a result only if each input of that replay is the true one, so speculation never changes a decision, and
 * sites need not agree on when to use it. Only the apply thread calls it. See journal/decisions/partial-replay.md.
 */
public final class ParallelReplay {
    private static final Logger LOGGER = LoggerFactory.getLogger(ParallelReplay.class);

    /** Fewer full replays do not repay the wake-ups. */
    private static final int MIN_REPLAY_COUNT = 16;

    private static final int MAX_WINDOW_MESSAGE_COUNT = 512;

    /** After a window in which most results were wrong, this many full replays run on the apply thread alone. */
    private static final int BACKOFF_REPLAY_COUNT = 8192;

    private record Speculation(
            ChangedReads changedReads,
            Predicate<StoreWriter> condition,
            EntryBudget budget,
            SqlEvaluator.ReplayResult result) {}

    private record Task(Message.Commit commit, CompletableFuture<@Nullable Speculation> speculation) {}

    private final Store store;
    private final Replayer replayer;
    private final StatementDictionary dictionary;
    private final LockTable locks;
    private final RecentConflicts conflicts;
    private final boolean isOracleEnabled;
    private final IdentityHashMap<Message.Commit, Task> tasksByCommit = new IdentityHashMap<>();
    private long windowEndSeqno;

    // Since the last window began.
    private long fullReplayCount;
    private int acceptedCount;
    private int rejectedCount;

    private volatile long totalAcceptedCount;

    public ParallelReplay(
            Store store,
            Replayer replayer,
            StatementDictionary dictionary,
            LockTable locks,
            RecentConflicts conflicts,
            boolean isOracleEnabled) {
        this.store = store;
        this.replayer = replayer;
        this.dictionary = dictionary;
        this.locks = locks;
        this.conflicts = conflicts;
        this.isOracleEnabled = isOracleEnabled;
    }

    /** Returns how many results of workers this site has used since it started. Thread-safe. */
    public long getAcceptedCount() {
        return totalAcceptedCount;
    }

    /** Returns whether a window that starts at the next entry, which has seqno, is likely to have work. */
    public boolean isWindowDue(long seqno) {
        return seqno > windowEndSeqno
                && fullReplayCount >= (rejectedCount > acceptedCount ? BACKOFF_REPLAY_COUNT : MIN_REPLAY_COUNT);
    }

    /** Starts up to workerCount tasks for some of entries, which should follow the published state. */
    public void startWindow(Iterator<DecodedEntry> entries, Executor workers, int workerCount) {
        fullReplayCount = 0;
        acceptedCount = 0;
        rejectedCount = 0;
        List<List<Task>> partitions =
                Stream.<List<Task>>generate(ArrayList::new).limit(workerCount).toList();
        Map<ByteBuffer, List<Task>> partitionsByKey = new HashMap<>();
        for (int messageCount = 0; messageCount < MAX_WINDOW_MESSAGE_COUNT && entries.hasNext(); ) {
            DecodedEntry entry = entries.next();
            windowEndSeqno = entry.getSeqno();
            messageCount += Math.max(1, entry.getMessages().size());
            for (Message message : entry.getMessages()) {
                Read read = message instanceof Message.Commit commit ? findContendedRead(commit) : null;
                if (read != null) {
                    Task task = new Task((Message.Commit) message, new CompletableFuture<>());
                    tasksByCommit.put(task.commit, task);
                    partitionsByKey
                            .computeIfAbsent(
                                    ByteBuffer.wrap(read.key()),
                                    _ -> Collections.min(partitions, Comparator.comparingInt(List::size)))
                            .add(task);
                }
            }
        }
        if (tasksByCommit.size() < MIN_REPLAY_COUNT) {
            tasksByCommit.clear();
            return;
        }
        for (List<Task> partition : partitions) {
            if (!partition.isEmpty()) {
                Snapshot base = store.acquireSnapshot();
                workers.execute(() -> replayPartition(partition, base));
            }
        }
    }

    /** Drops the unused results once the entry with seqno has ended the window. */
    public void endEntry(long seqno) {
        if (seqno >= windowEndSeqno && !tasksByCommit.isEmpty()) {
            tasksByCommit.values().forEach(task -> task.speculation.complete(null));
            tasksByCommit.clear();
        }
    }

    private @Nullable Read findContendedRead(Message.Commit commit) {
        for (Step step : commit.steps()) {
            Read read = conflicts.findExecutedRead(step.reads());
            if (read != null) {
                return read;
            }
        }
        return null;
    }

    private void replayPartition(List<Task> tasks, Snapshot base) {
        try (base) {
            BufferedTransaction expectedWrites = new BufferedTransaction(base, BlockingMode.BLOCKING);
            RecordingReader reader = new RecordingReader(base, expectedWrites);
            for (Task task : tasks) {
                if (!task.speculation.isDone()) {
                    task.speculation.complete(speculate(task.commit, reader, expectedWrites));
                }
            }
        } catch (RuntimeException | StackOverflowError e) {
            LOGGER.debug("A speculative replay has ended, so the apply thread runs the rest of its partition", e);
        } finally {
            tasks.forEach(task -> task.speculation.complete(null));
        }
    }

    private @Nullable Speculation speculate(
            Message.Commit commit, RecordingReader reader, BufferedTransaction expectedWrites) {
        ChangedReads changedReads = new ChangedReads(commit.steps());
        for (int index = 0; index < commit.steps().size(); index++) {
            changedReads.addReads(
                    index,
                    (read, isCounted) -> isCounted
                            ? !read.hasSameRowCount(reader)
                            : !read.isUnchanged(reader, commit.snapshotSeqno(), BlockingMode.BLOCKING));
        }
        if (changedReads.findFirstKey() == null) {
            RowDelta.restoreRows(commit, reader)
                    .steps()
                    .forEach(step -> step.writes().forEach(expectedWrites::append));
            return null;
        }
        reader.beginRecording(commit.snapshotSeqno());
        List<@Nullable StatementDefinition> definitions = listDefinitions(commit);
        reader.addCondition(_ -> definitions.equals(listDefinitions(commit)));
        long sessionId = commit.guards().rowLocks().sessionId();
        Predicate<RowLock> isLockedByOther = lock -> {
            boolean isLocked = sessionId == CommitRowLocks.NO_SESSION_ID && locks.isLocked(lock);
            reader.addCondition(_ -> locks.isLockedByOther(lock, sessionId) == isLocked);
            return isLocked;
        };
        EntryBudget budget = new EntryBudget(1);
        SqlEvaluator.ReplayResult result = replayer.replay(
                commit, changedReads.copy(), reader, isLockedByOther, BlockingMode.BLOCKING, budget, false);
        result.writes().forEach(expectedWrites::append);
        return new Speculation(changedReads, reader.endRecording(), budget, result);
    }

    private List<@Nullable StatementDefinition> listDefinitions(Message.Commit commit) {
        List<@Nullable StatementDefinition> definitions =
                new ArrayList<>(commit.steps().size());
        for (Step step : commit.steps()) {
            definitions.add(step.invocation() == null ? null : dictionary.findDefinition(step.invocation()));
        }
        return definitions;
    }

    /** Returns what {@link Replayer#replay} returns on state, the store's writer, and charges budget as that does. It may wait for a worker. */
    SqlEvaluator.ReplayResult replay(
            Message.Commit commit, ChangedReads changedReads, StoreReader state, EntryBudget budget) {
        SqlEvaluator.ReplayResult result = takeResult(commit, changedReads, budget);
        if (result == null) {
            result = replayer.replay(commit, changedReads, state, BlockingMode.BLOCKING, budget, isOracleEnabled);
        }
        if (!(result.outcome() instanceof Outcome.Replayed replayed && replayed.isPartial())) {
            fullReplayCount++;
        }
        return result;
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // It has one writer.
    private SqlEvaluator.@Nullable ReplayResult takeResult(
            Message.Commit commit, ChangedReads changedReads, EntryBudget budget) {
        Task task = tasksByCommit.isEmpty() ? null : tasksByCommit.remove(commit);
        if (task == null) {
            return null;
        }
        Speculation speculation = task.speculation.join();
        if (speculation == null
                || !speculation.changedReads.hasSameReads(changedReads)
                || !speculation.condition.test(store.getWriter())
                || !budget.tryRepeatReplay(speculation.budget)) {
            rejectedCount++;
            return null;
        }
        if (isOracleEnabled) {
            ReplayOracle.verifyResult(
                    speculation.result,
                    replayer.replay(
                            commit, changedReads, store.getWriter(), BlockingMode.BLOCKING, new EntryBudget(1), true));
        }
        acceptedCount++;
        totalAcceptedCount++;
        return speculation.result;
    }
}
