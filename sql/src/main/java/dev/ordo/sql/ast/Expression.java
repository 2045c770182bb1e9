package dev.ordo.sql.ast;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A scalar expression.
 *
 * <p>The parser rewrites special syntax as PostgreSQL does:
 *
 * <ul>
 *   <li>{@code LIKE, NOT LIKE, ILIKE, NOT ILIKE} are the operators {@code ~~, !~~, ~~*, !~~*}; an
 *       ESCAPE clause wraps the pattern in {@code like_escape(pattern, escape)}. {@code SIMILAR TO}
 *       is {@code ~} with {@code similar_to_escape(pattern[, escape])}. {@code !=} is {@code <>}.
 *   <li>{@code EXTRACT(f FROM x)} is {@code extract('f', x)}; {@code POSITION(a IN b)} is {@code
 *       position(b, a)}; {@code x AT TIME ZONE z} is {@code timezone(z, x)}; SUBSTRING and OVERLAY
 *       take positional arguments; TRIM is {@code btrim}, {@code ltrim} or {@code rtrim}.
 *   <li>COALESCE, NULLIF, GREATEST and LEAST are function calls with those names in lower case. So
 *       are the keywords {@code current_date, current_time, current_timestamp, localtime,
 *       localtimestamp, current_user, current_role, session_user, user, current_schema,
 *       current_catalog}, without arguments; a precision becomes a cast.
 *   <li>{@code type 'text'} is a cast, and a minus sign before a number belongs to the literal.
 *   <li>{@code x IN (query)} is {@code x = ANY (query)}, and NOT IN is its negation.
 *   <li>{@code x IS UNKNOWN} is {@code x IS NULL}. A COLLATE clause that names the byte order
 *       collation, the only one, is dropped.
 * </ul>
 */
public sealed interface Expression {
    /** NULL. */
    record NullLiteral() implements Expression {}

    /** TRUE or FALSE. */
    record BooleanLiteral(boolean value) implements Expression {}

    /** An integer that fits 64 bits. Its type is integer if it fits 32 bits, otherwise bigint. */
    record IntegerLiteral(long value) implements Expression {}

    /** Any other number, of type numeric. */
    record NumericLiteral(String text) implements Expression {}

    /** {@code B'01'} or {@code X'1F'}, as its prefix and its digits. */
    record BitStringLiteral(String text) implements Expression {}

    /** A quoted string, whose type is not yet known. */
    record StringLiteral(String value, SourcePosition position) implements Expression {
        public StringLiteral(String value) {
            this(value, SourcePosition.NONE);
        }
    }

    /** {@code $number}, counted from 1. */
    record Parameter(int number) implements Expression {}

    /** DEFAULT, valid only as a value in INSERT and UPDATE. */
    record Default() implements Expression {}

    /** {@code [[schema.]table.]name}. */
    record ColumnReference(
            @Nullable String schema, @Nullable String table, String name, SourcePosition position)
            implements Expression {
        public static ColumnReference of(String name) {
            return new ColumnReference(null, null, name, SourcePosition.NONE);
        }
    }

    /** {@code [[schema.]table.]*}. */
    record Star(@Nullable String schema, @Nullable String table, SourcePosition position) implements Expression {}

    /** A prefix operator. */
    record Unary(String operator, Expression operand, SourcePosition position) implements Expression {}

    /** An infix operator, named by its symbol. */
    record Binary(String operator, Expression left, Expression right, SourcePosition position) implements Expression {}

    /** A conjunction of two or more operands. */
    record And(List<Expression> operands) implements Expression {}

    /** A disjunction of two or more operands. */
    record Or(List<Expression> operands) implements Expression {}

    /** NOT. */
    record Not(Expression operand) implements Expression {}

    /** {@code operand IS [NOT] NULL}. */
    record IsNull(Expression operand, boolean negated) implements Expression {}

    /** {@code operand IS [NOT] TRUE} or {@code FALSE}. */
    record IsBoolean(Expression operand, boolean value, boolean negated) implements Expression {}

