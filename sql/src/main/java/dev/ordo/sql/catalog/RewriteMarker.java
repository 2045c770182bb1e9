package dev.ordo.sql.catalog;

import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.codec.ByteWriter;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Marks where a rewrite starts among a transaction's writes, as the deletion of a key that never exists. The rewrite ends
 * with the deletion of the old storage.
 */
public record RewriteMarker(int oldStorageId, int newStorageId) {
    public byte[] encodeKey() {
        return new ByteWriter()
                .writeBytes(CatalogKeys.REWRITE_MARKER)
                .writeInt(oldStorageId)
                .writeInt(newStorageId)
                .toByteArray();
    }

    /** Returns null unless key is that of a marker. */
    public static @Nullable RewriteMarker decodeKey(byte[] key) {
        int prefixLength = CatalogKeys.REWRITE_MARKER.length;
        if (Arrays.mismatch(key, CatalogKeys.REWRITE_MARKER) != prefixLength) {
            return null;
        }
        ByteReader in = new ByteReader(key, prefixLength, key.length - prefixLength);
        return new RewriteMarker(in.readInt(), in.readInt());
    }
}
