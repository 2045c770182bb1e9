package dev.ordo.statemachine.message;

import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.codec.ByteWriter;
import java.util.HashSet;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * A commit's use of the catalog, as {@link dev.ordo.sql.catalog.CertificationKeys}. A commit without this section depends on the
 * tables of its reads and writes, and on all shared objects.
 *
 * @param invalidatedKeys what it invalidates besides the keys that follow from its changes of objects
 */
public record CatalogSection(Set<Long> readKeys, Set<Long> invalidatedKeys) {
    public static final int TAG = 27;

    public static @Nullable CatalogSection findIn(Message.Commit commit) {
        byte[] content = commit.sections().findSection(TAG);
        if (content == null) {
            return null;
        }
        ByteReader in = new ByteReader(content);
        return new CatalogSection(decodeKeys(in), decodeKeys(in));
    }

    public byte[] encode() {
        return encodeKeys(invalidatedKeys, encodeKeys(readKeys, new ByteWriter()))
                .toByteArray();
    }

    /** Writes the differences of the sorted keys to out, and returns out. */
    public static ByteWriter encodeKeys(Set<Long> keys, ByteWriter out) {
        out.writeVarInt(keys.size());
        long previousKey = 0;
        for (long key : new TreeSet<>(keys)) {
            out.writeSignedVarLong(key - previousKey);
            previousKey = key;
        }
        return out;
    }

    public static Set<Long> decodeKeys(ByteReader in) {
        Set<Long> keys = new HashSet<>();
        long key = 0;
        for (int remainingCount = in.readVarInt(); remainingCount > 0; remainingCount--) {
            key += in.readSignedVarLong();
            keys.add(key);
        }
        return keys;
    }
}
