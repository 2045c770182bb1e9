package dev.ordo.sql.textbinder;

import dev.ordo.sql.ast.DdlStatement.TriggerEvent;
import dev.ordo.sql.ast.DmlStatement;
import dev.ordo.sql.ast.Expression;
import dev.ordo.sql.ast.FromItem;
import dev.ordo.sql.ast.QualifiedName;
import dev.ordo.sql.ast.Query;
import dev.ordo.sql.ast.SelectItem;
import dev.ordo.sql.ast.SyntaxTrees;
import dev.ordo.sql.catalog.Column;
import dev.ordo.sql.catalog.Index;
import dev.ordo.sql.catalog.Privilege;
import dev.ordo.sql.catalog.Relation;
import dev.ordo.sql.catalog.Sequence;
import dev.ordo.sql.catalog.SystemRelation;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.catalog.View;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.executor.Operator;
import dev.ordo.sql.executor.Scalar;
import dev.ordo.sql.executor.expression.SpecialFormExpression;
import dev.ordo.sql.executor.operator.Modifications;
import dev.ordo.sql.executor.operator.Sort;
import dev.ordo.sql.executor.operator.TableScan;
import dev.ordo.sql.executor.table.IndexLayout;
import dev.ordo.sql.executor.table.TableTriggers;
import dev.ordo.sql.type.Types;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Binds INSERT, UPDATE or DELETE. The result has a row for each changed row, with the columns of RETURNING. */
final class ModificationBinder {
    private final Binder binder;
    private final Scope outerScope;
    private final Table table;
    private final FromBinder.BoundFrom targetFrom;
    private final LogicalPlan.TableRows rows;
    private final Modifications.Target target;

    /** Those of the statement, and then those of ON CONFLICT DO UPDATE. */
    private final List<TableTriggers.Selection> statementTriggers = new ArrayList<>();

    ModificationBinder(
            Binder binder, Scope outerScope, DmlStatement statement, QualifiedName tableName, @Nullable String alias) {
        this.binder = binder;
        this.outerScope = outerScope;
        Table definition = getTable(binder, tableName);
        this.table = RestoredColumns.omitExpressions(binder, definition, statement);
        this.targetFrom = new FromBinder(binder, outerScope)
                .bindTable(definition, alias == null ? null : new FromItem.Alias(alias, List.of(), List.of()));
        this.rows = (LogicalPlan.TableRows) targetFrom.source();
        this.target = new Modifications.Target(
                table.equals(definition)
                        ? binder.environment.getWriter(table)
                        : TableCompiler.compileWriter(binder.environment, definition, table, true),
                rows.firstSlot,
                table.columns().size());
        binder.isModifying = true;
        binder.isWriting = true;
    }

    static Table getTable(Binder binder, QualifiedName name) {
        return switch (binder.catalog.getRelation(name, binder.searchPath)) {
            case Table table -> table;
            case View _ -> throw SqlException.unsupported("changing the rows of the view \"" + name + "\"");
            case Sequence _ ->
                throw Binder.createError(SqlState.WRONG_OBJECT_TYPE, "cannot change sequence \"%s\"", name);
            case SystemRelation _ ->
                throw Binder.createError(SqlState.INSUFFICIENT_PRIVILEGE, "permission denied for table %s", name);
        };
    }

    /** Returns the columns of table called names. */
    static List<Column> getColumns(Relation table, List<String> names) {
        List<Column> columns = new ArrayList<>();
        for (String name : names) {
            Column column = getColumn(table, name);
            if (columns.contains(column)) {
                throw createRepeatedColumn(name);
            }
            columns.add(column);
        }
        return columns;
    }

    private static SqlException createRepeatedColumn(String name) {
        return Binder.createError(SqlState.DUPLICATE_COLUMN, "column \"%s\" specified more than once", name);
    }

    private static Column getColumn(Relation table, String name) {
        Column column = table.findColumn(name);
        if (column == null) {
            throw Binder.createError(
                    SqlState.UNDEFINED_COLUMN, "column \"%s\" of relation \"%s\" does not exist", name, table.name());
        }
        return column;
    }

