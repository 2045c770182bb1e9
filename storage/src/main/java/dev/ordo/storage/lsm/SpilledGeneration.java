package dev.ordo.storage.lsm;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.ordo.storage.RowWrite;
import dev.ordo.storage.overlay.Generation;
import dev.ordo.storage.table.Visibility;
import dev.ordo.storage.versionmap.EntryLog;
import dev.ordo.storage.versionmap.NativeEntryLog;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A generation without range deletions that only old snapshots need, moved from the heap to a mapped file. The file is
 * unlinked as it is opened. One thread creates and closes it, and any thread reads it.
 */
@SuppressWarnings("restricted") // The launcher enables native access.
public final class SpilledGeneration implements AutoCloseable {
    /** A generation can exceed the 2 GiB of a byte buffer. */
    private static final int MAX_WRITE_BYTES = 1 << 20;

    public final long sizeBytes;
    private final Arena arena = Arena.ofConfined();

    private final EntryLog log;
    /** The node of each key, in key order. */
    private final int[] nodes;

    public SpilledGeneration(Generation generation, Path directory) throws IOException {
        nodes = new int[generation.getKeyCount()];
        try (Arena buffer = Arena.ofConfined();
                FileChannel file = FileChannel.open(directory.resolve("spill"), CREATE, READ, WRITE, DELETE_ON_CLOSE)) {
            MemorySegment memory = buffer.allocate(generation.getSizeBytes() + 2 * Long.BYTES, Long.BYTES);
            sizeBytes = appendVersions(generation, new NativeEntryLog(memory));
            for (long offset = 0; offset < sizeBytes; ) {
                offset += file.write(memory.asSlice(offset, Math.min(MAX_WRITE_BYTES, sizeBytes - offset))
                        .asByteBuffer());
            }
            MemorySegment mapping = file.map(FileChannel.MapMode.READ_ONLY, 0, sizeBytes, arena);
            log = new NativeEntryLog(MemorySegment.ofAddress(mapping.address()).reinterpret(sizeBytes));
        }
    }

    /** Returns the size of {@code target}. */
    private long appendVersions(Generation generation, NativeEntryLog target) {
        EntryLog source = generation.log;
        IntSupplier sourceNodes = generation.versions.openCursor(new byte[0], null, false);
        Deque<RowWrite> writes = new ArrayDeque<>();
        for (int index = 0; index < nodes.length; index++) {
            for (int entry = source.findNewest(sourceNodes.getAsInt());
                    entry != EntryLog.NO_ENTRY;
                    entry = source.findOlder(entry)) {
                writes.push(source.readWrite(entry));
            }
            RowWrite oldest = writes.pop();
            nodes[index] = target.appendEntry(oldest.key(), oldest.seqno(), oldest.value(), EntryLog.NO_ENTRY);
            for (RowWrite write; (write = writes.poll()) != null; ) {
                target.appendVersion(nodes[index], write.key(), write.seqno(), write.value());
            }
        }
        return target.getSizeBytes();
    }

    /** Supplies the nodes from {@code key} on or, in reverse, those below it, where null is above all keys. */
    private IntSupplier iterateNodes(byte @Nullable [] key, boolean reverse) {
        int low = 0;
        for (int high = nodes.length; low < high; ) {
            int middle = (low + high) >>> 1;
            if (key == null || log.compareKey(nodes[middle], key) < 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        int ceilingIndex = low;
        return new IntSupplier() {
            private int position = ceilingIndex;

            @Override
            public int getAsInt() {
                int index = reverse ? --position : position++;
                return index < 0 || index >= nodes.length ? EntryLog.NO_ENTRY : nodes[index];
            }
        };
    }

    /** Returns the rows at {@code seqno}, as if they were the last entries of a reader's base snapshot. */
    public SortedRun getView(long seqno) {
        return new View(this, seqno);
    }

    @Override
    public void close() {
        arena.close();
    }

    private record View(SpilledGeneration spilled, long seqno) implements SortedRun {
        @Override
        public @Nullable Entry findEntry(Lookup lookup) {
            EntryLog log = spilled.log;
            int node = spilled.iterateNodes(lookup.key(), false).getAsInt();
            int entry = node == EntryLog.NO_ENTRY || log.compareKey(node, lookup.key()) != 0
                    ? EntryLog.NO_ENTRY
                    : log.findVersion(node, seqno);
            return entry == EntryLog.NO_ENTRY
                    ? null
                    : new Entry(Visibility.toSequenceNumber(lookup.visibility().seqno()), log.readRow(entry));
        }

        @Override
        public @Nullable EntryCursor openCursor(TreeCursor.Scan scan, Visibility visibility) {
            return LogCursor.open(
                    spilled.log,
                    spilled.iterateNodes(scan.reverse() ? scan.to() : scan.from(), scan.reverse()),
                    seqno,
                    visibility.seqno());
        }
    }
}
