package dev.ordo.sql.catalog;

import dev.ordo.sql.keyspace.KeyValueCursor;
import dev.ordo.sql.keyspace.KeyValueTransaction;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;

/**
 * A catalog with the stored form of its objects, so that another version is loaded by decoding only what differs.
 *
 * @param usableCatalog catalog with the trees of its unmigrated definitions, which another version cannot share
 * @param unsharedHeapBytes the size of the objects that it does not share with the version that it was loaded from
 */
record StoredCatalog(
        Catalog catalog, Catalog usableCatalog, PSortedMap<Integer, byte[]> valuesByOid, long unsharedHeapBytes) {
    private static final byte[] DELETED = {};

    static StoredCatalog createEmpty(ObjectIndex systemObjects) {
        Catalog catalog = new Catalog(CatalogVersion.INITIAL, systemObjects);
        return new StoredCatalog(catalog, catalog, TreePMap.empty(), 0);
    }

    StoredCatalog withUsableCatalog(Catalog newUsableCatalog) {
        return new StoredCatalog(catalog, newUsableCatalog, valuesByOid, unsharedHeapBytes);
    }

    /** Loads the version of entry, whose parent is this one. */
    StoredCatalog loadChild(VersionEntry entry, KeyValueTransaction transaction) {
        Map<Integer, byte[]> changes = new HashMap<>();
        for (int oid : entry.changedOids()) {
            changes.put(
                    oid,
                    Objects.requireNonNullElse(transaction.getUnrecorded(CatalogKeys.encodeObjectKey(oid)), DELETED));
        }
        return applyChanges(entry.version(), changes);
    }

    /** Loads version, which may differ from this one in any object. */
    StoredCatalog loadByComparison(CatalogVersion version, KeyValueTransaction transaction) {
        Map<Integer, byte[]> unseenValues = new HashMap<>(valuesByOid);
        Map<Integer, byte[]> changes = new HashMap<>();
        try (KeyValueCursor cursor =
                transaction.scanUnrecorded(CatalogKeys.OBJECTS_START, CatalogKeys.OBJECTS_END, false)) {
            while (cursor.next()) {
                int oid = CatalogKeys.decodeOid(cursor.getKey());
                if (!Arrays.equals(unseenValues.remove(oid), cursor.getValue())) {
                    changes.put(oid, cursor.getValue());
                }
            }
        }
        unseenValues.keySet().forEach(oid -> changes.put(oid, DELETED));
        return applyChanges(version, changes);
    }

    private StoredCatalog applyChanges(CatalogVersion version, Map<Integer, byte[]> changes) {
        addEnumUsers(changes);
        ObjectIndex objects = catalog.objects;
        PSortedMap<Integer, byte[]> newValuesByOid = valuesByOid;
        CatalogSizes sizes = catalog.sizes;
        List<byte[]> newValues = new ArrayList<>();
        for (Map.Entry<Integer, byte[]> change : changes.entrySet()) {
            objects = objects.withoutObject(change.getKey());
            sizes = sizes.withoutObject(change.getKey());
            if (change.getValue().length == 0) {
                newValuesByOid = newValuesByOid.minus(change.getKey());
            } else {
                newValuesByOid = newValuesByOid.plus(change.getKey(), change.getValue());
                newValues.add(change.getValue());
            }
        }
        newValues.sort(Comparator.comparing(value -> !CatalogCodec.isEnum(value))); // The other objects refer to enums.
        long sharedHeapBytes = sizes.heapBytes();
        for (byte[] value : newValues) {

            CatalogObject object = CatalogCodec.decode(value, new Catalog(version, objects));
            objects = objects.withObject(object);
            sizes = sizes.withObject(object, value.length);
        }
        Catalog changed = new Catalog(version, objects, sizes);
        return new StoredCatalog(changed, changed, newValuesByOid, sizes.heapBytes() - sharedHeapBytes);
    }

    /** The types in an object embed an enum's name and labels, so the users of a changed enum are decoded again. */
    private void addEnumUsers(Map<Integer, byte[]> changes) {
        Set<Integer> typeOids = new HashSet<>();
        for (int oid : changes.keySet()) {
            if (catalog.findObject(oid) instanceof EnumDefinition) {
                typeOids.add(oid);
                typeOids.add(Objects.requireNonNull(catalog.findType(oid))
                        .arrayType()
                        .oid());
            }
        }
        if (!typeOids.isEmpty()) {
            valuesByOid.forEach((oid, value) -> {
                if (CatalogCodec.mayUseType(value, typeOids)) {
                    changes.putIfAbsent(oid, value);
                }
            });
        }
    }
}
