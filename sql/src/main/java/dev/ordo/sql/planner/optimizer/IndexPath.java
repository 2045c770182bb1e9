package dev.ordo.sql.planner.optimizer;

import dev.ordo.sql.catalog.Column;
import dev.ordo.sql.catalog.Index;
import dev.ordo.sql.codec.KeyCodec;
import dev.ordo.sql.executor.Scalar;
import dev.ordo.sql.executor.expression.Call;
import dev.ordo.sql.executor.expression.Quantified;
import dev.ordo.sql.executor.expression.SpecialFormExpression;
import dev.ordo.sql.executor.operator.Sort;
import dev.ordo.sql.executor.operator.TableScan;
import dev.ordo.sql.executor.partition.LeafScan;
import dev.ordo.sql.executor.sort.Ordering;
import dev.ordo.sql.executor.table.KeyRanges;
import dev.ordo.sql.executor.table.KeyRanges.Bound;
import dev.ordo.sql.executor.table.KeyRanges.Equality;
import dev.ordo.sql.executor.table.KeyRanges.Match;
import dev.ordo.sql.executor.table.TableLayout;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.TypeKind;
import dev.ordo.sql.type.Types;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Matches the conditions and the order of the required properties against one index. */
public final class IndexPath {
    /** The assumed length of a list whose values are not known. */
    public static final double LIST_SIZE = 10;

    /** The cost of finding a key in a large table, in rows of a sequential scan. */
    static final double SEEK_COST = 10;

    private final PlanningContext context;
    private final LogicalPlan.TableRows source;
    private final @Nullable Index index;
    private final RequiredProperties required;
    private final TableLayout layout;
    private final boolean isClustered;
    private final List<Index.Key> keys = new ArrayList<>();
    private final List<Scalar> keyExpressions = new ArrayList<>();

    /** The filters that the key ranges do not imply. */
    private final List<Scalar> residual;

    private final List<Scalar> indexConditions = new ArrayList<>();
    /** The filters that bound the key ranges, whether or not the ranges imply them. */
    private final List<Scalar> narrowingFilters = new ArrayList<>();

    private final List<Equality> equalities = new ArrayList<>();
    private @Nullable Bound lower;
    private @Nullable Bound upper;
    private boolean isPredicateImplied = true;
    private double rowCount = PhysicalPlan.TABLE_ROW_COUNT;
    private double rangeCount = 1;

    /** @param index null for the rows of a table with a hidden row id */
    IndexPath(
            PlanningContext context, LogicalPlan.TableRows source, @Nullable Index index, RequiredProperties required) {
        this.context = context;
        this.source = source;
        this.index = index;
        this.required = required;
        this.layout = context.getLayout(source.table);
        this.isClustered = index == null || source.table.isClustered(index);
        this.residual = new ArrayList<>(required.filters());
        if (index != null) {
            keys.addAll(index.keys());
            if (!index.isUnique()) {
                keys.addAll(layout.getClusteredKeys());
            }
            BitSet unreferencedSlots = LogicalPlan.subtract(source.outputs, context.referencedSlots);
            keys.forEach(key -> keyExpressions.add(context.compileKey(source, key)));

            List<Scalar> widenedFilters = context.widenedDates.widenFilters(required.filters());
            residual.addAll(widenedFilters);
            if (index.predicate() != null) {
                matchPredicate(context.compilePredicate(source, index));
            }
            // The index definition is only matched. Alternative plans must all produce the same slots.
            context.referencedSlots.andNot(unreferencedSlots);
            matchKeys();
            // The original filters remain, so an equivalent is only needed to bound the key ranges.
            residual.removeIf(filter ->
                    widenedFilters.contains(filter) && !required.filters().contains(filter));
        }
    }

    /** Returns whether the index has all requested rows and narrows or orders them. */
    boolean isUsable() {
        return isPredicateImplied
                && (rowCount < PhysicalPlan.TABLE_ROW_COUNT
                        || (!required.order().isEmpty() && (hasOrder(false) || hasOrder(true))));
    }

    /** Returns whether the key ranges or the predicate apply a filter that those of other do not. */
    boolean canBeNarrowerThan(IndexPath other) {
        return rowCount < PhysicalPlan.TABLE_ROW_COUNT
                && (!other.narrowingFilters.containsAll(narrowingFilters)
                        || (index != null && index.predicate() != null));
    }

