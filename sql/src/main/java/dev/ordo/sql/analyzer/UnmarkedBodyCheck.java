package dev.ordo.sql.analyzer;

import dev.ordo.sql.ast.DmlStatement;
import dev.ordo.sql.ast.QualifiedName;
import dev.ordo.sql.bound.BoundExpression;
import dev.ordo.sql.bound.BoundFromItem;
import dev.ordo.sql.bound.BoundTrees;
import dev.ordo.sql.catalog.AccessControl;
import dev.ordo.sql.catalog.Routine;
import dev.ordo.sql.catalog.Schema;
import dev.ordo.sql.catalog.SchemaObject;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.replay.PlanningBudget;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.TypeKind;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a statement of a {@link Routine#mayHaveUnmarkedBody body of unknown form} in which the caller's search path replaces an
 * object. That is right for a string, and wrong for RETURN and BEGIN ATOMIC.
 */
record UnmarkedBodyCheck(Analyzer analyzer, Routine routine) {
    void checkNames(DmlStatement statement) {

        List<String> definitionPath = analyzer.catalog.getDefinitionSearchPath(routine.schemaOid());
        if (routine.searchPath() != null
                || listSchemas(analyzer.context.searchPath()).equals(listSchemas(definitionPath))) {
            return;
        }
        List<Integer> expected = listObjectOids(statement, definitionPath);
        List<Integer> actual = listObjectOids(statement, analyzer.context.searchPath());
        if (expected != null
                && actual != null
                && !actual.equals(expected)
                && (routine.mayHaveUnmarkedReturn()
                        || actual.stream().anyMatch(oid -> !expected.contains(oid) && gainsPrivileges(oid)))) {
            throw SqlException.unsupported(
                            "a search_path that changes the meaning of routine \"%s\" from before release 0.3.0"
                                    .formatted(routine.name()))
                    .withHint(
                            "Run its CREATE OR REPLACE again. Before the upgrade is finalized, end a quoted body with a semicolon.");
        }
    }

    private List<Schema> listSchemas(List<String> searchPath) {
        return analyzer.catalog.getCandidateSchemas(QualifiedName.of(routine.name()), searchPath);
    }

    /** Returns whether the object with oid could run another role's code with the privileges of the routine's owner or caller. */
    private boolean gainsPrivileges(int oid) {
        return analyzer.catalog.findObject(oid) instanceof SchemaObject object
                && (object instanceof Routine || routine.isSecurityDefiner())
                && !new AccessControl(
                                analyzer.catalog,
                                analyzer.catalog.getRole(object.header().ownerOid()))
                        .canActAs(routine.header().ownerOid());
    }

    /** Returns the objects that statement uses under searchPath, or null if it cannot be bound. */
    private @Nullable List<Integer> listObjectOids(DmlStatement statement, List<String> searchPath) {
        AnalysisContext context = analyzer.context;
        Analyzer resolver = new Analyzer(
                new AnalysisContext(
                        context.catalog(),
                        context.functions(),
                        context.siteObjects(),
                        null,
                        searchPath,
                        context.dialect(),
                        null),
                analyzer.parameterTypes,
                analyzer.variables,
                new PlanningBudget());
        try {
            List<Integer> oids = new ArrayList<>();
            BoundTrees.forEachNode(resolver.queries.analyzeStatement(statement, Scope.EMPTY, true), node -> {
                switch (node) {
                    case BoundExpression.RoutineCall call -> oids.add(call.routineOid());
                    case BoundFromItem.RelationRange range -> oids.add(range.relationOid());
                    case BoundExpression.Constant(SqlType type, Long oid)
                    when type.kind() == TypeKind.OBJECT_ID -> oids.add(oid.intValue());
                    case BoundExpression value
                    when value.type().scalarType().kind() == TypeKind.ENUM ->
                        oids.add(value.type().scalarType().oid());
                    default -> {}
                }
            });
            return oids;
        } catch (SqlException e) {
            if (e.isTransient()) {
                throw e;
            }
            return null;
        }
    }
}
