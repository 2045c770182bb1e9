package dev.ordo.storage.versionmap;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * An ordered index whose writer only appends slots to a chunk. Another thread sorts the full chunks, and merges them into a
 * few runs. A reader searches each run, and examines every slot that is not yet sorted.
 */
public final class RunIndex extends OrderedIndex {
    private static final int CHUNK_LENGTH = 512 * SLOT_LENGTH;
    private static final int INSERTION_SORT_LENGTH = 8 * SLOT_LENGTH;

    private static final class Chunk {
        final long[] slots = new long[CHUNK_LENGTH];
        final AtomicInteger endOffset = new AtomicInteger();

        /** Set once this chunk is full. */
        volatile @Nullable Chunk next;
    }

    /** The runs, from the largest, and the first of the chunks that they lack. */
    private record State(List<long[]> runs, @Nullable Chunk firstChunk) {}

    /** The slots {@code [startOffset, endOffset)} of a run, which a cursor has yet to return. */
    private static final class Slice {
        final long[] slots;
        final @Nullable Slice next;
        int startOffset;
        int endOffset;

        Slice(long[] slots, int startOffset, int endOffset, @Nullable Slice next) {
            this.slots = slots;
            this.startOffset = startOffset;
            this.endOffset = endOffset;
            this.next = next;
        }
    }

    private final Executor sortExecutor;
    private final AtomicBoolean isSortPending = new AtomicBoolean();
    private Chunk lastChunk = new Chunk();
    private volatile State state = new State(List.of(), lastChunk);

    public RunIndex(EntryLog log, Executor sortExecutor) {
        super(log);
        this.sortExecutor = sortExecutor;
    }

    @Override
    void addNodes(WriteGroup group) {
        int offset = lastChunk.endOffset.getPlain();
        for (int index = 0; index < group.count; index++) {
            if (group.newNodes[index] == EntryLog.NO_ENTRY) {
                continue;
            }
            writeSlot(lastChunk.slots, offset, group.keys[index], group.newNodes[index]);
            offset += SLOT_LENGTH;
            if (offset == CHUNK_LENGTH) {
                startChunk();
                offset = 0;
            }
        }
        lastChunk.endOffset.setRelease(offset);
    }

    private void startChunk() {
        Chunk chunk = new Chunk();
        lastChunk.endOffset.setRelease(CHUNK_LENGTH);
        lastChunk.next = chunk;
        lastChunk = chunk;
        if (!isSortPending.getAndSet(true)) {
            sortExecutor.execute(() -> {
                isSortPending.set(false);
                sortChunks(false);
            });
        }
    }

    /** Merges all slots into one run. No further node is added. */
    public void complete() {
        sortChunks(true);
    }

    private synchronized void sortChunks(boolean isComplete) {
        for (Chunk chunk; (chunk = state.firstChunk()) != null && (isComplete || chunk.next != null); ) {
            List<long[]> runs = new ArrayList<>(state.runs());
            Chunk next = chunk.next;
            long[] run = sortSlots(Arrays.copyOf(chunk.slots, chunk.endOffset.getAcquire()));
            while (!runs.isEmpty() && (next == null || runs.getLast().length <= run.length)) {
                long[] older = runs.removeLast();
                long[] merged = new long[older.length + run.length];
                mergeSlots(older, 0, older.length, run, 0, run.length, merged, 0);
                run = merged;
            }
            runs.add(run);
            state = new State(runs, next);
        }
    }

    /** A merge sort. Returns {@code slots} or another array. */
    private long[] sortSlots(long[] slots) {
        int length = slots.length;
        for (int offset = 0; offset < length; offset += INSERTION_SORT_LENGTH) {
            sortFewSlots(slots, offset, Math.min(length, offset + INSERTION_SORT_LENGTH));
        }
        long[] source = slots;
        long[] target = length > INSERTION_SORT_LENGTH ? new long[length] : NO_SLOTS;
        for (int width = INSERTION_SORT_LENGTH; width < length; width *= 2) {
            for (int offset = 0; offset < length; offset += 2 * width) {
                int middle = Math.min(length, offset + width);
                mergeSlots(source, offset, middle, source, middle, Math.min(length, middle + width), target, offset);
            }
            long[] merged = target;
            target = source;
            source = merged;
        }
        return source;
    }

