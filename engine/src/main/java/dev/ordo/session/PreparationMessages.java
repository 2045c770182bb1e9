package dev.ordo.session;

import dev.ordo.session.block.SessionValueContext;
import dev.ordo.session.block.TransactionBlock;
import dev.ordo.session.command.ScriptStatement;
import dev.ordo.session.command.StatementPreparer;
import dev.ordo.session.context.SessionContext;
import dev.ordo.session.output.Formats;
import dev.ordo.session.output.ResponseWriter;
import dev.ordo.session.output.Suspension;
import dev.ordo.session.portal.Portal;
import dev.ordo.session.portal.PreparedStatement;
import dev.ordo.session.portal.SessionObjects;
import dev.ordo.sql.ResultColumn;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.codec.WireFormat;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.TypeKind;
import dev.ordo.storage.BlockingMode;
import dev.ordo.transaction.readset.NameLookups;
import dev.ordo.transaction.statement.ParameterLabels;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The work of Parse, Bind and Describe. A method that returns a suspension is called again after it. */
final class PreparationMessages {
    private final SessionContext context;
    private final ResponseWriter writer;
    private final SessionObjects objects;
    private final TransactionBlock block;
    private final StatementPreparer preparer;
    private final BoundQueries boundQueries;

    /** Whether the unnamed statement was parsed in this request, and has been neither described nor bound. */
    private boolean isUnnamedStatementUnused;

    PreparationMessages(
            SessionContext context, TransactionBlock block, StatementPreparer preparer, BoundQueries boundQueries) {
        this.context = context;
        this.writer = context.writer;
        this.objects = context.objects;
        this.block = block;
        this.preparer = preparer;
        this.boundQueries = boundQueries;
    }

    @Nullable
    Suspension parse(String statementName, String text, int[] parameterOids, BlockingMode mode) {
        StatementPreparer.checkInlineLength(text.length(), mode);
        List<ScriptStatement> statements = ScriptStatement.split(text);
        if (statements.size() > 1) {
            throw new SqlException(SqlState.SYNTAX_ERROR, "cannot insert multiple commands into a prepared statement");
        }
        PreparedStatement statement = PreparedStatement.EMPTY;
        if (!statements.isEmpty()) {
            Suspension pending = preparer.awaitSite(statements.getFirst());
            if (pending != null) {
                return pending;
            }
            statement = preparer.prepare(statements.getFirst(), preparer.resolveTypes(parameterOids, mode), mode);
        }
        objects.addStatement(statementName, statement);
        isUnnamedStatementUnused |= statementName.isEmpty();
        writer.writeParseComplete();
        return null;
    }

    @Nullable
    Suspension bind(BindMessage message, boolean isFollowedByExecute, BlockingMode mode) {
        String statementName = message.statementName();
        Formats resultFormats = message.resultFormats();
        PreparedStatement statement = objects.getStatement(statementName);
        block.checkNotFailed(statement.command());
        boolean allowsNewColumns = statementName.isEmpty()
                && isUnnamedStatementUnused
                && statement.command() == null
                && resultFormats.isUniform();
        // Execute checks the columns anyway, and its error then replaces BindComplete.
        Suspension check = isFollowedByExecute || allowsNewColumns ? null : preparer.checkColumns(statement, mode);
        if (check != null) {
            return check;
        }
        Catalog catalog = null;
        if (statement.hasCatalogParameters()) {
            Suspension pending = block.waits.awaitSite();
            if (pending != null) {
                return pending;
            }
            catalog = block.refreshCatalog(mode);
        }
        @Nullable Object[] values = decodeParameters(message, statement.parameterTypes(), catalog, mode);
        if (catalog != null && ParameterLabels.hasEnum(statement.parameterTypes())) {
            block.recordParameterLabels(statement.parameterTypes(), values, catalog);
        }
        Portal portal = preparer.createPortal(statement, values, resultFormats);
        message.checkResultFormats(portal.columns);
        portal.allowsNewColumns = allowsNewColumns;
        isUnnamedStatementUnused &= !statementName.isEmpty();
        objects.addPortal(message.portalName(), portal);
        boundQueries.add(portal);
        portal.writeBindComplete(writer);
        return null;
    }

    private @Nullable Object[] decodeParameters(
            BindMessage message, List<SqlType> types, @Nullable Catalog catalog, BlockingMode mode) {
        return message.decodeParameters(types, (type, isBinary, bytes, offset, length) -> {
            try {
                StatementPreparer.checkInlineLength(length, mode);
                SqlType currentType = catalog == null ? type : SessionValueContext.refreshLabels(type, catalog);
                Object value = WireFormat.decode(currentType, isBinary, bytes, offset, length, block.valueContext);
                context.memory.keepValue();
                return value;
            } catch (SqlException e) {
                if (catalog != null && type.scalarType().kind() == TypeKind.ENUM) {
                    block.getTransaction()
                            .recordLookup(
                                    new NameLookups.LabelLookup(
                                            type.scalarType().oid()),
                                    catalog);
                }
                throw e;
            }
        });
    }

    void describeStatement(String statementName) {
        PreparedStatement statement = objects.getStatement(statementName);
        List<ResultColumn> columns = preparer.getColumns(statement);
        writer.writeParameterDescription(statement.parameterTypes());
        isUnnamedStatementUnused &= !statementName.isEmpty();
        if (columns == null) {
            writer.writeNoData();
        } else {
            writer.writeRowDescription(columns, Formats.TEXT);
        }
    }

    void describePortal(String portalName) {
        Portal portal = objects.getPortal(portalName);
        if (portal.columns == null) {
            writer.writeNoData();
        } else {
            portal.writeDescription(writer);
        }
    }

    void endRequest() {
        isUnnamedStatementUnused = false;
    }
}
