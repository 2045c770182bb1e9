package dev.ordo.storage.lsm;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.VersionedValue;
import dev.ordo.storage.overlay.Generation;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A generation without range deletions that only old snapshots need, moved from the heap to a mapped file. The file is
 * unlinked as it is opened. One thread creates and closes it, and any thread reads it.
 */
@SuppressWarnings("restricted")
public // The launcher enables native access.
final class SpilledGeneration implements AutoCloseable {
    /** A generation can exceed the 2 GiB of a byte buffer. */
    private static final int MAX_WRITE_BYTES = 1 << 20;

    public final long sizeBytes;
    private final Arena arena = Arena.ofConfined();
    /** Its sequence numbers are seqnos. */
    private final EntryLog log;
    /** The newest entry of each key, in key order. */
    private final int[] newestEntries;

    public SpilledGeneration(Generation generation, Path directory) throws IOException {
        newestEntries = new int[generation.getNodeCount()];
        try (Arena buffer = Arena.ofConfined();
                FileChannel file = FileChannel.open(directory.resolve("spill"), CREATE, READ, WRITE, DELETE_ON_CLOSE)) {
            MemorySegment memory = buffer.allocate(generation.getSizeBytes() + 2 * Long.BYTES, Long.BYTES);
            sizeBytes = appendVersions(generation, new EntryLog(memory));
            for (long offset = 0; offset < sizeBytes; ) {
                offset += file.write(memory.asSlice(offset, Math.min(MAX_WRITE_BYTES, sizeBytes - offset))
                        .asByteBuffer());
            }
            MemorySegment mapping = file.map(FileChannel.MapMode.READ_ONLY, 0, sizeBytes, arena);
            log = new EntryLog(MemorySegment.ofAddress(mapping.address()).reinterpret(sizeBytes));
        }
    }

    /** Returns the size of {@code target}. Only a key's newest entry holds the key. */
    private long appendVersions(Generation generation, EntryLog target) {
        int count = 0;
        for (Generation.Node node : generation.getSealedNodes()) {
            Generation.Version version = node.getNewest();
            int entry = target.appendEntry(node.key, version.seqno(), version.row());
            newestEntries[count++] = entry;
            while ((version = version.older()) != null) {
                int olderEntry = target.appendEntry(new byte[0], version.seqno(), version.row());
                target.linkOlderEntry(entry, olderEntry);
                entry = olderEntry;
            }
        }
        return target.getSizeBytes();
    }

    /** As {@link MemtableIndex#iterateEntries}. */
    private IntSupplier iterateEntries(byte @Nullable [] key, boolean reverse) {
        int low = 0;
        for (int high = newestEntries.length; low < high; ) {
            int middle = (low + high) >>> 1;
            if (key == null || log.compareKey(newestEntries[middle], key) < 0) {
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
                return index < 0 || index >= newestEntries.length ? EntryLog.NO_ENTRY : newestEntries[index];
            }
        };
    }

    /** Returns the rows at {@code seqno}, as if they were the last entries of a reader's RocksDB snapshot. */
    public SortedRun getView(long seqno) {
        return new View(this, seqno);
    }

    @Override
    public void close() {
        arena.close();
    }

    private record View(SpilledGeneration spilled, long seqno) implements SortedRun {
        @Override
        public @Nullable Entry findEntry(byte[] key, long filterHash, long sequenceNumber, BlockingMode mode) {
            Entry entry =
                    spilled.log.readVersion(spilled.iterateEntries(key, false).getAsInt(), key, seqno);
            return entry == null ? null : new Entry(sequenceNumber, entry.row());
        }

        @Override
        public EntryCursor openCursor(TreeCursor.Scan scan) {
            EntryCursor cursor = spilled.log.openCursor(
                    spilled.iterateEntries(scan.reverse() ? scan.to() : scan.from(), scan.reverse()), seqno);
            return new EntryCursor() {
                @Override
                public byte @Nullable [] readNextKey() {
                    return cursor.readNextKey();
                }

                @Override
                public long readSequenceNumber() {
                    return cursor.readSequenceNumber() <= seqno ? scan.sequenceNumber() : Long.MAX_VALUE;
                }

                @Override
                public @Nullable VersionedValue readRow() {
                    return cursor.readRow();
                }
            };
        }
    }
}
