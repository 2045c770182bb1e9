package dev.ordo.sql.ast;

import org.jspecify.annotations.Nullable;

/** One item of a SELECT or RETURNING list. The expression may be an {@link Expression.Star}. */
public record SelectItem(Expression expression, @Nullable String alias) {}
