package dev.ordo.coordinator.contention;

import dev.ordo.statemachine.Invocation;
import dev.ordo.statemachine.Message;
import dev.ordo.statemachine.Outcome;
import dev.ordo.statemachine.Read;
import dev.ordo.statemachine.StateMachine;
import dev.ordo.statemachine.Step;
import dev.ordo.statemachine.Write;
import dev.ordo.storage.Cursor;
import dev.ordo.storage.ReadMode;
import dev.ordo.storage.Snapshot;
import dev.ordo.storage.Store;
import dev.ordo.storage.StoreReader;
import dev.ordo.storage.VersionedValue;
import dev.ordo.storage.WouldBlockException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds, before broadcast, the transactions that replay cannot save: those whose client has seen a value that has
 * changed, or that a transaction in flight is about to change. It tries the replay on the latest state plus those
 * pending writes. A wrong prediction costs a retry and never a wrong answer. Thread-safe.
 */
public final class EarlyAbort {
    /** Larger transactions are left to certification. */
    private static final int MAX_CHECKED_READ_COUNT = 64;

    /** A write, in flight, of a row whose value its client has seen. It commits only if that row is unchanged. */
    private record PendingWrite(Object owner, long snapshotSeqno, byte @Nullable [] value) {}

    private final Store store;
    private final StateMachine stateMachine;
    private final Turns turns;
    private final ConcurrentHashMap<ByteBuffer, List<PendingWrite>> pendingWritesByKey = new ConcurrentHashMap<>();

    public EarlyAbort(Store store, StateMachine stateMachine, Turns turns) {
        this.turns = turns;
        this.store = store;
        this.stateMachine = stateMachine;
    }

    /** Returns whether the client has received rows, which replay must reproduce. */
    public static boolean hasExposedRows(Message.Commit commit) {
        List<Step> steps = commit.steps();
        for (int i = 0; i < steps.size(); i++) {
            Invocation invocation = steps.get(i).invocation();
            if (invocation != null && invocation.hasExposedRows()) {
                return true;
            }
        }
        return false;
    }

    /** Returns the conflict that commit is bound for, or null. */
    public Outcome.@Nullable Conflict predictConflict(Message.Commit commit) {
        List<Step> steps = commit.steps();
        if (!stateMachine.isReplayEnabled()
                || steps.stream().mapToInt(step -> step.reads().size()).sum() > MAX_CHECKED_READ_COUNT) {
            return null;
        }
        for (byte[] key : turns.isIdle() ? List.<byte[]>of() : findTurnKeys(commit)) {
            if (turns.isReservedForOtherSite(key)) {
                return new Outcome.Conflict(key, "another site has the turn on this contended row");
            }
        }
        try (Snapshot latest = store.acquireSnapshot()) {
            StoreReader state = new ExpectedState(latest);
            @Nullable Read[] changedReads = new Read[steps.size()];
            boolean isAtRisk = false;
            for (int index = 0; index < steps.size(); index++) {
                Invocation invocation = steps.get(index).invocation();
                changedReads[index] = findChangedRead(steps.get(index), state, commit.snapshotSeqno());
                isAtRisk |= changedReads[index] != null && (invocation == null || invocation.resultDigest() != null);
            }
            if (!isAtRisk) {
                return null;
            }
            Outcome outcome = stateMachine
                    .getReplayer()
                    .replay(commit, changedReads, state, ReadMode.NON_BLOCKING)
                    .outcome();
            return outcome instanceof Outcome.Conflict conflict ? conflict : null;
        } catch (WouldBlockException _) {
            return null;
        }
    }

    /** Registers the writes that commit makes to rows whose value its client has seen. */
    public void addPendingWrites(Message.Commit commit, Object owner) {
        for (Write write : findExposedWrites(commit)) {
            pendingWritesByKey.merge(
                    ByteBuffer.wrap(write.key()),
                    List.of(new PendingWrite(owner, commit.snapshotSeqno(), write.value())),
                    (earlier, added) -> {
                        List<PendingWrite> all = new ArrayList<>(earlier);
                        all.addAll(added);
                        return all;
                    });
        }
    }

    public void removePendingWrites(Message.Commit commit, Object owner) {
        for (Write write : findExposedWrites(commit)) {
            pendingWritesByKey.computeIfPresent(ByteBuffer.wrap(write.key()), (_, pending) -> {
                List<PendingWrite> rest = new ArrayList<>(pending);
                rest.removeIf(candidate -> candidate.owner().equals(owner));
                return rest.isEmpty() ? null : rest;
            });
        }
    }

    /** Returns the rows, and the starts of the ranges, that commit changes after its client has seen them. */
    public static List<byte[]> findTurnKeys(Message.Commit commit) {
        List<byte[]> keys = new ArrayList<>(
                findExposedWrites(commit).stream().map(Write::key).toList());
        commit.steps().stream()
                .filter(step -> step.invocation() != null
                        && step.invocation().hasExposedRows()
                        && !step.invocation().returnsEscrowColumn())
                .flatMap(step -> step.reads().stream())
                .filter(read -> read.end() != null)
                .limit(MAX_CHECKED_READ_COUNT)
                .filter(range -> commit.steps().stream()
                        .flatMap(step -> step.writes().stream())
                        .anyMatch(write -> range.coversKey(write.key())))
                .forEach(range -> keys.add(range.key()));
        return keys;
    }

    /** Returns the writes of commit to rows whose value its client has seen. */
    private static List<Write> findExposedWrites(Message.Commit commit) {
        List<byte[]> exposedKeys = new ArrayList<>();
        List<Write> writes = new ArrayList<>();
        for (Step step : commit.steps()) {
            Invocation invocation = step.invocation();
            if (invocation != null && invocation.hasExposedRows() && !invocation.returnsEscrowColumn()) {
                for (Read read : step.reads()) {
                    if (read.kind() == Read.Kind.VALUE && exposedKeys.size() < MAX_CHECKED_READ_COUNT) {
                        exposedKeys.add(read.key());
                    }
                }
            }
            for (Write write : step.writes()) {
                if (exposedKeys.stream().anyMatch(key -> Arrays.equals(key, write.key()))) {
                    writes.add(write);
                }
            }
        }
        return writes;
    }

    private static @Nullable Read findChangedRead(Step step, StoreReader state, long snapshotSeqno) {
        for (Read read : step.reads()) {
            if (read.isPointRead() && !read.isUnchanged(state, snapshotSeqno, ReadMode.NON_BLOCKING)) {
                return read;
            }
        }
        return null;
    }

    /** The latest state, with the first pending write of each row that is not bound to abort itself. */
    private final class ExpectedState implements StoreReader {
        private final Snapshot latest;

        ExpectedState(Snapshot latest) {
            this.latest = latest;
        }

        @Override
        public @Nullable VersionedValue get(byte[] key, ReadMode mode) {
            VersionedValue row = latest.get(key, mode);
            for (PendingWrite pending : pendingWritesByKey.getOrDefault(ByteBuffer.wrap(key), List.of())) {
                if (row != null && row.seqno() <= pending.snapshotSeqno()) {
                    return pending.value() == null ? null : new VersionedValue(pending.value(), Long.MAX_VALUE);
                }
            }
            return row;
        }

        @Override
        public Cursor scan(byte[] from, byte @Nullable [] to, boolean reverse, ReadMode mode) {
            return latest.scan(from, to, reverse, mode);
        }
    }
}