    private void mergeSlots(
            long[] left,
            int leftStart,
            int leftEnd,
            long[] right,
            int rightStart,
            int rightEnd,
            long[] target,
            int targetStart) {
        int leftOffset = leftStart;
        int rightOffset = rightStart;
        int offset = targetStart;
        for (; leftOffset < leftEnd && rightOffset < rightEnd; offset += SLOT_LENGTH) {
            if (isSlotBelow(left, leftOffset, right[rightOffset], right[rightOffset + 1], right[rightOffset + 2])) {
                copySlot(left, leftOffset, target, offset);
                leftOffset += SLOT_LENGTH;
            } else {
                copySlot(right, rightOffset, target, offset);
                rightOffset += SLOT_LENGTH;
            }
        }
        System.arraycopy(left, leftOffset, target, offset, leftEnd - leftOffset);
        System.arraycopy(right, rightOffset, target, offset, rightEnd - rightOffset);
    }

    @Override
    IntSupplier openCursor(byte[] from, byte @Nullable [] to, boolean reverse) {
        State current = state;
        long[] unsorted = selectSlots(current.firstChunk(), from, to);
        Slice slices = unsorted.length == 0 ? null : new Slice(sortSlots(unsorted), 0, unsorted.length, null);
        for (int index = 0; index < current.runs().size(); index++) {
            long[] run = current.runs().get(index);
            int startOffset = countSlotsBelow(run, from, false) * SLOT_LENGTH;
            if (startOffset < run.length
                    && findSlotInRange(run, startOffset, startOffset + 1, from, to) == startOffset) {
                slices = new Slice(
                        run,
                        startOffset,
                        to == null ? run.length : countSlotsBelow(run, to, false) * SLOT_LENGTH,
                        slices);
            }
        }
        Slice firstSlice = slices;
        return firstSlice == null ? () -> EntryLog.NO_ENTRY : () -> removeNextNode(firstSlice, reverse);
    }

    private long[] selectSlots(@Nullable Chunk firstChunk, byte[] from, byte @Nullable [] to) {
        long[] selected = NO_SLOTS;
        int length = 0;
        for (Chunk chunk = firstChunk; chunk != null; chunk = chunk.next) {
            int endOffset = chunk.endOffset.getAcquire();
            for (int offset = 0;
                    (offset = findSlotInRange(chunk.slots, offset, endOffset, from, to)) < endOffset;
                    offset += SLOT_LENGTH) {
                if (length == selected.length) {
                    selected = Arrays.copyOf(selected, 2 * length + SLOT_LENGTH);
                }
                copySlot(chunk.slots, offset, selected, length);
                length += SLOT_LENGTH;
            }
        }
        return length == selected.length ? selected : Arrays.copyOf(selected, length);
    }

    private int removeNextNode(Slice firstSlice, boolean reverse) {
        Slice best = null;
        int bestOffset = 0;
        for (Slice slice = firstSlice; slice != null; slice = slice.next) {
            int offset = reverse ? slice.endOffset - SLOT_LENGTH : slice.startOffset;
            long[] slots = slice.slots;
            if (slice.startOffset < slice.endOffset
                    && (best == null
                            || isSlotBelow(best.slots, bestOffset, slots[offset], slots[offset + 1], slots[offset + 2])
                                    == reverse)) {
                best = slice;
                bestOffset = offset;
            }
        }
        if (best == null) {
            return EntryLog.NO_ENTRY;
        } else if (reverse) {
            best.endOffset -= SLOT_LENGTH;
        } else {
            best.startOffset += SLOT_LENGTH;
        }
        return getNode(best.slots, bestOffset);
    }
}
