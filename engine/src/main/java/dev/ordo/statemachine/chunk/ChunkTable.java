package dev.ordo.statemachine.chunk;

import dev.ordo.changestream.capture.CapturedTables;
import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.codec.ByteWriter;
import dev.ordo.statemachine.certification.Write;
import dev.ordo.statemachine.cluster.HeapSizeTable;
import dev.ordo.statemachine.keyspace.SystemKeys;
import dev.ordo.statemachine.message.DecodedEntry;
import dev.ordo.statemachine.message.Message;
import dev.ordo.statemachine.message.Step;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Cursor;
import dev.ordo.storage.HeapPadding;
import dev.ordo.storage.StoreWriter;
import dev.ordo.storage.VersionedValue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The delivered chunks of large transactions that have not committed yet, by origin, group and index. */
public final class ChunkTable {
    private static final long MAX_STAGED_HEAP_BYTES = Runtime.getRuntime().maxMemory() / 4;

    private static final long MIN_TYPICAL_CHUNK_BYTES = 16 << 10;

    /** A group without a new chunk for this long has probably lost its origin. */
    private static final long GROUP_IDLE_MILLIS = 15_000;

    /** The writes of the chunks of one group. */
    private record GroupSize(long byteCount, long paddingBytes, long writeCount, long lastChunkMillis) {
        static GroupSize ofChunk(byte[] step, boolean isCaptured, long nowMillis) {
            int writeCount = Step.countChunkWrites(step);
            long copyCount = isCaptured ? 2 : 1;
            return new GroupSize(
                    writeCount == 0 ? 0 : step.length * copyCount,
                    HeapPadding.estimateBytes(step.length) * copyCount,
                    writeCount,
                    nowMillis);
        }

        GroupSize addSize(GroupSize later) {
            return new GroupSize(
                    byteCount + later.byteCount,
                    paddingBytes + later.paddingBytes,
                    writeCount + later.writeCount,
                    later.lastChunkMillis);
        }

        /** The origin has limited the captured size to a third of the heap. */
        long estimateHeapBytes() {
            long overheadBytes = writeCount * HeapSizeTable.KEY_OVERHEAD_BYTES;
            return Math.min(byteCount + overheadBytes, Runtime.getRuntime().maxMemory() / 3)
                    + writeCount * HeapSizeTable.PEAK_KEY_OVERHEAD_BYTES
                    + paddingBytes;
        }
    }

    private final StoreWriter writer;

    /** Copies of stored chunks, by the key of their first. They affect only speed, and differ between sites. */
    private final NavigableMap<byte[], StagedChunks> stagedGroups = new TreeMap<>(Arrays::compareUnsigned);

    /** By the same key, how many chunks from the first on this run has stored. Counting them in the store reads them all. */
    private final NavigableMap<byte[], Integer> storedCounts = new TreeMap<>(Arrays::compareUnsigned);

    /** By the same key. */
    private final NavigableMap<byte[], GroupSize> groupSizes = new TreeMap<>(Arrays::compareUnsigned);

    public ChunkTable(StoreWriter writer) {
        this.writer = writer;
    }

    public void store(int siteId, Message.Chunk chunk, @Nullable CapturedTables tables, long nowMillis) {
        writer.put(getKey(siteId, chunk.groupId(), chunk.index()), chunk.step());
        byte[] firstKey = getKey(siteId, chunk.groupId(), 0);
        if (chunk.index() == storedCounts.getOrDefault(firstKey, 0)) {
            storedCounts.put(firstKey, chunk.index() + 1);
            groupSizes.merge(firstKey, GroupSize.ofChunk(chunk.step(), tables != null, nowMillis), GroupSize::addSize);
        }
        StagedChunks staged = stagedGroups.computeIfAbsent(firstKey, _ -> new StagedChunks(writer, tables));
        if (chunk.index() == staged.steps.size() && countStagedBytes() < MAX_STAGED_HEAP_BYTES) {
            staged.addChunk(chunk);
            // Of two groups that share a row, one then commits by single writes, which the other sees.
            for (StagedChunks other : stagedGroups.values()) {
                if (!other.equals(staged)
                        && other.capture != null
                        && other.capture.sharesRow(staged.steps.getLast().writes())) {
                    staged.capture = null;
                }
            }
        } else {
            stagedGroups.remove(firstKey);
        }
    }

    private long countStagedBytes() {
        return stagedGroups.values().stream()
                .mapToLong(StagedChunks::getHeapBytes)
                .sum();
    }

    public void discardStaged() {
        stagedGroups.clear();
    }

    /** Returns the heap of the staged chunks, and of the commits of entry that are not staged. */
    public long estimateHeapBytes(DecodedEntry entry) {
        long byteCount = countStagedBytes();
        for (Message message : entry.getMessages()) {
            if (message instanceof Message.Commit commit
                    && commit.chunkCount() > 0
                    && findStaged(entry.getOriginId(), commit) == null) {
                GroupSize size = groupSizes.get(getKey(entry.getOriginId(), commit.chunkGroupId(), 0));
                // Without a size, an earlier run has stored the first chunks.
                byteCount += size != null ? size.estimateHeapBytes() : 2 * estimateBytes(entry.getOriginId(), commit);
            }
        }
        return byteCount;
    }

