package dev.ordo.sql.analyzer;

import dev.ordo.sql.ast.DmlStatement.Overriding;
import dev.ordo.sql.ast.Expression;
import dev.ordo.sql.ast.SyntaxTrees;
import dev.ordo.sql.bound.BoundExpression;
import dev.ordo.sql.bound.BoundQuery;
import dev.ordo.sql.bound.BoundStatement;
import dev.ordo.sql.catalog.Column;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.type.Casts;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.TypeKind;
import java.util.BitSet;
import java.util.List;

/**
 * Analyzes the values of one row of INSERT or of one SET clause. A parameter among them takes its type from its column. A later
 * value that needs another type for it is refused, since it would get a cast of the first, such as a date in place of a timestamp.
 */
final class AssignedValues {
    private final ExpressionAnalyzer expressions;
    private final Analyzer analyzer;
    private final Table table;
    private final Overriding overriding;
    private final BitSet assignedParameterIndexes = new BitSet();

    AssignedValues(ExpressionAnalyzer expressions, Table table, Overriding overriding) {
        this.expressions = expressions;
        this.analyzer = expressions.analyzer;
        this.table = table;
        this.overriding = overriding;
    }

    BoundExpression analyzeValue(Expression value, BoundStatement.Target target) {
        if (value instanceof Expression.Default && target.subscripts().isEmpty()) {
            return new BoundExpression.Default(target.type());
        }
        if (value instanceof Expression.Parameter(int number)
                && number >= 1
                && number <= analyzer.parameterTypes.size()) {
            if (assignedParameterIndexes.get(number - 1)) {
                analyzer.coercions.checkParameterType(number - 1, target.type());
            } else if (analyzer.parameterTypes.get(number - 1).isUnknown()) {
                assignedParameterIndexes.set(number - 1);
            }
        } else if (!assignedParameterIndexes.isEmpty()
                && !(value instanceof Expression.IntegerLiteral || value instanceof Expression.StringLiteral)) {
            SyntaxTrees.findAll(value, Expression.Cast.class).forEach(this::checkCast);
        }
        return assignValue(expressions.analyze(value), target);
    }

    BoundExpression assignValue(BoundExpression value, BoundStatement.Target target) {
        Column column = table.getColumn(target.columnId());
        if (column.generation() != null
                || (column.identity() == Column.Identity.ALWAYS && overriding == Overriding.NONE)) {
            throw column.createGeneratedAlwaysError();
        }
        return analyzer.coercions.assign(
                value,
                target.type(),
                target.subscripts().isEmpty() ? "column \"" + column.name() + "\"" : "the subscripted member");
    }

    /** Returns query, whose columns are assigned to targets, with types for those that have none. */
    BoundQuery assignColumns(BoundQuery query, List<BoundStatement.Target> targets) {
        return QueryAnalyzer.prepareCasts(query, (index, value) -> assignValue(value, targets.get(index)));
    }

    /** Refuses a cast of an assigned parameter to a wider type, which cannot restore what the narrower input has dropped. */
    private void checkCast(Expression.Cast cast) {
        if (cast.operand() instanceof Expression.Parameter(int number)
                && number >= 1
                && assignedParameterIndexes.get(number - 1)) {
            SqlType firstType = analyzer.parameterTypes.get(number - 1);
            SqlType type = analyzer.catalog.findType(cast.type(), analyzer.context.searchPath());
            if (type != null
                    && (firstType.category() == 'D' || firstType.kind() == TypeKind.FLOAT)
                    && type.category() == firstType.category()
                    && Casts.isImplicit(firstType, type)) {
                analyzer.coercions.checkParameterType(number - 1, type);
            }
        }
    }
}
