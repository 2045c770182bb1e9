package dev.ordo.statemachine;

import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.codec.ByteWriter;
import dev.ordo.storage.Cursor;
import dev.ordo.storage.ReadMode;
import dev.ordo.storage.StoreWriter;
import dev.ordo.storage.VersionedValue;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** The delivered chunks of large transactions that have not committed yet, by origin, group and index. */
final class ChunkTable {
    private ChunkTable() {}

    static void store(StoreWriter writer, int siteId, Message.Chunk chunk) {
        writer.put(getKey(siteId, chunk.groupId(), chunk.index()), chunk.step());
    }

    /** Returns how many of the chunks of commit are stored. */
    static int countChunks(StoreWriter writer, int siteId, Message.Commit commit) {
        return listKeys(
                        writer,
                        getKey(siteId, commit.chunkGroupId(), 0),
                        getKey(siteId, commit.chunkGroupId(), commit.chunkCount()))
                .size();
    }

    /** Reads one chunk. A transaction may be too large for the heap to hold both all chunks and their writes. */
    static Step readChunk(StoreWriter writer, int siteId, Message.Commit commit, int index) {
        VersionedValue row = writer.get(getKey(siteId, commit.chunkGroupId(), index), ReadMode.BLOCKING);
        return Step.decode(new ByteReader(Objects.requireNonNull(row).value()));
    }

    static void discardGroup(StoreWriter writer, int siteId, long groupId) {
        deleteRows(writer, getKey(siteId, groupId, 0), getKey(siteId, groupId, Integer.MAX_VALUE));
    }

    /** Deletes all chunks of a site that has restarted or left. */
    static void discardSite(StoreWriter writer, int siteId) {
        deleteRows(writer, beginKey(siteId).toByteArray(), beginKey(siteId + 1).toByteArray());
    }

    private static void deleteRows(StoreWriter writer, byte[] start, byte[] end) {
        listKeys(writer, start, end).forEach(writer::delete);
    }

    private static List<byte[]> listKeys(StoreWriter writer, byte[] start, byte[] end) {
        List<byte[]> keys = new ArrayList<>();
        try (Cursor rows = writer.scan(start, end, false, ReadMode.BLOCKING)) {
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
