package dev.ordo.sql.textbinder;

import dev.ordo.sql.planner.Environment;

import dev.ordo.sql.DdlSupport;
import dev.ordo.sql.ResolvedNames;
import dev.ordo.sql.ResultColumn;
import dev.ordo.sql.RowInserter;
import dev.ordo.sql.ast.DdlStatement.TriggerEvent;
import dev.ordo.sql.ast.DmlStatement;
import dev.ordo.sql.ast.Expression;
import dev.ordo.sql.ast.FromItem;
import dev.ordo.sql.ast.QualifiedName;
import dev.ordo.sql.ast.Query;
import dev.ordo.sql.ast.SelectItem;
import dev.ordo.sql.ast.Statement;
import dev.ordo.sql.catalog.AccessControl;
import dev.ordo.sql.catalog.Column;
import dev.ordo.sql.catalog.Privilege;
import dev.ordo.sql.catalog.Relation;
import dev.ordo.sql.catalog.Routine;
import dev.ordo.sql.catalog.Sequence;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.catalog.View;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.executor.Execution;
import dev.ordo.sql.executor.Operator;
import dev.ordo.sql.executor.Scalar;
import dev.ordo.sql.executor.expression.Call;
import dev.ordo.sql.executor.expression.RoutineBody;
import dev.ordo.sql.executor.plan.DmlPlan;
import dev.ordo.sql.executor.table.CopyInserter;
import dev.ordo.sql.executor.table.TableWriter;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.ValueContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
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
