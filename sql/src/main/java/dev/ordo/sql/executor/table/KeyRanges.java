package dev.ordo.sql.executor.table;

import dev.ordo.sql.catalog.Index;
import dev.ordo.sql.codec.ByteWriter;
import dev.ordo.sql.codec.KeyCodec;
import dev.ordo.sql.executor.Frame;
import dev.ordo.sql.executor.Scalar;
import dev.ordo.sql.type.Values;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The parts of an index that a scan reads: equalities on its leading keys, then bounds on the following ones.
 *
 * @param keys the keys of the index
 * @param lower with upper, in terms of values, whichever the direction of the key
 */
public record KeyRanges(
        byte[] prefix,
        List<Index.Key> keys,
        List<Equality> equalities,
        @Nullable Bound lower,
        @Nullable Bound upper) {
    /** How an equality constrains its keys. */
    public enum Match {
        /** The key equals the value. */
        VALUE,
        /** The key is null. */
        NULL,
        /** The key equals an element of the value, which is a list. */
        ANY_ELEMENT
    }

    /** A condition on one key. */
    public record Equality(Match match, Scalar value) {}

    /** A limit on one key, or on several in lexicographic order. With no values it only excludes null. */
    public record Bound(List<Scalar> values, boolean isInclusive) {}

    /** Returns whether the equalities allow only one value for each key. */
    public boolean isSingleRange() {
        return equalities.stream().noneMatch(equality -> equality.match == Match.ANY_ELEMENT);
    }

    /** Returns the key prefix of a single range, or null if a value is null. */
    public byte @Nullable [] encodeSinglePrefix(Frame frame) {
        ByteWriter out = new ByteWriter(32).writeBytes(prefix);
        for (int i = 0; i < equalities.size(); i++) {
            Equality equality = equalities.get(i);
            Object value = equality.value.evaluate(frame);
            if (value == null && equality.match == Match.VALUE) {
                return null;
            }
            TableLayout.encodeKeyValue(out, keys.get(i), value);
        }
        return out.toByteArray();
    }

    /** Returns the distinct key prefixes that satisfy the equalities, in the order of the scan. */
    public Iterator<byte[]> iteratePrefixes(Frame frame, boolean isReverse) {
        Comparator<byte[]> order = Arrays::compareUnsigned;
        byte[][][] choices = new byte[equalities.size()][][];
        for (int i = 0; i < choices.length; i++) {
            Equality equality = equalities.get(i);
            Object value = equality.value.evaluate(frame);
            Set<byte[]> encodings = new TreeSet<>(isReverse ? order.reversed() : order);
            for (Object element : equality.match == Match.ANY_ELEMENT && value != null
                    ? Values.asList(value)
                    : Arrays.asList(value)) {
                if (element != null || equality.match == Match.NULL) {
                    ByteWriter out = new ByteWriter(16);
                    TableLayout.encodeKeyValue(out, keys.get(i), element);
                    encodings.add(out.toByteArray());
                }
            }
            if (encodings.isEmpty()) {
                return Collections.emptyIterator();
            }
            choices[i] = encodings.toArray(new byte[0][]);
        }
        return new Iterator<>() {
            private final int[] positions = new int[choices.length];
            private boolean isExhausted;

            @Override
            public boolean hasNext() {
                return !isExhausted;
            }

            @Override
            public byte[] next() {
                ByteWriter out = new ByteWriter(32).writeBytes(prefix);
                for (int i = 0; i < choices.length; i++) {
                    out.writeBytes(choices[i][positions[i]]);
                }
                int keyIndex = choices.length - 1;
                while (keyIndex >= 0 && ++positions[keyIndex] == choices[keyIndex].length) {
                    positions[keyIndex--] = 0;
                }
                isExhausted = keyIndex < 0;
                return out.toByteArray();
            }
        };
    }

    /** Returns the first key of the range within rangePrefix, or its exclusive end; null if the range is empty. */
    public byte @Nullable [] encodeBound(byte[] rangePrefix, boolean isEnd, Frame frame) {
        if (lower == null && upper == null) {
            return isEnd ? KeyCodec.getPrefixEnd(rangePrefix) : rangePrefix;
        }
        Bound bound = isEnd != keys.get(equalities.size()).descending() ? upper : lower;
        ByteWriter out = new ByteWriter(32).writeBytes(rangePrefix);
        if (bound == null || bound.values.isEmpty()) {
            if (isEnd) {
                KeyCodec.encodeNonNullEnd(out);
            } else {
                KeyCodec.encodeNonNullStart(out);
            }
            return out.toByteArray();
        }
        for (int i = 0; i < bound.values.size(); i++) {
            Object value = bound.values.get(i).evaluate(frame);
            if (value == null) {
                if (i == 0) {
                    return null;
                }
                break;
            }
            TableLayout.encodeKeyValue(out, keys.get(equalities.size() + i), value);
        }
        return bound.isInclusive == isEnd ? KeyCodec.getPrefixEnd(out.toByteArray()) : out.toByteArray();
    }
}
