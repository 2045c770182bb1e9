package dev.ordo.transaction.statement;

import dev.ordo.release.Conversions;
import dev.ordo.release.ExportedTransaction;
import dev.ordo.release.ImportedExecution;
import dev.ordo.release.ImportedInserter;
import dev.ordo.release.PreviousRelease;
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
import java.util.List;

/**
 * Until an upgrade is finalized, the previous release's engine executes each transaction that may write. So the rows, index
 * keys and definitions that this site commits are those of that release, however this release's SQL differs. This release
 * describes all statements. It executes only the queries of read-only transactions and of dumps, and those that the previous
 * release cannot plan. None of those is replayed.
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
        boolean mayCommitWrites = transaction instanceof OriginTransaction origin && origin.mayCommitWrites();
        if (!statement.isReadOnly() || (mayCommitWrites && context.client.findExportClient() == null)) {
            reportUsedObjects(planned, context);
            try {
                List<PortableType> parameterTypes = statement.getParameterTypes().stream()
                        .map(Conversions::exportType)
                        .toList();
                return new ImportedExecution(
                        statement,
                        engine.planStatement(
                                statement.getText(),
                                parameterTypes,
                                new ExportedTransaction(transaction),
                                new ExportedContext(context, transaction)));
            } catch (SqlException e) {
                // A query may use this release's functions and views, such as those for monitoring.
                if (!statement.isReadOnly() || e.isTransient()) {
                    checkSyntax(engine, statement);
                    throw e;
                }
            }
        }
        checkSyntax(engine, statement);
        context.denyReplay("this query until the upgrade is finalized");
        return planned;
    }

    private static void checkSyntax(ReleaseEngine engine, PreparedSql statement) {
        try {
            engine.checkSyntax(statement.getText());
        } catch (SqlException e) {
            throw PreviousRelease.createRefusal("syntax that release " + PreviousRelease.VERSION + " lacks")
                    .withDetail(e.getMessage())
                    .withPosition(e.position());
        }
    }

    /** Returns the error for feature, which the previous release lacks. */
    public static SqlException createRefusal(String feature) {
        return PreviousRelease.createRefusal(feature);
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
            origin.reportCatalogRead();
            origin.checkRole(sqlEngine.getCatalogStore().load(transaction));
            return new ImportedInserter(engine.openInserter(
                    table.schema(),
                    table.name(),
                    columnNames,
                    new ExportedTransaction(transaction),
                    new ExportedContext(origin, transaction)));
        }
        return sqlEngine.openInserter(table, columnNames, transaction, context);
    }

    /** The previous release does not report which definitions it uses. Unless planned knows them, the statement depends on all. */
    private static void reportUsedObjects(PlannedExecution planned, OriginContext context) {
        List<Integer> oids = planned.findUsedObjectOids();
        if (oids == null) {
            context.reportCatalogRead();
        } else {
            context.reportObjectUse(oids);
        }
    }
}
