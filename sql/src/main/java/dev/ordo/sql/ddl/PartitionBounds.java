package dev.ordo.sql.ddl;

import dev.ordo.sql.DdlSupport;
import dev.ordo.sql.ast.Expression;
import dev.ordo.sql.ast.PartitionCommand;
import dev.ordo.sql.ast.PartitionCommand.Strategy;
import dev.ordo.sql.ast.SourceExpression;
import dev.ordo.sql.bound.BoundExpression;
import dev.ordo.sql.catalog.Partition;
import dev.ordo.sql.catalog.PartitionBound;
import dev.ordo.sql.catalog.PartitionKey;
import dev.ordo.sql.catalog.PartitionMap;
import dev.ordo.sql.catalog.Partitions;
import dev.ordo.sql.catalog.StoredTree;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.type.SqlType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;

/** Evaluates the FOR VALUES clause of a new partition of parent, and checks it against the other partitions. */
record PartitionBounds(DdlContext context, Table parent) {
    /** Returns table as a partition of parent that inherits no member yet. */
    Table assignBound(Table table, PartitionCommand.Bound clause) {
        Table partition = table.withPartition(new Partition(parent.oid(), evaluateBound(clause), Map.of()));
        PartitionMap map = context.getCatalog().getPartitionMap(parent.oid());
        for (PartitionMap.KeyInterval interval : map.listIntervals(context.getCatalog(), partition)) {
            if (Arrays.compareUnsigned(interval.start(), interval.end()) >= 0) {
                throw SqlException.format(
                        SqlState.INVALID_OBJECT_DEFINITION,
                        "empty range bound specified for partition \"%s\"",
                        table.name());
            }
            map.selectPartitions(interval.start(), interval.end(), 0, other -> {
                if (!Partitions.getBound(other).isDefault()) {
                    throw createOverlapError(table, other);
                }
            });
        }
        Partitions.listChildren(context.getCatalog(), parent).forEach(other -> checkSibling(partition, other));
        return partition;
    }

    private static void checkSibling(Table partition, Table other) {
        PartitionBound bound = Partitions.getBound(partition);
        PartitionBound otherBound = Partitions.getBound(other);
        if (bound.isDefault() && otherBound.isDefault()) {
            throw SqlException.format(
                    SqlState.INVALID_OBJECT_DEFINITION,
                    "partition \"%s\" conflicts with existing default partition \"%s\"",
                    partition.name(),
                    other.name());
        }
        if (bound.strategy() == Strategy.HASH) {
            int smallerModulus = Math.min(bound.modulus(), otherBound.modulus());
            if (Math.max(bound.modulus(), otherBound.modulus()) % smallerModulus != 0) {
                throw new SqlException(
                        SqlState.INVALID_OBJECT_DEFINITION,
                        "every hash partition modulus must be a factor of the next larger modulus");
            }
            if (bound.remainder() % smallerModulus == otherBound.remainder() % smallerModulus) {
                throw createOverlapError(partition, other);
            }
        }
    }

    private static SqlException createOverlapError(Table partition, Table other) {
        return SqlException.format(
                SqlState.INVALID_OBJECT_DEFINITION,
                "partition \"%s\" would overlap partition \"%s\"",
                partition.name(),
                other.name());
    }

    private PartitionBound evaluateBound(PartitionCommand.Bound clause) {
        PartitionKey key = Objects.requireNonNull(parent.partitionKey());
        if (clause.strategy() == null ? key.strategy() == Strategy.HASH : clause.strategy() != key.strategy()) {
            throw SqlException.format(
                    SqlState.INVALID_TABLE_DEFINITION,
                    "invalid bound specification for a %s partition",
                    key.strategy().name().toLowerCase(Locale.ROOT));
        }
        if (clause.strategy() == Strategy.RANGE) {
            return new PartitionBound(
                    Strategy.RANGE,
                    evaluateLimit(clause.values(), key.listTypes()),
                    evaluateLimit(clause.upperValues(), key.listTypes()),
                    0,
                    0);
        }
        if (clause.strategy() == Strategy.HASH
                && (clause.remainder() < 0
                        || clause.remainder() >= clause.modulus()
                        || clause.modulus() > Integer.MAX_VALUE)) {
            throw SqlException.format(
                    SqlState.INVALID_TABLE_DEFINITION,
                    "remainder=%d of a hash partition must be at least 0 and less than modulus=%d, which must be an integer",
                    clause.remainder(),
                    clause.modulus());
        }
        return new PartitionBound(
                clause.strategy(),
                clause.values().stream()
                        .map(value -> evaluateValue(value, key.listTypes().getFirst()))
                        .distinct()
                        .toList(),
                List.of(),
                (int) clause.modulus(),
                (int) clause.remainder());
    }

    private List<PartitionBound.Value> evaluateLimit(List<SourceExpression> sources, List<SqlType> types) {
        if (sources.size() != types.size()) {
            throw new SqlException(
                    SqlState.INVALID_TABLE_DEFINITION,
                    "FROM and TO must specify exactly one value per partitioning column");
        }
        List<PartitionBound.Value> values = new ArrayList<>();
        for (SourceExpression source : sources) {
            PartitionBound.Value value = source.expression() instanceof Expression.ColumnReference column
                            && column.table() == null
                            && List.of("minvalue", "maxvalue").contains(column.name())
                    ? new PartitionBound.Value(null, column.name().equals("maxvalue"))
                    : evaluateValue(source, types.get(values.size()));
            if (value.constant() != null && value.decodeConstant(context.getCatalog()) == null) {
                throw new SqlException(SqlState.INVALID_OBJECT_DEFINITION, "cannot specify NULL in range bound");
            }
            if (!values.isEmpty()
                    && values.getLast().constant() == null
                    && !values.getLast().equals(value)) {
                throw new SqlException(
                        SqlState.DATATYPE_MISMATCH, "every bound following MINVALUE or MAXVALUE must be the same");
            }
            values.add(value);
        }
        return values;
    }

    private PartitionBound.Value evaluateValue(SourceExpression source, SqlType type) {
        BoundExpression expression =
                context.analyze(parent, source.expression(), DdlSupport.ExpressionKind.DEFAULT, type);
        Object value = context.support
                .compileExpression(context.getCatalog(), parent, expression)
                .evaluate(new Object[parent.columns().size()]);
        return new PartitionBound.Value(StoredTree.of(new BoundExpression.Constant(type, value)), false);
    }
}
