package dev.ordo.sql.catalog;

import dev.ordo.sql.keyspace.KeyValueTransaction;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * What the previous release has in place of {@link CertificationKeys}. A transaction that only uses the catalog to
 * run its statements depends on the definitions of its tables and sequences, and on one key for all shared objects:
 * roles, schemas, views, routines, enums, triggers and the resolution of names.
 */
public final class CatalogDependencies {
    private CatalogDependencies() {}

    /** Returns the keys that stand for the version key, or null if a storage id is of no table in catalog. */
    public static @Nullable List<byte[]> listKeys(Catalog catalog, Set<Integer> storageIds, Set<Integer> objectOids) {
        List<byte[]> keys = new ArrayList<>(List.of(CatalogKeys.SHARED_OBJECTS));
        objectOids.stream()
                .filter(oid -> !isShared(catalog.findObject(oid)))
                .forEach(oid -> keys.add(CatalogKeys.encodeObjectKey(oid)));
        Set<Integer> remainingIds = new HashSet<>(storageIds);
        for (SchemaChange change : catalog.getObjects(SchemaChange.class)) {
            List<Integer> stagedIds = change.stagedStorageIds();
            if (change.isLoad() && stagedIds != null && remainingIds.removeAll(stagedIds)) {
                keys.add(CatalogKeys.encodeObjectKey(change.oid()));
                keys.add(CatalogKeys.encodeObjectKey(change.tableOid()));
            }
        }
        for (Table table : catalog.getObjects(Table.class)) {
            boolean isUsed = remainingIds.remove(table.storageId());
            for (Index index : table.indexes()) {
                isUsed |= remainingIds.remove(index.storageId());
            }
            if (isUsed && !objectOids.contains(table.oid())) {
                keys.add(CatalogKeys.encodeObjectKey(table.oid()));
            }
        }
        return remainingIds.isEmpty() ? keys : null;
    }

    /** Adds the writes that make a schema change, which wrote writtenKeys, conflict with all that it affects. */
    public static void invalidateDependents(
            Catalog before, Catalog after, List<byte[]> writtenKeys, KeyValueTransaction transaction) {
        boolean isShared = false;
        Set<Integer> referencedOids = new TreeSet<>();
        for (byte[] key : writtenKeys) {
            int prefixLength = CatalogKeys.OBJECTS_START.length;
            if (Arrays.mismatch(key, CatalogKeys.OBJECTS_START) != prefixLength) {
                continue;
            }
            int oid = ByteBuffer.wrap(key).getInt(prefixLength);
            CatalogObject oldObject = before.findObject(oid);
            CatalogObject newObject = after.findObject(oid);
            isShared |= isShared(oldObject)
                    || (!(newObject instanceof View) && isShared(newObject))
                    || mayShadowName(newObject, before)
                    || hasOtherTriggers(oldObject, newObject);
            if (newObject instanceof Table table) {
                // A new foreign key restricts the deletions and updates of the table that it references.
                table.foreignKeys().stream()
                        .filter(foreignKey -> !(oldObject instanceof Table oldTable
                                && oldTable.foreignKeys().contains(foreignKey)))
                        .forEach(foreignKey -> referencedOids.add(foreignKey.referencedTableOid()));
            }
        }
        referencedOids.forEach(
                oid -> transaction.put(CatalogKeys.encodeObjectKey(oid), CatalogCodec.encode(after.getTable(oid))));
        if (isShared) {
            invalidateAll(transaction);
        }
    }

    /** Adds the write that makes a schema change conflict with every transaction that has used {@link #listKeys}. */
    public static void invalidateAll(KeyValueTransaction transaction) {
        transaction.put(CatalogKeys.SHARED_OBJECTS, new byte[0]);
    }

    private static boolean isShared(@Nullable CatalogObject object) {
        return !(object == null
                || object instanceof Table
                || object instanceof Sequence
                || object instanceof Comment
                || object instanceof SchemaChange);
    }

    /** A statement trigger fires even if the statement reads and writes no key of its table. */
    private static boolean hasOtherTriggers(@Nullable CatalogObject oldObject, @Nullable CatalogObject newObject) {
        return oldObject instanceof Table oldTable
                && !oldTable.triggers().equals(newObject instanceof Table table ? table.triggers() : List.of());
    }

    /** Returns whether object takes a name in its schema that another schema has too. */
    private static boolean mayShadowName(@Nullable CatalogObject object, Catalog before) {
        return object instanceof Relation relation
                && !before.hasRelationName(relation.schemaOid(), relation.name())
                && before.getObjects(Schema.class).stream()
                        .anyMatch(schema -> before.hasRelationName(schema.oid(), relation.name()));
    }
}
