package dev.ordo.release.api;

import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A SQL value that has no class of the JDK. */
public sealed interface PortableValue {
    record IntervalValue(int months, int days, long micros) implements PortableValue {}

    record JsonbValue(String text) implements PortableValue {}

    /** Applies converter to value, or to each scalar in it if it is an array or a record. */
    static @Nullable Object mapScalars(@Nullable Object value, UnaryOperator<Object> converter) {
        if (!(value instanceof List<?> members)) {
            return value == null ? null : converter.apply(value);
        }
        List<@Nullable Object> converted = new ArrayList<>(members.size());
        members.forEach(member -> converted.add(mapScalars(member, converter)));
        return converted;
    }
}
