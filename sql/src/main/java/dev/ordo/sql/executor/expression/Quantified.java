package dev.ordo.sql.executor.expression;

import static java.util.Objects.requireNonNull;

import dev.ordo.sql.codec.KeyCodec;
import dev.ordo.sql.executor.Frame;
import dev.ordo.sql.executor.HashKey;
import dev.ordo.sql.executor.Scalar;
import dev.ordo.sql.trace.TracedValue;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.TypeKind;
import dev.ordo.sql.type.Types;
import dev.ordo.sql.type.Values;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * {@code left operator ANY (list)} or ALL, which also implements IN. The list is an array or the rows of a subquery. An
 * equality with a list that is used repeatedly is a hash lookup.
 */
public final class Quantified extends Scalar {
    private static final int MIN_HASHED_SIZE = 8;

    /** One comparison, or one equality for each field if left and the elements are rows. */
    private final List<Call> comparisons;

    private final boolean isRow;
    private final boolean isAll;
    private final boolean isHashable;
    private final int stateIndex;

    private static final class HashedList {
        final List<@Nullable Object> list;
        final Set<Object> keys = new HashSet<>();

        /** The elements that are null or have a null field. */
        final List<@Nullable Object> incompleteElements = new ArrayList<>();

        boolean isBuilt;

        HashedList(List<@Nullable Object> list) {
            this.list = list;
        }
    }

    public Quantified(Scalar left, Scalar list, List<Call> comparisons, boolean isRow, boolean isAll, int stateIndex) {
        super(Types.BOOL, List.of(comparisons.getFirst().getName(), isAll), false, List.of(left, list));
        this.comparisons = comparisons;
        this.isRow = isRow;
        this.isAll = isAll;
        this.stateIndex = stateIndex;
        this.isHashable = !isAll && comparisons.stream().allMatch(Quantified::isHashableEquality);
    }

    /** Returns whether comparison is true exactly if its operands have equal hash keys. */
    public static boolean isHashableEquality(Call comparison) {
        List<SqlType> types = comparison.getFunction().argumentTypes();
        return comparison.getName().equals("=")
                && Values.isComparable(types.get(0))
                && types.get(0).kind() != TypeKind.RECORD
                && KeyCodec.isCompatible(types.get(0), types.get(1));
    }

    /** Returns whether this is true exactly if the left operand equals an element of the list. */
    public boolean isMembershipTest() {
        return isHashable;
    }

    public boolean isAll() {
        return isAll;
    }

    /** Returns whether the left operand and the elements are rows that are compared field by field. */
    public boolean isRow() {
        return isRow;
    }

    @Override
    public @Nullable Object compute(Frame frame) {
        Object left = operands[0].evaluate(frame);
        Object list = TracedValue.guard(operands[1].compute(frame));
        if (list == null) {
            return null;
        }
        List<@Nullable Object> elements = Values.asList(list);
        if (isHashable && elements.size() >= MIN_HASHED_SIZE) {
            if (left == null) {
                return null;
            }
            Object key = toKey(left);
            HashedList hashed = key == null ? null : findHashedList(frame, elements);
            if (hashed != null) {
                if (hashed.keys.contains(key)) {
                    return true;
                }
                elements = hashed.incompleteElements;
            }
        }
        frame.execution.chargeRows(elements.size() >> 4);
        frame.execution.chargeValue(elements);
        Boolean result = isAll;
        for (Object element : elements) {
            frame.execution.chargeValue(left);
            Object match = compare(frame, left, element);
            if (match == null) {
                result = null;
            } else if ((Boolean) match != isAll) {
                return match;
            }
        }
        return result;
    }

    /** Returns the hash set of elements from their second use on. */
    @SuppressWarnings("ReferenceEquality")
    private @Nullable HashedList findHashedList(Frame frame, List<@Nullable Object> elements) {
        if (!(frame.getState(stateIndex) instanceof HashedList hashed) || hashed.list != elements) {
            frame.setState(stateIndex, new HashedList(elements));
            return null;
        }
        if (!hashed.isBuilt) {
            hashed.isBuilt = true;
            frame.execution.chargeValue(elements);
            for (Object element : elements) {
                Object key = toKey(element);
                if (key != null) {
                    hashed.keys.add(key);
                } else if (isRow || hashed.incompleteElements.isEmpty()) {
                    hashed.incompleteElements.add(element);
                }
            }
        }
        return hashed;
    }

    private @Nullable Object toKey(@Nullable Object value) {
        if (value == null) {
            return null;
        }
        @Nullable Object[] fields = isRow ? Values.asList(value).toArray() : new Object[] {value};
        SqlType[] types = new SqlType[fields.length];
        Arrays.setAll(
                types, i -> comparisons.get(i).getFunction().argumentTypes().getFirst());
        return Call.hasNull(fields) ? null : HashKey.create(types, fields);
    }

    private @Nullable Object compare(Frame frame, @Nullable Object left, @Nullable Object element) {
        if (!isRow) {
            return comparisons.getFirst().apply(frame.execution, new @Nullable Object[] {left, element});
        }
        Boolean result = true;
        for (int i = 0; i < comparisons.size(); i++) {
            @Nullable
            Object[] pair = {
                Values.asList(requireNonNull(left)).get(i),
                Values.asList(requireNonNull(element)).get(i)
            };
            Object match = comparisons.get(i).apply(frame.execution, pair);
            if (match == null) {
                result = null;
            } else if (!(Boolean) match) {
                return false;
            }
        }
        return result;
    }

    @Override
    public String toString() {
        return formatNode(comparisons.getFirst().getName() + (isAll ? " ALL" : " ANY"), true);
    }

    /** Returns the comparison of each field. */
    public List<Call> getComparisons() {
        return comparisons;
    }

    @Override
    public Scalar withOperands(List<Scalar> newOperands) {
        return new Quantified(newOperands.get(0), newOperands.get(1), comparisons, isRow, isAll, stateIndex);
    }
}
