package dev.ordo.sql.planner.optimizer;

import dev.ordo.sql.executor.Scalar;
import dev.ordo.sql.executor.expression.Call;
import dev.ordo.sql.executor.expression.Quantified;
import dev.ordo.sql.executor.expression.SpecialFormExpression;
import dev.ordo.sql.planner.optimizer.TableStatistics.ColumnStatistics;
import dev.ordo.sql.type.CastContext;
import dev.ordo.sql.type.TypeKind;
import dev.ordo.sql.type.Types;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Estimates the fraction of rows for which conditions are true, from the statistics of the statement's tables. */
final class Selectivities {
    private static final double OPEN_RANGE = 0.3;
    private static final double CLOSED_RANGE = 0.01;
    private static final double PATTERN = 0.1;

    private final PlanningContext context;
    private final Map<Integer, ColumnStatistics> columnsBySlot = new HashMap<>();
    private final Map<Integer, LogicalPlan.TableRows> tablesBySlot = new HashMap<>();

    Selectivities(PlanningContext context) {
        this.context = context;
    }

    void addTable(LogicalPlan.TableRows rows, TableStatistics statistics) {
        for (int index = 0; index < rows.columns.size(); index++) {
            ColumnStatistics column =
                    statistics.columnsById().get(rows.columns.get(index).columnId());
            if (column != null) {
                columnsBySlot.put(rows.firstSlot + index, column);
                tablesBySlot.put(rows.firstSlot + index, rows);
            }
        }
    }

    private @Nullable ColumnStatistics findColumn(Scalar expression) {
        return expression instanceof Scalar.Slot slot ? columnsBySlot.get(slot.getIndex()) : null;
    }

    /** Returns condition as a comparison of a column, also if that is cast to a timestamp, or null. */
    private @Nullable Comparison findComparison(Scalar condition) {
        Comparison widened = Comparison.find(
                condition,
                operand -> operand instanceof SpecialFormExpression cast
                        && cast.getName().equals("::" + Types.TIMESTAMP)
                        && findColumn(cast.getOperand(0)) != null
                        && cast.getOperand(0).getType().kind() == TypeKind.DATE);
        if (widened != null && widened.value() instanceof Scalar.Constant) {
            return new Comparison(
                    widened.subject().getOperand(0),
                    widened.operator(),
                    context.scalars.createCast(widened.value(), Types.DATE, CastContext.EXPLICIT));
        }
        return Comparison.find(condition, operand -> findColumn(operand) != null);
    }

    /** Returns the tables whose columns comparison equates, or an empty set. */
    private Set<LogicalPlan.TableRows> listJoinedTables(Comparison comparison) {
        return comparison.operator().equals("=")
                        && comparison.subject() instanceof Scalar.Slot left
                        && comparison.value() instanceof Scalar.Slot right
                        && findColumn(right) != null
                ? Set.copyOf(List.of(
                        Objects.requireNonNull(tablesBySlot.get(left.getIndex())),
                        Objects.requireNonNull(tablesBySlot.get(right.getIndex()))))
                : Set.of();
    }

    private double estimateDistinctCount(Scalar expression, double defaultCount) {
        ColumnStatistics column = findColumn(expression);
        return column == null ? defaultCount : column.distinctCount();
    }

    double estimateGroupCount(List<Scalar> keys, double rowCount) {
        double groupCount = 1;
        for (Scalar key : keys) {
            groupCount *= estimateDistinctCount(key, rowCount / 4);
        }
        return Math.min(groupCount, rowCount);
    }

