package dev.ordo.sql.catalog;

import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.keyspace.KeyValueTransaction;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;

/** Changes the catalog within one statement. Each change is written to the transaction at once. */
public final class CatalogEditor {
    /** Stands for a change of any objects. */
    public static final int ANY_OID = -1;

    private static final byte[] DELETED = {};
    private static final int MAX_LISTED_CHANGE_COUNT = 64;

    /** Bounds the catalog of an open transaction. Its commit has a lower limit. */
    private static final long MAX_CATALOG_BYTES = Runtime.getRuntime().maxMemory() / 4;

    /** A catalog that is too large can still be reduced, which rewrites some objects. */
    private static final int MAX_UNCHECKED_GROWTH_BYTES = 1024;

    private final KeyValueTransaction transaction;
    private final IdAllocator ids;
    private final Supplier<Set<Integer>> nestedChanges;
    private final CatalogVersion parentVersion;
    private final CatalogSizes parentSizes;
    private final Set<Integer> changedOids = new TreeSet<>();
    /** The types in other objects embed an enum's name and labels, so those objects have to be decoded again. */
    private boolean hasChangedEnum;

    private CatalogVersion version;
    private Catalog catalog;

    /** Starts from {@code catalog}, which is the current one of {@code transaction}. */
    public CatalogEditor(KeyValueTransaction transaction, Catalog catalog) {
        this(transaction, catalog, IdAllocator.SEQUENTIAL);
    }

    public CatalogEditor(KeyValueTransaction transaction, Catalog catalog, IdAllocator ids) {
        this(transaction, catalog, ids, Set::of);
    }

    /** @param nestedChanges returns the oids of the sequences that the statement's functions may have changed through another editor, or ANY_OID */
    public CatalogEditor(
            KeyValueTransaction transaction, Catalog catalog, IdAllocator ids, Supplier<Set<Integer>> nestedChanges) {
        this.nestedChanges = nestedChanges;
        this.ids = ids;
        this.transaction = transaction;
        this.parentVersion = catalog.getVersion();
        this.parentSizes = catalog.sizes;
        this.version = parentVersion;
        this.catalog = catalog;
    }

    /** Returns the catalog with all changes so far. */
    public Catalog getCatalog() {
        return catalog;
    }

    /** Returns the oids of the objects that have been added, replaced or removed so far. */
    public List<Integer> getChangedOids() {
        return List.copyOf(changedOids);
    }

    /** Returns an unused oid. The next change stores the allocation. */
    public int allocateOid() {
        return allocateOids(1);
    }

    /** Returns the first of oidCount consecutive unused oids. */
    public int allocateOids(int oidCount) {
        int firstOid = ids.allocateIds(IdAllocator.Kind.OID, version.nextOid(), oidCount);
        version = version.withNextIds(Math.addExact(firstOid, oidCount), version.nextStorageId());
        for (int oid = firstOid; oid < version.nextOid(); oid++) {
            catalog.objects.recordKey(CertificationKeys.ofObject(oid));
        }
        return firstOid;
    }

    /** Returns an unused storage id. The next change stores the allocation. */
    public int allocateStorageId() {
        int storageId = ids.allocateIds(IdAllocator.Kind.STORAGE_ID, version.nextStorageId(), 1);
        version = version.withNextIds(version.nextOid(), Math.incrementExact(storageId));
        catalog.objects.recordKey(CertificationKeys.ofStorage(storageId));
        return storageId;
    }

    /** Adds {@code object}, or replaces the object with its oid. */
    public void put(CatalogObject object) {
        adoptNestedChanges(object.oid());
        byte[] value = CatalogCodec.encode(object);
        checkGrowth(object.oid(), value.length);
        transaction.put(CatalogKeys.encodeObjectKey(object.oid()), value);
        recordChange(object.oid(), value, catalog.objects.withObject(object));
    }

    private void checkGrowth(int oid, int storedBytes) {
        CatalogSizes.ObjectSize oldSize = parentSizes.sizesByOid().get(oid);
        if (parentSizes.heapBytes() > MAX_CATALOG_BYTES
                && (oldSize == null || storedBytes > oldSize.storedBytes() + MAX_UNCHECKED_GROWTH_BYTES)) {
            throw new SqlException(
                            SqlState.PROGRAM_LIMIT_EXCEEDED,
                            "catalogBytes=%d exceeds maxCatalogBytes=%d"
                                    .formatted(parentSizes.heapBytes(), MAX_CATALOG_BYTES))
                    .withHint("Drop unused objects, or raise memory.budget.");
        }
    }

    /** Removes the object with {@code oid}. */
    public void remove(int oid) {
        adoptNestedChanges(oid);
        transaction.delete(CatalogKeys.encodeObjectKey(oid));
        recordChange(oid, DELETED, catalog.objects.withoutObject(oid));
    }

    /**
     * Takes over the sequences that setval has changed through another editor, before a change of the object with oid. The next version
     * would otherwise omit them, and so would the catalogs that the sites derive from it. Raises 0A000 if the statement may hold an
     * outdated object: after nested DDL, or if oid is one of those sequences.
     */
    private void adoptNestedChanges(int oid) {
        Set<Integer> nestedOids = nestedChanges.get();
        if (nestedOids.isEmpty()) {
            return;
        }
        CatalogVersion stored = VersionEntry.decode(
                        Objects.requireNonNull(transaction.getUnrecorded(CatalogKeys.VERSION)))
                .version();
        boolean isCurrent = stored.digest().equals(version.digest());
        if (nestedOids.contains(oid) || (!isCurrent && nestedOids.contains(ANY_OID))) {
            throw SqlException.unsupported(
                            "DDL or TRUNCATE, or setval of a sequence that it alters, in a function that this statement calls before its last change")
                    .withHint("Split the statement, or add the column first and fill it with UPDATE.");
        }
        if (!isCurrent) {
            version = stored.withNextIds(version.nextOid(), version.nextStorageId());
            for (int sequenceOid : nestedOids) {
                byte[] value =
                        Objects.requireNonNull(transaction.getUnrecorded(CatalogKeys.encodeObjectKey(sequenceOid)));
                catalog = new Catalog(version, catalog.objects.withObject(CatalogCodec.decode(value, catalog)));
            }
            changedOids.addAll(nestedOids);
        }
    }

    /** Raises 55006 if another editor has changed a table that this one has changed. */
    public void checkTablesUnchanged() {
        for (int oid : nestedChanges.get().contains(ANY_OID) ? changedOids : Set.<Integer>of()) {
            if (catalog.findObject(oid) instanceof Table table
                    && !Arrays.equals(
                            CatalogCodec.encode(table), transaction.getUnrecorded(CatalogKeys.encodeObjectKey(oid)))) {
                throw SqlException.format(
                        SqlState.OBJECT_IN_USE,
                        "cannot alter \"%s\" because it is being used by active queries in this session",
                        table.name());
            }
        }
    }

    private void recordChange(int oid, byte[] value, ObjectIndex newObjects) {
        changedOids.add(oid);
        hasChangedEnum |= catalog.findObject(oid) instanceof EnumDefinition;
        version = version.withChange(CatalogKeys.encodeObjectKey(oid), value);
        catalog = new Catalog(version, newObjects);
        VersionEntry entry = hasChangedEnum || changedOids.size() > MAX_LISTED_CHANGE_COUNT
                ? new VersionEntry(version, null, List.of())
                : new VersionEntry(version, parentVersion, List.copyOf(changedOids));
        transaction.put(CatalogKeys.VERSION, entry.encode());
    }
}
