package dev.ordo.sql.analyzer;

import dev.ordo.sql.ast.Query;
import dev.ordo.sql.ast.WithClause;
import dev.ordo.sql.ast.WithClause.CommonTableExpression;
import dev.ordo.sql.bound.BoundQuery;
import dev.ordo.sql.bound.BoundStatement;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.type.SqlType;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Analyzes one WITH clause, which may be absent. */
final class CommonTableAnalyzer {
    /** What a reference has to know of a common table. */
    record Signature(int id, List<SqlType.Field> fields) {}

    private final Analyzer analyzer;
    private final BoundStatement.@Nullable With clause;
    private Scope scope;

    /** The references of the common table that is being analyzed to itself. */
    private int selfReferenceCount;

    CommonTableAnalyzer(Analyzer analyzer, @Nullable WithClause with, Scope outerScope, boolean isTopLevel) {
        this.analyzer = analyzer;
        this.scope = outerScope;
        this.clause = with == null ? null : analyzeClause(with, isTopLevel);
    }

    BoundStatement.@Nullable With getClause() {
        return clause;
    }

    /** Returns the scope of the rest of the statement. */
    Scope getScope() {
        return scope;
    }

    private BoundStatement.With analyzeClause(WithClause with, boolean isTopLevel) {
        scope = scope.createChild();
        if (with.isRecursive()) {
            // Each name is visible in all of the clause, where it would otherwise denote a table of that name.
            for (CommonTableExpression expression : with.expressions()) {
                scope.commonTables.put(expression.name(), () -> {
                    throw SqlException.unsupported("a reference to the later WITH query \"" + expression.name() + "\"");
                });
            }
        }
        Set<String> names = new HashSet<>();
        List<BoundStatement.CommonTable> tables = new ArrayList<>();
        for (CommonTableExpression expression : with.expressions()) {
            if (!names.add(expression.name())) {
                throw SqlException.format(
                        SqlState.DUPLICATE_ALIAS, "WITH query name \"%s\" specified more than once", expression.name());
            }
            if (!isTopLevel && !(expression.statement() instanceof Query)) {
                throw new SqlException(
                        SqlState.FEATURE_NOT_SUPPORTED,
                        "WITH clause containing a data-modifying statement must be at the top level");
            }
            tables.add(defineTable(expression, with.isRecursive()));
        }
        return new BoundStatement.With(with.isRecursive(), List.copyOf(tables));
    }

    private BoundStatement.CommonTable defineTable(CommonTableExpression expression, boolean isRecursive) {
        int id = analyzer.allocateId();
        selfReferenceCount = 0;
        BoundStatement statement = isRecursive
                ? analyzeRecursive(id, expression)
                : analyzer.queries.analyzeStatement(expression.statement(), scope, false);
        Signature signature = createSignature(id, expression, statement);
        scope.commonTables.put(expression.name(), () -> {
            if (statement instanceof BoundStatement.Modification && signature.fields.isEmpty()) {
                throw SqlException.format(
                        SqlState.FEATURE_NOT_SUPPORTED,
                        "WITH query \"%s\" does not have a RETURNING clause",
                        expression.name());
            }
            return signature;
        });
        return new BoundStatement.CommonTable(
                id,
                expression.name(),
                signature.fields.stream().map(SqlType.Field::name).toList(),
                statement,
                expression.isMaterialized(),
                selfReferenceCount > 0);
    }

    private static Signature createSignature(int id, CommonTableExpression expression, BoundStatement statement) {
        return new Signature(
                id,
                RangeVariable.renameFields(statement.listResultFields(), expression.name(), expression.columnNames()));
    }

    private static Scope define(Scope parent, String name, Supplier<Signature> table) {
        Scope child = parent.createChild();
        child.commonTables.put(name, table);
        return child;
    }

    private BoundStatement analyzeRecursive(int id, CommonTableExpression expression) {
        String name = expression.name();
        Scope nonRecursiveScope = define(scope, name, () -> {
            throw SqlException.format(
                    SqlState.INVALID_RECURSION,
                    "recursive query \"%s\" does not have the form non-recursive-term UNION [ALL] recursive-term",
                    name);
        });
        if (!(expression.statement() instanceof Query query
                && query.body() instanceof Query.SetOperation union
                && union.operator() == Query.SetOperator.UNION
                && query.equals(new Query(query.with(), union, List.of(), null, null, List.of()))
                && (query.with() == null
                        || query.with().expressions().stream()
                                .noneMatch(other -> other.name().equals(name))))) {
            return analyzer.queries.analyzeStatement(expression.statement(), nonRecursiveScope, false);
        }
        BoundQuery result =
                analyzer.queries.analyzeRecursive(query, nonRecursiveScope, (initialScope, initialQuery) -> {
                    Signature signature = createSignature(id, expression, initialQuery);
                    return define(initialScope, name, () -> {
                        selfReferenceCount++;
                        return signature;
                    });
                });
        if (selfReferenceCount > 1) {
            throw SqlException.format(
                    SqlState.INVALID_RECURSION,
                    "recursive reference to query \"%s\" must not appear more than once",
                    name);
        }
        if (selfReferenceCount == 1) {
            checkColumnTypes(name, (BoundQuery.SetOperation) result.body());
        }
        return result;
    }

    private static void checkColumnTypes(String name, BoundQuery.SetOperation union) {
        List<SqlType.Field> initialFields = union.left().listResultFields();
        for (int i = 0; i < initialFields.size(); i++) {
            SqlType type = union.columnTypes().get(i);
            if (!type.isSameAs(initialFields.get(i).type())) {
                throw SqlException.format(
                        SqlState.DATATYPE_MISMATCH,
                        "recursive query \"%s\" column %d has type %s in non-recursive term but type %s overall",
                        name,
                        i + 1,
                        initialFields.get(i).type(),
                        type);
            }
        }
    }
}
