package dev.ordo.sql.textbinder;

import dev.ordo.sql.analyzer.ColumnNames;
import dev.ordo.sql.ast.Expression;
import dev.ordo.sql.ast.SelectItem;
import dev.ordo.sql.ast.SortKey;
import dev.ordo.sql.ast.SourcePosition;
import dev.ordo.sql.catalog.Column;
import dev.ordo.sql.catalog.Relation;
import dev.ordo.sql.catalog.RowTypes;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.executor.Scalar;
import dev.ordo.sql.executor.expression.Call;
import dev.ordo.sql.executor.expression.SpecialFormExpression;
import dev.ordo.sql.executor.sort.Ordering;
import dev.ordo.sql.function.ResolvedFunction;
import dev.ordo.sql.function.SubscriptAssignments;
import dev.ordo.sql.type.CastContext;
import dev.ordo.sql.type.Numerics;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.TypeKind;
import dev.ordo.sql.type.Types;
import dev.ordo.sql.type.Values;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Binds the expressions of one clause. */
final class ExpressionBinder {
    private static final int MAX_EXPRESSION_SIZE = 1_000_000;

    final Binder binder;
    final Scope scope;
    final String clauseName;
    private final Coercions coercions;

    /** The field selection whose operand is the name that is being bound. */
    private Expression.@Nullable FieldSelection directSelection;

    ExpressionBinder(Binder binder, Scope scope, String clauseName) {
        this.binder = binder;
        this.scope = scope;
        this.clauseName = clauseName;
        this.coercions = binder.coercions;
    }

    Scalar bind(Expression expression) {
        Scalar value = binder.descend(1, () -> bindNode(expression));
        if (value.getSize() > MAX_EXPRESSION_SIZE) {
            throw new SqlException(
                    SqlState.STATEMENT_TOO_COMPLEX, "expression exceeds maxNodeCount=" + MAX_EXPRESSION_SIZE);
        }
        return value;
    }

    List<Scalar> bindAll(List<Expression> expressions) {
        List<Scalar> values = new ArrayList<>(expressions.size());
        for (Expression expression : expressions) {
            values.add(bind(expression));
        }
        return values;
    }

    /** Binds a value that has to have a type. */
    Scalar bindTyped(Expression expression) {
        return coercions.resolveUnknown(bind(expression));
    }

    /** Returns the conjuncts of the clause, which may be absent. */
    List<Scalar> bindConjuncts(@Nullable Expression condition) {
        return switch (condition) {
            case null -> List.of();
            case Expression.And and ->
                EvaluationOrder.orderConjuncts(
                        and.operands().stream()
                                .flatMap(operand -> bindConjuncts(operand).stream())
                                .toList(),
                        binder);
            case Expression.QuantifiedSubquery test ->
                List.of(new ComparisonBinder(this).bindQuantifiedSubquery(test, true));
            default -> LogicalPlan.splitConjuncts(bindCondition(condition, clauseName));
        };
    }

    Scalar bindCondition(Expression condition, String constructName) {
        return coercions.toCondition(bind(condition), constructName);
    }

    Ordering bindSortKey(SortKey key) {
        return createOrdering(bindTyped(key.expression()), key.descending(), key.nullsFirst());
    }

    /** Raises 42883 if the type of value has no order. */
    static Ordering createOrdering(Scalar value, boolean isDescending, boolean isNullsFirst) {
        if (!Values.isComparable(value.getType())) {
            throw Binder.createError(
                    SqlState.UNDEFINED_FUNCTION,
                    "could not identify an equality operator for type %s",
                    value.getType().displayName());
        }
        return new Ordering(value, isDescending, isNullsFirst);
    }

