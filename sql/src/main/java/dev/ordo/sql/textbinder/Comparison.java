package dev.ordo.sql.textbinder;

import static java.util.Objects.requireNonNull;

import dev.ordo.sql.codec.KeyCodec;
import dev.ordo.sql.executor.Scalar;
import dev.ordo.sql.executor.expression.Call;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A condition {@code subject operator value} that agrees with the order of index keys. */
public record Comparison(Scalar subject, String operator, Scalar value) {
    private static final Map<String, String> COMMUTATORS = Map.of("=", "=", "<", ">", "<=", ">=", ">", "<", ">=", "<=");

    /** Returns condition as a comparison whose subject satisfies isSubject, or null. */
    public static @Nullable Comparison find(Scalar condition, Predicate<Scalar> isSubject) {
        if (!(condition instanceof Call call) || !COMMUTATORS.containsKey(call.getName())) {
            return null;
        }
        Scalar left = call.getOperand(0);
        Scalar right = call.getOperand(1);
        if (!KeyCodec.isCompatible(left.getType(), right.getType())) {
            return null;
        }
        if (isSubject.test(left)) {
            return new Comparison(left, call.getName(), right);
        }
        return isSubject.test(right)
                ? new Comparison(right, requireNonNull(COMMUTATORS.get(call.getName())), left)
                : null;
    }
}
