package dev.ordo.statemachine;

import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.codec.ByteWriter;
import dev.ordo.storage.Cursor;
import dev.ordo.storage.ReadMode;
import dev.ordo.storage.StoreWriter;
import dev.ordo.storage.VersionedValue;
import java.util.ArrayList;
import java.util.List;

/** The delivered chunks of large transactions that have not committed yet, by origin, group and index. */
final class ChunkTable {
    private ChunkTable() {}

    static void store(StoreWriter writer, int siteId, Message.Chunk chunk) {
        writer.put(getKey(siteId, chunk.groupId(), chunk.index()), chunk.step());
    }

    /** Removes and returns the encoded chunks of commit, or fewer than it needs if any has been lost. */
    static List<byte[]> take(StoreWriter writer, int siteId, Message.Commit commit) {
        List<byte[]> chunks = new ArrayList<>();
        for (int index = 0; index < commit.chunkCount(); index++) {
            byte[] key = getKey(siteId, commit.chunkGroupId(), index);
            VersionedValue row = writer.get(key, ReadMode.BLOCKING);
            if (row != null) {
                chunks.add(row.value());
                writer.delete(key);
            }
        }
        return chunks;
    }

    static Step decode(byte[] chunk) {
        return Step.decode(new ByteReader(chunk));
    }

    static void discardGroup(StoreWriter writer, int siteId, long groupId) {
        deleteRows(writer, getKey(siteId, groupId, 0), getKey(siteId, groupId, Integer.MAX_VALUE));
    }

    /** Deletes all chunks of a site that has restarted or left. */
    static void discardSite(StoreWriter writer, int siteId) {
        deleteRows(writer, beginKey(siteId).toByteArray(), beginKey(siteId + 1).toByteArray());
    }

    private static void deleteRows(StoreWriter writer, byte[] start, byte[] end) {
        List<byte[]> keys = new ArrayList<>();
        try (Cursor rows = writer.scan(start, end, false, ReadMode.BLOCKING)) {
            while (rows.next()) {
                keys.add(rows.getKey());
            }
        }
        keys.forEach(writer::delete);
    }

    private static ByteWriter beginKey(int siteId) {
        return SystemKeys.begin(SystemKeys.CHUNK).writeByte(siteId);
    }

    private static byte[] getKey(int siteId, long groupId, int index) {
        return beginKey(siteId).writeLong(groupId).writeInt(index).toByteArray();
    }
}
