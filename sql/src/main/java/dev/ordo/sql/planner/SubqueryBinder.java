package dev.ordo.sql.planner;

import dev.ordo.sql.ast.Query;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.executor.Scalar;
import dev.ordo.sql.executor.Sort;
import dev.ordo.sql.executor.Subquery;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.Types;
import java.util.BitSet;
import java.util.List;

/** Binds and plans a query inside an expression. */
final class SubqueryBinder {
    private final Binder binder;
    private final Query syntax;
    private final BoundQuery query;
    private final boolean isVolatile;

    SubqueryBinder(ExpressionBinder expressions, Query syntax) {
        this.binder = expressions.binder;
        this.syntax = syntax;
        int volatileCount = binder.volatileCount;
        this.query = binder.queries.bindQuery(syntax, expressions.scope).resolveUnknowns(binder);
        this.isVolatile = binder.volatileCount != volatileCount;
    }

    List<Scalar> getValues() {
        return query.getValues();
    }

    Scalar createExists() {
        return create(Subquery.Kind.EXISTS, Types.BOOL, Sort.UNBOUNDED);
    }

    Scalar createScalar() {
        return create(Subquery.Kind.SCALAR, getOnlyValue().getType(), getOnlyValue());
    }

    /** Returns the only row as a record. */
    Scalar createRow() {
        Scalar row = ExpressionBinder.createRow(query.columns());
        return create(Subquery.Kind.SCALAR, row.getType(), row);
    }

    Scalar createArray() {
        if (getOnlyValue().getType().isArray()) {
            throw SqlException.unsupported("a multidimensional array");
        }
        return create(Subquery.Kind.LIST, getOnlyValue().getType().arrayType(), getOnlyValue());
    }

    /** Returns the list of the values of element, an expression on the columns. */
    Scalar createList(Scalar element) {
        return create(Subquery.Kind.LIST, Types.ANYARRAY, element);
    }

    private Scalar getOnlyValue() {
        if (query.columns().size() != 1) {
            throw new SqlException(SqlState.SYNTAX_ERROR, "subquery must return only one column");
        }
        return query.columns().getFirst().value();
    }

    private Scalar create(Subquery.Kind kind, SqlType type, Scalar value) {
        Source source = query.source();
        BitSet outerSlots = Source.unite(source.dependencies, Source.subtract(value.getSlots(), source.outputs));
        boolean isCorrelated =
                !Source.subtract(outerSlots, binder.commonTableSlots).isEmpty();
        Subquery subquery = new Subquery(
                kind,
                type,
                syntax,
                binder.planner.plan(source).operator(),
                value,
                outerSlots,
                isVolatile && isCorrelated,
                binder.allocateState());
        binder.subqueries.add(subquery);
        return subquery;
    }
}
