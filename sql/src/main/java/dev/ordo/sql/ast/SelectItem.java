package dev.ordo.sql.ast;

import org.jspecify.annotations.Nullable;

/**
 * One item of a SELECT or RETURNING list. The expression may be an {@link Expression.Star}.
 *
 * @param nextPosition that of the token after the expression
 */
public record SelectItem(Expression expression, @Nullable String alias, SourcePosition nextPosition) {
    public SelectItem(Expression expression, @Nullable String alias) {
        this(expression, alias, SourcePosition.NONE);
    }
}
