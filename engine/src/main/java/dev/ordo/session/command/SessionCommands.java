package dev.ordo.session.command;

import static java.util.Objects.requireNonNull;

import dev.ordo.session.block.TransactionBlock;
import dev.ordo.session.block.TransactionBlock.State;
import dev.ordo.session.context.SessionContext;
import dev.ordo.session.output.Suspension;
import dev.ordo.session.portal.CommandResult;
import dev.ordo.session.portal.Portal;
import dev.ordo.session.portal.PreparedStatement;
import dev.ordo.session.portal.SessionObjects;
import dev.ordo.session.settings.Setting;
import dev.ordo.sql.PreparedSql;
import dev.ordo.sql.ast.SessionStatement;
import dev.ordo.sql.ast.SessionStatement.Begin;
import dev.ordo.sql.ast.SessionStatement.CloseCursor;
import dev.ordo.sql.ast.SessionStatement.Commit;
import dev.ordo.sql.ast.SessionStatement.Copy;
import dev.ordo.sql.ast.SessionStatement.Deallocate;
import dev.ordo.sql.ast.SessionStatement.DeclareCursor;
import dev.ordo.sql.ast.SessionStatement.Discard;
import dev.ordo.sql.ast.SessionStatement.Execute;
import dev.ordo.sql.ast.SessionStatement.Fetch;
import dev.ordo.sql.ast.SessionStatement.Prepare;
import dev.ordo.sql.ast.SessionStatement.ReleaseSavepoint;
import dev.ordo.sql.ast.SessionStatement.ResetVariable;
import dev.ordo.sql.ast.SessionStatement.Rollback;
import dev.ordo.sql.ast.SessionStatement.RollbackToSavepoint;
import dev.ordo.sql.ast.SessionStatement.Savepoint;
import dev.ordo.sql.ast.SessionStatement.SetConstraints;
import dev.ordo.sql.ast.SessionStatement.SetTransaction;
import dev.ordo.sql.ast.SessionStatement.SetVariable;
import dev.ordo.sql.ast.SessionStatement.ShowVariable;
import dev.ordo.sql.ast.SessionStatement.Unlisten;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.EnumDefinition;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.parser.Identifiers;
import dev.ordo.sql.parser.Parser;
import dev.ordo.sql.parser.TextEditor;
import dev.ordo.sql.parser.Token;
import dev.ordo.sql.type.SqlType;
import dev.ordo.storage.BlockingMode;
import dev.ordo.transaction.Transaction;
import dev.ordo.transaction.readset.NameLookups;
import dev.ordo.transaction.record.QueryResult;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Executes the statements that concern the session rather than the data. */
public final class SessionCommands {
    private final SessionContext context;
    private final SessionObjects objects;
    private final TransactionBlock block;
    private final StatementPreparer preparer;
    private final CopyCommands copyCommands;
    private final CursorCommands cursors;

    public SessionCommands(
            SessionContext context,
            SessionObjects objects,
            TransactionBlock block,
            StatementPreparer preparer,
            CopyCommands copyCommands) {
        this.context = context;
        this.objects = objects;
        this.block = block;
        this.preparer = preparer;
        this.copyCommands = copyCommands;
        this.cursors = new CursorCommands(context.settings, objects, block, preparer);
    }

