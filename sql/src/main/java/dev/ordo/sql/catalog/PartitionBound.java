package dev.ordo.sql.catalog;

import dev.ordo.sql.ast.PartitionCommand.Strategy;
import dev.ordo.sql.bound.BoundExpression;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The FOR VALUES clause of a partition.
 *
 * @param strategy null for the default partition
 * @param values the list, or the inclusive lower bound of a range
 * @param upperValues the exclusive upper bound of a range
 */
public record PartitionBound(
        @Nullable Strategy strategy, List<Value> values, List<Value> upperValues, int modulus, int remainder) {
    /** A constant, or else MINVALUE or MAXVALUE. */
    public record Value(@Nullable StoredTree constant, boolean isMaximum) {
        public @Nullable Object decodeConstant(Catalog catalog) {
            return Objects.requireNonNull(constant)
                    .decode(catalog, BoundExpression.Constant.class)
                    .value();
        }
    }

    public boolean isDefault() {
        return strategy == null;
    }
}