    KeyRanges createRanges(byte[] prefix) {
        return new KeyRanges(prefix, keys, equalities, lower, upper);
    }

    List<Scalar> getNarrowingFilters() {
        return narrowingFilters;
    }

    private void matchPredicate(Scalar predicate) {
        List<Scalar> filters = List.copyOf(residual);
        for (Scalar required : LogicalPlan.splitConjuncts(predicate)) {
            isPredicateImplied &= filters.stream().anyMatch(filter -> Implications.implies(filter, required));
            residual.remove(required);
        }
        rowCount *= 0.2;
    }

    private void matchKeys() {
        while (equalities.size() < keys.size()) {
            if (!matchEquality(equalities.size())) {
                matchBounds(equalities.size());
                return;
            }
        }
    }

    private boolean matchEquality(int keyIndex) {
        for (Match match : Match.values()) {
            for (Scalar filter : residual) {
                Scalar value = findEqualValue(filter, keyIndex, match);
                if (value != null) {
                    rowCount *= estimateSelectivity(keys.get(keyIndex), match, value);
                    rangeCount *= match == Match.ANY_ELEMENT ? 3 : 1;
                    equalities.add(new Equality(match, value));
                    consume(filter);
                    return true;
                }
            }
        }
        return false;
    }

    /** Guesses from the kind of key: references to other rows have many distinct values, and labels have few. */
    private double estimateSelectivity(Index.Key key, Match match, Scalar value) {
        TypeKind kind = key.type().kind();
        if (match == Match.NULL || kind == TypeKind.BOOLEAN || kind == TypeKind.ENUM) {
            return 0.3;
        }
        double selectivity = match == Match.VALUE && !PhysicalPlanner.readsOnly(value, context.commonTableSlots)
                ? 0.0004
                : kind == TypeKind.UUID
                                || source.table.foreignKeys().stream()
                                        .anyMatch(foreignKey ->
                                                foreignKey.columnIds().contains(key.columnId()))
                        ? 0.001
                        : kind == TypeKind.INTEGER ? 0.002 : 0.004;
        // Further keys are probably correlated with the first selective one.
        return rowCount < PhysicalPlan.TABLE_ROW_COUNT / 100 ? Math.min(0.4, selectivity * 100) : selectivity;
    }

    private @Nullable Scalar findEqualValue(Scalar filter, int keyIndex, Match match) {
        return switch (match) {
            case VALUE -> {
                boolean isNegated = SpecialFormExpression.hasKind(filter, SpecialFormExpression.Kind.NOT);
                if (isKey(isNegated ? filter.getOperand(0) : filter, keyIndex)) {
                    yield new Scalar.Constant(Types.BOOL, !isNegated);
                }
                Comparison comparison = findComparison(filter, keyIndex);
                yield comparison != null && comparison.operator().equals("=") ? comparison.value() : null;
            }
            case NULL ->
                SpecialFormExpression.hasKind(filter, SpecialFormExpression.Kind.IS_NULL)
                                && isKey(filter.getOperand(0), keyIndex)
                        ? Sort.UNBOUNDED
                        : null;
            case ANY_ELEMENT ->
                filter instanceof Quantified test
                                && test.isMembershipTest()
                                && !test.isRow()
                                && isKey(test.getOperand(0), keyIndex)
                                && isKnownAtOpen(test.getOperand(1))
                        ? test.getOperand(1)
                        : null;
        };
    }

    private void matchBounds(int keyIndex) {
        boolean hasBound = false;
        List<Scalar> disjunctions = new ArrayList<>();
        for (Scalar filter : List.copyOf(residual)) {
            Comparison comparison = findComparison(filter, keyIndex);
            if (comparison != null
                    && setBound(
                            comparison.operator(),
                            List.of(comparison.value()),
                            comparison.operator().length() == 2)) {
                consume(filter);
            } else if (SpecialFormExpression.hasKind(filter, SpecialFormExpression.Kind.ROW_COMPARISON)) {
                matchRowBound(filter, keyIndex);
            } else if (filter instanceof Call call
                    && call.getName().equals("~~")
                    && isKey(call.getOperand(0), keyIndex)) {
                matchPattern(call.getOperand(1), keyIndex);
                narrowingFilters.add(filter);
            } else if (SpecialFormExpression.hasKind(filter, SpecialFormExpression.Kind.OR)) {
                disjunctions.add(filter);
            } else if (!matchTimeBound(filter, keyIndex)) {
                hasBound |= SpecialFormExpression.hasKind(filter, SpecialFormExpression.Kind.IS_NOT_NULL)
                        && isKey(filter.getOperand(0), keyIndex);
            }
        }
        for (Scalar disjunction : disjunctions) {
            matchCommonBound(disjunction, keyIndex, ">");
            matchCommonBound(disjunction, keyIndex, "<");
        }
        rowCount *= lower != null && upper != null ? 0.01 : lower != null || upper != null ? 0.1 : 1;
        if (hasBound && lower == null) {
            lower = new Bound(List.of(), true);
        }
    }

