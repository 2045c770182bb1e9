package dev.ordo.session.command;

import static java.util.Objects.requireNonNull;

import dev.ordo.memory.MemoryAccount;
import dev.ordo.session.block.TransactionBlock;
import dev.ordo.session.context.SessionContext;
import dev.ordo.session.copy.CopyOptions;
import dev.ordo.session.copy.CopyRowEncoder;
import dev.ordo.session.output.Suspension;
import dev.ordo.session.portal.CommandResult;
import dev.ordo.session.portal.Portal;
import dev.ordo.sql.PreparedSql;
import dev.ordo.sql.ResultColumn;
import dev.ordo.sql.ast.QualifiedName;
import dev.ordo.sql.ast.SessionStatement.Copy;
import dev.ordo.sql.catalog.ExportView;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.parser.Identifiers;
import dev.ordo.storage.BlockingMode;
import dev.ordo.transaction.record.QueryResult;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Starts COPY TO STDOUT, and runs COPY FROM STDIN. */
public final class CopyCommands {
    private final SessionContext context;
    private final TransactionBlock block;
    private final StatementPreparer preparer;
    private final MemoryAccount bufferReservation;
    private @Nullable CopyLoad load;

    public CopyCommands(SessionContext context, TransactionBlock block, StatementPreparer preparer) {
        this.context = context;
        this.block = block;
        this.preparer = preparer;
        this.bufferReservation = context.engine.openMemoryAccount();
    }

    /** Sets the result of {@code portal}. Call it again after each suspension. */
    @Nullable
    Suspension execute(Copy copy, Portal portal, BlockingMode mode) {
        if (load == null) {
            Suspension suspension = block.waits.awaitSite();
            if (suspension != null) {
                return suspension;
            }
            if (!copy.isFrom()) {
                startCopyOut(copy, portal, mode);
                return null;
            }
            load = new CopyLoad(copy, context, block, portal, mode);
        }
        reserveBuffers(load);
        Suspension suspension = load.run(mode);
        if (suspension == null) {
            portal.result = new CommandResult("COPY " + load.getRowCount());
            CopyLoad completed = load;
            endLoad();
            completed.offerRepetition();
        } else {
            reserveBuffers(load); // They have grown, and the client may send nothing for long.
        }
        return suspension;
    }

    private void reserveBuffers(CopyLoad running) {
        if (!running.isCommittingPart()) {
            bufferReservation.resize(running.getBufferBytes());
        }
    }

    public boolean isLoading() {
        return load != null;
    }

    /** Returns the running COPY FROM. */
    public CopyLoad getLoad() {
        return requireNonNull(load);
    }

    /** Abandons the running COPY FROM, if any, and adds to {@code error} what it has committed. */
    public void abort(SqlException error) {
        if (load != null) {
            load.describeFailure(error);
            endLoad();
        }
    }

    public void endLoad() {
        load = null;
        bufferReservation.resize(0);
    }

    private void startCopyOut(Copy copy, Portal portal, BlockingMode mode) {
        PreparedSql query = copy.query() != null
                ? preparer.prepareSql(ScriptStatement.of(copy.query()), List.of(), mode)
                : block.getTransaction().prepare(getTableQuery(copy, portal), List.of(), mode);
        if (!query.returnsRows()) {
            throw new SqlException(SqlState.FEATURE_NOT_SUPPORTED, "COPY query must have a RETURNING clause");
        }
        StatementPreparer.checkNoParameters(query.getParameterTypes());
        QueryResult result = block.beginStatement().executeOrSuspend(query, Portal.NO_PARAMETERS, true, mode);
        portal.setResult(result);
        List<ResultColumn> columns = result.getColumns();
        CopyOptions options = CopyOptions.parse(copy.options(), ResultColumn.listNames(columns), false);
        block.output.markResultsReceived();
        context.writer.writeCopyOutResponse(options.isBinary(), columns.size());
        portal.copyEncoder = new CopyRowEncoder(columns, options, context.writer::writeCopyData);
        portal.copyEncoder.writeHeader();
    }

    /** COPY refuses to name a generated column, which an {@link ExportView} may show as an ordinary one. */
    private String getTableQuery(Copy copy, Portal portal) {
        if (context.findExportClient() == null || copy.columns().isEmpty()) {
            return portal.statement.text();
        }
        QualifiedName table = requireNonNull(copy.table());
        return "SELECT %s FROM %s%s"
                .formatted(
                        copy.columns().stream().map(Identifiers::quote).collect(Collectors.joining(", ")),
                        table.schema() == null ? "" : Identifiers.quote(table.schema()) + ".",
                        Identifiers.quote(table.name()));
    }
}
