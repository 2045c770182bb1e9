package dev.ordo.bulk;

import com.google.common.collect.Lists;
import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.codec.ByteWriter;
import dev.ordo.storage.BulkLoad;
import dev.ordo.storage.Keys;
import dev.ordo.storage.StorageException;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** An external merge sort, in which several threads write runs, and then merge disjoint key ranges. Thread-safe. */
public final class EntrySorter implements AutoCloseable {
    /** A sorter with no more than this creates no file. */
    private static final int MAX_RESIDENT_BYTES = 1 << 20;

    /** Larger bursts of unsynced writes would delay the fsyncs of the log. */
    private static final int SYNC_INTERVAL_BYTES = 2 << 20;

    private static final long MIN_PARTITION_BYTES = 2 << 20;
    private static final long MAX_PARTITION_BYTES = 48 << 20;

    /** A part of a run. It is in the file at position, unless it has its content. An entry of blockBytes or more is a block by itself. */
    private record Block(byte[] firstKey, long position, int byteCount, byte @Nullable [] content) {}

    private record Run(List<Block> blocks, byte[] lastKey) {}

    private final BulkLoad load;
    private final int bufferBytes;
    private final int blockBytes;
    private final List<Run> runs = new CopyOnWriteArrayList<>();
    private final AtomicLong byteCount = new AtomicLong();
    private @Nullable FileChannel file;

    /** Sorts in the work directory of load. Each input holds up to bufferBytes. */
    public EntrySorter(BulkLoad load, int bufferBytes) {
        this.load = load;
        this.bufferBytes = bufferBytes;
        this.blockBytes = bufferBytes / 512;
    }

    /** The entries that one thread adds. */
    public final class Input {
        private final SortBuffer buffer = new SortBuffer();
        private final ByteWriter block = new ByteWriter();
        private final List<Block> blocks = new ArrayList<>();
        private byte[] firstKey = {};
        private byte[] lastKey = {};

        public void addEntry(BuildEntry entry) {
            buffer.addEntry(entry);
            if (buffer.isFull(bufferBytes)) {
                flushRun();
            }
        }

        /** Call it after the last entry. */
        public void flushRun() {
            buffer.drainSorted(this::appendSorted);
            endBlock();
            if (!blocks.isEmpty()) {
                runs.add(new Run(List.copyOf(blocks), lastKey));
            }
            blocks.clear();
        }

        private void appendSorted(BuildEntry entry) {
            byte[] key = entry.key();
            if (entry.value().length >= blockBytes) {
                endBlock();
            }
            int sharedCount = block.size() == 0 ? 0 : Math.max(0, Arrays.mismatch(lastKey, key));
            firstKey = block.size() == 0 ? key : firstKey;
            lastKey = key;
            block.writeVarInt(key.length)
                    .writeVarInt(sharedCount)
                    .writeBytes(key, sharedCount, key.length - sharedCount);
            block.writeSizedBytes(entry.value()).writeVarLong(entry.seqno());
            if (block.size() >= blockBytes) {
                endBlock();
            }
        }

        private void endBlock() {
            if (block.size() > 0) {
                blocks.add(storeBlock(firstKey, block));
                block.truncate(0);
            }
        }
    }

    private Block storeBlock(byte[] firstKey, ByteWriter content) {
        long position = byteCount.getAndAdd(content.size());
        if (position < MAX_RESIDENT_BYTES) {
            return new Block(firstKey, position, content.size(), content.toByteArray());
        }
        try {
            for (ByteBuffer bytes = ByteBuffer.wrap(content.array(), 0, content.size()); bytes.hasRemaining(); ) {
                getFile().write(bytes, position + bytes.position());
            }
            if (position / SYNC_INTERVAL_BYTES != (position + content.size()) / SYNC_INTERVAL_BYTES) {
                getFile().force(false);
            }
            return new Block(firstKey, position, content.size(), null);
        } catch (IOException e) {
            throw createFailure(e);
        }
    }

    private byte[] readBlock(Block block) {
        if (block.content != null) {
            return block.content;
        }
        byte[] content = new byte[block.byteCount];
        try {
            for (ByteBuffer bytes = ByteBuffer.wrap(content); bytes.hasRemaining(); ) {
                if (getFile().read(bytes, block.position + bytes.position()) < 0) {
                    throw new EOFException("position=" + block.position);
                }
            }
            return content;
        } catch (IOException e) {
            throw createFailure(e);
        }
    }

