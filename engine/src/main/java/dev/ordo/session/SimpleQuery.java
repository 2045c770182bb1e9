package dev.ordo.session;

import dev.ordo.storage.ReadMode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The progress through the statements of one Query message. */
final class SimpleQuery {
    private final String text;
    private final ResponseWriter writer;
    private final TransactionBlock block;
    private final StatementPreparer preparer;
    private final PortalRunner runner;
    private @Nullable List<ScriptStatement> statements;
    private int statementIndex;
    private @Nullable Portal portal;

    SimpleQuery(
            String text,
            ResponseWriter writer,
            TransactionBlock block,
            StatementPreparer preparer,
            PortalRunner runner) {
        this.text = text;
        this.writer = writer;
        this.block = block;
        this.preparer = preparer;
        this.runner = runner;
    }

    /** Runs the remaining statements. Call it again after each suspension. */
    @Nullable
    Suspension run(ReadMode mode) {
        if (statements == null || statementIndex < statements.size()) {
            StatementPreparer.checkInlineLength(text.length(), mode);
        }
        if (statements == null) {
            statements = ScriptStatement.split(text);
            if (statements.isEmpty()) {
                writer.writeEmptyQueryResponse();
            }
        }
        while (statementIndex < statements.size()) {
            Suspension suspension =
                    runStatement(statements.get(statementIndex), statementIndex == statements.size() - 1, mode);
            if (suspension != null) {
                return suspension;
            }
            statementIndex++;
            portal = null;
            if (writer.isFull()) {
                block.releaseOutput();
                return Suspension.OUTPUT;
            }
        }
        return null;
    }

    private @Nullable Suspension runStatement(ScriptStatement parsed, boolean isLast, ReadMode mode) {
        if (portal == null) {
            Suspension suspension = preparer.awaitSite(parsed);
            if (suspension != null) {
                return suspension;
            }
            PreparedStatement statement = preparer.prepare(parsed, List.of(), mode);
            StatementPreparer.checkNoParameters(statement.parameterTypes());
            portal = preparer.createPortal(statement, Portal.NO_PARAMETERS, Formats.TEXT);
            portal.isLastOfRequest = isLast;
            portal.allowsNewColumns = statement.command() == null;
            if (portal.columns != null) {
                portal.writeDescription(writer);
            }
        }
        return runner.run(portal, Long.MAX_VALUE, mode);
    }
}
