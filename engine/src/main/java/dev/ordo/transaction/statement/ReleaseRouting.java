package dev.ordo.transaction.statement;

import dev.ordo.release.Conversions;
import dev.ordo.release.ExportedTransaction;
import dev.ordo.release.ImportedExecution;
import dev.ordo.release.ImportedInserter;
import dev.ordo.release.PreviousRelease;
import dev.ordo.release.api.HostContext;
import dev.ordo.release.api.PortableType;
import dev.ordo.release.api.ReleaseEngine;
import dev.ordo.sql.ExecutionContext;
import dev.ordo.sql.PlannedExecution;
import dev.ordo.sql.PreparedSql;
import dev.ordo.sql.RowInserter;
import dev.ordo.sql.ast.QualifiedName;
import dev.ordo.sql.engine.SqlEngine;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.keyspace.KeyValueTransaction;
import dev.ordo.statemachine.version.ClusterVersion;
import java.util.List;

/**
 * Until an upgrade is finalized, the previous release's engine executes whatever may write. So the rows, index keys and
 * definitions that this site commits are those of that release, however this release's SQL differs. This release
 * describes all statements, and executes those that only read.
 */
public final class ReleaseRouting {
    private ReleaseRouting() {}

    /** Returns planned, or the previous release's execution of the same statement. */
    static PlannedExecution routeExecution(
            PlannedExecution planned, KeyValueTransaction transaction, OriginContext context) {
        ReleaseEngine engine = context.environment.database().findReleaseEngine();
        if (engine == null) {
            return planned;
        }
        PreparedSql statement = planned.getStatement();
        try {
            engine.checkSyntax(statement.getText());
        } catch (SqlException e) {
            throw PreviousRelease.createRefusal("syntax that release " + PreviousRelease.VERSION + " lacks")
                    .withDetail(e.getMessage())
                    .withPosition(e.position());
        }
        if (statement.isReadOnly()) {
            if (context.environment.database().getClusterVersion() < ClusterVersion.REPLAYABLE_SUBSET) {
                context.denyReplay("a query below cluster version " + ClusterVersion.REPLAYABLE_SUBSET);
            }
            return planned;
        }
        List<PortableType> parameterTypes = statement.getParameterTypes().stream()
                .map(Conversions::exportType)
                .toList();
        return new ImportedExecution(
                statement,
                engine.planStatement(
                        statement.getText(),
                        parameterTypes,
                        new ExportedTransaction(transaction),
                        exportContext(context, transaction)));
    }

    /** As {@link SqlEngine#openInserter}, with the engine that may write. */
    public static RowInserter openInserter(
            SqlEngine sqlEngine,
            QualifiedName table,
            List<String> columnNames,
            KeyValueTransaction transaction,
            ExecutionContext context) {
        OriginContext origin = (OriginContext) context;
        ReleaseEngine engine = origin.environment.database().findReleaseEngine();
        if (engine != null) {
            origin.checkRole(sqlEngine.getCatalogStore().load(transaction));
            return new ImportedInserter(engine.openInserter(
                    table.schema(),
                    table.name(),
                    columnNames,
                    new ExportedTransaction(transaction),
                    exportContext(origin, transaction)));
        }
        return sqlEngine.openInserter(table, columnNames, transaction, context);
    }

    /** The previous release does not report which definitions it uses, so the statement depends on all of them. */
    private static HostContext exportContext(OriginContext context, KeyValueTransaction transaction) {
        context.reportCatalogRead();
        return new ExportedContext(context, transaction);
    }
}
