package dev.ordo.sql.executor;

import static java.util.Objects.requireNonNull;

import dev.ordo.sql.type.CompositeKey;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.Values;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Several values as one key of a hash table, with SQL equality, except that null equals null. */
public final class HashKey implements Comparable<HashKey> {
    private final @Nullable Object[] values;
    private final int hash;

    private HashKey(@Nullable Object[] values) {
        this.values = values;
        int combined = 0;
        for (Object value : values) {
            combined = Integer.rotateLeft((combined + Objects.hashCode(value)) * 0x9E3779B1, 15);
        }
        this.hash = combined;
    }

    /** Returns the key of the leading values, which have types. A single value is its own key. */
    public static Object create(SqlType[] types, @Nullable Object[] values) {
        if (types.length == 1 && values[0] != null) {
            return requireNonNull(Values.toHashKey(types[0], values[0]));
        }
        @Nullable Object[] keys = new Object[types.length];
        for (int i = 0; i < keys.length; i++) {
            keys[i] = Values.toHashKey(types[i], values[i]);
        }
        return new HashKey(keys);
    }

    public static SqlType[] getTypes(Scalar[] expressions) {
        return Arrays.stream(expressions).map(Scalar::getType).toArray(SqlType[]::new);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof HashKey key && hash == key.hash && Arrays.equals(values, key.values);
    }

    @Override
    public int compareTo(HashKey other) {
        return CompositeKey.of(values).compareTo(CompositeKey.of(other.values));
    }

    @Override
    public int hashCode() {
        return hash;
    }
}
