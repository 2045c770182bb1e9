package dev.ordo.storage;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * A generation without range deletions that only old snapshots need, moved from the heap to a mapped file. The file is
 * unlinked as it is opened. One thread creates and closes it, and any thread reads it.
 */
@SuppressWarnings("restricted") // The launcher enables native access.
final class SpilledGeneration implements AutoCloseable {
    /** A generation can exceed the 2 GiB of a byte buffer. */
    private static final int MAX_WRITE_BYTES = 1 << 20;

    final long sizeBytes;
    private final Arena arena = Arena.ofConfined();
    private final Memtable versions;

    SpilledGeneration(Generation generation, Path directory) throws IOException {
        try (Memtable original = new Memtable(generation.getSizeBytes());
                FileChannel file = FileChannel.open(directory.resolve("spill"), CREATE, READ, WRITE, DELETE_ON_CLOSE)) {
            original.addAllVersions(generation);
            for (MemorySegment part : original.getContent()) {
                for (long offset = 0; offset < part.byteSize(); ) {
                    long length = Math.min(MAX_WRITE_BYTES, part.byteSize() - offset);
                    offset += file.write(part.asSlice(offset, length).asByteBuffer());
                }
            }
            sizeBytes = file.position();
            MemorySegment mapping = file.map(FileChannel.MapMode.READ_ONLY, 0, sizeBytes, arena);
            versions = new Memtable(
                    original, MemorySegment.ofAddress(mapping.address()).reinterpret(sizeBytes));
        }
    }

    /** Returns the rows at {@code seqno}, as if they were the last entries of a reader's RocksDB snapshot. */
    SortedRun getView(long seqno) {
        return new View(versions, seqno);
    }

    @Override
    public void close() {
        arena.close();
    }

    private record View(Memtable versions, long seqno) implements SortedRun {
        @Override
        public @Nullable Entry findEntry(byte[] key, long filterHash, long sequenceNumber, ReadMode mode) {
            Entry entry = versions.findEntry(key, filterHash, seqno, mode);
            return entry == null ? null : new Entry(sequenceNumber, entry.row());
        }

        @Override
        public EntryCursor openCursor(TreeCursor.Scan scan) {
            EntryCursor cursor = versions.openCursor(
                    new TreeCursor.Scan(scan.from(), scan.to(), scan.reverse(), seqno, scan.mode(), false));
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
