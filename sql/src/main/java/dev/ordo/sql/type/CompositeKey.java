package dev.ordo.sql.type;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Several results of {@link Values#toHashKey} as one key. It is ordered, so a hash table finds it among colliding keys in logarithmic time. */
public record CompositeKey(List<@Nullable Object> members) implements Comparable<CompositeKey> {
    /** Creates a key that takes over members. */
    public static CompositeKey of(@Nullable Object... members) {
        return new CompositeKey(Arrays.asList(members));
    }

    @Override
    public int compareTo(CompositeKey other) {
        int order = Integer.compare(members.size(), other.members.size());
        for (int index = 0; order == 0 && index < members.size(); index++) {
            order = compareMembers(members.get(index), other.members.get(index));
        }
        return order;
    }

    /** Nulls and members without an order are all equivalent, and come first. */
    @SuppressWarnings("unchecked")
    private static int compareMembers(@Nullable Object left, @Nullable Object right) {
        if (!(left instanceof Comparable<?>) || !(right instanceof Comparable<?>)) {
            return Boolean.compare(left instanceof Comparable, right instanceof Comparable);
        }
        return left.getClass() == right.getClass()
                ? ((Comparable<Object>) left).compareTo(right)
                : left.getClass().getName().compareTo(right.getClass().getName());
    }
}