    /**
     * Executes {@code command} and sets the result of {@code portal}; EXECUTE replaces the portal's statement instead.
     * Call it again after each suspension.
     */
    public @Nullable Suspension execute(SessionStatement command, Portal portal, BlockingMode mode) {
        block.refreshDefaults();
        Suspension suspension = readsData(command) || (context.hasProvisionalDefaults() && usesDefaults(command))
                ? block.waits.awaitSite()
                : null;
        if (suspension != null) {
            return suspension;
        }
        return switch (command) {
            case Begin begin -> complete(portal, beginBlock(begin));
            case Commit commit -> endBlock(portal, block.getState() != State.FAILED, commit.chain(), mode);
            case Rollback rollback -> endBlock(portal, false, rollback.chain(), mode);
            case Savepoint savepoint -> {
                block.createSavepoint(savepoint.name());
                yield complete(portal, "SAVEPOINT");
            }
            case ReleaseSavepoint release -> {
                block.releaseSavepoint(release.name());
                yield complete(portal, "RELEASE");
            }
            case RollbackToSavepoint rollback -> {
                block.rollbackToSavepoint(rollback.name());
                yield complete(portal, "ROLLBACK");
            }
            case SetTransaction set -> {
                setReadOnly(set.modes().readOnly(), set.isSessionDefault());
                yield complete(portal, "SET");
            }
            case SessionStatement.SetSnapshot set -> {
                block.checkInBlock("SET TRANSACTION SNAPSHOT");
                context.engine.getExportedSnapshots().importSnapshot(set.name(), block.getTransaction());
                yield complete(portal, "SET");
            }
            case SetVariable set -> complete(portal, setVariable(set));
            case ResetVariable reset -> complete(portal, resetVariable(reset.name()));
            case ShowVariable show -> showVariable(portal, show.name());
            case SetConstraints set -> complete(portal, setConstraints(set, mode));
            case Discard discard -> complete(portal, discard(discard.target()));
            case Prepare prepare -> complete(portal, prepare(prepare, mode));
            case Execute execute -> bindArguments(execute, portal, mode);
            case SessionStatement.CreateTableAsExecute create -> inlineSource(create, portal, mode);
            case Deallocate deallocate -> complete(portal, deallocate(deallocate.name()));
            case DeclareCursor declaration -> complete(portal, cursors.declareCursor(declaration, portal, mode));
            case Fetch fetch -> cursors.fetch(fetch, portal, mode);
            case CloseCursor close -> complete(portal, cursors.closeCursor(close.name()));
            case Unlisten _ -> complete(portal, "UNLISTEN");
            case Copy copy -> copyCommands.execute(copy, portal, mode);
        };
    }

    /** {@code ordo.seqno} must cover the client's own commits at other sites, as a read does. */
    private static boolean readsData(SessionStatement command) {
        return command instanceof Prepare
                || command instanceof Execute
                || command instanceof SessionStatement.CreateTableAsExecute
                || command instanceof DeclareCursor
                || command instanceof SetConstraints
                || (command instanceof SetVariable set && dependsOnRoles(set))
                || (command instanceof ShowVariable(String name)
                        && (name == null || Setting.find(name) == Setting.SEQNO));
    }

    /** A client that selects a site asks whether it is read-only or a standby, which must not wait. */
    private static boolean usesDefaults(SessionStatement command) {
        return command instanceof Savepoint
                || (command instanceof ShowVariable(String name)
                        && name != null
                        && Setting.find(name) != Setting.TRANSACTION_READ_ONLY
                        && Setting.find(name) != Setting.IN_HOT_STANDBY);
    }

    private static boolean dependsOnRoles(SetVariable set) {
        Setting setting = Setting.find(set.name());
        return setting == Setting.ROLE || setting == Setting.LOG_MIN_DURATION_STATEMENT;
    }

    private static @Nullable Suspension complete(Portal portal, String tag) {
        portal.result = new CommandResult(tag);
        return null;
    }

    private String beginBlock(Begin begin) {
        if (block.getState() != State.IMPLICIT) {
            context.sendWarning(SqlState.ACTIVE_SQL_TRANSACTION, "there is already a transaction in progress");
        }
        block.beginBlock();
        setReadOnly(begin.modes().readOnly(), false);
        return begin.isStartTransaction() ? "START TRANSACTION" : "BEGIN";
    }

