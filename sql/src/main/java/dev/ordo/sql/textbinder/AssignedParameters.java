package dev.ordo.sql.textbinder;

import dev.ordo.sql.ast.Expression;
import dev.ordo.sql.ast.SyntaxTrees;
import dev.ordo.sql.executor.Scalar;
import dev.ordo.sql.type.Casts;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.TypeKind;
import java.util.BitSet;
import java.util.function.Supplier;

/**
 * Checks the parameters that take their types from the columns of one row of VALUES or one SET clause. A later value that
 * needs another type would get a cast of the first, such as a date in place of a timestamp.
 */
final class AssignedParameters {
    private final Binder binder;
    private final BitSet assignedIndexes = new BitSet();

    AssignedParameters(Binder binder) {
        this.binder = binder;
    }

    /** Returns the result of assignment, which binds value and casts it to columnType. */
    Scalar bindValue(Expression value, SqlType columnType, Supplier<Scalar> assignment) {
        if (value instanceof Expression.Parameter(int number)
                && number >= 1
                && number <= binder.parameterTypes.size()) {
            if (assignedIndexes.get(number - 1)) {
                binder.coercions.checkParameterType(number - 1, columnType);
            } else if (binder.parameterTypes.get(number - 1).isUnknown()) {
                assignedIndexes.set(number - 1);
            }
        } else if (!assignedIndexes.isEmpty()) {
            SyntaxTrees.findAll(value, Expression.Cast.class).forEach(this::checkCast);
        }
        return assignment.get();
    }

    /** Refuses a cast of an assigned parameter to a wider type, which cannot restore what the narrower input has dropped. */
    private void checkCast(Expression.Cast cast) {
        if (cast.operand() instanceof Expression.Parameter(int number)
                && number >= 1
                && assignedIndexes.get(number - 1)) {
            SqlType firstType = binder.parameterTypes.get(number - 1);
            SqlType type = binder.catalog.findType(cast.type(), binder.searchPath);
            if (type != null
                    && (firstType.category() == 'D' || firstType.kind() == TypeKind.FLOAT)
                    && type.category() == firstType.category()
                    && Casts.isImplicit(firstType, type)) {
                binder.coercions.checkParameterType(number - 1, type);
            }
        }
    }
}
