package dev.ordo.sql.executor.sort;

import dev.ordo.sql.SpillSpace;
import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.codec.ByteWriter;
import dev.ordo.sql.executor.Frame;
import dev.ordo.sql.executor.MemoryAccount;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** Sorted runs of rows in one temporary file, and their stable merge. Its frame closes it if its operator does not. */
public final class SortedRuns {
    private static final int BLOCK_BYTES = 64 << 10;

    private record Block(long position, int length) {}

    private final Frame frame;
    private final RowOrder order;
    private final SpillSpace.SpillFile file;
    private final List<List<Block>> runs = new ArrayList<>();
    private long fileLength;

    /** Requires {@link MemoryAccount#shouldSpill}. */
    public SortedRuns(Frame frame, RowOrder order) {
        this.frame = frame;
        this.order = order;
        this.file = frame.execution.createSpillFile();
        frame.getOpenFiles().add(file);
    }

    /** Sorts rows, and writes them as the next run. */
    public void writeRun(List<@Nullable Object[]> rows) {
        order.sortRows(rows);
        List<Block> blocks = new ArrayList<>();
        ByteWriter out = new ByteWriter(2 * BLOCK_BYTES);
        for (int i = 0; i < rows.size(); i++) {
            SpillCodec.encodeValues(out, rows.get(i));
            if (out.size() >= BLOCK_BYTES || i == rows.size() - 1) {
                frame.execution.chargeWork(out.size());
                file.append(out.array(), out.size());
                blocks.add(new Block(fileLength, out.size()));
                fileLength += out.size();
                out.truncate(0);
            }
        }
        runs.add(blocks);
    }

    /** Returns the rows of all runs in order, equal ones in the order of their runs. The buffers are charged to memory. */
    public Iterator<@Nullable Object[]> mergeRuns(MemoryAccount memory) {
        PriorityQueue<RunReader> readers = new PriorityQueue<>();
        for (int index = 0; index < runs.size(); index++) {
            RunReader reader = new RunReader(index, memory);
            if (reader.advance()) {
                readers.add(reader);
            }
        }
        return new Iterator<>() {
            @Override
            public boolean hasNext() {
                return !readers.isEmpty();
            }

            @Override
            public @Nullable Object[] next() {
                RunReader reader = readers.remove();
                @Nullable Object[] row = reader.row;
                if (reader.advance()) {
                    readers.add(reader);
                }
                return row;
            }
        };
    }

    /** Deletes the file, unless that has been done. */
    public void close() {
        if (frame.getOpenFiles().remove(file)) {
            file.close();
        }
    }

    private final class RunReader implements Comparable<RunReader> {
        private final int runIndex;
        private final Iterator<Block> blocks;
        private final MemoryAccount memory;
        private ByteReader in = new ByteReader(new byte[0]);
        private @Nullable Object[] row = {};

        RunReader(int runIndex, MemoryAccount memory) {
            this.runIndex = runIndex;
            this.blocks = runs.get(runIndex).iterator();
            this.memory = memory;
        }

        boolean advance() {
            if (in.remaining() == 0) {
                if (!blocks.hasNext()) {
                    return false;
                }
                Block block = blocks.next();
                // The decoded row may be as large as its block.
                memory.growArrays(2, in.array().length, block.length);
                frame.execution.chargeWork(block.length);
                in = new ByteReader(file.read(block.position, block.length));
            }
            row = SpillCodec.decodeValues(in);
            return true;
        }

        @Override
        public int compareTo(RunReader other) {
            int comparison = order.compare(row, other.row);
            return comparison != 0 ? comparison : Integer.compare(runIndex, other.runIndex);
        }
    }
}
