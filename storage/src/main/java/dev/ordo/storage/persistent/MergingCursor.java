package dev.ordo.storage.persistent;

import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.BufferedCursor;
import dev.ordo.storage.Keys;
import dev.ordo.storage.RowBuffer;
import dev.ordo.storage.lsm.BaseCursor;
import dev.ordo.storage.lsm.LoadedRun;
import dev.ordo.storage.lsm.LogCursor;
import dev.ordo.storage.lsm.SortedRun;
import dev.ordo.storage.lsm.TreeCursor;
import dev.ordo.storage.overlay.Generation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Merges the generations and the base snapshot; for equal keys the newest layer wins. It reads no further ahead in
 * the base than the row that it returns requires, and it owns one reference to its layers.
 */
final class MergingCursor extends BufferedCursor {
    private static final Generation[] NO_GENERATIONS = {};

    /** A cursor, on its next entry, over the writes of the generation at {@code generationIndex} or over a layer of its bulk loads. */
    private record Source(SortedRun.EntryCursor entries, int generationIndex) {}

    private final Layers layers;
    private Generation[] generations;
    private final byte[] from;
    private final byte @Nullable [] to;
    private final boolean reverse;
    private final long seqno;
    private final BlockingMode mode;

    /** Newest first. */
    private List<Source> sources = List.of();

    private @Nullable BaseCursor base;

    /** The base cursor's row, or null after its last one in the range. */
    private @Nullable RowBuffer baseRow;

    /** Holds the rows that come from the generations. */
    private @Nullable RowBuffer overlayRow;

    /** Replaces the generations and the base cursor once the layers are spilled. */
    private @Nullable TreeCursor spilledCursor;

    private boolean hasRangeDeletions;
    private boolean baseConsumed;
    private boolean started;
    private boolean closed;
    private @Nullable RowBuffer row;

    MergingCursor(
            Layers layers,
            Generation[] generations,
            byte[] from,
            byte @Nullable [] to,
            boolean reverse,
            long seqno,
            BlockingMode mode) {
        this.layers = layers;
        this.generations = generations;
        this.from = from;
        this.to = to;
        this.reverse = reverse;
        this.seqno = seqno;
        this.mode = mode;
    }

    @Override
    public boolean next() {
        if (closed) {
            throw new AssertionError("next() on a closed cursor: seqno=" + seqno);
        }
        if (started && row == null) {
            return false;
        }
        row = layers.isSpilled() ? readSpilledRow() : readMergedRow();
        started = true;
        return row != null;
    }

    private @Nullable RowBuffer readSpilledRow() {
        TreeCursor cursor = spilledCursor;
        if (cursor == null) {
            cursor = layers.base.resumeScan(
                    layers.getSpilledRuns(seqno, mode), from, to, reverse, row == null ? null : row.getKey());
            spilledCursor = cursor;
            generations = NO_GENERATIONS;
            sources = List.of();
        }
        return cursor.next() ? cursor.getRowBuffer() : null;
    }

    private @Nullable RowBuffer readMergedRow() {
        if (!started) {
            start();
        }
        while (true) {
            if (baseConsumed) {
                baseConsumed = false;
                baseRow = Objects.requireNonNull(base).readNextRow();
            }
            int sourceIndex = findNextSource();
            if (sourceIndex >= 0) {
                int generationIndex = sources.get(sourceIndex).generationIndex();
                RowBuffer next = consumeKey(sourceIndex);
                if (next != null && !isHiddenAbove(generationIndex, next)) {
                    return next;
                }
            } else if (baseRow == null) {
                return null;
            } else {
                baseConsumed = true;
                if (!isHiddenAbove(generations.length, baseRow)) {
                    return baseRow;
                }
            }
        }
    }

    private void start() {
        if (!Keys.isBelow(from, to)) {
            return;
        }
        for (int index = 0; index < generations.length; index++) {
            Generation generation = generations[index];
            hasRangeDeletions |= !generation.getRangeDeletions().isEmpty();
            addSource(
                    LogCursor.open(generation.log, generation.versions.openCursor(from, to, reverse), seqno, seqno),
                    index);
            if (!generation.getIngestions().isEmpty()) {
                for (LoadedRun run : LoadedRun.listRuns(generation, seqno)) {
                    addSource(run.openCursor(from, to, reverse, mode), index);
                }
            }
        }
        base = new BaseCursor(layers.base, from, to, reverse, seqno, mode);
        baseConsumed = true;
    }

    private void addSource(SortedRun.@Nullable EntryCursor entries, int generationIndex) {
        if (entries != null && entries.next()) {
            sources = sources.isEmpty() ? new ArrayList<>(generations.length) : sources;
            sources.add(new Source(entries, generationIndex));
        }
    }

    /** Returns the index of the newest source with the next key, or -1 if none has it. */
    private int findNextSource() {
        byte[] nextKey = baseRow == null ? null : baseRow.getKeyBuffer();
        int nextLength = baseRow == null ? 0 : baseRow.getKeyLength();
        int sourceIndex = -1;
        for (int index = sources.size() - 1; index >= 0; index--) {
            SortedRun.EntryCursor source = sources.get(index).entries();
            int order = nextKey == null
                    ? 0
                    : Arrays.compareUnsigned(source.getKeyBuffer(), 0, source.getKeyLength(), nextKey, 0, nextLength);
            if (reverse ? order >= 0 : order <= 0) {
                nextKey = source.getKeyBuffer();
                nextLength = source.getKeyLength();
                sourceIndex = index;
            }
        }
        return sourceIndex;
    }

    /** Moves every layer past the key of the source at {@code sourceIndex}, and returns its row unless it is deleted. */
    private @Nullable RowBuffer consumeKey(int sourceIndex) {
        RowBuffer next = overlayRow == null ? new RowBuffer() : overlayRow;
        overlayRow = next;
        SortedRun.EntryCursor winner = sources.get(sourceIndex).entries();
        next.setKey(winner.getKeyBuffer(), winner.getKeyLength());
        boolean hasValue = winner.readValue(next);
        for (int index = sources.size() - 1; index >= sourceIndex; index--) {
            SortedRun.EntryCursor source = sources.get(index).entries();
            if (next.compareKey(source.getKeyBuffer(), source.getKeyLength()) == 0 && !source.next()) {
                sources.remove(index);
            }
        }
        baseConsumed = baseRow != null && next.compareKey(baseRow.getKeyBuffer(), baseRow.getKeyLength()) == 0;
        return hasValue ? next : null;
    }

    private boolean isHiddenAbove(int layerIndex, RowBuffer candidate) {
        for (int index = 0; hasRangeDeletions && index < layerIndex; index++) {
            if (generations[index].hidesOlderRow(candidate.getKey(), seqno)) {
                return true;
            }
        }
        return false;
    }

    @Override
    public RowBuffer getRowBuffer() {
        if (row == null) {
            throw new AssertionError("the cursor is not on a row: seqno=" + seqno);
        }
        return row;
    }

    @Override
    public void close() {
        if (closed) {
            return;
        }
        closed = true;
        generations = NO_GENERATIONS;
        sources = List.of();
        if (base != null) {
            base.close();
            base = null;
        }
        if (spilledCursor != null) {
            spilledCursor.close();
        }
        layers.release();
    }
}