    private Scalar bindNode(Expression expression) {
        return switch (expression) {
            case Expression.NullLiteral _ -> new Scalar.Constant(Types.UNKNOWN, null);
            case Expression.BooleanLiteral literal -> new Scalar.Constant(Types.BOOL, literal.value());
            case Expression.IntegerLiteral(long value) ->
                new Scalar.Constant(value == (int) value ? Types.INT4 : Types.INT8, value);
            case Expression.NumericLiteral literal -> {
                Object value = Numerics.parseNumeric(literal.text());
                binder.coercions.chargeLiteral(literal.text(), value);
                yield new Scalar.Constant(Types.NUMERIC, value);
            }
            case Expression.StringLiteral literal -> coercions.createLiteral(literal);
            case Expression.Parameter parameter -> bindParameter(parameter.number());
            case Expression.ColumnReference reference -> bindColumn(reference);
            case Expression.Star star -> bindStarValue(star);
            case Expression.Unary unary -> bindUnary(unary);
            case Expression.Binary binary -> new ComparisonBinder(this).bindBinary(binary);
            case Expression.And and -> SpecialFormExpression.createAnd(bindConditions(and.operands(), "AND"));
            case Expression.Or or -> SpecialFormExpression.createOr(bindConditions(or.operands(), "OR"));
            case Expression.Not not -> SpecialFormExpression.createNot(bindCondition(not.operand(), "NOT"));
            case Expression.IsNull test -> SpecialFormExpression.createNullTest(bind(test.operand()), test.negated());
            case Expression.IsBoolean test ->
                negateIf(
                        test.negated(),
                        SpecialFormExpression.createBooleanTest(bindCondition(test.operand(), "IS"), test.value()));
            case Expression.IsDistinct test ->
                negateIf(test.negated(), new ComparisonBinder(this).bindDistinctTest(test));
            case Expression.Between between ->
                negateIf(between.negated(), new ComparisonBinder(this).bindBetween(between));
            case Expression.InList list -> negateIf(list.negated(), new ComparisonBinder(this).bindInList(list));
            case Expression.QuantifiedArray test -> new ComparisonBinder(this).bindQuantifiedArray(test);
            case Expression.QuantifiedSubquery test -> new ComparisonBinder(this).bindQuantifiedSubquery(test, false);
            case Expression.Exists exists ->
                new SubqueryBinder(
                                this,
                                SubqueryBinder.dropVolatileDistinct(SubqueryBinder.dropLimit(exists.query()), binder))
                        .createExists();
            case Expression.ScalarSubquery subquery -> new SubqueryBinder(this, subquery.query()).createScalar();
            case Expression.ArraySubquery subquery -> new SubqueryBinder(this, subquery.query()).createArray();
            case Expression.ArrayConstructor array -> bindArray(array, null);
            case Expression.Row row -> bindRow(row);
            case Expression.Subscript subscript -> bindSubscript(subscript);
            case Expression.Slice slice -> bindSlice(slice);
            case Expression.FieldSelection selection ->
                selection.field() == null
                        ? bind(selection.operand())
                        : selectField(bindRecord(selection), selection.field());
            case Expression.Cast cast -> bindCast(cast);
            case Expression.Case choice ->
                choice.operand() == null
                        ? bindCase(choice, null)
                        : coercions.share(bindTyped(choice.operand()), operand -> bindCase(choice, operand));
            case Expression.FunctionCall call -> new FunctionBinder(this, call).bind();
            case Expression.Default _ ->
                throw new SqlException(SqlState.SYNTAX_ERROR, "DEFAULT is not allowed in this context");
            case Expression.VariadicArgument _ ->
                throw SqlException.unsupported("a VARIADIC argument of a built-in function");
            case Expression.NamedArgument _ ->
                throw SqlException.unsupported("a named argument of a built-in function");
        };
    }

    private List<Scalar> bindConditions(List<Expression> conditions, String constructName) {
        return bindAll(conditions).stream()
                .map(condition -> coercions.toCondition(condition, constructName))
                .toList();
    }

    private static Scalar negateIf(boolean isNegated, Scalar condition) {
        return isNegated ? SpecialFormExpression.createNot(condition) : condition;
    }

    private Scalar bindParameter(int number) {
        if (number < 1 || number > binder.parameterTypes.size() || !binder.isInStatementText()) {
            throw Binder.createError(SqlState.UNDEFINED_PARAMETER, "there is no parameter $%d", number);
        }
        return new Scalar.Parameter(binder.parameterTypes.get(number - 1), number - 1);
    }

