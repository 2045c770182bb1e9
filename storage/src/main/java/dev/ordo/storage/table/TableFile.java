package dev.ordo.storage.table;

import dev.ordo.storage.BlockReads;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Keys;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;
import org.rocksdb.LiveFileMetaData;

/** An open table file: its bounds, index, filter and range tombstones. Thread-safe. */
public final class TableFile implements AutoCloseable {
    /** From this many gets of absent keys, a filter repays its memory. */
    private static final int MIN_ABSENT_KEY_COUNT = 8;

    public static final Comparator<TableFile> KEY_ORDER =
            Comparator.comparing(file -> file.smallestKey, Arrays::compareUnsigned);

    /** About the heap of one block's {@link BlockKeyMap}. */
    public static final int KEY_MAP_BYTES = BlockKeyMap.BIT_COUNT / Byte.SIZE + 56;

    public final Path path;
    public final byte[] smallestKey;
    /** Inclusive, unless it is the end of a range tombstone. */
    public final byte[] largestKey;
    /** The entries of an ingested file store 0, and have this sequence number. */
    public final long minSequenceNumber;

    public final long maxSequenceNumber;

    public final List<RangeTombstones.Tombstone> tombstones = new ArrayList<>();

    private final BlockFile file;
    private final BlockCache cache;
    private final long firstBlockId;
    private final TableIndex index;
    private final BlockFile.@Nullable Handle filterHandle;
    private volatile @Nullable TableFilter filter;

    /** By block, once a scan has loaded it in vain. Races only lose a map. */
    private volatile @Nullable AtomicReferenceArray<long @Nullable []> keyMaps;
    /** Races only delay the filter. */
    private int absentKeyCount;

    public TableFile(LiveFileMetaData metadata, BlockCache cache) {
        this(
                Path.of(metadata.path(), metadata.fileName()),
                metadata.size(),
                metadata.smallestKey(),
                metadata.largestKey(),
                metadata.smallestSeqno(),
                metadata.largestSeqno(),
                cache);
    }

    public TableFile(
            Path path,
            long sizeBytes,
            byte[] smallestKey,
            byte[] largestKey,
            long minSequenceNumber,
            long maxSequenceNumber,
            BlockCache cache) {
        this.path = path;
        this.smallestKey = smallestKey;
        this.largestKey = largestKey;
        this.minSequenceNumber = minSequenceNumber;
        this.maxSequenceNumber = maxSequenceNumber;
        this.cache = cache;
        this.file = new BlockFile(path);
        Map<String, SegmentReader> blocks;
        try {
            blocks = readMetadata(file.readFooter(sizeBytes));
            this.index = readIndex(blocks);
        } catch (RuntimeException e) {
            file.close();
            throw e;
        }
        this.firstBlockId = cache.reserveBlockIds(index.getBlockCount());
        this.filterHandle = findHandle(blocks, "fullfilter.rocksdb.BuiltinBloomFilter");
        try {
            BlockFile.Handle dictionaryHandle = findHandle(blocks, "rocksdb.compression_dict");
            if (dictionaryHandle != null) {
                file.loadDictionary(dictionaryHandle);
            }
            BlockFile.Handle tombstonesHandle = findHandle(blocks, "rocksdb.range_del");
            if (tombstonesHandle != null) {
                loadTombstones(tombstonesHandle);
            }
        } catch (RuntimeException e) {
            close();
            throw e;
        }
    }

    private Map<String, SegmentReader> readMetadata(BlockFile.Handle handle) {
        BlockCursor cursor = file.readBlock(handle, BlockingMode.BLOCKING, new BlockCursor()::load);
        Map<String, SegmentReader> values = new HashMap<>();
        for (boolean hasEntry = cursor.seekToFirst(); hasEntry; hasEntry = cursor.moveToNext()) {
            values.put(cursor.readName(), new SegmentReader(MemorySegment.ofArray(cursor.readValue()), 0));
        }
        return values;
    }

    private static BlockFile.@Nullable Handle findHandle(Map<String, SegmentReader> blocks, String name) {
        SegmentReader value = blocks.get(name);
        return value == null ? null : value.readHandle();
    }

    private static SegmentReader getValue(Map<String, SegmentReader> values, String name) {
        return Objects.requireNonNull(values.get(name), name);
    }

    private TableIndex readIndex(Map<String, SegmentReader> blocks) {
        Map<String, SegmentReader> properties =
                readMetadata(getValue(blocks, "rocksdb.properties").readHandle());
        int tagBytes =
                getValue(properties, "rocksdb.index.key.is.user.key").readVarLong() == 0 ? BlockCursor.TAG_BYTES : 0;
        return file.readBlock(
                getValue(blocks, "rocksdb.index").readHandle(),
                BlockingMode.BLOCKING,
                content -> new TableIndex(content, tagBytes));
    }

