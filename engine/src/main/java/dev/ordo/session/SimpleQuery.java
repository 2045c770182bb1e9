package dev.ordo.session;

import dev.ordo.session.block.TransactionBlock;
import dev.ordo.session.command.OnlineSchemaChange;
import dev.ordo.session.command.RepeatableDdl;
import dev.ordo.session.command.ScriptStatement;
import dev.ordo.session.command.StatementPreparer;
import dev.ordo.session.context.SessionContext;
import dev.ordo.session.output.Formats;
import dev.ordo.session.output.ResponseWriter;
import dev.ordo.session.output.Suspension;
import dev.ordo.session.portal.Portal;
import dev.ordo.session.portal.PreparedStatement;
import dev.ordo.sql.PreparedSql;
import dev.ordo.storage.BlockingMode;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The progress through the statements of one Query message. */
final class SimpleQuery {
    private final String text;
    private final SessionContext context;
    private final ResponseWriter writer;
    private final TransactionBlock block;
    private final StatementPreparer preparer;
    private final PortalRunner runner;
    private @Nullable List<ScriptStatement> statements;
    private int statementIndex;

    /** The index of the first statement after the running one that has a {@link PipelineEnd}, or the number of statements. */
    private int pipelineEndIndex;

    private @Nullable Portal portal;

    /** Whether the statements so far are DDL with constant results, and make up the whole transaction. */
    private boolean isDdlScript;

    /** Null unless the first statement is such DDL. */
    private @Nullable RepeatableDdl ddlScript;

    SimpleQuery(
            String text,
            SessionContext context,
            TransactionBlock block,
            StatementPreparer preparer,
            PortalRunner runner) {
        this.text = text;
        this.context = context;
        this.writer = context.writer;
        this.block = block;
        this.preparer = preparer;
        this.runner = runner;
    }

    /** Runs the remaining statements. Call it again after each suspension. */
    @Nullable
    Suspension run(BlockingMode mode) {
        if (statements == null || statementIndex < statements.size()) {
            StatementPreparer.checkInlineLength(text.length(), mode);
        }
        if (statements == null) {
            statements = ScriptStatement.split(text);
            isDdlScript = statements.size() > 1 && block.canCommitInParts();
            if (statements.isEmpty()) {
                writer.writeEmptyQueryResponse();
            }
        }
        while (statementIndex < statements.size()) {
            runner.pipelineEnd = findPipelineEnd(statements);
            Suspension suspension =
                    runStatement(statements.get(statementIndex), statementIndex == statements.size() - 1, mode);
            if (suspension != null) {
                return suspension;
            }
            statementIndex++;
            portal = null;
            if (isDdlScript && statementIndex == statements.size()) {
                Objects.requireNonNull(ddlScript)
                        .recordAttempt(
                                statements.stream().map(ScriptStatement::text).toList(), block.getTransaction());
                block.setRepeatableWork(ddlScript, 0);
            }
            if (block.output.tryReleaseFullOutput()) {
                return Suspension.OUTPUT;
            }
        }
        return null;
    }

    private PipelineEnd findPipelineEnd(List<ScriptStatement> script) {
        for (pipelineEndIndex = Math.max(pipelineEndIndex, statementIndex + 1);
                pipelineEndIndex < script.size();
                pipelineEndIndex++) {
            PipelineEnd end = PipelineEnd.ofCommand(script.get(pipelineEndIndex).command());
            if (end != null) {
                return end;
            }
        }
        return PipelineEnd.SYNC;
    }

    private @Nullable Suspension runStatement(ScriptStatement parsed, boolean isLast, BlockingMode mode) {
        if (portal == null) {
            Suspension suspension = preparer.awaitSite(parsed);
            if (suspension != null) {
                return suspension;
            }
            PreparedStatement statement = preparer.prepare(parsed, List.of(), mode);
            StatementPreparer.checkNoParameters(statement.parameterTypes());
            portal = preparer.createPortal(statement, Portal.NO_PARAMETERS, Formats.TEXT);
            PreparedSql sql = statement.sql();
            isDdlScript = isDdlScript
                    && statement.command() == null
                    && sql != null
                    && OnlineSchemaChange.createDriver(sql) != null;
            if (isDdlScript && statementIndex == 0) {
                ddlScript = new RepeatableDdl(context, true);
                portal.schemaChangeTicket = ddlScript.findTicket();
            }
            portal.isLastOfRequest = isLast;
            portal.allowsNewColumns = statement.command() == null;
            if (portal.columns != null) {
                portal.writeDescription(writer);
            }
        }
        return runner.run(portal, Long.MAX_VALUE, mode);
    }
}
