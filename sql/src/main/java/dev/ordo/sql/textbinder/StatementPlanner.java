package dev.ordo.sql.textbinder;

import dev.ordo.sql.DdlSupport;
import dev.ordo.sql.ResolvedNames;
import dev.ordo.sql.ast.DmlStatement;
import dev.ordo.sql.ast.Query;
import dev.ordo.sql.executor.Execution;
import dev.ordo.sql.planner.Environment;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.ValueContext;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Plans one statement. An instance serves one call. */
public final class StatementPlanner {
    private final Binder binder;

    /**
     * @param parameterTypes the type of each parameter, or unknown where it is to be inferred
     * @param variables null outside a routine
     */
    public StatementPlanner(
            Environment environment, Execution execution, List<SqlType> parameterTypes, @Nullable Variables variables) {

        this.binder = new Binder(
                environment,
                environment.getCatalog().getRole(execution.getRoleName()),
                execution.getExpandedSearchPath(),
                parameterTypes,
                variables);
        binder.memoryReservation = execution::reserveWorkingMemory;
        binder.verifiedIndexes = environment.isReplay() ? null : new VerifiedIndexes(environment, execution);
        if (execution.skipsSchemas() && !environment.isReplay()) {
            binder.denyReplayBefore(ValueContext.CORRECTED_CLUSTER_VERSION, Execution.SKIPPED_SCHEMA);
        }
    }

    /** Binds the query of a view if isStored, and otherwise that of CREATE TABLE AS. */
    public DdlSupport.QueryDescription describeQuery(Query query, boolean isStored) {
        binder.usesDefinitionTypes = isStored;
        binder.isViewQuery = true;
        binder.isNewDefinition = true;
        BoundQuery bound = binder.queries.bindQuery(query, Scope.EMPTY).resolveUnknowns(binder);
        return binder.describeQuery(bound.columns());
    }

    /** Returns what the names in statement denote, whatever the privileges are. */
    public ResolvedNames resolveNames(DmlStatement statement) {
        return binder.resolveNames(statement);
    }

    /** As {@link #resolveNames}, for a statement that is not stored yet. */
    public ResolvedNames resolveNewNames(DmlStatement statement) {
        binder.isNewDefinition = true;
        return resolveNames(statement);
    }
}
