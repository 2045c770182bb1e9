package dev.ordo.sql.bound;

import dev.ordo.sql.ast.Expression;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.Types;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The grouping sets of one SELECT. After {@link #replaceKeys}, the query reads a range with its own id, which has a column for each
 * key and then one for the number of the group's set, counted from 1. A key is null there in the sets that lack it.
 */
public final class GroupingPlan {
    private static final int MAX_SET_COUNT = 4096;
    private static final int MAX_CUBE_ELEMENT_COUNT = 12;

    private final int queryId;
    private final List<OutputColumn> columns;
    private final Map<BoundExpression, Integer> indexesByKey = new LinkedHashMap<>();
    private final Map<Integer, Integer> keyIndexesByColumnIndex = new HashMap<>();
    private final List<BitSet> sets;
    private final IntConsumer stepCharger;

    private GroupingPlan(
            int queryId, List<OutputColumn> columns, List<BoundExpression> groupBy, IntConsumer stepCharger) {
        this.stepCharger = stepCharger;
        this.queryId = queryId;
        this.columns = columns;
        this.sets = combineSets(groupBy);
    }

    /** Returns null if groupBy has only plain keys. stepCharger bounds the work, which grows with the number of sets. */
    public static @Nullable GroupingPlan tryCreate(
            int queryId, List<OutputColumn> columns, List<BoundExpression> groupBy, IntConsumer stepCharger) {
        return groupBy.stream().anyMatch(BoundExpression.GroupingSets.class::isInstance)
                ? new GroupingPlan(queryId, columns, groupBy, stepCharger)
                : null;
    }

    public List<BoundExpression> listKeys() {
        return List.copyOf(indexesByKey.keySet());
    }

    /** Returns the keys that every set has. */
    public List<BoundExpression> listCommonKeys() {
        return indexesByKey.entrySet().stream()
                .filter(key -> sets.stream().allMatch(set -> set.get(key.getValue())))
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Returns the indexes of the keys of each set. */
    public List<BitSet> getSets() {
        return sets;
    }

    /** Returns the union of each combination of one set from each of items. */
    private List<BitSet> combineSets(List<BoundExpression> items) {
        List<BitSet> combined = List.of(new BitSet());
        for (BoundExpression item : items) {
            List<BitSet> itemSets = expandItem(item);
            checkSetCount((long) combined.size() * itemSets.size());
            stepCharger.accept(combined.size() * itemSets.size());
            combined = combined.stream()
                    .flatMap(left -> itemSets.stream().map(right -> unite(left, right)))
                    .toList();
        }
        return combined;
    }

    private List<BitSet> expandItem(BoundExpression item) {
        if (!(item
                instanceof
                BoundExpression.GroupingSets(Expression.GroupingKind kind, List<BoundExpression> elements))) {
            BitSet set = new BitSet();
            set.set(addKey(item));
            return List.of(set);
        }
        return switch (kind) {
            case LIST -> combineSets(elements);
            case DISTINCT -> combineSets(elements).stream().distinct().toList();
            case GROUPING_SETS -> concatenateSets(elements);
            case ROLLUP, CUBE -> listSubsets(elements, kind == Expression.GroupingKind.CUBE);
        };
    }

    private List<BitSet> concatenateSets(List<BoundExpression> items) {
        List<BitSet> result = new ArrayList<>();
        for (BoundExpression item : items) {
            result.addAll(expandItem(item));
            checkSetCount(result.size());
        }
        return result;
    }

    /** Returns all subsets of elements if isCube, and otherwise the prefixes. */
    private List<BitSet> listSubsets(List<BoundExpression> elements, boolean isCube) {
        if (isCube && elements.size() > MAX_CUBE_ELEMENT_COUNT) {
            throw SqlException.format(
                    SqlState.TOO_MANY_COLUMNS, "CUBE is limited to %d elements", MAX_CUBE_ELEMENT_COUNT);
        }
        checkSetCount(elements.size() + 1L);
        List<BitSet> subsets = new ArrayList<>(List.of(new BitSet()));
        for (BoundExpression element : elements) {
            BitSet keys = expandItem(element).getFirst();
            (isCube ? List.copyOf(subsets) : List.of(subsets.getLast()))
                    .forEach(subset -> subsets.add(unite(subset, keys)));
        }
        return subsets.reversed();
    }

    private static void checkSetCount(long setCount) {
        if (setCount > MAX_SET_COUNT) {
            throw SqlException.format(
                    SqlState.STATEMENT_TOO_COMPLEX, "too many grouping sets present (maximum %d)", MAX_SET_COUNT);
        }
    }

    private static BitSet unite(BitSet left, BitSet right) {
        BitSet union = (BitSet) left.clone();
        union.or(right);
        return union;
    }

    private int addKey(BoundExpression key) {
        if (!(key instanceof BoundExpression.OutputReference output && output.queryId() == queryId)) {
            return indexesByKey.computeIfAbsent(key, _ -> indexesByKey.size());
        }
        int index = addKey(columns.get(output.index()).value());
        keyIndexesByColumnIndex.put(output.index(), index);
        return index;
    }

    /** Returns query with references to its groups in place of the keys and of GROUPING, in the clauses that follow the grouping. */
    public BoundQuery replaceKeys(BoundQuery query) {
        BoundQuery.Select select = (BoundQuery.Select) query.body();
        return new BoundQuery(
                query.id(),
                query.with(),
                new BoundQuery.Select(
                        select.isDistinct(),
                        replaceKeys(select.distinctOn()),
                        listGroupedColumns(),
                        select.from(),
                        select.where(),
                        select.groupBy(),
                        select.groupingKeyOids(),
                        select.having() == null ? null : (BoundExpression) replaceInNode(select.having(), false)),
                replaceKeys(query.orderBy()),
                query.limit(),
                query.offset(),
                query.locking());
    }

    /** As the other overload, for some nodes of those clauses. */
    @SuppressWarnings("unchecked")
    public <T> List<T> replaceKeys(List<T> nodes) {
        return nodes.stream().map(node -> (T) replaceInNode(node, false)).toList();
    }

    /** As {@link #replaceKeys}, for the select list. */
    public List<OutputColumn> listGroupedColumns() {
        List<OutputColumn> result = new ArrayList<>();
        for (OutputColumn column : columns) {
            Integer keyIndex = keyIndexesByColumnIndex.get(result.size());
            result.add(column.withValue(
                    keyIndex != null
                            ? referToColumn(keyIndex, column.value().type())
                            : (BoundExpression) replaceInNode(column.value(), false)));
        }
        return List.copyOf(result);
    }

    private BoundExpression referToColumn(int index, SqlType type) {
        return new BoundExpression.ColumnReference(queryId, 0, index + 1, type);
    }

    /** As in PostgreSQL, a subquery can refer only to a key that is a column, and a constant is a key only as a whole result column. */
    private Object replaceInNode(Object node, boolean isInSubquery) {
        boolean mayBeKey = node instanceof BoundExpression.ColumnReference
                || node instanceof BoundExpression.WholeRow
                || (!isInSubquery && !(node instanceof BoundExpression.Constant));
        Integer index = mayBeKey && node instanceof BoundExpression value ? indexesByKey.get(value) : null;
        if (index != null) {
            return referToColumn(index, ((BoundExpression) node).type());
        }
        return switch (node) {
            case BoundExpression.Grouping grouping when grouping.queryId() == queryId -> replaceGrouping(grouping);
            case BoundExpression.Aggregate aggregate
            when aggregate.queryId() == queryId ->
                !aggregate.isOrderedSet()
                        ? node
                        : new BoundExpression.Aggregate(
                                queryId,
                                (BoundExpression.Call) replaceInChildren(aggregate.call(), isInSubquery),
                                false,
                                aggregate.orderBy(),
                                aggregate.filter());
            case BoundFromItem.ExpandedView _ -> node; // Its ids are those of another tree.
            default -> replaceInChildren(node, isInSubquery || node instanceof BoundQuery);
        };
    }

    private Object replaceInChildren(Object parent, boolean isInSubquery) {
        return BoundTrees.mapChildren(
                parent,
                child -> isOwnCall(parent, child)
                        ? replaceInChildren(child, isInSubquery)
                        : replaceInNode(child, isInSubquery));
    }

    /** Returns whether child is the function or operator of parent, and not an expression by itself. */
    @SuppressWarnings("ReferenceEquality")
    private static boolean isOwnCall(Object parent, Object child) {
        return child instanceof BoundExpression.Call call
                && switch (parent) {
                    case BoundExpression.DistinctTest _,
                            BoundExpression.RowComparison _,
                            BoundExpression.SubqueryComparison _ -> true;
                    case BoundExpression.ArrayComparison test -> call == test.comparison();
                    case BoundExpression.NullIf nullIf -> call == nullIf.equality();
                    case BoundExpression.WindowCall windowCall -> call == windowCall.call();
                    case BoundExpression.Aggregate aggregate -> call == aggregate.call();
                    default -> false;
                };
    }

    /** Returns a lookup of the set's index in the array of the results for all sets. */
    private BoundExpression replaceGrouping(BoundExpression.Grouping grouping) {
        stepCharger.accept(sets.size());
        long[] masks = new long[sets.size()];
        for (BoundExpression key : grouping.keys()) {
            Integer keyIndex = indexesByKey.get(key);
            if (keyIndex == null) {
                throw createNonKeyError();
            }
            Arrays.setAll(masks, i -> 2 * masks[i] + (sets.get(i).get(keyIndex) ? 0 : 1));
        }
        return new BoundExpression.Subscript(
                new BoundExpression.Constant(
                        Types.INT4.arrayType(), Arrays.stream(masks).boxed().toList()),
                referToColumn(indexesByKey.size(), Types.INT4),
                Types.INT4);
    }

    public static SqlException createNonKeyError() {
        return new SqlException(
                SqlState.GROUPING_ERROR,
                "arguments to GROUPING must be grouping expressions of the associated query level");
    }
}
