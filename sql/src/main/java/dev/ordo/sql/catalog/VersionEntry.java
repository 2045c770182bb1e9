package dev.ordo.sql.catalog;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The value of the catalog's version key.
 *
 * @param parent an earlier version that differs from this one only in the objects {@code changedOids},
 *     so that a site that has it need not read the others; null if there is no such shortcut
 */
record VersionEntry(CatalogVersion version, @Nullable CatalogVersion parent, List<Integer> changedOids) {
    private static final byte FORMAT_VERSION = 1;

    byte[] encode() {
        int parentBytes = parent == null ? 0 : CatalogVersion.BYTES + Integer.BYTES * changedOids.size();
        ByteBuffer buffer =
                ByteBuffer.allocate(1 + CatalogVersion.BYTES + parentBytes).put(FORMAT_VERSION);
        version.write(buffer);
        if (parent != null) {
            parent.write(buffer);
            changedOids.forEach(buffer::putInt);
        }
        return buffer.array();
    }

    static VersionEntry decode(byte[] value) {
        ByteBuffer buffer = ByteBuffer.wrap(value);
        byte formatVersion = buffer.get();
        if (formatVersion != FORMAT_VERSION) {
            throw new IllegalStateException("unknown catalog format: formatVersion=%d, supportedVersion=%d"
                    .formatted(formatVersion, FORMAT_VERSION));
        }
        CatalogVersion version = CatalogVersion.read(buffer);
        CatalogVersion parent = buffer.hasRemaining() ? CatalogVersion.read(buffer) : null;
        List<Integer> changedOids = new ArrayList<>();
        while (buffer.hasRemaining()) {
            changedOids.add(buffer.getInt());
        }
        return new VersionEntry(version, parent, changedOids);
    }
}