    private @Nullable Suspension endBlock(Portal portal, boolean isCommit, boolean chain, BlockingMode mode) {
        String tag = isCommit ? "COMMIT" : "ROLLBACK";
        boolean wasInBlock = block.getState() != State.IMPLICIT;
        if (chain) {
            block.checkInBlock(tag + " AND CHAIN");
        }
        boolean wasReadOnly = context.settings.isTransactionReadOnly();
        if (isCommit) {
            Suspension suspension = block.commit(mode);
            if (suspension != null) {
                return suspension;
            }
        } else {
            block.rollback();
        }
        if (!wasInBlock) {
            context.sendWarning(SqlState.NO_ACTIVE_SQL_TRANSACTION, "there is no transaction in progress");
        }
        if (chain) {
            block.beginChainedBlock(wasReadOnly);
        }
        return complete(portal, tag);
    }

    private void setReadOnly(@Nullable Boolean isReadOnly, boolean isSessionDefault) {
        if (isReadOnly != null) {
            Setting setting = isSessionDefault ? Setting.DEFAULT_TRANSACTION_READ_ONLY : Setting.TRANSACTION_READ_ONLY;
            context.set(setting.getDisplayName(), isReadOnly.toString(), false);
        }
    }

    private String setVariable(SetVariable set) {
        try {
            context.set(set.name(), set.values().isEmpty() ? null : Identifiers.formatSettingValue(set), set.isLocal());
        } catch (SqlException e) {
            if (dependsOnRoles(set)) {
                block.getTransaction().checkLatestStateReadable(); // The error may stem from an outdated catalog.
            }
            throw e;
        }
        return "SET";
    }

    private String resetVariable(@Nullable String name) {
        if (name == null) {
            context.settings.resetAll();
        } else {
            context.set(name, null, false);
        }
        return "RESET";
    }

    private @Nullable Suspension showVariable(Portal portal, @Nullable String name) {
        List<@Nullable Object[]> rows = new ArrayList<>();
        if (name != null) {
            if (Setting.find(name) == Setting.SEQNO) {
                block.getTransaction().checkLatestStateReadable();
            }
            rows.add(new Object[] {context.getSetting(name)});
        } else {
            Arrays.stream(Setting.values())
                    .sorted(Comparator.comparing(Setting::getDisplayName, String.CASE_INSENSITIVE_ORDER))
                    .forEach(setting -> rows.add(new @Nullable Object[] {
                        setting.getDisplayName(),
                        setting != Setting.SEQNO || block.getTransaction().isLatestStateCurrent()
                                ? context.getValue(setting)
                                : null
                    }));
        }
        portal.result = new CommandResult("SHOW", rows);
        return null;
    }

    private String setConstraints(SetConstraints set, BlockingMode mode) {

        return block.beginStatement()
                .runOperation(
                        (transaction, sqlContext) -> {
                            context.engine.getSqlEngine().setConstraintMode(set, transaction, sqlContext);
                            return "SET CONSTRAINTS";
                        },
                        false,
                        mode);
    }

    private String discard(String target) {
        if (target.equals("all")) {
            if (block.getState() != State.IMPLICIT) {
                throw new SqlException(
                        SqlState.ACTIVE_SQL_TRANSACTION, "DISCARD ALL cannot run inside a transaction block");
            }
            context.set(Setting.ROLE.getDisplayName(), null, false);
            context.settings.resetAll();
            objects.closeAllPortals();
            objects.removeNamedStatements();
            block.resetConnection();
        } else if (target.equals("sequences")) {
            block.discardSequenceValues();
        }
        return "DISCARD " + target.toUpperCase(Locale.ROOT);
    }

    private String prepare(Prepare prepare, BlockingMode mode) {
        List<String> searchPath = Catalog.expandSearchPath(context.getSearchPath(), context.getRoleName());
        List<@Nullable SqlType> types = new ArrayList<>();
        prepare.parameterTypes().forEach(name -> {
            Catalog catalog = block.refreshCatalog(mode);
            if (catalog.findType(name, searchPath) == null) {
                block.getTransaction().recordLookup(new NameLookups.TypeLookup(name, searchPath), catalog);
            }
            types.add(catalog.getType(name, searchPath));
        });
        objects.addStatement(prepare.name(), preparer.prepare(ScriptStatement.of(prepare.statement()), types, mode));
        return "PREPARE";
    }