    double estimateSelectivity(List<Scalar> conditions) {
        double selectivity = 1;
        Map<Scalar, Comparison> boundsByColumn = new HashMap<>();
        Map<Set<LogicalPlan.TableRows>, Double> fractionsByJoin = new HashMap<>();
        for (Scalar condition : conditions) {
            Comparison comparison = findComparison(condition);
            if (comparison == null) {
                selectivity *= estimateOther(condition);
                continue;
            }
            double fraction = estimateComparison(comparison);
            Set<LogicalPlan.TableRows> joinedTables = listJoinedTables(comparison);
            if (joinedTables.size() == 2) {
                // The columns of a composite foreign key are not independent: together they select one row of the
                // smaller table.
                double minFraction = 1.0
                        / joinedTables.stream()
                                .mapToLong(table ->
                                        Objects.requireNonNull(table.statistics).rowCount())
                                .min()
                                .orElseThrow();
                fractionsByJoin.merge(
                        joinedTables,
                        fraction,
                        (first, second) -> Math.max(first * second, Math.min(minFraction, Math.min(first, second))));
                continue;
            }
            Comparison other = comparison.operator().equals("=")
                    ? null
                    : boundsByColumn.putIfAbsent(comparison.subject(), comparison);
            if (other != null
                    && other.operator().charAt(0) != comparison.operator().charAt(0)) {
                double otherFraction = estimateComparison(other);
                fraction = Math.min(1, Math.max(fraction + otherFraction - 1, CLOSED_RANGE) / otherFraction);
            }
            selectivity *= fraction;
        }
        return fractionsByJoin.values().stream().reduce(selectivity, (product, fraction) -> product * fraction);
    }

    private double estimateComparison(Comparison comparison) {
        ColumnStatistics column = Objects.requireNonNull(findColumn(comparison.subject()));
        double distinctCount = Math.max(column.distinctCount(), estimateDistinctCount(comparison.value(), 1));
        String operator = comparison.operator();
        if (!(comparison.value() instanceof Scalar.Constant constant)
                || constant.getValue() == null
                || column.quantiles().isEmpty()) {
            return operator.equals("=") ? (1 - column.nullFraction()) / distinctCount : OPEN_RANGE;
        }
        String key = ColumnStatistics.encodeQuantile(comparison.subject().getType(), constant.getValue());
        double quantileCount = column.quantiles().size();
        int equalCount = Collections.frequency(column.quantiles(), key);
        if (operator.equals("=")) {
            return (1 - column.nullFraction())
                    * (equalCount > 1 ? equalCount / quantileCount : 1 / Math.max(distinctCount, quantileCount));
        }
        long beyondCount = column.quantiles().stream()
                .filter(quantile -> Integer.signum(quantile.compareTo(key)) == (operator.startsWith("<") ? -1 : 1))
                .count();
        return Math.max(CLOSED_RANGE, (beyondCount + (operator.endsWith("=") ? equalCount : 0)) / quantileCount);
    }

    private double estimateOther(Scalar condition) {
        if (SpecialFormExpression.hasKind(condition, SpecialFormExpression.Kind.OR)) {
            double rejectedFraction = 1;
            for (Scalar branch : condition.getOperands()) {
                rejectedFraction *= 1 - estimateSelectivity(LogicalPlan.splitConjuncts(branch));
            }
            return 1 - rejectedFraction;
        }
        ColumnStatistics column = condition.getOperands().isEmpty() ? null : findColumn(condition.getOperand(0));
        if (column != null && condition instanceof Quantified test && test.isMembershipTest()) {
            double valueCount =
                    test.getOperand(1) instanceof Scalar.Constant list && list.getValue() instanceof List<?> values
                            ? values.size()
                            : IndexPath.LIST_SIZE;
            return Math.min(0.5, valueCount / column.distinctCount());
        }
        if (column != null && SpecialFormExpression.hasKind(condition, SpecialFormExpression.Kind.IS_NULL)) {
            return column.nullFraction();
        }
        if (column != null && SpecialFormExpression.hasKind(condition, SpecialFormExpression.Kind.IS_NOT_NULL)) {
            return 1 - column.nullFraction();
        }
        return condition instanceof Call call && call.getName().equals("~~")
                ? PATTERN
                : PhysicalPlan.estimateSelectivity(List.of(condition));
    }
}
