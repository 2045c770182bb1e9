package dev.ordo.adapter;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.ordo.release.api.EntryEvaluation;
import dev.ordo.release.api.ExceptionTranslation;
import dev.ordo.release.api.HostContext;
import dev.ordo.release.api.HostTransaction;
import dev.ordo.release.api.PortableColumn;
import dev.ordo.release.api.PortableError;
import dev.ordo.release.api.PortableType;
import dev.ordo.release.api.ReleaseEngine;
import dev.ordo.release.api.ReleaseInserter;
import dev.ordo.release.api.ReleasePlan;
import dev.ordo.sql.PlannedExecution;
import dev.ordo.sql.RowInserter;
import dev.ordo.sql.SiteObjects;
import dev.ordo.sql.StatementResult;
import dev.ordo.sql.ast.QualifiedName;
import dev.ordo.sql.engine.SqlEngine;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.keyspace.KeyValueTransaction;
import dev.ordo.sql.parser.Parser;
import dev.ordo.sql.type.SqlType;
import dev.ordo.statemachine.EngineWarmup;
import dev.ordo.statemachine.EvaluationAdapter;
import dev.ordo.transaction.ReleaseSiteObjects;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Implements the boundary with the classes of release 0.3.0, against which this directory is compiled. */
public final class EngineAdapter implements ReleaseEngine {
    /** The host loads this class by its name. */
    public static final class Factory implements ReleaseEngine.Factory {
        public Factory() {
            EngineWarmup.runStatements();
        }

        @Override
        public ReleaseEngine createEngine(
                boolean hasSiteObjects, Function<RuntimeException, @Nullable PortableError> describeHostError) {
            return new EngineAdapter(
                    hasSiteObjects ? ReleaseSiteObjects.createSiteObjects() : SiteObjects.NONE, failure -> {
                        PortableError error = describeHostError.apply(failure);
                        return error == null ? failure : ReleaseConversions.importError(error);
                    });
        }
    }

    private static final int MAX_PARSED_CHARACTER_COUNT = 1 << 20;

    private final SiteObjects siteObjects;
    private final SqlEngine sqlEngine;
    private final UnaryOperator<RuntimeException> hostErrorTranslator;
    private final Cache<String, Boolean> parsedTexts = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(MAX_PARSED_CHARACTER_COUNT)
            .<String, Boolean>weigher((text, _) -> text.length())
            .build();

    private EngineAdapter(SiteObjects siteObjects, UnaryOperator<RuntimeException> hostErrorTranslator) {
        this.siteObjects = siteObjects;
        this.sqlEngine = new SqlEngine(siteObjects);
        this.hostErrorTranslator = hostErrorTranslator;
    }

    @Override
    public @Nullable PortableError describeError(RuntimeException failure) {
        return ReleaseConversions.describeError(
                EvaluationAdapter.isAbort(failure)
                        ? new SqlException(SqlState.SERIALIZATION_FAILURE, failure.getMessage())
                        : failure);
    }

    @Override
    public EntryEvaluation beginEntry(int messageCount) {
        return new EvaluationAdapter(sqlEngine, messageCount);
    }

    @Override
    public void checkSyntax(String text) {
        if (parsedTexts.getIfPresent(text) == null) {
            Parser.parseStatement(text);
            parsedTexts.put(text, true);
        }
    }

    @Override
    public ReleasePlan planStatement(
            String text, List<PortableType> parameterTypes, HostTransaction hostTransaction, HostContext hostContext) {
        ImportedContext context = importContext(hostContext);
        KeyValueTransaction transaction = importTransaction(hostTransaction, context);
        List<SqlType> declaredTypes =
                parameterTypes.stream().map(ReleaseConversions::importType).toList();
        return new ExportedPlan(
                sqlEngine.prepare(text, declaredTypes, transaction, context).planExecution(transaction, context),
                context);
    }

    @Override
    public ReleaseInserter openInserter(
            @Nullable String schemaName,
            String tableName,
            List<String> columnNames,
            HostTransaction hostTransaction,
            HostContext hostContext) {
        ImportedContext context = importContext(hostContext);
        RowInserter inserter = sqlEngine.openInserter(
                new QualifiedName(schemaName, tableName),
                columnNames,
                importTransaction(hostTransaction, context),
                context);
        context.exportDeferredChecks();
        return new ExportedInserter(inserter, context);
    }

    private ImportedContext importContext(HostContext host) {
        return new ImportedContext(
                ExceptionTranslation.wrapTarget(HostContext.class, host, hostErrorTranslator), siteObjects);
    }

    private KeyValueTransaction importTransaction(HostTransaction host, ImportedContext context) {
        return new ImportedTransaction(
                ExceptionTranslation.wrapTarget(HostTransaction.class, host, hostErrorTranslator), context.host);
    }

    private final class ExportedPlan implements ReleasePlan {
        private final PlannedExecution planned;
        private final ImportedContext context;

        ExportedPlan(PlannedExecution planned, ImportedContext context) {
            this.planned = planned;
            this.context = context;
        }

        @Override
        public List<PortableColumn> getColumns() {
            return ReleaseConversions.exportColumns(planned.getStatement().getColumns());
        }

        @Override
        public Rows execute(@Nullable Object[] parameters) {
            return exportRows(planned.execute(ReleaseConversions.importRow(parameters)));
        }

        @Override
        public Rows openCursor(@Nullable Object[] parameters, HostTransaction reader) {
            return exportRows(
                    planned.openCursor(ReleaseConversions.importRow(parameters), importTransaction(reader, context)));
        }

        private Rows exportRows(StatementResult result) {
            context.exportDeferredChecks();
            return new ExportedRows(result, context);
        }
    }

    private record ExportedRows(StatementResult result, ImportedContext context) implements ReleasePlan.Rows {
        @Override
        public @Nullable Object @Nullable [] nextRow() {
            @Nullable Object[] row = result.nextRow();
            context.exportDeferredChecks();
            return row == null ? null : ReleaseConversions.exportRow(row);
        }

        @Override
        public long getRowCount() {
            return result.getRowCount();
        }

        @Override
        public String getCommandTag() {
            return result.getCommandTag();
        }

        @Override
        public void close() {
            result.close();
        }
    }

    private record ExportedInserter(RowInserter inserter, ImportedContext context) implements ReleaseInserter {
        @Override
        public List<PortableColumn> getColumns() {
            return ReleaseConversions.exportColumns(inserter.getColumns());
        }

        @Override
        public int getTableOid() {
            return inserter.getTableOid();
        }

        @Override
        public long getHeldBytes() {
            return inserter.getHeldBytes();
        }

        @Override
        public boolean insertRow(@Nullable Object[] values) {
            boolean isInserted = inserter.insertRow(ReleaseConversions.importRow(values));
            context.exportDeferredChecks();
            return isInserted;
        }

        @Override
        public void finish() {
            inserter.finish();
            context.exportDeferredChecks();
        }
    }
}
