package dev.ordo.statemachine;

import com.google.common.primitives.Longs;
import dev.ordo.storage.ReadMode;
import dev.ordo.storage.StoreReader;
import dev.ordo.storage.StoreWriter;
import dev.ordo.storage.VersionedValue;

/** The heap size that each site has last declared. */
public final class HeapSizeTable {
    private HeapSizeTable() {}

    static void putHeapBytes(StoreWriter writer, int siteId, long heapBytes) {
        writer.put(getKey(siteId), Longs.toByteArray(heapBytes));
    }

    /** Returns {@link Long#MAX_VALUE} if the site has declared none. */
    public static long getHeapBytes(StoreReader state, int siteId) {
        VersionedValue row = state.get(getKey(siteId), ReadMode.BLOCKING);
        return row == null ? Long.MAX_VALUE : Longs.fromByteArray(row.value());
    }

    private static byte[] getKey(int siteId) {
        return SystemKeys.begin(SystemKeys.HEAP_SIZE).writeByte(siteId).toByteArray();
    }
}
