package dev.ordo.sql.catalog;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.ordo.sql.keyspace.KeyValueTransaction;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Loads the catalog that a transaction sees, and caches it by version. Thread-safe. */
public final class CatalogStore {
    private static final int CACHED_VERSION_COUNT = 16;
    private static final int MIN_CACHED_VERSION_COUNT = 2;

    /** A version counts once more in the cache for each such amount of heap that its own objects take. */
    private static final long VERSION_WEIGHT_BYTES = Runtime.getRuntime().maxMemory() / 8 / CACHED_VERSION_COUNT;

    private record LoadedCatalog(byte[] versionValue, StoredCatalog stored) {}

    private final StoredCatalog emptyCatalog;
    private final UnaryOperator<Catalog> textReader;
    /** Evicts the least recently used. A policy based on frequency would refuse new versions. */
    private final Cache<CatalogVersion, StoredCatalog> catalogs = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumWeight(CACHED_VERSION_COUNT)
            .<CatalogVersion, StoredCatalog>weigher((_, stored) -> Math.clamp(
                    1 + stored.unsharedHeapBytes() / VERSION_WEIGHT_BYTES,
                    1,
                    CACHED_VERSION_COUNT / MIN_CACHED_VERSION_COUNT))
            .build();

    private volatile @Nullable LoadedCatalog mostRecent;

    /** Creates a store whose catalogs also contain {@code systemRelations}, and whose unmigrated definitions cannot be used. */
    public CatalogStore(List<SystemRelation> systemRelations) {
        this(systemRelations, UnaryOperator.identity());
    }

    /** @param textReader makes the definitions of {@link Catalog#listUnmigratedObjects} usable */
    public CatalogStore(List<SystemRelation> systemRelations, UnaryOperator<Catalog> textReader) {
        this.textReader = textReader;
        ObjectIndex objects = ObjectIndex.EMPTY;
        for (SystemRelation relation : systemRelations) {
            objects = objects.withObject(relation);
        }
        this.emptyCatalog = StoredCatalog.createEmpty(objects);
    }

    /** Writes the catalog of a new cluster, with one administrator. The writes depend on the arguments alone. */
    public static void bootstrap(KeyValueTransaction transaction, String userName, String passwordVerifier) {
        CatalogEditor editor = new CatalogEditor(transaction, new Catalog(CatalogVersion.INITIAL, ObjectIndex.EMPTY));
        List<Grant> publicUsage = List.of(new Grant(Role.PUBLIC_OID, Privilege.USAGE));
        editor.put(new Role(Role.BOOTSTRAP_OID, userName, true, true, true, passwordVerifier, List.of()));
        editor.put(new Schema(Schema.PG_CATALOG_OID, "pg_catalog", Role.BOOTSTRAP_OID, publicUsage));
        editor.put(new Schema(Schema.PUBLIC_OID, "public", Role.BOOTSTRAP_OID, publicUsage));
        editor.put(new Schema(Schema.INFORMATION_SCHEMA_OID, "information_schema", Role.BOOTSTRAP_OID, publicUsage));
    }

    /** Returns the value of the version key after the change that has written changeValue is applied to a catalog with currentValue. */
    public static byte[] mergeVersions(byte[] currentValue, byte[] changeValue) {
        CatalogVersion current = VersionEntry.decode(currentValue).version();
        CatalogVersion change = VersionEntry.decode(changeValue).version();
        CatalogVersion merged = current.withChange(CatalogKeys.VERSION, changeValue)
                .withNextIds(
                        Math.max(current.nextOid(), change.nextOid()),
                        Math.max(current.nextStorageId(), change.nextStorageId()));
        return new VersionEntry(merged, null, List.of()).encode();
    }

    /** Ends {@link Catalog#hasVersion5Semantics} in the catalog of transaction. Each cached plan then belongs to another version. */
    public static void endVersion5Semantics(KeyValueTransaction transaction) {
        CatalogVersion previous = VersionEntry.decode(Objects.requireNonNull(transaction.get(CatalogKeys.VERSION)))
                .version();
        CatalogVersion version =
                new CatalogVersion(previous.digest(), previous.nextOid(), previous.nextStorageId(), false);
        transaction.put(CatalogKeys.VERSION, new VersionEntry(version, null, List.of()).encode());
    }

    /**
     * Returns the catalog of {@code transaction}. Its read set gains the version key, which stands for
     * all objects, and nothing that depends on the cache.
     */
    public Catalog load(KeyValueTransaction transaction) {
        byte[] versionValue = transaction.get(CatalogKeys.VERSION);
        if (versionValue == null) {
            throw new IllegalStateException("the keyspace has no catalog");
        }
        LoadedCatalog loaded = mostRecent;
        if (loaded == null || !Arrays.equals(loaded.versionValue(), versionValue)) {
            VersionEntry entry = VersionEntry.decode(versionValue);
            StoredCatalog catalog = catalogs.getIfPresent(entry.version());
            if (catalog == null) {
                // Read outside the cache's lock, for which an event loop must not wait.
                StoredCatalog parent = entry.parent() == null ? null : catalogs.getIfPresent(entry.parent());
                StoredCatalog read = parent != null
                        ? parent.loadChild(entry, transaction)
                        : (loaded == null ? emptyCatalog : loaded.stored())
                                .loadByComparison(entry.version(), transaction);
                read = read.withUsableCatalog(textReader.apply(read.catalog()));
                catalog = Objects.requireNonNullElse(catalogs.asMap().putIfAbsent(entry.version(), read), read);
            }
            loaded = new LoadedCatalog(versionValue, catalog);
            mostRecent = loaded;
        }
        return loaded.stored().usableCatalog();
    }
}