    BoundQuery bindInsert(DmlStatement.Insert insert) {
        binder.access.checkPrivilege(table, Privilege.INSERT);
        TableTriggers.Selection triggers = selectTriggers(TriggerEvent.INSERT, Set.of());
        List<Column> columns = insert.columns().isEmpty() ? table.columns() : getTargetColumns(insert.columns());
        int tableScanCount = binder.tableScanCount;
        BoundQuery input = insert.source() == null
                ? new BoundQuery(LogicalPlan.Planned.SINGLE_ROW, List.of())
                : bindInsertSource(insert, insert.source(), columns);
        if (insert.columns().isEmpty() && !input.columns().isEmpty()) {
            List<Column> filledColumns = columns.subList(0, input.columns().size());
            binder.findNameRecorder()
                    .ifPresent(recorder -> recorder.recordImplicitColumns(insert.table(), filledColumns));
        }
        // A common table or a function may read the table too.
        boolean mayReadTarget = binder.tableScanCount != tableScanCount || tableScanCount > 1 || binder.callsRoutine;
        List<Scalar> values = bindRowValues(insert, columns, input);
        if (insert.source() != null
                && !(insert.source().body() instanceof Query.Values)
                && !EvaluationOrder.isPreserved(input.getValues(), values)
                && !binder.usesOldBehavior("INSERT ... SELECT with side effects in another order than the columns")) {
            input = input.project(binder);
            values = bindRowValues(insert, columns, input);
        }
        requireRowByRowEvaluation(values, input.source(), Arrays.asList(insert.returning(), insert.onConflict()));
        BoundQuery prepared = prepareInput(input.source(), values, new BitSet(), mayReadTarget);
        int readerCount = binder.getSnapshotReaderCount();
        Modifications.ConflictAction onConflict =
                insert.onConflict() == null ? null : bindOnConflict(insert.onConflict());
        binder.needsSnapshot |= binder.getSnapshotReaderCount() != readerCount;
        // Applications test xmax = 0 to tell an insert from the update of ON CONFLICT.
        Scalar.Slot xmax = binder.createSlot(Types.INT8, "xmax");
        List<NamedValue> systemColumns = List.of(new NamedValue("xmax", xmax));
        List<NamedValue> returning = bindReturning(
                insert.returning(), targetFrom.createScope(new Scope(outerScope, List.of(), systemColumns)));
        PhysicalPlan plan = binder.planner.plan(prepared.source());
        return createResult(
                plan,
                new Modifications.Insert(
                        plan.operator(),
                        target,
                        PhysicalPlanner.toArray(prepared.getValues()),
                        onConflict,
                        xmax.getIndex(),
                        triggers),
                prepared,
                returning);
    }

    /** Returns the value of each column of the table. input has those of columns. */
    private List<Scalar> bindRowValues(DmlStatement.Insert insert, List<Column> columns, BoundQuery input) {
        List<Scalar> values = new ArrayList<>();
        for (Column column : table.columns()) {
            Scalar value = null;
            for (int index = 0; index < input.columns().size() && !isOverridden(column, insert.overriding()); index++) {
                if (columns.get(index).id() == column.id()) {
                    List<Expression> subscripts = insert.columns().isEmpty()
                            ? List.of()
                            : insert.columns().get(index).subscripts();
                    Scalar inputValue = input.columns().get(index).value();
                    value = subscripts.isEmpty()
                            ? inputValue
                            : new ExpressionBinder(binder, outerScope, "INSERT")
                                    .bindSubscriptAssignment(
                                            value != null ? value : new Scalar.Constant(column.type(), null),
                                            subscripts,
                                            inputValue);
                }
            }
            values.add(value != null ? value : TableCompiler.bindDefault(binder, table, column));
        }
        return values;
    }

    private TableTriggers.@Nullable Selection selectTriggers(TriggerEvent event, Set<Integer> columnIndexes) {
        TableTriggers.Selection triggers = target.writer().selectTriggers(event, columnIndexes);
        if (triggers != null) {
            binder.needsSnapshot |= triggers.hasBeforeTriggers();
            if (triggers.hasStatementTriggers()) {
                statementTriggers.add(triggers);
            }
        }
        return triggers;
    }

    private static boolean isOverridden(Column column, DmlStatement.Overriding overriding) {
        return column.identity() != Column.Identity.NONE && overriding == DmlStatement.Overriding.USER_VALUE;
    }

