package dev.ordo.sql.executor.sort;

import dev.ordo.sql.SpillSpace;
import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.codec.ByteWriter;
import dev.ordo.sql.executor.Frame;
import dev.ordo.sql.executor.MemoryAccount;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An append-only list of rows. Once those in memory are too large, later ones go to a temporary file. */
public final class SpillableRows extends AbstractList<@Nullable Object[]> {
    /** The rows of a block of the file, if they are mostly read in order. */
    public static final int SEQUENTIAL_BLOCK_SIZE = 32;

    private static final int CACHED_BLOCK_COUNT = 4;
    private static final int WRITE_BUFFER_BYTES = 64 << 10;

    private record Block(int index, List<@Nullable Object[]> rows) {}

    private final Frame frame;
    private final MemoryAccount memory;
    private final int blockSize;
    private final List<@Nullable Object[]> heldRows = new ArrayList<>();
    private @Nullable Overflow overflow;

    /** @param memory is charged for the rows, decides when they spill, and is released by {@link #close} */
    public SpillableRows(Frame frame, MemoryAccount memory, int blockSize) {
        this.frame = frame;
        this.memory = memory;
        this.blockSize = blockSize;
    }

    public SpillableRows(Frame frame) {
        this(frame, new MemoryAccount(frame.execution), SEQUENTIAL_BLOCK_SIZE);
    }

    @Override
    public boolean add(@Nullable Object[] row) {
        if (overflow == null && !memory.shouldSpill()) {
            return heldRows.add(memory.addRow(row));
        }
        overflow = overflow != null ? overflow : new Overflow();
        overflow.appendRow(row);
        return true;
    }

    @Override
    public @Nullable Object[] get(int index) {
        return overflow == null || index < heldRows.size()
                ? heldRows.get(index)
                : overflow.readRow(index - heldRows.size());
    }

    @Override
    public int size() {
        return heldRows.size() + (overflow == null ? 0 : overflow.rowCount);
    }

    public void close() {
        memory.release();
        if (overflow != null && frame.getOpenFiles().remove(overflow.file)) {
            overflow.file.close();
        }
    }

    private final class Overflow {
        private final SpillSpace.SpillFile file = frame.execution.createSpillFile();
        private final ByteWriter buffer = new ByteWriter();
        private final @Nullable Block[] cache = new Block[CACHED_BLOCK_COUNT];

        /** The position of each block, followed by the end of the last. */
        private long[] positions = new long[2];

        private long fileLength;
        private int rowCount;
        private int maxBlockBytes;

        Overflow() {
            frame.getOpenFiles().add(file);
        }

        void appendRow(@Nullable Object[] row) {
            int blockIndex = rowCount++ / blockSize;
            if (blockIndex + 1 == positions.length) {
                memory.addBytes((long) Long.BYTES * positions.length);
                positions = Arrays.copyOf(positions, 2 * positions.length);
            }
            SpillCodec.encodeValues(buffer, row.clone());
            positions[blockIndex + 1] = fileLength + buffer.size();
            if (buffer.size() >= WRITE_BUFFER_BYTES) {
                flushBuffer();
            }
        }

        private void flushBuffer() {
            file.append(buffer.array(), buffer.size());
            fileLength += buffer.size();
            buffer.truncate(0);
        }

        @Nullable
        Object[] readRow(int index) {
            int blockIndex = index / blockSize;
            Block block = cache[blockIndex % CACHED_BLOCK_COUNT];
            if (block == null || block.index != blockIndex || index % blockSize >= block.rows.size()) {
                block = readBlock(blockIndex);
                cache[blockIndex % CACHED_BLOCK_COUNT] = block;
            }
            return block.rows.get(index % blockSize);
        }

        private Block readBlock(int index) {
            if (positions[index + 1] > fileLength) {
                flushBuffer();
            }
            int length = Math.toIntExact(positions[index + 1] - positions[index]);
            if (length > maxBlockBytes) {
                memory.growArrays(CACHED_BLOCK_COUNT + 1L, maxBlockBytes, length);
                maxBlockBytes = length;
            }
            List<@Nullable Object[]> rows = new ArrayList<>(blockSize);
            for (ByteReader in = new ByteReader(file.read(positions[index], length)); in.hasRemaining(); ) {
                rows.add(SpillCodec.decodeValues(in));
            }
            return new Block(index, rows);
        }
    }
}