    /** {@code left IS [NOT] DISTINCT FROM right}. */
    record IsDistinct(Expression left, Expression right, boolean negated) implements Expression {}

    /** {@code operand [NOT] BETWEEN [SYMMETRIC] low AND high}. */
    record Between(Expression operand, Expression low, Expression high, boolean negated, boolean symmetric)
            implements Expression {}

    /** {@code operand [NOT] IN (values)}. */
    record InList(Expression operand, List<Expression> values, boolean negated) implements Expression {}

    /** {@code left operator ANY (array)}, or ALL. */
    record QuantifiedArray(String operator, Expression left, Expression array, boolean isAll, SourcePosition position)
            implements Expression {}

    /** {@code left operator ANY (query)}, or ALL. {@code left} may be a {@link Row}. */
    record QuantifiedSubquery(String operator, Expression left, Query query, boolean isAll, SourcePosition position)
            implements Expression {}

    /** {@code EXISTS (query)}. */
    record Exists(Query query) implements Expression {}

    /** A parenthesized query that yields at most one row. */
    record ScalarSubquery(Query query) implements Expression {}

    /** {@code ARRAY(query)}. */
    record ArraySubquery(Query query) implements Expression {}

    /** {@code ARRAY[elements]}. */
    record ArrayConstructor(List<Expression> elements) implements Expression {}

    /** {@code ROW(fields)} or {@code (a, b)}. */
    record Row(List<Expression> fields) implements Expression {}

    /** {@code operand[index]}. If followsSlice, operand is a slice without parentheses, so this is a further dimension. */
    record Subscript(Expression operand, Expression index, boolean followsSlice) implements Expression {}

    /** {@code operand[lower:upper]}. */
    record Slice(
            Expression operand,
            @Nullable Expression lower,
            @Nullable Expression upper,
            boolean followsSlice) implements Expression {}

    /** {@code (operand).field}; a null {@code field} is {@code (operand).*}. */
    record FieldSelection(
            Expression operand, @Nullable String field, SourcePosition position, SourcePosition fieldPosition)
            implements Expression {}

    /** {@code CAST(operand AS type)} or {@code operand::type}. */
    record Cast(Expression operand, TypeName type) implements Expression {}

    /** CASE. With an {@code operand}, each condition is a value to compare it with. */
    record Case(
            @Nullable Expression operand,
            List<WhenClause> whenClauses,
            @Nullable Expression elseResult) implements Expression {}

    /** {@code WHEN condition THEN result}. */
    record WhenClause(Expression condition, Expression result) {}

    /** An item of GROUP BY that stands for grouping sets. Its elements are keys or further such items. */
    record GroupingSets(GroupingKind kind, List<Expression> elements) implements Expression {}

    /** How the elements of {@link GroupingSets} combine. */
    enum GroupingKind {
        /** {@code (a, b)} or {@code ()}: one set. */
        LIST,
        ROLLUP,
        CUBE,
        GROUPING_SETS,
        /** GROUP BY DISTINCT, with all items of the clause. */
        DISTINCT
    }

    /** {@code name => value}, valid only as a function argument. */
    record NamedArgument(String name, Expression value) implements Expression {}

    /** {@code VARIADIC array}, valid only as the last argument of a function. */
    record VariadicArgument(Expression array) implements Expression {}

    /**
     * A call of a scalar, aggregate, window or set-returning function.
     *
     * @param isStar whether the call is {@code name(*)}, which has no arguments
     * @param isWithinGroup whether orderBy is that of WITHIN GROUP
     */
    record FunctionCall(
            QualifiedName name,
            List<Expression> arguments,
            boolean isStar,
            boolean isDistinct,
            List<SortKey> orderBy,
            boolean isWithinGroup,
            @Nullable Expression filter,
            @Nullable WindowSpecification window)
            implements Expression {
        /** Creates a call without aggregate or window clauses. */
        public FunctionCall(QualifiedName name, List<Expression> arguments) {
            this(name, arguments, false, false, List.of(), false, null, null);
        }
    }
}
