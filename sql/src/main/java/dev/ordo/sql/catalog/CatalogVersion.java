package dev.ordo.sql.catalog;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import java.nio.ByteBuffer;

/**
 * The digest is chained over all changes, so equal versions denote equal catalogs, uncommitted ones too.
 *
 * @param hasVersion5Semantics see {@link Catalog#hasVersion5Semantics}
 */
public record CatalogVersion(HashCode digest, int nextOid, int nextStorageId, boolean hasVersion5Semantics) {
    private static final int DIGEST_BYTES = 32;
    private static final int FIRST_USER_OID = 16_384;

    static final int BYTES = DIGEST_BYTES + 2 * Integer.BYTES;
    static final CatalogVersion INITIAL =
            new CatalogVersion(HashCode.fromBytes(new byte[DIGEST_BYTES]), FIRST_USER_OID, 1, false);

    /** Returns the version after {@code value} was stored under {@code key}; an empty value is a deletion. */
    CatalogVersion withChange(byte[] key, byte[] value) {
        HashCode newDigest = Hashing.sha256()
                .newHasher()
                .putBytes(digest.asBytes())
                .putBytes(key)
                .putBytes(value)
                .hash();
        return new CatalogVersion(newDigest, nextOid, nextStorageId, hasVersion5Semantics);
    }

    CatalogVersion withNextIds(int newNextOid, int newNextStorageId) {
        return new CatalogVersion(digest, newNextOid, newNextStorageId, hasVersion5Semantics);
    }

    void write(ByteBuffer buffer) {
        buffer.put(digest.asBytes()).putInt(nextOid).putInt(nextStorageId);
    }

    static CatalogVersion read(ByteBuffer buffer, boolean hasVersion5Semantics) {
        byte[] digest = new byte[DIGEST_BYTES];
        buffer.get(digest);
        return new CatalogVersion(HashCode.fromBytes(digest), buffer.getInt(), buffer.getInt(), hasVersion5Semantics);
    }
}
