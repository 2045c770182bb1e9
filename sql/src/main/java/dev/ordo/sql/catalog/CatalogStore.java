package dev.ordo.sql.catalog;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.ordo.sql.KeyValueCursor;
import dev.ordo.sql.KeyValueTransaction;
import dev.ordo.sql.type.SqlType;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Loads the catalog that a transaction sees, and caches it by version. Thread-safe. */
public final class CatalogStore {
    private static final int CACHED_VERSION_COUNT = 16;
    private static final int CACHED_OBJECT_BYTES = 16 << 20;

    private record LoadedCatalog(byte[] version, Catalog catalog) {}

    /** An object's types embed enum labels, so its decoded form also depends on the enums. */
    private record EncodedObject(ByteBuffer value, HashCode enumDigest) {}

    private final List<SystemRelation> systemRelations;
    private final Cache<ByteBuffer, LoadedCatalog> catalogs = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumSize(CACHED_VERSION_COUNT)
            .build();
    private final Cache<EncodedObject, CatalogObject> objects = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(CACHED_OBJECT_BYTES)
            .weigher((EncodedObject key, CatalogObject object) -> key.value().remaining())
            .build();
    private volatile @Nullable LoadedCatalog mostRecent;

    /** Creates a store whose catalogs also contain {@code systemRelations}. */
    public CatalogStore(List<SystemRelation> systemRelations) {
        this.systemRelations = List.copyOf(systemRelations);
    }

    /** Writes the catalog of a new cluster, with one administrator. The writes depend on the arguments alone. */
    public static void bootstrap(KeyValueTransaction transaction, String userName, String passwordVerifier) {
        CatalogEditor editor = new CatalogEditor(transaction, new Catalog(CatalogVersion.INITIAL, List.of()));
        List<Grant> publicUsage = List.of(new Grant(Role.PUBLIC_OID, Privilege.USAGE));
        editor.put(new Role(Role.BOOTSTRAP_OID, userName, true, true, true, passwordVerifier, List.of()));
        editor.put(new Schema(Schema.PG_CATALOG_OID, "pg_catalog", Role.BOOTSTRAP_OID, publicUsage));
        editor.put(new Schema(Schema.PUBLIC_OID, "public", Role.BOOTSTRAP_OID, publicUsage));
        editor.put(new Schema(Schema.INFORMATION_SCHEMA_OID, "information_schema", Role.BOOTSTRAP_OID, publicUsage));
    }

    /** Returns the catalog of {@code transaction}, whose read set gains the version key and nothing else. */
    public Catalog load(KeyValueTransaction transaction) {
        byte[] version = transaction.get(CatalogKeys.VERSION);
        if (version == null) {
            throw new IllegalStateException("the keyspace has no catalog");
        }
        LoadedCatalog loaded = mostRecent;
        if (loaded == null || !Arrays.equals(loaded.version(), version)) {
            loaded = catalogs.getIfPresent(ByteBuffer.wrap(version));
            if (loaded == null) {
                loaded = new LoadedCatalog(
                        version, new Catalog(CatalogVersion.decode(version), readObjects(transaction)));
                catalogs.put(ByteBuffer.wrap(version), loaded);
            }
            mostRecent = loaded;
        }
        return loaded.catalog();
    }

    private List<CatalogObject> readObjects(KeyValueTransaction transaction) {
        List<byte[]> values = new ArrayList<>();
        // The version key stands for these keys in the read set, which must not depend on the cache.
        try (KeyValueCursor cursor =
                transaction.scanUnrecorded(CatalogKeys.OBJECTS_START, CatalogKeys.OBJECTS_END, false)) {
            while (cursor.next()) {
                values.add(cursor.getValue());
            }
        }
        Map<Integer, SqlType> enumTypesByOid = new HashMap<>();
        Hasher enumHasher = Hashing.sha256().newHasher();
        for (byte[] value : values) {
            if (CatalogCodec.isEnum(value)) {
                SqlType type = ((EnumDefinition) CatalogCodec.decode(value, Map.of())).toType();
                enumTypesByOid.put(type.oid(), type);
                enumTypesByOid.put(type.arrayOid(), type.arrayType());
                enumHasher.putBytes(value);
            }
        }
        HashCode enumDigest = enumHasher.hash();
        List<CatalogObject> decoded = new ArrayList<>(systemRelations);
        for (byte[] value : values) {
            decoded.add(objects.get(
                    new EncodedObject(ByteBuffer.wrap(value), enumDigest),
                    _ -> CatalogCodec.decode(value, enumTypesByOid)));
        }
        return decoded;
    }
}