    /** Sets the bound that {@code key operator values} implies, unless there is one already. */
    private boolean setBound(String operator, List<Scalar> values, boolean isInclusive) {
        if ((operator.equals(">") || operator.equals(">=")) && lower == null) {
            lower = new Bound(values, isInclusive);
            return true;
        }
        if ((operator.equals("<") || operator.equals("<=")) && upper == null) {
            upper = new Bound(values, isInclusive);
            return true;
        }
        return false;
    }

    /** Sets the bound that all branches imply, as in a page's {@code a > $1 OR (a = $2 AND id > $3)}. */
    private void matchCommonBound(Scalar disjunction, int keyIndex, String direction) {
        List<Comparison> comparisons = new ArrayList<>();
        for (Scalar branch : disjunction.getOperands()) {
            LogicalPlan.splitConjuncts(branch).stream()
                    .map(conjunct -> findComparison(conjunct, keyIndex))
                    .filter(Objects::nonNull)
                    .filter(comparison -> comparison.operator().startsWith(direction)
                            || comparison.operator().equals("="))
                    .findFirst()
                    .ifPresent(comparisons::add);
        }
        if (comparisons.size() == disjunction.getOperands().size()
                && comparisons.stream()
                        .anyMatch(comparison -> comparison.operator().startsWith(direction))) {
            List<Scalar> values = comparisons.stream().map(Comparison::value).toList();
            if (setBound(
                    direction,
                    List.of(SpecialFormExpression.createExtremum(
                            keys.get(keyIndex).type(), values, direction.equals("<"))),
                    true)) {
                narrowingFilters.add(disjunction);
            }
        }
    }

    /** Bounds a date or timestamp key that filter casts to a wider type, as {@code expires_at < now()} does. */
    private boolean matchTimeBound(Scalar filter, int keyIndex) {
        SqlType keyType = keys.get(keyIndex).type();
        Comparison comparison = (keyType.kind() == TypeKind.DATE || keyType.kind() == TypeKind.TIMESTAMP)
                ? Comparison.find(
                        filter,
                        operand -> operand instanceof SpecialFormExpression cast
                                && (cast.getName().equals("::" + Types.TIMESTAMPTZ)
                                        || cast.getName().equals("::" + Types.TIMESTAMP))
                                && isKey(cast.getOperand(0), keyIndex))
                : null;
        if (comparison == null || !isKnownAtOpen(comparison.value())) {
            return false;
        }
        for (String operator : List.of(">", "<")) {
            if (comparison.operator().startsWith(operator)
                    || comparison.operator().equals("=")) {
                setBound(
                        operator,
                        List.of(SpecialFormExpression.createTimeBound(
                                comparison.value(), keyType, operator.equals("<"))),
                        true);
            }
        }
        narrowingFilters.add(filter);
        return true;
    }

    private void matchRowBound(Scalar filter, int firstKeyIndex) {
        List<Scalar> values = new ArrayList<>();
        String operator = "";
        for (Scalar pair : filter.getOperands()) {
            int keyIndex = firstKeyIndex + values.size();
            Comparison comparison = keyIndex < keys.size() ? findComparison(pair, keyIndex) : null;
            if (comparison == null
                    || keys.get(keyIndex).descending()
                            != keys.get(firstKeyIndex).descending()
                    || !(values.isEmpty() || operator.equals(comparison.operator()))) {
                break;
            }
            operator = comparison.operator();
            values.add(comparison.value());
        }
        if (setBound(operator, values, true)) {
            narrowingFilters.add(filter);
        }
    }