    private Scalar bindColumn(Expression.ColumnReference reference) {
        Variables variables = binder.variables;
        Scalar variable = variables == null || reference.schema() != null
                ? null
                : variables.findVariable(reference.table(), reference.name());
        Variables.Precedence precedence = variables == null ? Variables.Precedence.COLUMN : variables.getPrecedence();
        if (variable != null && precedence == Variables.Precedence.VARIABLE) {
            return variable;
        }
        NamedValue column = scope.findColumn(reference);
        if (column != null) {
            if (variable != null && precedence == Variables.Precedence.ERROR) {
                throw Scope.createAmbiguity(reference)
                        .withDetail("It could refer to either a PL/pgSQL variable or a table column.");
            }
            binder.findNameRecorder().ifPresent(recorder -> recorder.recordReference(reference, column));
            if (!clauseName.equals("ON CONFLICT")) { // Its columns cannot be qualified.
                binder.findNameRecorder().ifPresent(recorder -> recorder.recordItemColumn(reference, column, scope));
            }
            return binder.readColumn(column);
        }
        if (variable != null) {
            binder.findNameRecorder().ifPresent(recorder -> recorder.recordVariable(reference, variable));
            return variable;
        }
        String tableName = reference.table();
        Scope.RangeVariable relation =
                scope.findVariable(reference.schema(), tableName == null ? reference.name() : tableName);
        if (tableName == null && relation != null) {
            return bindWholeRow(relation);
        }
        if (tableName != null && relation == null) {
            throw createMissingRelation(tableName, reference.position());
        }
        if (relation != null && isFormerFunctionColumn(relation, reference.name())) {
            return binder.readColumn(relation.columns().getFirst());
        }
        if (Column.SYSTEM_NAMES.contains(reference.name()) && !scope.variables.isEmpty()) {
            throw SqlException.unsupported("the system column " + reference.name());
        }
        String name = tableName == null ? '"' + reference.name() + '"' : tableName + "." + reference.name();
        throw Binder.createError(SqlState.UNDEFINED_COLUMN, "column %s does not exist", name)
                .withPosition(reference.position().toErrorPosition());
    }

    /** In the views of release 0.1.0, the column of a function with one OUT parameter has the name of its item of FROM. */
    private boolean isFormerFunctionColumn(Scope.RangeVariable relation, String name) {
        boolean hasOrdinality = relation.table() == null
                && relation.columns().size() == 2
                && relation.columns().getLast().name().equals("ordinality");
        return name.equals(relation.name())
                && (relation.isScalar() || hasOrdinality)
                && (binder.isViewQuery || !binder.isInStatementText())
                && !binder.usesOldBehavior("the former name of a function's column");
    }

    private static SqlException createMissingRelation(String name, SourcePosition position) {
        return Binder.createError(SqlState.UNDEFINED_TABLE, "missing FROM-clause entry for table \"%s\"", name)
                .withPosition(position.toErrorPosition());
    }

    /** Binds {@code name.*} where it is one value, as an operand or an argument. */
    private Scalar bindStarValue(Expression.Star star) {
        String name = star.table();
        if (name == null) {
            return createRow(expandStar(star));
        }
        Scope.RangeVariable relation = scope.findVariable(star.schema(), name);
        return relation != null ? bindWholeRow(relation) : getRecordVariable(name, star);
    }

    private Scalar getRecordVariable(String name, Expression.Star star) {
        Scalar variable = binder.variables == null ? null : binder.variables.findVariable(null, name);
        if (variable == null) {
            throw createMissingRelation(name, star.position());
        }
        return variable;
    }

    /** Keeps value, if it is a row, from being compared field by field as a row constructor is. */
    private Scalar toRecordValue(Scalar value) {
        return SpecialFormExpression.hasKind(value, SpecialFormExpression.Kind.ROW)
                ? SpecialFormExpression.createOpaque(value)
                : value;
    }

    private Scalar bindWholeRow(Scope.RangeVariable relation) {
        binder.denyReplay("a whole-row reference");
        if (relation.isScalar()) {
            return binder.readColumn(relation.columns().getFirst());
        }
        // A view of the whole row depends on no particular column.
        relation.columns().forEach(column -> column.value().collectSlots(binder.referencedSlots));
        Scalar row = createRow(selectsByAlias(relation) ? relation.columns() : relation.rowFields());
        binder.findNameRecorder().ifPresent(recorder -> recorder.recordWholeRow(relation, row.getType()));
        if (!relation.isNullable()) {
            return toRecordValue(row);
        }
        // The row is null where an outer join has extended it. The marker tells that apart from a row of nulls.
        Scalar marker = relation.presenceMarker();
        if (marker != null) {
            return SpecialFormExpression.createNullGuard(binder.readColumn(new NamedValue("", marker)), row);
        }
        return SpecialFormExpression.createCase(
                row.getType(),
                List.of(
                        SpecialFormExpression.createNullTest(row, false),
                        new Scalar.Constant(row.getType(), null),
                        row));
    }

