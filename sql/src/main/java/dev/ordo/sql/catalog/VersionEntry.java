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
    private static final byte FORMAT_VERSION = 2;

    /** Has the same layout, and marks a catalog with {@link Catalog#hasVersion5Semantics}. */
    private static final byte FIRST_FORMAT_VERSION = 1;

    byte[] encode() {
        int parentBytes = parent == null ? 0 : CatalogVersion.BYTES + Integer.BYTES * changedOids.size();
        ByteBuffer buffer = ByteBuffer.allocate(1 + CatalogVersion.BYTES + parentBytes)
                .put(version.hasVersion5Semantics() ? FIRST_FORMAT_VERSION : FORMAT_VERSION);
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
        boolean hasVersion5Semantics = formatVersion == FIRST_FORMAT_VERSION;
        if (formatVersion != FORMAT_VERSION && !hasVersion5Semantics) {
            throw new IllegalStateException("unknown catalog format: formatVersion=%d, supportedVersion=%d"
                    .formatted(formatVersion, FORMAT_VERSION));
        }
        CatalogVersion version = CatalogVersion.read(buffer, hasVersion5Semantics);
        CatalogVersion parent = buffer.hasRemaining() ? CatalogVersion.read(buffer, hasVersion5Semantics) : null;
        List<Integer> changedOids = new ArrayList<>();
        while (buffer.hasRemaining()) {
            changedOids.add(buffer.getInt());
        }
        return new VersionEntry(version, parent, changedOids);
    }
}
