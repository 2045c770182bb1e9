package dev.ordo.sql.catalog;

import com.google.common.base.CharMatcher;
import dev.ordo.sql.ast.SourceExpression;
import java.util.List;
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

    /** The nodes of a parsed expression, for each operator or separator in its text. */
    private static final long SYMBOL_BYTES = 128;

    private static final CharMatcher SYMBOLS = CharMatcher.anyOf("!#%&(*+,-/:<=>?@[^|~ \t\n\r\f");

    record ObjectSize(int storedBytes, long heapBytes) {}

    /** Adds the object with oid, whose stored form has storedBytes, and holds expressions. */
    CatalogSizes withObject(int oid, int storedBytes, List<SourceExpression> expressions) {
        long objectBytes = OBJECT_OVERHEAD_BYTES + HEAP_BYTES_PER_STORED_BYTE * storedBytes;
        for (SourceExpression expression : expressions) {
            objectBytes += SYMBOL_BYTES * SYMBOLS.countIn(expression.text());
        }
        return new CatalogSizes(
                sizesByOid.plus(oid, new ObjectSize(storedBytes, objectBytes)), heapBytes + objectBytes);
    }

    CatalogSizes withoutObject(int oid) {
        ObjectSize size = sizesByOid.get(oid);
        return size == null ? this : new CatalogSizes(sizesByOid.minus(oid), heapBytes - size.heapBytes);
    }

    long getStoredBytes(int oid) {
        return Objects.requireNonNull(sizesByOid.get(oid)).storedBytes;
    }
}
