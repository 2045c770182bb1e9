package dev.ordo.sql.bound;

import com.google.common.collect.Iterables;
import dev.ordo.sql.ast.Expression;
import dev.ordo.sql.type.CastContext;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.Types;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A typed scalar expression. Each operand already has the type that its parent takes.
 *
 * <p>As in PostgreSQL, BETWEEN and the equality of two row constructors are conjunctions, IN with a list is an {@link
 * ArrayComparison} or a disjunction, and a negated form such as NOT IN is a {@link Not}.
 */
public sealed interface BoundExpression {
    SqlType type();

    /** An expression whose type is always boolean. */
    sealed interface Condition extends BoundExpression {
        @Override
        default SqlType type() {
            return Types.BOOL;
        }
    }

    /**
     * A parsed literal. An enum value is its sort key, and a value of a reg type is its oid. A literal whose value depends on
     * the session is instead a {@link Cast} of a constant of type unknown.
     */
    record Constant(SqlType type, @Nullable Object value) implements BoundExpression {
        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof Constant constant
                    && type.equals(constant.type)
                    && Arrays.deepEquals(listElements(), constant.listElements());
        }

        @Override
        public int hashCode() {
            return Arrays.deepHashCode(listElements());
        }

        private @Nullable Object[] listElements() {
            return new @Nullable Object[] {value instanceof List<?> elements ? elements.toArray() : value};
        }
    }

    /** A parameter of the statement or a variable of its routine, counted from 0. In a trigger's condition, OLD and NEW. */
    record Parameter(int index, SqlType type) implements BoundExpression {}

    /**
     * A column of the range with rangeId.
     *
     * @param relationOid the relation that the range reads or whose row type it has, or 0
     * @param columnId the id in that relation, or else the position, counted from 1
     */
    record ColumnReference(int rangeId, int relationOid, int columnId, SqlType type) implements BoundExpression {
        /** The rangeId of the table's row in a check, a generation or an index expression. */
        public static final int TABLE_RANGE_ID = 0;

        /** The columnId of WITH ORDINALITY. Its relationOid is 0. */
        public static final int ORDINALITY_COLUMN_ID = -1;

        /** The columnId of xmax in the RETURNING list of INSERT. Its relationOid is 0. */
        public static final int XMAX_COLUMN_ID = -2;

        /** The columnId of tableoid. Its relationOid is 0. */
        public static final int TABLE_OID_COLUMN_ID = -6;

        /** The columnId of ctid. Its relationOid is 0. */
        public static final int ROW_KEY_COLUMN_ID = -3;
    }

    /** The row of the range with rangeId. It is null where an outer join has extended the range with nulls. */
    record WholeRow(int rangeId, SqlType type) implements BoundExpression {}

    /**
     * The result column at index, counted from 0, in a clause of the query with queryId itself. In a SELECT it is a whole key of
     * GROUP BY, DISTINCT ON or ORDER BY.
     */
    record OutputReference(int queryId, int index, SqlType type) implements BoundExpression {}

    /**
     * A value that the innermost enclosing {@link Let}, {@link Case} with an operand, {@link NullIf} or
     * {@link SubqueryComparison} supplies to its comparisons. Only the last supplies several, so index is otherwise 0.
     */
    record Placeholder(int index, SqlType type) implements BoundExpression {}

    /** Means body with value in the place of each {@link Placeholder}. It avoids copies of the operand of BETWEEN or IN. */
    record Let(BoundExpression value, BoundExpression body) implements Condition {}

    /** A conversion. Casts in different contexts are equal unless type has a modifier, to which only an explicit one truncates. */
    record Cast(BoundExpression operand, SqlType type, CastContext context) implements BoundExpression {
        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof Cast cast
                    && operand.equals(cast.operand)
                    && type.equals(cast.type)
                    && (type.modifier() < 0 || context == cast.context);
        }

        @Override
        public int hashCode() {
            return Objects.hash(operand, type.oid());
        }
    }

    /** A call of a built-in operator, scalar function or set-returning function. */
    record Call(FunctionId function, List<BoundExpression> arguments, SqlType type) implements BoundExpression {}

    /** A call of a user-defined routine. A parameter without an argument takes the default that it has when the call is planned. */
    record RoutineCall(int routineOid, List<Argument> arguments, SqlType type) implements BoundExpression {}

    /**
     * An argument of a routine. That of a VARIADIC parameter is an array.
     *
     * @param parameterIndex counts the input parameters of a function, or all parameters of a procedure, from 0
     */
    record Argument(int parameterIndex, boolean isNamed, BoundExpression value) {}

    /** An aggregate over the groups of the query with queryId. {@code count(*)} has no arguments. */
    record Aggregate(
            int queryId,
            Call call,
            boolean isDistinct,
            List<BoundQuery.SortKey> orderBy,
            @Nullable BoundExpression filter)
            implements BoundExpression {
        /** Returns whether orderBy is that of WITHIN GROUP. The last argument of call is then a null of its type. */
        public boolean isOrderedSet() {
            return FunctionId.ORDERED_SET_NAMES.contains(call.function().name());
        }

        /** Returns the arguments before WITHIN GROUP, which have one value for each group. */
        public List<BoundExpression> getDirectArguments() {
            return isOrderedSet() ? call.arguments().subList(0, call.arguments().size() - 1) : List.of();
        }

        @Override
        public SqlType type() {
            return call.type();
        }
    }

    /** A call with OVER. A window function that is not an aggregate has no overloads, and so no parameterTypeOids. */
    record WindowCall(Call call, @Nullable BoundExpression filter, BoundWindow window) implements BoundExpression {
        @Override
        public SqlType type() {
            return call.type();
        }
    }

    /** An item of GROUP BY that stands for grouping sets. Its elements are keys or further such items. */
    record GroupingSets(Expression.GroupingKind kind, List<BoundExpression> elements) implements BoundExpression {
        @Override
        public SqlType type() {
            return Types.VOID;
        }
    }

    /** {@code GROUPING(keys)} in the query with queryId: a bit for each of keys that the current grouping set lacks. */
    record Grouping(int queryId, List<BoundExpression> keys) implements BoundExpression {
        @Override
        public SqlType type() {
            return Types.INT4;
        }
    }

    /** A conjunction of two or more operands. */
    record And(List<BoundExpression> operands) implements Condition {}

    /** A disjunction of two or more operands. */
    record Or(List<BoundExpression> operands) implements Condition {}

    /** NOT. */
    record Not(BoundExpression operand) implements Condition {}

    /** {@code operand IS [NOT] NULL}, which on a record tests every field. */
    record NullTest(BoundExpression operand, boolean isNegated) implements Condition {}

    /** {@code operand IS DISTINCT FROM NULL}, which is true for a record of nulls. */
    record PresenceTest(BoundExpression operand) implements Condition {}

    /** {@code operand IS TRUE} or {@code IS FALSE}. */
    record BooleanTest(BoundExpression operand, boolean expected) implements Condition {}

    /** IS DISTINCT FROM on the arguments of equality. */
    record DistinctTest(Call equality) implements Condition {}

    /** {@code (a, b) < (c, d)} or the like, as the comparisons {@code a < c} and {@code b < d}. */
    record RowComparison(List<Call> comparisons) implements Condition {
        /** Returns the comparison of two rows, given the comparisons of their fields with its operator. */
        public static BoundExpression create(List<Call> comparisons) {
            if (comparisons.size() == 1) {
                return comparisons.getFirst();
            }
            return switch (comparisons.getFirst().function().name()) {
                case "=" -> new And(List.copyOf(comparisons));
                case "<>" -> new Or(List.copyOf(comparisons));
                default -> new RowComparison(comparisons);
            };
        }
    }

    /** {@code left operator ANY (array)}, or ALL. The arguments of comparison are left and a null of the element type. */
    record ArrayComparison(Call comparison, BoundExpression array, boolean isAll) implements Condition {}

    /**
     * Compares a value or the fields of a row with the rows of query. The arguments of the comparison at each index are that
     * field and a {@link Placeholder} for the column at that index, which may be cast.
     */
    record SubqueryComparison(Quantifier quantifier, List<Call> comparisons, BoundQuery query) implements Condition {}

    /** The rows of a subquery for which a comparison has to hold. */
    enum Quantifier {
        ANY,
        ALL,
        /** The only row, as in {@code (a, b) = (SELECT ...)}. */
        SINGLE_ROW
    }

    /** A query that is used as a value. */
    record Subquery(SubqueryKind kind, BoundQuery query, SqlType type) implements BoundExpression {}

    /** How the rows of a subquery become a value. */
    enum SubqueryKind {
        EXISTS,
        SCALAR,
        ARRAY,
        /** The only row as a record, in {@code SET (a, b) = (SELECT ...)}. */
        ROW
    }

    /** CASE. With an operand, each condition is an equality of a {@link Placeholder}, which may be cast, and a value. */
    record Case(
            @Nullable BoundExpression operand, List<WhenClause> whenClauses, BoundExpression elseResult, SqlType type)
            implements BoundExpression {}

    /** {@code WHEN condition THEN result}. */
    record WhenClause(BoundExpression condition, BoundExpression result) {}

    /** COALESCE. */
    record Coalesce(List<BoundExpression> operands, SqlType type) implements BoundExpression {}

    /** GREATEST or LEAST. */
    record Extremum(boolean isGreatest, List<BoundExpression> operands, SqlType type) implements BoundExpression {}

    /** {@code NULLIF(value, other)}. The arguments of equality are a {@link Placeholder}, which may be cast, and other. */
    record NullIf(BoundExpression value, Call equality) implements BoundExpression {
        /** Returns the NULLIF whose result has the type in which this one compares its arguments. */
        public NullIf widen() {
            if (!(equality.arguments.getFirst() instanceof Cast cast)) {
                return this;
            }
            return new NullIf(
                    new Cast(value, cast.type, cast.context),
                    new Call(
                            equality.function,
                            List.of(new Placeholder(0, cast.type), equality.arguments.getLast()),
                            equality.type));
        }

        @Override
        public SqlType type() {
            return value.type();
        }
    }

    /** {@code ARRAY[elements]}. */
    record ArrayConstructor(List<BoundExpression> elements, SqlType type) implements BoundExpression {}

    /** {@code ROW(fields)}. */
    record Row(List<BoundExpression> fields, SqlType type) implements BoundExpression {}

    /** {@code (operand).field}. relationOid and columnId are as in a {@link ColumnReference}. */
    record FieldSelection(BoundExpression operand, int relationOid, int columnId, SqlType type)
            implements BoundExpression {
        /** Returns the index of the selected field in the type of operand. */
        public int getFieldIndex() {
            return relationOid == 0
                    ? columnId - 1
                    : Iterables.indexOf(operand.type().fields(), field -> field.columnId() == columnId);
        }

        /** Selects the field of operand at fieldIndex, counted from 0. */
        public static FieldSelection of(BoundExpression operand, int fieldIndex) {
            SqlType.Field field = operand.type().fields().get(fieldIndex);
            return new FieldSelection(
                    operand,
                    field.relationOid(),
                    field.relationOid() == 0 ? fieldIndex + 1 : field.columnId(),
                    field.type());
        }
    }

    /** {@code operand[index]} of an array, a jsonb value or a name. */
    record Subscript(BoundExpression operand, BoundExpression index, SqlType type) implements BoundExpression {}

    /** {@code operand[lower:upper]}. */
    record Slice(
            BoundExpression operand,
            @Nullable BoundExpression lower,
            @Nullable BoundExpression upper) implements BoundExpression {
        @Override
        public SqlType type() {
            return operand.type().elementType().arrayType();
        }
    }

    /** DEFAULT, as a whole value of INSERT or UPDATE. */
    record Default(SqlType type) implements BoundExpression {}
}