    /** Returns the heap of the largest group, or that of the staged chunks if it is more. */
    public long estimatePendingBytes() {
        return groupSizes.isEmpty()
                ? 0
                : groupSizes.values().stream()
                        .mapToLong(GroupSize::estimateHeapBytes)
                        .reduce(countStagedBytes(), Math::max);
    }

    /** Keeps no heap for the groups that have stopped growing. Their chunks stay stored. */
    public void releaseIdleGroups(long nowMillis) {
        groupSizes.values().removeIf(size -> nowMillis - size.lastChunkMillis() >= GROUP_IDLE_MILLIS);
        stagedGroups.keySet().retainAll(groupSizes.keySet());
    }

    /** Must get the writes of each commit that is not staged. */
    public void recordWrites(List<Write> writes) {
        if (!stagedGroups.isEmpty()) {
            stagedGroups.values().forEach(staged -> staged.recordOtherWrites(writes));
        }
    }

    /** Returns the chunks of commit, if exactly those are staged. */
    public @Nullable StagedChunks findStaged(int siteId, Message.Commit commit) {
        StagedChunks staged = stagedGroups.get(getKey(siteId, commit.chunkGroupId(), 0));
        return staged != null && staged.steps.size() == commit.chunkCount() ? staged : null;
    }

    /** Returns how many of the chunks of commit are stored. */
    public int countChunks(int siteId, Message.Commit commit) {
        return storedCounts.getOrDefault(getKey(siteId, commit.chunkGroupId(), 0), 0) >= commit.chunkCount()
                ? commit.chunkCount()
                : listKeys(
                                getKey(siteId, commit.chunkGroupId(), 0),
                                getKey(siteId, commit.chunkGroupId(), commit.chunkCount()))
                        .size();
    }

    /** Estimates the size of the chunks of commit from the middle one. Their size depends on the origin's release. */
    public long estimateBytes(int siteId, Message.Commit commit) {
        VersionedValue row = commit.chunkCount() == 0
                ? null
                : writer.get(
                        getKey(siteId, commit.chunkGroupId(), (commit.chunkCount() - 1) / 2), BlockingMode.BLOCKING);
        return commit.chunkCount() * Math.max(MIN_TYPICAL_CHUNK_BYTES, row == null ? 0 : row.value().length);
    }

    boolean hasChunk(int siteId, Message.Commit commit, int index) {
        return writer.get(getKey(siteId, commit.chunkGroupId(), index), BlockingMode.BLOCKING) != null;
    }

    /** Reads one chunk. A transaction may be too large for the heap to hold both all chunks and their writes. */
    public Step readChunk(int siteId, Message.Commit commit, int index) {
        StagedChunks staged = findStaged(siteId, commit);
        if (staged != null) {
            return staged.steps.get(index);
        }
        VersionedValue row = writer.get(getKey(siteId, commit.chunkGroupId(), index), BlockingMode.BLOCKING);
        return Step.decode(new ByteReader(Objects.requireNonNull(row).value()));
    }

    public void discardGroup(int siteId, long groupId) {
        stagedGroups.remove(getKey(siteId, groupId, 0));
        groupSizes.remove(getKey(siteId, groupId, 0));
        int storedCount = Objects.requireNonNullElse(storedCounts.remove(getKey(siteId, groupId, 0)), 0);
        for (int index = 0; index < storedCount; index++) {
            writer.delete(getKey(siteId, groupId, index));
        }
        deleteRows(getKey(siteId, groupId, storedCount), getKey(siteId, groupId, Integer.MAX_VALUE));
    }

    /** Deletes all chunks of a site that has restarted or left. */
    public void discardSite(int siteId) {
        byte[] start = beginKey(siteId).toByteArray();
        stagedGroups.keySet().removeIf(key -> Arrays.mismatch(key, start) == start.length);
        groupSizes.keySet().removeIf(key -> Arrays.mismatch(key, start) == start.length);
        storedCounts.keySet().removeIf(key -> Arrays.mismatch(key, start) == start.length);
        deleteRows(start, beginKey(siteId + 1).toByteArray());
    }

    private void deleteRows(byte[] start, byte[] end) {
        listKeys(start, end).forEach(writer::delete);
    }

    private List<byte[]> listKeys(byte[] start, byte[] end) {
        List<byte[]> keys = new ArrayList<>();
        try (Cursor rows = writer.scan(start, end, false, BlockingMode.BLOCKING)) {
            while (rows.next()) {
                keys.add(rows.getKey());
            }
        }
        return keys;
    }

    private static ByteWriter beginKey(int siteId) {
        return SystemKeys.begin(SystemKeys.CHUNK).writeByte(siteId);
    }

    private static byte[] getKey(int siteId, long groupId, int index) {
        return beginKey(siteId).writeLong(groupId).writeInt(index).toByteArray();
    }
}
