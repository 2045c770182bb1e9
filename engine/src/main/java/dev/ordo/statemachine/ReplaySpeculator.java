package dev.ordo.statemachine;

import dev.ordo.storage.Cursor;
import dev.ordo.storage.ReadMode;
import dev.ordo.storage.Snapshot;
import dev.ordo.storage.StoreReader;
import dev.ordo.storage.VersionedValue;
import dev.ordo.storage.WouldBlockException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Replays one partition of a group of entries ahead of the apply thread. A transaction belongs to the partition of the
 * first contended row that it reads. The apply thread uses a result only if every value that it rests on is the current
 * one, so speculation affects only speed.
 */
final class ReplaySpeculator implements StoreReader, Runnable {
    /** A value that a replay read; null if the row was absent. */
    record Observation(byte[] key, byte @Nullable [] value) {}

    /** @param contextVersion identifies the statement dictionary and the cluster version before the replay */
    record Speculation(
            long contextVersion,
            @Nullable Read[] changedReads,
            List<Observation> observations,
            Replayer.Result result) {

        boolean isValid(long currentContextVersion, @Nullable Read[] currentChangedReads, StoreReader state) {
            if (contextVersion != currentContextVersion || !Arrays.equals(changedReads, currentChangedReads)) {
                return false;
            }
            for (Observation observation : observations) {
                VersionedValue row = state.get(observation.key(), ReadMode.BLOCKING);
                if (!Arrays.equals(row == null ? null : row.value(), observation.value())) {
                    return false;
                }
            }
            return true;
        }
    }

    private final List<DecodedEntry> entries;
    private final int partitionIndex;
    private final int partitionCount;
    private final Snapshot snapshot;
    private final long contextVersion;
    private final Prefetcher prefetcher;
    private final Replayer replayer;
    private final Map<ByteBuffer, VersionedValue> speculativeRows = new HashMap<>();
    private List<Observation> observations = new ArrayList<>();

    /** Takes over snapshot, which is the state before entries. */
    ReplaySpeculator(
            List<DecodedEntry> entries,
            int partitionIndex,
            int partitionCount,
            Snapshot snapshot,
            long contextVersion,
            Prefetcher prefetcher,
            Replayer replayer) {
        this.entries = entries;
        this.partitionIndex = partitionIndex;
        this.partitionCount = partitionCount;
        this.snapshot = snapshot;
        this.contextVersion = contextVersion;
        this.prefetcher = prefetcher;
        this.replayer = replayer;
    }

    @Override
    public void run() {
        try (snapshot) {
            for (DecodedEntry entry : entries) {
                for (int index = 0; index < entry.getMessages().size(); index++) {
                    if (entry.getMessages().get(index) instanceof Message.Commit commit && isInPartition(commit)) {
                        speculate(entry, index, commit);
                    }
                }
            }
        }
    }

    private boolean isInPartition(Message.Commit commit) {
        for (Step step : commit.steps()) {
            for (Read read : step.reads()) {
                if (prefetcher.hasConflicted(read.key())) {
                    return Math.floorMod(Prefetcher.computeHash(read.key()), partitionCount) == partitionIndex;
                }
            }
        }
        return false;
    }

    private void speculate(DecodedEntry entry, int index, Message.Commit commit) {
        try {
            @Nullable Read[] changedReads = new Read[commit.steps().size()];
            boolean hasChangedRead = false;
            for (int stepIndex = 0; stepIndex < changedReads.length; stepIndex++) {
                changedReads[stepIndex] = findChangedRead(commit.steps().get(stepIndex), commit.snapshotSeqno());
                hasChangedRead |= changedReads[stepIndex] != null;
            }
            if (!hasChangedRead) {
                commit.steps().forEach(step -> recordWrites(step.writes(), entry.getSeqno()));
                return;
            }
            observations = new ArrayList<>();
            Replayer.Result result = replayer.replay(commit, changedReads, this, ReadMode.NON_BLOCKING);
            entry.setSpeculation(
                    index, new Speculation(contextVersion, changedReads, List.copyOf(observations), result));
            recordWrites(result.writes(), entry.getSeqno());
        } catch (WouldBlockException _) {
            // The apply thread replays it.
        }
    }

    private @Nullable Read findChangedRead(Step step, long snapshotSeqno) {
        for (Read read : step.reads()) {
            if (read.isPointRead()
                    && prefetcher.hasConflicted(read.key())
                    && !read.isUnchanged(this, snapshotSeqno, ReadMode.NON_BLOCKING)) {
                return read;
            }
        }
        return null;
    }

    private void recordWrites(List<Write> writes, long seqno) {
        for (Write write : writes) {
            byte[] value = write.value();
            if (value != null && prefetcher.hasConflicted(write.key())) {
                speculativeRows.put(ByteBuffer.wrap(write.key()), new VersionedValue(value, seqno));
            }
        }
    }

    @Override
    public @Nullable VersionedValue get(byte[] key, ReadMode mode) {
        VersionedValue row = speculativeRows.get(ByteBuffer.wrap(key));
        row = row != null ? row : snapshot.get(key, mode);
        observations.add(new Observation(key, row == null ? null : row.value()));
        return row;
    }

    /** Validating a range would cost as much as reading it, so such a replay is left to the apply thread. */
    @Override
    public Cursor scan(byte[] from, byte @Nullable [] to, boolean reverse, ReadMode mode) {
        throw WouldBlockException.INSTANCE;
    }
}
