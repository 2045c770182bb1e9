package dev.ordo.sql.catalog;

import java.util.Objects;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;

/** The sizes of a catalog's stored objects, and an estimate of the heap that they take together. Immutable. */
record CatalogSizes(PSortedMap<Integer, ObjectSize> sizesByOid, long heapBytes) {
    static final CatalogSizes EMPTY = new CatalogSizes(TreePMap.empty(), 0);

    /** An object is held in its stored form, and decoded with up to two bytes for each character. */
    private static final long HEAP_BYTES_PER_STORED_BYTE = 3;

    /** An object's entries in the maps of {@link ObjectIndex}. */
    private static final long OBJECT_OVERHEAD_BYTES = 512;

    /** The compiled form of a {@link StoredTree}. */
    private static final long HEAP_BYTES_PER_TREE_BYTE = 4;

    record ObjectSize(int storedBytes, long heapBytes) {}

    /** Adds object, whose stored form has storedBytes. */
    CatalogSizes withObject(CatalogObject object, int storedBytes) {
        long objectBytes = OBJECT_OVERHEAD_BYTES + HEAP_BYTES_PER_STORED_BYTE * storedBytes;
        if (object instanceof SchemaObject owner) {
            objectBytes += HEAP_BYTES_PER_TREE_BYTE
                    * owner.listTrees().stream()
                            .mapToLong(StoredTree::getByteCount)
                            .sum();
        }

        return new CatalogSizes(
                sizesByOid.plus(object.oid(), new ObjectSize(storedBytes, objectBytes)), heapBytes + objectBytes);
    }

    CatalogSizes withoutObject(int oid) {
        ObjectSize size = sizesByOid.get(oid);
        return size == null ? this : new CatalogSizes(sizesByOid.minus(oid), heapBytes - size.heapBytes);
    }

    long getStoredBytes(int oid) {
        return Objects.requireNonNull(sizesByOid.get(oid)).storedBytes;
    }
}