    /** Returns whether {@code (relation).name} means {@code relation.name}. Stored definitions use the real names of a table's fields. */
    private boolean selectsByAlias(Scope.RangeVariable relation) {
        Expression.FieldSelection selection = directSelection;
        if (selection == null
                || (selection.field() != null
                        && relation.columns().stream()
                                .noneMatch(column -> column.name().equals(selection.field())))) {
            return false;
        }
        if (relation.table() == null) {
            return true;
        }
        binder.findNameRecorder().ifPresent(recorder -> recorder.recordAliasedField(selection, relation));
        return (binder.isNewDefinition && binder.isInStatementText())
                || binder.refusesConstruct("a field that a column alias hides");
    }

    static Scalar createRow(List<NamedValue> fields) {
        return SpecialFormExpression.createList(
                SqlType.createRecord(fields.stream()
                        .map(field ->
                                new SqlType.Field(field.name(), field.value().getType()))
                        .toList()),
                NamedValue.getValues(fields));
    }

    private Scalar bindRow(Expression.Row row) {
        List<NamedValue> fields = new ArrayList<>();
        for (NamedValue field : bindExpanded(row.fields())) {
            fields.add(field.withName("f" + (fields.size() + 1)));
        }
        return createRow(fields);
    }

    /** Returns whether expression stands for several values in a list: {@code name.*} or {@code (record).*}. */
    static boolean isExpanded(Expression expression) {
        return expression instanceof Expression.Star
                || (expression instanceof Expression.FieldSelection selection && selection.field() == null);
    }

    /** Binds a list of values, in which a star stands for its columns. */
    List<NamedValue> bindExpanded(List<Expression> values) {
        return bindItems(values.stream().map(value -> new SelectItem(value, "")).toList());
    }

    /** Binds a SELECT or RETURNING list. */
    List<NamedValue> bindItems(List<SelectItem> items) {
        List<NamedValue> columns = new ArrayList<>();
        for (SelectItem item : items) {
            Expression expression = item.expression();
            if (expression instanceof Expression.Star star) {
                columns.addAll(expandStar(star));
            } else if (expression instanceof Expression.FieldSelection selection && selection.field() == null) {
                columns.addAll(expandRecord(bindRecord(selection)));
            } else {
                Scalar value = bind(expression);
                NamedValue origin =
                        expression instanceof Expression.ColumnReference reference && value instanceof Scalar.Slot
                                ? scope.findColumn(reference)
                                : null;
                String name = item.alias() != null ? item.alias() : ColumnNames.deriveName(expression);
                columns.add(origin == null ? new NamedValue(name, value) : origin.withName(name));
            }
        }
        return columns;
    }

    private List<NamedValue> expandStar(Expression.Star star) {
        String tableName = star.table();
        List<NamedValue> columns = scope.columns;
        if (tableName != null) {
            Scope.RangeVariable relation = scope.findVariable(star.schema(), tableName);
            if (relation == null) {
                return expandRecord(getRecordVariable(tableName, star));
            }
            columns = relation.columns();
        } else if (scope.variables.isEmpty()) {
            throw new SqlException(SqlState.SYNTAX_ERROR, "SELECT * with no tables specified is not valid");
        }
        columns.forEach(binder::readColumn);
        if (binder.isInStatementText()) {
            binder.starExpansions.put(
                    star.position().offset(), new StarExpansion(binder, scope).formatColumns(columns));
        }
        return columns;
    }

    static List<NamedValue> expandRecord(Scalar record) {
        List<SqlType.Field> fields = record.getType().fields();
        if (fields.isEmpty()) {
            throw Binder.createError(
                    SqlState.WRONG_OBJECT_TYPE,
                    "type %s is not composite, or its fields are unknown",
                    record.getType().displayName());
        }
        return IntStream.range(0, fields.size())
                .mapToObj(i ->
                        new NamedValue(fields.get(i).name(), SpecialFormExpression.createFieldSelection(record, i)))
                .toList();
    }

    private Scalar bindRecord(Expression.FieldSelection selection) {
        boolean isDirect = selection.operand() instanceof Expression.ColumnReference
                || selection.operand() instanceof Expression.Star;
        directSelection = isDirect ? selection : null;
        Scalar record = bind(selection.operand());
        directSelection = null;
        binder.findNameRecorder().ifPresent(recorder -> recorder.recordFieldSelection(selection, record.getType()));
        return record;
    }

