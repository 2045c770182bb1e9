package dev.ordo.sql.ast;

import java.util.List;

/** {@code WITH [RECURSIVE] ...}. */
public record WithClause(boolean isRecursive, List<CommonTableExpression> expressions) {
    /** {@code name [(columnNames)] AS [MATERIALIZED] (statement)}. */
    public record CommonTableExpression(
            String name, List<String> columnNames, DmlStatement statement, boolean isMaterialized) {}
}