    /** Returns the column of each target; for one with subscripts, with the type of a member and no default. */
    private List<Column> getTargetColumns(List<DmlStatement.InsertTarget> targets) {
        Map<String, Boolean> isPartialByName = new HashMap<>();
        List<Column> columns = new ArrayList<>();
        for (DmlStatement.InsertTarget insertTarget : targets) {
            Column column = getColumn(table, insertTarget.column());
            boolean isPartial = !insertTarget.subscripts().isEmpty();
            if (isPartial) {
                binder.denyReplayBefore(3, "a subscript in the columns of INSERT");
            }
            Boolean wasPartial = isPartialByName.put(column.name(), isPartial);
            if (wasPartial != null && !(wasPartial && isPartial)) {
                throw createRepeatedColumn(column.name());
            }
            columns.add(
                    isPartial
                            ? column.withType(ExpressionBinder.getMemberType(column.type()))
                                    .withDefault(null, Column.Identity.NONE)
                            : column);
        }
        return columns;
    }

    /** Returns the rows to insert, cast to the types of the leading columns. */
    private BoundQuery bindInsertSource(DmlStatement.Insert insert, Query source, List<Column> columns) {
        if (source.body() instanceof Query.Values values && source.equals(Query.of(values))) {
            ExpressionBinder expressions =
                    new ExpressionBinder(binder, new Scope(outerScope, List.of(), List.of()), "VALUES");
            if (values.rows().stream().flatMap(List::stream).anyMatch(ExpressionBinder::isExpanded)) {
                List<List<Scalar>> expandedRows = values.rows().stream()
                        .map(row -> assignValues(
                                        insert,
                                        new BoundQuery(LogicalPlan.Planned.SINGLE_ROW, expressions.bindExpanded(row)),
                                        columns)
                                .getValues())
                        .toList();
                QueryBinder.checkRowLengths(expandedRows);
                if (expandedRows.size() > 1) {
                    binder.denyReplayBefore(3, "a star in VALUES");
                }
                return binder.queries.scanValues(expandedRows);
            }
            QueryBinder.checkRowLengths(values.rows());
            checkValueCount(insert, values.rows().getFirst().size(), columns);
            List<List<Scalar>> boundRows = new ArrayList<>();
            for (List<Expression> row : values.rows()) {
                AssignedParameters parameters = new AssignedParameters(binder);
                boundRows.add(IntStream.range(0, row.size())
                        .mapToObj(i ->
                                bindValue(expressions, parameters, row.get(i), columns.get(i), insert.overriding()))
                        .toList());
            }
            return boundRows.size() > 1
                    ? binder.queries.scanValues(boundRows)
                    : new BoundQuery(
                            LogicalPlan.Planned.SINGLE_ROW,
                            boundRows.getFirst().stream()
                                    .map(value -> new NamedValue("value", value))
                                    .toList());
        }
        return assignValues(insert, binder.queries.bindQuery(source, outerScope), columns);
    }

    private BoundQuery assignValues(DmlStatement.Insert insert, BoundQuery query, List<Column> columns) {
        checkValueCount(insert, query.columns().size(), columns);
        return query.withValues(IntStream.range(0, query.columns().size())
                .mapToObj(i -> assignValue(query.columns().get(i).value(), columns.get(i), insert.overriding()))
                .toList());
    }

    private static void checkValueCount(DmlStatement.Insert insert, int valueCount, List<Column> columns) {
        if (valueCount > columns.size()) {
            throw new SqlException(SqlState.SYNTAX_ERROR, "INSERT has more expressions than target columns");
        }
        if (valueCount < insert.columns().size()) {
            throw new SqlException(SqlState.SYNTAX_ERROR, "INSERT has more target columns than expressions");
        }
    }

    private Scalar bindValue(
            ExpressionBinder expressions,
            AssignedParameters parameters,
            Expression value,
            Column column,
            DmlStatement.Overriding overriding) {
        if (value instanceof Expression.Default && isOverridden(column, overriding)) {
            binder.denyReplayBefore(3, "DEFAULT with OVERRIDING USER VALUE");
            return new Scalar.Constant(column.type(), null);
        }
        return value instanceof Expression.Default
                ? TableCompiler.bindDefault(binder, table, column)
                : parameters.bindValue(
                        value, column.type(), () -> assignValue(expressions.bind(value), column, overriding));
    }

