package dev.ordo.sql.type;

import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;
import org.jspecify.annotations.Nullable;

/**
 * An immutable array value that a loop can extend in constant time. Its successor shares the storage if nothing else
 * has been appended there and the same statement is still running, which keeps other threads away from it.
 */
public final class GrowingArray extends AbstractList<@Nullable Object> implements RandomAccess {
    private static final class Storage {
        final @Nullable Object[] elements;
        final @Nullable Object owner;
        int usedCount;

        Storage(@Nullable Object[] elements, @Nullable Object owner, int usedCount) {
            this.elements = elements;
            this.owner = owner;
            this.usedCount = usedCount;
        }
    }

    private final Storage storage;
    private final int size;
    private final long byteCount;

    private GrowingArray(Storage storage, int size, long byteCount) {
        this.storage = storage;
        this.size = size;
        this.byteCount = byteCount;
    }

    /**
     * Returns array with element at index. An index beyond the end extends it, with nulls in between.
     *
     * @param owner identifies the running statement; null forbids sharing
     */
    @SuppressWarnings("ReferenceEquality")
    public static List<@Nullable Object> withElement(
            List<@Nullable Object> array, int index, @Nullable Object element, @Nullable Object owner) {
        Values.checkArrayLength(index + 1L);
        int newSize = Math.max(array.size(), index + 1);
        long byteCount = Values.estimateSize(array)
                + Values.estimateSize(null) * (newSize - array.size())
                + Values.estimateSize(element)
                - Values.estimateSize(index < array.size() ? array.get(index) : null);
        Storage storage;
        if (array instanceof GrowingArray growing) {
            storage = growing.storage;
            if (owner == null
                    || storage.owner != owner
                    || storage.usedCount != growing.size
                    || index < growing.size
                    || newSize > storage.elements.length) {
                storage = new Storage(new Object[index < growing.size ? newSize : newSize * 2], owner, newSize);
                System.arraycopy(growing.storage.elements, 0, storage.elements, 0, growing.size);
            }
        } else {
            storage = new Storage(Arrays.copyOf(array.toArray(), newSize, Object[].class), owner, newSize);
        }
        storage.elements[index] = element;
        storage.usedCount = newSize;
        return new GrowingArray(storage, newSize, byteCount);
    }

    long getByteCount() {
        return byteCount;
    }

    @Override
    public @Nullable Object get(int index) {
        return storage.elements[Objects.checkIndex(index, size)];
    }

    @Override
    public int size() {
        return size;
    }
}