    private synchronized FileChannel getFile() throws IOException {
        if (file == null) {
            file = FileChannel.open(
                    Files.createTempFile(load.getWorkDirectory(), "sort", null),
                    StandardOpenOption.READ,
                    StandardOpenOption.WRITE,
                    StandardOpenOption.DELETE_ON_CLOSE);
        }
        return file;
    }

    private StorageException createFailure(IOException cause) {
        return new StorageException(
                "cannot sort in directory=%s: %s".formatted(load.getWorkDirectory(), cause.getMessage()), cause);
    }

    /** Returns ranges that cover all keys, and that each have a share of the entries: about partCount if that suits their size. */
    public List<KeyRange> listPartitions(int partCount) {
        long partBytes = Math.clamp(byteCount.get() / partCount, MIN_PARTITION_BYTES, MAX_PARTITION_BYTES);
        List<KeyRange> parts = new ArrayList<>();
        byte[] start = KeyRange.ALL.start();
        long pendingBytes = 0;
        for (Block block : runs.stream()
                .flatMap(run -> run.blocks.stream())
                .sorted(Comparator.comparing(Block::firstKey, Arrays::compareUnsigned))
                .toList()) {
            if (pendingBytes >= partBytes) {
                parts.add(new KeyRange(start, block.firstKey));
                start = block.firstKey;
                pendingBytes = 0;
            }
            pendingBytes += block.byteCount;
        }
        parts.add(new KeyRange(start, KeyRange.ALL.end()));
        return parts;
    }

    /** Passes the entries in range to output, in key order. */
    public void mergeRange(KeyRange range, Consumer<BuildEntry> output) {
        PriorityQueue<RunReader> readers =
                new PriorityQueue<>((left, right) -> Arrays.compareUnsigned(left.key, right.key));
        for (Run run : runs) {
            if (Keys.isBelow(run.blocks.getFirst().firstKey, range.end())
                    && !Keys.isBelow(run.lastKey, range.start())) {
                readers.add(new RunReader(run, range.start()));
            }
        }
        for (RunReader reader; (reader = readers.poll()) != null && Keys.isBelow(reader.key, range.end()); ) {
            output.accept(reader.readEntry());
            if (reader.readKey()) {
                readers.add(reader);
            }
        }
    }

    /** Holds a block only between two of its entries, so the memory of a merge does not depend on the size of the largest entries. */
    private final class RunReader {
        private final Iterator<Block> blocks;
        private ByteReader in = new ByteReader(new byte[0]);
        private byte[] key = {};

        /** Null, or the block that starts with key and has not been read yet. */
        private @Nullable Block unreadBlock;

        /** Reads the first key from start on, which run must have. */
        RunReader(Run run, byte[] start) {
            int index = -1
                    - Collections.binarySearch(
                            Lists.transform(run.blocks, Block::firstKey),
                            start,
                            (firstKey, bound) -> Keys.isBelow(firstKey, bound) ? -1 : 1);
            blocks = run.blocks.listIterator(Math.max(0, index - 1));
            while (readKey() && Keys.isBelow(key, start)) {
                readEntry();
            }
        }

        boolean readKey() {
            if (in.hasRemaining()) {
                decodeKey();
                return true;
            }
            in = new ByteReader(new byte[0]);
            if (!blocks.hasNext()) {
                return false;
            }
            unreadBlock = blocks.next();
            key = unreadBlock.firstKey;
            return true;
        }

        private void decodeKey() {
            key = Arrays.copyOf(key, in.readVarInt());
            int sharedCount = in.readVarInt();
            System.arraycopy(in.array(), in.skip(key.length - sharedCount), key, sharedCount, key.length - sharedCount);
        }

        /** Reads the rest of the entry whose key was read last. */
        BuildEntry readEntry() {
            if (unreadBlock != null) {
                in = new ByteReader(readBlock(unreadBlock));
                unreadBlock = null;
                decodeKey();
            }
            return new BuildEntry(key, in.readSizedBytes(), in.readVarLong());
        }
    }

    @Override
    public synchronized void close() {
        try {
            if (file != null) {
                file.close();
            }
        } catch (IOException e) {
            throw createFailure(e);
        }
    }
}