    private Scalar assignValue(Scalar value, Column column, DmlStatement.Overriding overriding) {
        if (column.generation() != null
                || (column.identity() == Column.Identity.ALWAYS && overriding == DmlStatement.Overriding.NONE)) {
            throw column.createGeneratedAlwaysError();
        }
        binder.findNameRecorder().ifPresent(recorder -> recorder.recordAssignment(table, column));
        return binder.coercions.assign(value, column);
    }

    private Modifications.ConflictAction bindOnConflict(DmlStatement.OnConflict clause) {
        List<IndexLayout> arbiters = findArbiters(clause);
        if (arbiters.stream().anyMatch(arbiter -> arbiter.getIndex().isDeferrable())) {
            throw new SqlException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "ON CONFLICT does not support deferrable unique constraints as arbiters");
        }
        if (clause.assignments().isEmpty()) {
            if (!clause.targets().isEmpty() || clause.constraintName() != null) {
                binder.checkVersionedPrivilege(binder.access, table, Privilege.SELECT);
            }
            return new Modifications.ConflictAction(arbiters, null, null, 0);
        }
        if (clause.targets().isEmpty() && clause.constraintName() == null) {
            throw new SqlException(
                    SqlState.SYNTAX_ERROR, "ON CONFLICT DO UPDATE requires inference specification or constraint name");
        }
        binder.access.checkPrivilege(table, Privilege.UPDATE);
        binder.access.checkPrivilege(table, Privilege.SELECT);
        if (rows.alias.equals("excluded")
                && SyntaxTrees.findAll(clause.assignments(), Expression.ColumnReference.class).stream()
                        .anyMatch(reference -> rows.alias.equals(reference.table()))) {
            throw new SqlException(SqlState.AMBIGUOUS_ALIAS, "table reference \"excluded\" is ambiguous");
        }
        int firstExcludedSlot = binder.allocateSlots(table.columns().size());
        List<NamedValue> excluded = NamedValue.createColumns(table, "excluded", firstExcludedSlot);
        Scope scope = new Scope(
                outerScope,
                LogicalPlan.concatenate(targetFrom.variables(), List.of(new Scope.RangeVariable("excluded", excluded))),
                LogicalPlan.concatenate(rows.columns, excluded));
        Map<Integer, Scalar> assignments = bindAssignments(clause.assignments(), scope);
        Scalar condition = clause.where() == null
                ? null
                : new ExpressionBinder(binder, scope, "WHERE").bindCondition(clause.where(), "WHERE");
        return new Modifications.ConflictAction(
                arbiters,
                createAssignments(
                        assignments,
                        List.copyOf(assignments.values()),
                        selectTriggers(TriggerEvent.UPDATE, assignments.keySet())),
                condition,
                firstExcludedSlot);
    }

    private List<IndexLayout> findArbiters(DmlStatement.OnConflict clause) {
        List<IndexLayout> uniqueIndexes = target.writer().getIndexes().stream()
                .filter(layout -> layout.getIndex().kind() != Index.Kind.PLAIN)
                .toList();
        String constraintName = clause.constraintName();
        if (constraintName != null) {
            return List.of(uniqueIndexes.stream()
                    .filter(layout -> layout.getIndex().isConstraint()
                            && layout.getIndex().isReadable()
                            && layout.getIndex().name().equals(constraintName))
                    .findFirst()
                    .orElseThrow(() -> Binder.createError(
                            SqlState.UNDEFINED_OBJECT,
                            "constraint \"%s\" for table \"%s\" does not exist",
                            constraintName,
                            table.name())));
        }
        if (clause.targets().isEmpty()) {
            return uniqueIndexes;
        }
        // The target is bound on its own slots, since naming a column here does not read it.
        LogicalPlan.TableRows targetRows = new LogicalPlan.TableRows(table, rows.alias, binder);
        Variables variables = binder.variables;
        binder.variables = null;
        boolean usedDefinitionTypes = binder.usesDefinitionTypes;
        binder.usesDefinitionTypes = true; // The target repeats the text of an index.
        ExpressionBinder expressions = new ExpressionBinder(
                binder,
                new Scope(null, List.of(new Scope.RangeVariable(rows.alias, targetRows.columns)), targetRows.columns),
                "ON CONFLICT");
        Set<Scalar> keys = new HashSet<>(expressions.bindAll(clause.targets()));
        List<Scalar> known = expressions.bindConjuncts(clause.targetPredicate());
        binder.variables = variables;
        binder.usesDefinitionTypes = usedDefinitionTypes;
        List<IndexLayout> arbiters = uniqueIndexes.stream()
                .filter(layout -> isArbiter(layout.getIndex(), targetRows, keys, known))
                .toList();
        if (arbiters.isEmpty()) {
            throw new SqlException(
                    SqlState.INVALID_COLUMN_REFERENCE,
                    "there is no unique or exclusion constraint matching the ON CONFLICT specification");
        }
        return arbiters;
    }

    private boolean isArbiter(Index index, LogicalPlan.TableRows targetRows, Set<Scalar> keys, List<Scalar> known) {
        return index.isReadable()
                && keys.equals(index.keys().stream()
                        .map(key -> TableCompiler.bindKey(binder, targetRows, key))
                        .collect(Collectors.toSet()))
                && (index.predicate() == null
                        || LogicalPlan.splitConjuncts(
                                        TableCompiler.bindCondition(binder, targetRows, index.predicate()))
                                .stream()
                                .allMatch(required -> isImplied(known, required)));
    }

    private boolean isImplied(List<Scalar> known, Scalar required) {
        if (known.stream().anyMatch(fact -> Implications.implies(fact, required))) {
            return true;
        }
        // An earlier replay is not charged for the proof, and a statement for which it fails stays replayable.
        String construct = "an ON CONFLICT predicate in another form than that of its index";
        return !known.isEmpty()
                && !(binder.environment.isReplay() && binder.usesOldBehavior(construct))
                && new ArbiterPredicates(binder).isImplied(known, required)
                && !binder.usesOldBehavior(construct);
    }

    BoundQuery bindUpdate(DmlStatement.Update update) {
        binder.access.checkPrivilege(table, Privilege.UPDATE);
        FromBinder.BoundFrom from = joinTarget(update.from());
        LogicalPlan source = from.source()
                .filter(new ExpressionBinder(binder, from.createScope(outerScope), "WHERE")
                        .bindConjuncts(update.where()));
        Map<Integer, Scalar> assignments = bindAssignments(update.assignments(), from.createScope(outerScope));
        TableTriggers.Selection triggers = selectTriggers(TriggerEvent.UPDATE, assignments.keySet());
        List<NamedValue> returning = bindReturning(update.returning(), from.createScope(outerScope));
        requireRowByRowEvaluation(assignments.values(), source, update.returning());
        BoundQuery prepared = prepareInput(source, List.copyOf(assignments.values()), readWholeRow(), true);
        PhysicalPlan plan = binder.planner.plan(prepared.source());
        return createResult(
                plan,
                new Modifications.Update(
                        plan.operator(),
                        target,
                        createAssignments(
                                assignments, keepEscrowExpressions(assignments, prepared.getValues()), triggers)),
                prepared,
                returning);
    }

    /**
     * Returns preparedValues, with the expressions of escrow columns in place of their buffered results where they depend on
     * the target's row alone. Replay evaluates those for two values of the column.
     */
    private List<Scalar> keepEscrowExpressions(Map<Integer, Scalar> assignments, List<Scalar> preparedValues) {
        List<Scalar> values = new ArrayList<>();
        assignments.forEach((columnIndex, expression) -> {
            Scalar prepared = preparedValues.get(values.size());
            boolean keepsExpression = table.columns().get(columnIndex).escrow() != null
                    && !prepared.equals(expression)
                    && TableScan.countLocalFilters(List.of(expression)) == 1
                    && LogicalPlan.unite(rows.outputs, LogicalPlan.collectSlots(List.of(expression)))
                            .equals(rows.outputs)
                    && !binder.usesOldBehavior("an update of an escrow column in several rows");
            values.add(keepsExpression ? expression : prepared);
        });
        return values;
    }

    BoundQuery bindDelete(DmlStatement.Delete delete) {
        binder.access.checkPrivilege(table, Privilege.DELETE);
        TableTriggers.Selection triggers = selectTriggers(TriggerEvent.DELETE, Set.of());
        FromBinder.BoundFrom from = joinTarget(delete.using());
        LogicalPlan source = from.source()
                .filter(new ExpressionBinder(binder, from.createScope(outerScope), "WHERE")
                        .bindConjuncts(delete.where()));
        List<NamedValue> returning = bindReturning(delete.returning(), from.createScope(outerScope));
        BoundQuery prepared = prepareInput(source, List.of(), readWholeRow(), true);
        PhysicalPlan plan = binder.planner.plan(prepared.source());
        return createResult(plan, new Modifications.Delete(plan.operator(), target, triggers), prepared, returning);
    }

    private FromBinder.BoundFrom joinTarget(List<FromItem> items) {
        // A join can produce a row of the target several times.
        binder.needsSnapshot |= !items.isEmpty();
        FromBinder.BoundFrom from = new FromBinder(binder, outerScope).bindItems(targetFrom, items);
        if (from.source() instanceof LogicalPlan.InnerJoin join
                && join.inputs.stream().anyMatch(input -> input.dependencies.intersects(rows.outputs))) {
            binder.denyReplay("a lateral reference to the target table");
            throw Binder.createError(
                    SqlState.INVALID_COLUMN_REFERENCE,
                    "invalid reference to FROM-clause entry for table \"%s\"",
                    rows.alias);
        }
        return from;
    }

    /** Makes the scan of the target produce all columns and the key, and returns their slots. */
    private BitSet readWholeRow() {
        binder.referencedSlots.or(rows.outputs);
        return rows.outputs;
    }

    /** Returns the new value of each assigned column, by its index. */
    private Map<Integer, Scalar> bindAssignments(List<DmlStatement.Assignment> assignments, Scope scope) {
        ExpressionBinder expressions = new ExpressionBinder(binder, scope, "UPDATE");
        Map<Integer, Scalar> values = new TreeMap<>();
        Set<Integer> partlyAssigned = new HashSet<>();
        AssignedParameters parameters = new AssignedParameters(binder);
        for (DmlStatement.Assignment assignment : assignments) {
            if (!assignment.subscripts().isEmpty()) {
                Column column = getColumn(table, assignment.columns().getFirst());
                int index = table.getColumnIndex(column.id());
                if (partlyAssigned.add(index) && values.containsKey(index)) {
                    throw createRepeatedAssignment(column);
                }
                Scalar container =
                        values.containsKey(index) ? values.get(index) : binder.readColumn(rows.columns.get(index));
                values.put(
                        index,
                        assignValue(
                                expressions.bindSubscriptAssignment(
                                        container, assignment.subscripts(), expressions.bind(assignment.value())),
                                column,
                                DmlStatement.Overriding.NONE));
                continue;
            }
            List<NamedValue> fields =
                    assignment.columns().size() > 1 && assignment.value() instanceof Expression.ScalarSubquery subquery
                            ? expandAssignedRow(
                                    new SubqueryBinder(expressions, subquery.query()).createRow(), assignment.columns())
                            : null;

            for (int i = 0; i < assignment.columns().size(); i++) {
                Column column = getColumn(table, assignment.columns().get(i));
                Scalar value = fields != null
                        ? assignValue(fields.get(i).value(), column, DmlStatement.Overriding.NONE)
                        : bindValue(expressions, parameters, assignment.value(), column, DmlStatement.Overriding.NONE);
                if (values.put(table.getColumnIndex(column.id()), value) != null) {
                    throw createRepeatedAssignment(column);
                }
            }
        }
        return values;
    }

    /** Returns the field of row, a subquery, for each of columnNames. The subquery runs once for all of them. */
    private List<NamedValue> expandAssignedRow(Scalar row, List<String> columnNames) {
        List<NamedValue> fields = ExpressionBinder.expandRecord(row);
        if (fields.size() != columnNames.size()) {
            throw new SqlException(SqlState.SYNTAX_ERROR, "number of columns does not match number of values");
        }
        if (!row.isVolatile() || binder.usesOldBehavior("a volatile subquery that is assigned to several columns")) {
            return fields;
        }
        // Assignments are evaluated in the order of the table's columns.
        List<Integer> columnIndexes = columnNames.stream()
                .map(name -> table.getColumnIndex(getColumn(table, name).id()))
                .toList();
        int firstIndex = columnIndexes.indexOf(Collections.min(columnIndexes));
        int stateIndex = binder.allocateState();
        List<NamedValue> sharedFields =
                new ArrayList<>(ExpressionBinder.expandRecord(SpecialFormExpression.createLoad(row, stateIndex)));
        sharedFields.set(
                firstIndex,
                ExpressionBinder.expandRecord(SpecialFormExpression.createStore(row, stateIndex))
                        .get(firstIndex));
        return sharedFields;
    }

    private static SqlException createRepeatedAssignment(Column column) {
        return Binder.createError(SqlState.SYNTAX_ERROR, "multiple assignments to same column \"%s\"", column.name());
    }

    private Modifications.Assignments createAssignments(
            Map<Integer, Scalar> assignments, List<Scalar> values, TableTriggers.@Nullable Selection triggers) {
        return new Modifications.Assignments(
                assignments.keySet().stream().mapToInt(Integer::intValue).toArray(),
                PhysicalPlanner.toArray(values),
                target.writer().findKeptColumns(assignments.keySet()),
                triggers);
    }

    /** Binds RETURNING, the last clause that can read the target's columns. */
    private List<NamedValue> bindReturning(List<SelectItem> items, Scope scope) {
        int readerCount = binder.getSnapshotReaderCount();
        List<NamedValue> columns = new ExpressionBinder(binder, scope, "RETURNING").bindItems(items);
        binder.needsSnapshot |= binder.getSnapshotReaderCount() != readerCount;
        if (binder.referencedSlots.intersects(rows.outputs)) {
            binder.access.checkPrivilege(table, Privilege.SELECT);
        }
        return columns;
    }

    /**
     * Returns source and values such that they do not see the statement's writes: unless there is a snapshot or only one
     * row, all rows are computed before the first is written.
     */
    private BoundQuery prepareInput(LogicalPlan source, List<Scalar> values, BitSet keptSlots, boolean mayReadTarget) {
        BoundQuery input = new BoundQuery(
                source,
                values.stream().map(value -> new NamedValue("value", value)).toList());
        if (!mayReadTarget
                || binder.needsSnapshot
                || binder.callsVolatileRoutine
                || binder.planner.plan(source).isSingleRow()) {
            return input;
        }
        BoundQuery projected = input.project(binder);
        PhysicalPlan plan = binder.planner.plan(projected.source());
        int[] slots = LogicalPlan.unite(keptSlots, LogicalPlan.collectSlots(projected.getValues())).stream()
                .toArray();
        Operator buffer = new Sort(plan.operator(), List.of(), slots, Sort.UNBOUNDED, Sort.UNBOUNDED, 0);
        return new BoundQuery(
                new LogicalPlan.Planned(plan.withOperator(buffer), projected.source(), List.of(), new BitSet()),
                projected.columns());
    }

    /** Keeps {@link #prepareInput} from computing all rows first if laterClauses could observe that. */
    private void requireRowByRowEvaluation(Collection<Scalar> values, LogicalPlan source, Object laterClauses) {
        binder.needsSnapshot |= (values.stream().anyMatch(EvaluationOrder::hasSideEffects)
                        || binder.volatileSources.hasSideEffects(source))
                && EvaluationOrder.mayDependOnOrder(laterClauses, binder)
                && !source.equals(LogicalPlan.Planned.SINGLE_ROW)
                && !binder.usesOldBehavior("side effects that RETURNING or ON CONFLICT can observe");
    }

    private BoundQuery createResult(
            PhysicalPlan input, Operator operator, BoundQuery prepared, List<NamedValue> returning) {
        BitSet outputs = (BitSet) rows.outputs.clone();
        if (operator instanceof Modifications.Insert insert) {
            outputs.set(insert.xmaxSlot());
        }
        Operator root = operator;
        for (TableTriggers.Selection triggers : statementTriggers.reversed()) {
            root = new Modifications.StatementTriggers(root, triggers);
        }
        return new BoundQuery(
                new LogicalPlan.Planned(input.withOperator(root), prepared.source(), prepared.getValues(), outputs),
                returning);
    }
}