    /** Bounds a text key by the literal prefix of a LIKE pattern. */
    private void matchPattern(Scalar pattern, int keyIndex) {
        if (keys.get(keyIndex).type().kind() == TypeKind.TEXT
                && isKnownAtOpen(pattern)
                && !(pattern instanceof Scalar.Constant constant
                        && constant.getValue() instanceof String text
                        && (text.startsWith("%") || text.startsWith("_")))) {
            setBound(">=", List.of(SpecialFormExpression.createPatternBound(pattern, false)), true);
            setBound("<", List.of(SpecialFormExpression.createPatternBound(pattern, true)), false);
        }
    }

    private @Nullable Comparison findComparison(Scalar filter, int keyIndex) {
        Comparison comparison = Comparison.find(filter, operand -> isKey(operand, keyIndex));
        return comparison != null && isKnownAtOpen(comparison.value()) ? comparison : null;
    }

    private boolean isKey(Scalar expression, int keyIndex) {
        return expression.equals(keyExpressions.get(keyIndex))
                && KeyCodec.isCompatible(
                        expression.getType(), keys.get(keyIndex).type());
    }

    private boolean isKnownAtOpen(Scalar value) {
        return !value.isVolatile() && !PhysicalPlanner.reads(value, source.outputs);
    }

    private void consume(Scalar filter) {
        residual.remove(filter);
        indexConditions.add(filter);
        narrowingFilters.add(filter);
    }

    /** Returns whether a scan in one direction has the requested order. */
    private boolean hasOrder(boolean isReverse) {
        int keyIndex = 0;
        for (Ordering ordering : required.order()) {
            if (isFixed(ordering.expression())) {
                continue;
            }
            while (keyIndex < equalities.size() && equalities.get(keyIndex).match() != Match.ANY_ELEMENT) {
                keyIndex++;
            }
            if (keyIndex == keys.size()) {
                // The keys identify a row, so later orderings have no effect.
                return index != null
                        && (index.isUnique()
                                ? IntStream.range(0, keys.size()).noneMatch(this::isNullable)
                                : !layout.getClusteredKeys().isEmpty());
            }
            Index.Key key = keys.get(keyIndex);
            if (!(isKey(ordering.expression(), keyIndex)
                            || isKey(context.widenedDates.widenSortKey(ordering.expression()), keyIndex))
                    || (key.descending() != ordering.isDescending()) != isReverse
                    || (isNullable(keyIndex) && (key.nullsFirst() != ordering.isNullsFirst()) != isReverse)) {
                return false;
            }
            keyIndex++;
        }
        return true;
    }

    /** Returns whether all scanned rows have one value of expression. */
    private boolean isFixed(Scalar expression) {
        return isKnownAtOpen(expression)
                || IntStream.range(0, equalities.size())
                        .anyMatch(i -> equalities.get(i).match() != Match.ANY_ELEMENT && isKey(expression, i));
    }

    private boolean isNullable(int keyIndex) {
        if (keyIndex < equalities.size()) {
            return equalities.get(keyIndex).match() == Match.NULL;
        }
        int columnId = keys.get(keyIndex).columnId();
        return !(keyIndex == equalities.size() && (lower != null || upper != null))
                && (columnId == 0 || !source.table.getColumn(columnId).notNull());
    }

    /** @param needsKey whether the scan sets the key slot even if no expression reads it */
    PhysicalPlan createPlan(boolean needsKey) {
        boolean isPoint = index != null
                && index.isUnique()
                && equalities.size() == keys.size()
                && equalities.stream().noneMatch(equality -> equality.match() == Match.NULL);
        boolean isForward = hasOrder(false);
        boolean isReverse = !isForward && hasOrder(true);
        byte[] prefix = index == null ? layout.getPrefix() : TableLayout.encodePrefix(index.storageId());
        KeyRanges ranges = createRanges(prefix);
        TableScan.Output output =
                createOutput(prefix.length, isPoint, needsKey || context.referencedSlots.get(source.getKeySlot()));
        TableScan scan = new TableScan(
                describe(isReverse, output.rowDecoder() == null),
                layout.getPrefix(),
                ranges,
                output,
                new TableScan.Mode(isPoint, isReverse, !source.isSkipLocked, source.leafSlot >= 0, allowsSettings()),
                residual,
                createCondition());
        if (source.statistics != null) {
            double fraction = isPoint && ranges.isSingleRange()
                    ? 1.0 / source.statistics.rowCount()
                    : context.selectivities.estimateSelectivity(narrowingFilters)
                            * (index != null && index.predicate() != null ? 0.2 : 1);
            double matchCount = fraction * source.statistics.rowCount();
            double cost = rangeCount * SEEK_COST
                    + (rowCount < PhysicalPlan.TABLE_ROW_COUNT ? matchCount : source.getScanCost())
                            * (isClustered ? 1 : output.rowDecoder() == null ? 1.1 : SEEK_COST);
            return new PhysicalPlan(
                    scan,
                    matchCount * context.selectivities.estimateSelectivity(residual),
                    cost,
                    isForward || isReverse,
                    isPoint && ranges.isSingleRange(),
                    true);
        }
        double entryCount = rangeCount * (isPoint ? 1 : 1 + rowCount);
        return new PhysicalPlan(
                source.leafSlot < 0
                        ? scan
                        : new LeafScan(
                                scan,
                                source.leafSlot,
                                index == null ? -1 : source.table.indexes().indexOf(index)),
                entryCount * PhysicalPlan.estimateSelectivity(residual),
                entryCount * (isClustered ? 1 : output.rowDecoder() == null ? 1.1 : 2),
                isForward || isReverse,
                isPoint && ranges.isSingleRange());
    }