    private static Scalar selectField(Scalar record, String fieldName) {
        NamedValue field = Scope.findColumn(expandRecord(record), Expression.ColumnReference.of(fieldName));
        if (field == null) {
            throw Binder.createError(
                    SqlState.UNDEFINED_COLUMN, "could not identify column \"%s\" in record data type", fieldName);
        }
        return field.value();
    }

    private Scalar bindUnary(Expression.Unary unary) {
        Scalar operand = bind(unary.operand());
        ResolvedFunction function =
                binder.environment.getFunctions().resolvePrefixOperator(unary.operator(), operand.getType());
        return coercions.fold(new Call(function, coercions.coerceArguments(function, List.of(operand))));
    }

    private Scalar bindCast(Expression.Cast cast) {
        Relation relation = binder.catalog.findRowType(cast.type(), binder.searchPath);
        if (relation != null) {
            binder.addRowType(relation.oid());
            binder.addDependency(relation.oid(), 0);
            relation.columns().forEach(column -> binder.addDependency(relation.oid(), column.id()));
            binder.isImmutable = false;
            SqlType rowType = RowTypes.getRowType(relation);
            binder.findNameRecorder().ifPresent(recorder -> recorder.recordRowCast(cast.type(), rowType, relation));
            return toRecordValue(coercions.coerceRow(bind(cast.operand()), rowType, CastContext.EXPLICIT));
        }
        SqlType type = binder.resolveType(cast.type());
        if (cast.operand() instanceof Expression.ArrayConstructor array && type.isArray()) {
            return bindArray(array, type);
        }
        return toRecordValue(coercions.coerce(bind(cast.operand()), type, CastContext.EXPLICIT));
    }

    private Scalar bindArray(Expression.ArrayConstructor array, @Nullable SqlType castType) {
        List<Scalar> elements = bindAll(array.elements());
        if (elements.stream().anyMatch(element -> element.getType().isArray())) {
            throw SqlException.unsupported("a multidimensional array");
        }
        if (castType != null) {
            return coercions.createArray(
                    castType,
                    elements.stream()
                            .map(element -> coercions.coerce(element, castType.elementType(), CastContext.EXPLICIT))
                            .toList());
        }
        if (elements.isEmpty()) {
            throw new SqlException(SqlState.INDETERMINATE_DATATYPE, "cannot determine type of empty array");
        }
        SqlType elementType = Coercions.findCommonType(elements, "ARRAY");
        return coercions.createArray(elementType.arrayType(), coercions.coerceAll(elements, elementType));
    }

    private Scalar bindSubscript(Expression.Subscript subscript) {
        checkSingleDimension(subscript.followsSlice());
        Scalar operand = bind(subscript.operand());
        if (operand.getType().isSameAs(Types.NAME)) {
            // A name is an array of characters that starts at 0.
            List<Scalar> arguments = List.of(
                    operand,
                    coercions.createOperator("+", bindIndex(subscript.index(), 0), new Scalar.Constant(Types.INT4, 1L)),
                    new Scalar.Constant(Types.INT4, 1L));
            ResolvedFunction substring = binder.environment
                    .getFunctions()
                    .resolveFunction("substr", List.of(Types.TEXT, Types.INT4, Types.INT4));
            return new Call(substring, coercions.coerceArguments(substring, arguments));
        }
        if (operand.getType().kind() == TypeKind.JSONB) {
            Scalar step = coercions.coerce(bindJsonbSubscript(subscript.index()), Types.TEXT, CastContext.ASSIGNMENT);
            return coercions.createOperator(
                    "#>", operand, coercions.createArray(Types.TEXT.arrayType(), List.of(step)));
        }
        if (subscript.operand() instanceof Expression.Subscript
                && !operand.getType().isArray()) {
            throw SqlException.unsupported("a multidimensional array");
        }
        return SpecialFormExpression.createSubscript(
                requireArray(operand), bindElementIndex(operand, subscript.index(), 0));
    }

    private void checkSingleDimension(boolean followsSlice) {
        if (followsSlice && binder.refusesConstruct("a subscript after a slice")) {
            throw SqlException.unsupported("a slice of several dimensions")
                    .withHint("To subscript a slice, put it in parentheses: (a[1:2])[1].");
        }
    }

