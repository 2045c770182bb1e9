package dev.ordo.sql.type;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/** Set operations on multiranges: ascending lists of ranges that are not empty, and neither overlap nor touch. */
public final class Multiranges {
    private Multiranges() {}

    /** Returns a range or multirange value as a multirange. */
    @SuppressWarnings("unchecked")
    public static List<Range> of(Object value) {
        return value instanceof Range range ? range.isEmpty() ? List.of() : List.of(range) : (List<Range>) value;
    }

    /** Returns the union of any ranges. */
    public static List<Range> unite(Collection<Range> ranges) {
        List<Range> result = new ArrayList<>();
        ranges.stream()
                .filter(range -> !range.isEmpty())
                .sorted()
                .forEachOrdered(range -> result.add(
                        result.isEmpty() || result.getLast().upper().precedes(range.lower())
                                ? range
                                : result.removeLast().merge(range)));
        Values.checkArrayLength(result.size());
        return result;
    }

    public static List<Range> intersect(List<Range> left, List<Range> right) {
        List<Range> result = new ArrayList<>();
        for (int leftIndex = 0, rightIndex = 0; leftIndex < left.size() && rightIndex < right.size(); ) {
            result.addAll(of(left.get(leftIndex).intersect(right.get(rightIndex))));
            if (left.get(leftIndex).upper().precedes(right.get(rightIndex).upper())) {
                leftIndex++;
            } else {
                rightIndex++;
            }
        }
        return result;
    }

    /** Returns whether two range or multirange values have an element in common. */
    public static boolean overlaps(Object left, Object right) {
        return (left instanceof Range first && right instanceof Range second)
                ? first.overlaps(second)
                : !intersect(of(left), of(right)).isEmpty();
    }

    /** Returns whether one of two range or multirange values ends where the other starts. */
    public static boolean isAdjacent(Object left, Object right) {
        Range first = getSpan(left);
        Range second = getSpan(right);
        return !first.isEmpty()
                && !second.isEmpty()
                && (first.upper().compareTo(second.lower()) == 0
                        || second.upper().compareTo(first.lower()) == 0);
    }

    public static List<Range> subtract(List<Range> left, List<Range> right) {
        List<Range> complement = new ArrayList<>();
        Range.Bound start = Range.Bound.BELOW_ALL;
        for (Range range : right) {
            complement.addAll(of(Range.between(start, range.lower())));
            start = range.upper();
        }
        complement.addAll(of(Range.between(start, Range.Bound.ABOVE_ALL)));
        return intersect(left, complement);
    }

    /** Returns the smallest range that contains a range or multirange value. */
    public static Range getSpan(Object value) {
        if (value instanceof Range range) {
            return range;
        }
        List<Range> ranges = of(value);
        return ranges.isEmpty()
                ? Range.EMPTY
                : new Range(ranges.getFirst().lower(), ranges.getLast().upper());
    }
}