    /** The request of SKIP LOCKED may lack a setting that no row has needed yet. */
    private boolean allowsSettings() {
        return !source.isSkipLocked && !context.catalog.hasVersion5Semantics();
    }

    private TableScan.Condition createCondition() {
        List<Scalar> conjuncts = new ArrayList<>(required.filters());
        residual.subList(TableScan.countLocalFilters(residual, allowsSettings()), residual.size())
                .forEach(conjuncts::remove);
        List<Column> columns = LogicalPlan.collectSlots(conjuncts)
                .get(source.firstSlot, source.firstSlot + source.table.columns().size())
                .stream()
                .mapToObj(source.table.columns()::get)
                .map(column -> Column.of(column.id(), "", column.type()).withMissingValue(column.missingValue()))
                .toList();
        return new TableScan.Condition(
                index == null ? source.table.storageId() : index.storageId(), conjuncts, columns);
    }

    private TableScan.Output createOutput(int prefixLength, boolean isPoint, boolean needsKey) {
        BitSet neededSlots = LogicalPlan.intersect(context.referencedSlots, source.outputs);
        BitSet keyedSlots = new BitSet();
        for (int i = 0; i < keyExpressions.size(); i++) {
            // A cast that keeps the value is compiled to its column's slot too, but only column keys are decoded.
            if (keys.get(i).columnId() != 0
                    && keyExpressions.get(i) instanceof Scalar.Slot slot
                    && KeyCodec.isLossless(slot.getType())) {
                keyedSlots.set(slot.getIndex());
            }
        }
        if (!isClustered
                && !needsKey
                && LogicalPlan.subtract(neededSlots, keyedSlots).isEmpty()) {
            return new TableScan.Output(
                    null, layout.createKeyDecoder(prefixLength, keys, source.firstSlot, neededSlots::get), null, -1);
        }
        BitSet lateSlots = isPoint || residual.isEmpty()
                ? new BitSet()
                : LogicalPlan.subtract(neededSlots, LogicalPlan.collectSlots(required.filters()));
        return new TableScan.Output(
                layout.createDecoder(source.firstSlot, LogicalPlan.subtract(neededSlots, lateSlots)::get),
                null,
                lateSlots.isEmpty() ? null : layout.createDecoder(source.firstSlot, lateSlots::get),
                needsKey ? source.getKeySlot() : -1);
    }

    /** Returns the text of EXPLAIN, without a reference to the context. */
    private Supplier<String> describe(boolean isReverse, boolean isIndexOnly) {
        String target =
                " on " + source.table.name() + (source.alias.equals(source.table.name()) ? "" : " " + source.alias);
        if (index == null
                || (isClustered
                        && equalities.isEmpty()
                        && lower == null
                        && upper == null
                        && required.order().isEmpty())) {
            return () -> "Seq Scan" + target;
        }
        String title = (isIndexOnly ? "Index Only Scan" : "Index Scan") + (isReverse ? " Backward" : "") + " using "
                + index.name() + target;
        List<Scalar> conditions = indexConditions;
        return () ->
                conditions.isEmpty() ? title : title + "\nIndex Cond: " + SpecialFormExpression.createAnd(conditions);
    }
}