    /** Returns the text of each argument of execute, cast to the type of its parameter. */
    private List<String> formatArguments(Execute execute, List<SqlType> types) {
        if (execute.arguments().size() != types.size()) {
            throw new SqlException(
                            SqlState.SYNTAX_ERROR,
                            "wrong number of parameters for prepared statement \"%s\"".formatted(execute.name()))
                    .withDetail("Expected %d parameters but got %d."
                            .formatted(types.size(), execute.arguments().size()));
        }
        return IntStream.range(0, types.size())
                .mapToObj(index -> "CAST(%s AS %s)"
                        .formatted(execute.arguments().get(index).text(), formatTypeName(types.get(index))))
                .toList();
    }

    /** Replaces the statement of portal by CREATE TABLE AS of the prepared query, with arguments in place of parameters. */
    private @Nullable Suspension inlineSource(
            SessionStatement.CreateTableAsExecute create, Portal portal, BlockingMode mode) {
        PreparedStatement source =
                preparer.getExecutableStatement(create.source().name());
        List<String> arguments = formatArguments(create.source(), source.parameterTypes());
        TextEditor editor = new TextEditor(requireNonNull(source.sql()).getText());
        for (Token token : editor.getTokens()) {
            if (token.kind() == Token.Kind.PARAMETER) {
                editor.replaceToken(token, "(" + arguments.get(Integer.parseInt(token.text()) - 1) + ")");
            }
        }
        portal.statement = preparer.prepare(
                ScriptStatement.of(Parser.parseStatement(create.prefix() + editor.getText() + create.suffix())),
                List.of(),
                mode);
        return null;
    }

    /** Evaluates the arguments with a query, whose result is final because the statement depends on it. */
    private @Nullable Suspension bindArguments(Execute execute, Portal portal, BlockingMode mode) {
        PreparedStatement target = preparer.getExecutableStatement(execute.name());
        List<String> argumentTexts = formatArguments(execute, target.parameterTypes());
        if (!Objects.equals(portal.columns, preparer.getColumns(target))) {
            throw new SqlException(SqlState.FEATURE_NOT_SUPPORTED, PreparedSql.RESULT_TYPE_CHANGE_MESSAGE);
        }
        @Nullable Object[] arguments = Portal.NO_PARAMETERS;
        if (!argumentTexts.isEmpty()) {
            Transaction transaction = block.beginStatement();
            PreparedSql sql = transaction.prepare(
                    "SELECT " + String.join(", ", argumentTexts), portal.statement.parameterTypes(), mode);
            try (QueryResult result = transaction.execute(sql, portal.parameters, mode)) {
                arguments = result.nextRow();
            }
            block.output.markResultsReceived();
        }
        if (arguments == null) {
            throw SqlException.unsupported("a set-returning function in an EXECUTE parameter");
        }
        portal.statement = target;
        portal.parameters = arguments;
        return null;
    }

    /** The name of an enum is qualified, because the search path may have changed since PREPARE. */
    private String formatTypeName(SqlType type) {
        Catalog catalog = block.getCatalog();
        return catalog.findObject(type.scalarType().oid()) instanceof EnumDefinition definition
                ? Identifiers.quote(catalog.getQualifiedName(definition)) + (type.isArray() ? "[]" : "")
                : "\"" + type.name().replace("\"", "\"\"") + "\"";
    }

    private String deallocate(@Nullable String name) {
        if (name == null) {
            objects.removeNamedStatements();
            return "DEALLOCATE ALL";
        }
        objects.getStatement(name);
        objects.removeStatement(name);
        return "DEALLOCATE";
    }
}
