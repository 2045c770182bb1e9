package dev.ordo.sql.analyzer;

import dev.ordo.sql.ast.DmlStatement;
import dev.ordo.sql.bound.BoundExpression;
import dev.ordo.sql.bound.BoundStatement;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/** Analyzes a MERGE into the table of modification. */
record MergeAnalyzer(ModificationAnalyzer modification) {
    BoundStatement analyzeMerge(DmlStatement.Merge merge) {
        checkClauseOrder(merge.clauses());
        FromAnalyzer.From from = modification.joinTarget(List.of(merge.source()));
        Scope matchedScope = from.createScope(modification.with.getScope());
        Scope sourceScope = new Scope(
                modification.with.getScope(),
                from.variables().subList(1, from.variables().size()),
                from.columns()
                        .subList(
                                modification.target.columns().size(),
                                from.columns().size()));
        BoundExpression condition = new ExpressionAnalyzer(modification.analyzer, matchedScope, "JOIN conditions")
                .analyzeClause(merge.condition());
        return new BoundStatement.Merge(
                modification.with.getClause(),
                modification.getRange(),
                from.items().getFirst(),
                Objects.requireNonNull(condition),
                merge.clauses().stream()
                        .map(clause -> analyzeClause(clause, clause.isMatched() ? matchedScope : sourceScope))
                        .toList());
    }

    private static void checkClauseOrder(List<DmlStatement.MergeClause> clauses) {
        Set<Boolean> unconditionalKinds = new HashSet<>();
        for (DmlStatement.MergeClause clause : clauses) {
            if (unconditionalKinds.contains(clause.isMatched())) {
                throw new SqlException(
                        SqlState.SYNTAX_ERROR, "unreachable WHEN clause specified after unconditional WHEN clause");
            }
            if (clause.condition() == null) {
                unconditionalKinds.add(clause.isMatched());
            }
        }
    }

    private BoundStatement.MergeClause analyzeClause(DmlStatement.MergeClause clause, Scope scope) {
        BoundExpression condition = new ExpressionAnalyzer(modification.analyzer, scope, "MERGE WHEN conditions")
                .analyzeClause(clause.condition());
        BoundStatement.Modification action = switch (clause.action()) {
            case null -> null;
            case DmlStatement.Insert insert -> new InsertAnalyzer(modification, insert, scope).analyze(null);
            case DmlStatement.Update update ->
                new BoundStatement.Update(
                        null,
                        modification.getRange(),
                        modification.analyzeAssignments(update.assignments(), scope),
                        List.of(),
                        null,
                        List.of());
            default -> new BoundStatement.Delete(null, modification.getRange(), List.of(), null, List.of());
        };
        return new BoundStatement.MergeClause(clause.isMatched(), condition, action);
    }
}