    private Scalar bindSlice(Expression.Slice slice) {
        checkSingleDimension(slice.followsSlice());
        Scalar array = requireArray(bind(slice.operand()));
        return SpecialFormExpression.createSlice(
                array,
                bindElementIndex(array, slice.lower(), Integer.MIN_VALUE),
                bindElementIndex(array, slice.upper(), Integer.MAX_VALUE));
    }

    /** Returns the subscript index of array, counted from 1. */
    private Scalar bindElementIndex(Scalar array, @Nullable Expression index, long defaultValue) {
        Scalar value = bindIndex(index, defaultValue);
        return index != null && binder.variables != null && binder.variables.isZeroBased(array)
                ? coercions.createOperator("+", value, new Scalar.Constant(Types.INT4, 1L))
                : value;
    }

    /** Returns a copy of container, an array or a jsonb value, in which the member at subscripts is value. */
    Scalar bindSubscriptAssignment(Scalar container, List<Expression> subscripts, Scalar value) {
        boolean isJsonb = container.getType().kind() == TypeKind.JSONB;
        SqlType memberType = getMemberType(container.getType());
        List<Scalar> arguments =
                new ArrayList<>(List.of(container, coercions.assign(value, memberType, "the subscripted member")));
        for (Expression subscript : subscripts) {
            arguments.add(isJsonb ? bindJsonbSubscript(subscript) : bindIndex(subscript, 0));
        }
        return new Call(
                SubscriptAssignments.resolve(
                        arguments.stream().map(Scalar::getType).toList()),
                arguments);
    }

    private Scalar bindJsonbSubscript(Expression subscript) {
        Scalar value = bindTyped(subscript);
        if (value.getType().kind() != TypeKind.INTEGER && value.getType().category() != 'S') {
            binder.denyReplay("a jsonb subscript of type " + value.getType());
            throw Binder.createError(
                    SqlState.DATATYPE_MISMATCH,
                    "jsonb subscript must be integer or text, not %s",
                    value.getType().displayName());
        }
        return value;
    }

    /** Returns the type that a subscript selects from a value of containerType. */
    static SqlType getMemberType(SqlType containerType) {
        return containerType.kind() == TypeKind.JSONB
                ? Types.JSONB
                : requireArray(new Scalar.Constant(containerType, null))
                        .getType()
                        .elementType();
    }

    /** Refuses a set-returning call in operands, which constructName evaluates conditionally. */
    void checkNoSetCalls(List<Scalar> operands, String constructName) {
        if (scope.block != null && scope.block.readsSetCall(operands)) {
            binder.denyReplay("a set-returning function in " + constructName);
            throw Binder.createError(
                    SqlState.FEATURE_NOT_SUPPORTED, "set-returning functions are not allowed in %s", constructName);
        }
    }

    private static Scalar requireArray(Scalar value) {
        if (!value.getType().isArray()) {
            throw Binder.createError(
                    SqlState.DATATYPE_MISMATCH,
                    "cannot subscript type %s because it does not support subscripting",
                    value.getType().displayName());
        }
        return value;
    }

    private Scalar bindIndex(@Nullable Expression index, long defaultValue) {
        return index == null
                ? new Scalar.Constant(Types.INT4, defaultValue)
                : coercions.toArgument(bind(index), Types.INT4, "an array subscript");
    }

    private Scalar bindCase(Expression.Case choice, @Nullable Scalar operand) {
        List<Scalar> conditions = new ArrayList<>();
        List<Scalar> results = new ArrayList<>();
        for (Expression.WhenClause clause : choice.whenClauses()) {
            conditions.add(
                    operand == null
                            ? bindCondition(clause.condition(), "CASE/WHEN")
                            : new ComparisonBinder(this).createBinary("=", operand, bind(clause.condition())));
            results.add(bind(clause.result()));
        }
        // ELSE comes first in the choice of the type, as in PostgreSQL.
        results.addFirst(
                choice.elseResult() == null ? new Scalar.Constant(Types.UNKNOWN, null) : bind(choice.elseResult()));
        SqlType type = Coercions.findCommonType(results, "CASE");
        List<Scalar> coerced = coercions.coerceAll(results, type);
        List<Scalar> branches = new ArrayList<>();
        for (int i = 0; i < conditions.size(); i++) {
            branches.add(conditions.get(i));
            branches.add(coerced.get(i + 1));
        }
        branches.add(coerced.getFirst());
        checkNoSetCalls(branches, "CASE");
        return SpecialFormExpression.createCase(type, branches);
    }
}
