package dev.ordo.sql.catalog;

import dev.ordo.sql.KeyValueTransaction;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Changes the catalog within one statement. Each change is written to the transaction at once. */
public final class CatalogEditor {
    private static final byte[] DELETED = {};

    private final KeyValueTransaction transaction;
    private final Map<Integer, CatalogObject> objectsByOid = new TreeMap<>();
    private CatalogVersion version;
    private @Nullable Catalog current;

    /** Starts from {@code catalog}, which is the current one of {@code transaction}. */
    public CatalogEditor(KeyValueTransaction transaction, Catalog catalog) {
        this.transaction = transaction;
        this.version = catalog.getVersion();
        this.current = catalog;
        for (CatalogObject object : catalog.getObjects(CatalogObject.class)) {
            objectsByOid.put(object.oid(), object);
        }
    }

    /** Returns the catalog with all changes so far. */
    public Catalog getCatalog() {
        if (current == null) {
            current = new Catalog(version, objectsByOid.values());
        }
        return current;
    }

    /** Returns an unused oid. The next change stores the allocation. */
    public int allocateOid() {
        version = new CatalogVersion(version.digest(), Math.incrementExact(version.nextOid()), version.nextStorageId());
        return version.nextOid() - 1;
    }

    /** Returns an unused storage id. The next change stores the allocation. */
    public int allocateStorageId() {
        version = new CatalogVersion(version.digest(), version.nextOid(), Math.incrementExact(version.nextStorageId()));
        return version.nextStorageId() - 1;
    }

    /** Adds {@code object}, or replaces the object with its oid. */
    public void put(CatalogObject object) {
        byte[] key = CatalogKeys.encodeObjectKey(object.oid());
        byte[] value = CatalogCodec.encode(object);
        transaction.put(key, value);
        objectsByOid.put(object.oid(), object);
        recordChange(key, value);
    }

    /** Removes the object with {@code oid}. */
    public void remove(int oid) {
        byte[] key = CatalogKeys.encodeObjectKey(oid);
        transaction.delete(key);
        objectsByOid.remove(oid);
        recordChange(key, DELETED);
    }

    private void recordChange(byte[] key, byte[] value) {
        version = version.withChange(key, value);
        transaction.put(CatalogKeys.VERSION, version.encode());
        current = null;
    }
}