    /** A tombstone applies only within the file's bounds: beyond them, compaction may have renumbered newer rows to 0. */
    private void loadTombstones(BlockFile.Handle handle) {
        BlockCursor cursor = new BlockCursor();
        byte[] endKey = largestKey;
        if (getBlockCount() > 0) {
            loadBlock(getBlockCount() - 1, cursor, BlockingMode.BLOCKING, false);
            if (cursor.seekToLast() && Arrays.equals(cursor.readKey(), largestKey)) {
                endKey = Keys.getSuccessor(largestKey);
            }
        }
        file.readBlock(handle, BlockingMode.BLOCKING, cursor::load);
        for (boolean hasEntry = cursor.seekToFirst(); hasEntry; hasEntry = cursor.moveToNext()) {
            byte[] from = cursor.readKey();
            byte[] to = cursor.readValue();
            tombstones.add(new RangeTombstones.Tombstone(
                    Keys.isBelow(from, smallestKey) ? smallestKey : from,
                    Keys.isBelow(to, endKey) ? to : endKey,
                    Math.max(minSequenceNumber, cursor.readSequenceNumber())));
        }
    }

    public boolean overlaps(TableFile other) {
        return !Keys.isBelow(largestKey, other.smallestKey) && !Keys.isBelow(other.largestKey, smallestKey);
    }

    public int getBlockCount() {
        return index.getBlockCount();
    }

    /** Returns the index of the first block that may have a key at or above {@code key}, or the block count. */
    public int findBlock(byte[] key) {
        return index.findBlock(key);
    }

    public void loadBlock(int blockIndex, BlockCursor cursor, BlockingMode mode, boolean fillsCache) {
        long blockId = firstBlockId + blockIndex;
        if (!cache.tryLoad(blockId, cursor)) {
            file.readBlock(index.readHandle(blockIndex), mode, content -> {
                BlockReads.recordRead(content.byteSize());
                if (fillsCache) {
                    cache.offerBlock(blockId, content);
                }
                return cursor.load(content);
            });
        }
    }

    /** Starts to read the blocks from {@code firstIndex} to {@code lastIndex}, inclusive, that exist. */
    public void startReadahead(int firstIndex, int lastIndex) {
        long offset = index.readHandle(Math.max(0, firstIndex)).offset();
        BlockFile.Handle last = index.readHandle(Math.min(getBlockCount() - 1, lastIndex));
        file.startReadahead(offset, last.offset() + last.sizeBytes() - offset);
    }

    public boolean mayContain(long filterHash) {
        TableFilter loaded = filter;
        return loaded == null || loaded.mayContain(filterHash);
    }

    /** False proves that the file has no entry in {@code [from, to)}, and ends above that range. */
    public boolean mayContain(byte[] from, byte[] to) {
        var maps = keyMaps;
        int blockIndex = maps == null ? 0 : findBlock(from);
        long[] map = maps == null || blockIndex == maps.length() ? null : maps.getAcquire(blockIndex);
        return map == null || !BlockKeyMap.provesEmpty(map, from, to);
    }

    /** Records that a scan found nothing in the block at {@code blockIndex}, which {@code cursor} holds. It moves the cursor. */
    public void recordEmptyRange(int blockIndex, BlockCursor cursor) {
        var maps = keyMaps;
        if (maps == null) {
            keyMaps = maps = new AtomicReferenceArray<>(getBlockCount());
        }
        if (maps.getAcquire(blockIndex) == null) {
            maps.setRelease(blockIndex, BlockKeyMap.createMap(cursor));
        }
    }

    /** Loads the filter's line for {@code filterHash}. The caller uses the result, so that the load is not removed. */
    public int prefetchFilter(long filterHash) {
        TableFilter loaded = filter;
        return loaded == null ? 0 : loaded.prefetchLine(filterHash);
    }

    public void recordAbsentKey() {
        if (absentKeyCount < MIN_ABSENT_KEY_COUNT) {
            absentKeyCount++;
        }
    }

    public boolean needsFilter() {
        return absentKeyCount >= MIN_ABSENT_KEY_COUNT && filter == null && filterHandle != null;
    }

    /** Called by one thread at a time. */
    public void loadFilter() {
        if (filter == null && filterHandle != null) {
            filter = file.readBlock(filterHandle, BlockingMode.BLOCKING, TableFilter::new);
        }
    }

    /** Returns false if the index has changed in memory. It drops the key maps, which have no checksum. */
    public boolean verifyIndex() {
        keyMaps = null;
        return index.isIntact();
    }

    public long getMemoryBytes() {
        TableFilter loaded = filter;
        return index.getSizeBytes() + (loaded == null ? 0 : loaded.getSizeBytes());
    }

    /** No reader may use the file any longer. */
    @Override
    public void close() {
        TableFilter loaded = filter;
        if (loaded != null) {
            loaded.close();
        }
        index.close();
        file.close();
    }
}
