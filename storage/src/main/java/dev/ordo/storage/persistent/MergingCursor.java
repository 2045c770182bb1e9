package dev.ordo.storage.persistent;

import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Cursor;
import dev.ordo.storage.Keys;
import dev.ordo.storage.VersionedValue;
import dev.ordo.storage.lsm.BaseCursor;
import dev.ordo.storage.lsm.TreeCursor;
import dev.ordo.storage.overlay.Generation;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Merges the generations and the base snapshot; for equal keys the newest layer wins. It reads no further ahead in
 * RocksDB than the row that it returns requires, and it owns one reference to its layers.
 */
final class MergingCursor implements Cursor {
    private static final Generation[] NO_GENERATIONS = {};

    private final Layers layers;
    private Generation[] generations;
    private final byte[] from;
    private final byte @Nullable [] to;
    private final boolean reverse;
    private final long seqno;
    private final BlockingMode mode;

    /** Each generation's next node in the range that has a version at {@code seqno}. */
    private final Generation.@Nullable Node[] nodes;

    private @Nullable BaseCursor base;
    /** The base cursor's key, or null after its last row in the range. */
    private byte @Nullable [] baseKey;

    /** Replaces the generations and the base cursor once the layers are spilled. */
    private @Nullable TreeCursor spilledCursor;

    private boolean baseConsumed;
    private boolean started;
    private boolean closed;
    private byte[] key;
    /** Null while the current row is the base cursor's and has not been read. */
    private @Nullable VersionedValue row;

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
        this.nodes = new Generation.Node[generations.length];
        this.key = from;
    }

    @Override
    public boolean next() {
        if (closed) {
            throw new AssertionError("next() on a closed cursor: seqno=" + seqno);
        }
        if (layers.isSpilled()) {
            return advanceInSpilledLayers();
        }
        if (!started) {
            start();
        }
        while (true) {
            if (baseConsumed) {
                baseConsumed = false;
                baseKey = Objects.requireNonNull(base).readNextKey();
            }
            int source = findNextSource();
            if (source < 0) {
                return false;
            }
            if (consumeKey(source)) {
                return true;
            }
        }
    }

    private boolean advanceInSpilledLayers() {
        TreeCursor cursor = spilledCursor;
        if (cursor == null) {
            cursor =
                    layers.base.resumeScan(layers.getSpilledRuns(seqno, mode), from, to, reverse, started ? key : null);
            spilledCursor = cursor;
            generations = NO_GENERATIONS;
            Arrays.fill(nodes, null);
        }
        if (!cursor.next()) {
            return false;
        }
        key = cursor.getKey();
        row = cursor.getRow();
        return true;
    }

    private void start() {
        started = true;
        if (!Keys.isBelow(from, to)) {
            return;
        }
        for (int index = 0; index < generations.length; index++) {
            Generation generation = generations[index];
            nodes[index] = skipToVisible(index, reverse ? generation.findLower(to) : generation.findCeiling(from));
        }
        base = new BaseCursor(layers.base, from, to, reverse, seqno, mode);
        baseKey = base.readNextKey();
    }

    /** Returns the newest layer with the next key: a generation's index, their count for the base, or -1 for none. */
    private int findNextSource() {
        byte[] nextKey = baseKey;
        int source = nextKey == null ? -1 : generations.length;
        for (int index = nodes.length - 1; index >= 0; index--) {
            Generation.Node node = nodes[index];
            if (node != null && (nextKey == null || !precedes(nextKey, node.key))) {
                nextKey = node.key;
                source = index;
            }
        }
        return source;
    }

    /** Moves every layer past the key of {@code source}, and returns whether that key has a row. */
    private boolean consumeKey(int source) {
        if (source == generations.length) {
            key = Objects.requireNonNull(baseKey);
            row = null;
            baseConsumed = true;
            return !isHiddenAbove(source);
        }
        Generation.Node winner = Objects.requireNonNull(nodes[source]);
        key = winner.key;
        row = Objects.requireNonNull(winner.findVersion(seqno)).row();
        for (int index = source; index < nodes.length; index++) {
            Generation.Node node = nodes[index];
            if (node != null && Arrays.equals(node.key, key)) {
                nodes[index] = skipToVisible(index, getFollowing(index, node));
            }
        }
        baseConsumed = Arrays.equals(baseKey, key);
        return row != null && !isHiddenAbove(source);
    }

    private boolean isHiddenAbove(int source) {
        for (int index = 0; index < source; index++) {
            if (generations[index].hidesOlderRow(key, seqno)) {
                return true;
            }
        }
        return false;
    }

    private Generation.@Nullable Node skipToVisible(int index, Generation.@Nullable Node first) {
        for (Generation.Node node = first; node != null; node = getFollowing(index, node)) {
            if (reverse ? Keys.isBelow(node.key, from) : !Keys.isBelow(node.key, to)) {
                return null;
            }
            if (node.findVersion(seqno) != null) {
                return node;
            }
        }
        return null;
    }

    private Generation.@Nullable Node getFollowing(int index, Generation.Node node) {
        return reverse ? generations[index].findLower(node.key) : node.getNext();
    }

    private boolean precedes(byte[] first, byte[] second) {
        return reverse ? Keys.isBelow(second, first) : Keys.isBelow(first, second);
    }

    @Override
    public byte[] getKey() {
        return key;
    }

    @Override
    public byte[] getValue() {
        return getRow().value();
    }

    @Override
    public long getSeqno() {
        return getRow().seqno();
    }

    private VersionedValue getRow() {
        if (row == null) {
            if (base == null || baseKey == null) {
                throw new AssertionError("the cursor is not on a row: seqno=" + seqno);
            }
            row = base.getRow();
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
        Arrays.fill(nodes, null);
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
