package dev.ordo.sql.executor.sort;

import dev.ordo.sql.type.TypeKind;
import dev.ordo.sql.type.Values;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The order of arrays that hold the values of sort keys from an offset on. */
public final class RowOrder implements Comparator<@Nullable Object[]> {
    /** Fewer rows fit the CPU's caches, where comparing them is cheap. */
    private static final int MIN_ABBREVIATED_ROW_COUNT = 2048;

    private static final Set<TypeKind> ABBREVIATED_KINDS =
            EnumSet.of(TypeKind.INTEGER, TypeKind.DATE, TypeKind.TIMESTAMP, TypeKind.TIMESTAMPTZ, TypeKind.TEXT);

    private final Ordering[] orderings;
    private final List<Comparator<Object>> comparators;
    private final int offset;

    RowOrder(List<Ordering> keys, int offset) {
        this.orderings = keys.toArray(new Ordering[0]);
        this.comparators = keys.stream()
                .map(key -> Values.getComparator(key.expression().getType()))
                .toList();
        this.offset = offset;
    }

    @Override
    public int compare(@Nullable Object[] leftRow, @Nullable Object[] rightRow) {
        for (int i = 0; i < orderings.length; i++) {
            Object left = leftRow[offset + i];
            Object right = rightRow[offset + i];
            if (left != null && right != null) {
                int order = comparators.get(i).compare(left, right);
                if (order != 0) {
                    return (order < 0) == orderings[i].isDescending() ? 1 : -1;
                }
            } else if (left != null || right != null) {
                return (left == null) == orderings[i].isNullsFirst() ? -1 : 1;
            }
        }
        return 0;
    }

    /** Sorts rows stably. Many rows are first ordered by a number for their first key, which spares the comparisons' cache misses. */
    public void sortRows(List<@Nullable Object[]> rows) {
        if (rows.size() < MIN_ABBREVIATED_ROW_COUNT
                || orderings.length == 0
                || !ABBREVIATED_KINDS.contains(
                        orderings[0].expression().getType().kind())) {
            rows.sort(this);
            return;
        }
        int indexBitCount = Integer.SIZE - Integer.numberOfLeadingZeros(rows.size());
        long[] entries = createEntries(rows, indexBitCount);
        Arrays.sort(entries);
        List<@Nullable Object[]> unsorted = new ArrayList<>(rows);
        int tieStart = 0;
        for (int i = 0; i < entries.length; i++) {
            rows.set(i, unsorted.get((int) (entries[i] & ((1L << indexBitCount) - 1))));
            if (i + 1 == entries.length || entries[i] >> indexBitCount != entries[i + 1] >> indexBitCount) {
                if (i > tieStart) {
                    rows.subList(tieStart, i + 1).sort(this);
                }
                tieStart = i + 1;
            }
        }
    }

    /** Returns, for each row, as many high bits of its abbreviated first key as fit above its index. */
    private long[] createEntries(List<@Nullable Object[]> rows, int indexBitCount) {
        long[] entries = new long[rows.size()];
        BitSet nullIndexes = new BitSet();
        long magnitudeBits = 0;
        for (int i = 0; i < entries.length; i++) {
            Object value = rows.get(i)[offset];
            if (value == null) {
                nullIndexes.set(i);
            } else {
                long key = value instanceof String text ? abbreviateText(text) : (Long) value;
                entries[i] = orderings[0].isDescending() ? ~key : key;
                magnitudeBits |= key < 0 ? ~key : key;
            }
        }
        int droppedBitCount = Math.max(0, indexBitCount + 1 - Long.numberOfLeadingZeros(magnitudeBits));
        long nullKey = (orderings[0].isNullsFirst() ? Long.MIN_VALUE : Long.MAX_VALUE) >> indexBitCount;
        for (int i = 0; i < entries.length; i++) {
            entries[i] = ((nullIndexes.get(i) ? nullKey : entries[i] >> droppedBitCount) << indexBitCount) | i;
        }
        return entries;
    }

    /** Returns the first seven characters as bytes. One that does not fit a byte ends them. */
    private static long abbreviateText(String text) {
        long key = 0;
        int character = 0;
        for (int i = 0; i < Long.BYTES - 1; i++) {
            if (character < 0xFF) {
                character = i < text.length() ? Math.min(text.charAt(i), 0xFF) : 0;
            }
            key = (key << Byte.SIZE) | character;
        }
        return key;
    }
}
