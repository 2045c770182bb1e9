package dev.ordo.session.command;

import dev.ordo.session.block.TransactionBlock;
import dev.ordo.session.context.SessionContext;
import dev.ordo.session.output.Formats;
import dev.ordo.session.output.Suspension;
import dev.ordo.session.portal.Portal;
import dev.ordo.session.portal.PreparedStatement;
import dev.ordo.session.portal.SessionObjects;
import dev.ordo.session.settings.Setting;
import dev.ordo.sql.PreparedSql;
import dev.ordo.sql.ResultColumn;
import dev.ordo.sql.ast.SessionStatement;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.Types;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.WouldBlockException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Turns parsed statements into prepared statements, and those into portals. */
public final class StatementPreparer {
    /** A longer statement text or parameter value is parsed on a worker. */
    private static final int MAX_INLINE_LENGTH = 16 << 10;

    private final SessionContext context;
    private final SessionObjects objects;
    private final TransactionBlock block;

    public StatementPreparer(SessionContext context, SessionObjects objects, TransactionBlock block) {
        this.context = context;
        this.objects = objects;
        this.block = block;
    }

    public static void checkInlineLength(long length, BlockingMode mode) {
        if (length > MAX_INLINE_LENGTH && mode == BlockingMode.NON_BLOCKING) {
            throw WouldBlockException.INSTANCE;
        }
    }

    public static void checkNoParameters(List<SqlType> parameterTypes) {
        if (!parameterTypes.isEmpty()) {
            throw new SqlException(SqlState.UNDEFINED_PARAMETER, "there is no parameter $" + parameterTypes.size());
        }
    }

    /** Returns the type of each OID, or null where it is to be inferred. */
    public List<@Nullable SqlType> resolveTypes(int[] oids, BlockingMode mode) {
        return resolveTypes(oids, oid -> block.refreshCatalog(mode).findType(oid));
    }

    /** The same with userTypes for the types that are not built in. */
    public static List<@Nullable SqlType> resolveTypes(int[] oids, IntFunction<@Nullable SqlType> userTypes) {
        List<@Nullable SqlType> types = new ArrayList<>(oids.length);
        for (int oid : oids) {
            SqlType type = oid == 0 ? Types.UNKNOWN : Types.findByOid(oid);
            type = type != null ? type : userTypes.apply(oid);
            if (type == null) {
                throw SqlException.unsupported("the parameter type with OID " + Integer.toUnsignedString(oid));
            }
            types.add(type.isUnknown() ? null : type);
        }
        return types;
    }

    /** Returns null if {@code parsed} can be prepared now. */
    public @Nullable Suspension awaitSite(ScriptStatement parsed) {
        block.checkNotFailed(parsed.command());
        return parsed.command() != null && !(parsed.command() instanceof SessionStatement.DeclareCursor)
                ? null
                : block.waits.awaitSite();
    }

    public PreparedStatement prepare(ScriptStatement parsed, List<@Nullable SqlType> declaredTypes, BlockingMode mode) {
        SessionStatement command = parsed.command();
        if (command == null) {
            PreparedSql sql = prepareSql(parsed, declaredTypes, mode);
            return new PreparedStatement(
                    sql, null, sql.getParameterTypes(), parsed.offset(), sql.getText(), context.tracker.getEntry(sql));
        }
        if (command instanceof SessionStatement.DeclareCursor declaration) {
            PreparedSql query = prepareSql(ScriptStatement.of(declaration.query()), declaredTypes, mode);
            return new PreparedStatement(
                    query,
                    command,
                    query.getParameterTypes(),
                    declaration.query().offset(),
                    parsed.text(),
                    context.tracker.getEntry(query));
        }
        List<SqlType> parameterTypes = new ArrayList<>();
        declaredTypes.forEach(type -> parameterTypes.add(type != null ? type : Types.TEXT));
        return new PreparedStatement(null, command, parameterTypes, 0, parsed.text(), null);
    }

    /** Throws 0A000 if a schema change has altered the columns of statement. Call it again after each suspension. */
    public @Nullable Suspension checkColumns(PreparedStatement statement, BlockingMode mode) {
        PreparedSql sql = statement.sql();
        if (sql == null || statement.command() != null || !sql.returnsRows()) {
            return null;
        }
        checkInlineLength(sql.getText().length(), mode);
        Suspension pending = block.waits.awaitSite();
        if (pending == null) {
            sql.checkColumns(context.runPlanning(
                            () -> block.getTransaction().prepare(sql.getText(), sql.getParameterTypes(), mode))
                    .getColumns());
        }
        return pending;
    }

    PreparedSql prepareSql(ScriptStatement parsed, List<@Nullable SqlType> declaredTypes, BlockingMode mode) {
        try {
            return context.runPlanning(() -> block.getTransaction().prepare(parsed.text(), declaredTypes, mode));
        } catch (SqlException e) {
            throw shiftPosition(e, parsed.offset());
        }
    }

    /** Makes the position of {@code error} relative to a text in which the statement starts at {@code offset}. */
    public static SqlException shiftPosition(SqlException error, int offset) {
        return error.position() > 0 ? error.withPosition(error.position() + offset) : error;
    }

    public Portal createPortal(PreparedStatement statement, @Nullable Object[] parameters, Formats formats) {
        return new Portal(statement, parameters, getColumns(statement), formats, block.getSavepointSequence());
    }

    /** Returns the columns of the statement's result set, or null if it has none. */
    public @Nullable List<ResultColumn> getColumns(PreparedStatement statement) {
        return switch (statement.command()) {
            case null ->
                statement.sql() != null && statement.sql().returnsRows()
                        ? statement.sql().getColumns()
                        : null;
            case SessionStatement.ShowVariable show -> getShowColumns(show.name());
            case SessionStatement.Fetch fetch when !fetch.isMove() -> objects.getPortal(fetch.cursorName()).columns;
            case SessionStatement.Execute execute -> getColumns(getExecutableStatement(execute.name()));
            default -> null;
        };
    }

    PreparedStatement getExecutableStatement(String name) {
        PreparedStatement statement = objects.getStatement(name);
        if (statement.sql() == null || statement.command() != null) {
            throw SqlException.unsupported("EXECUTE of a session command or an empty statement");
        }
        return statement;
    }

    private static List<ResultColumn> getShowColumns(@Nullable String name) {
        if (name == null) {
            return List.of(new ResultColumn("name", Types.TEXT), new ResultColumn("setting", Types.TEXT));
        }
        Setting setting = Setting.find(name);
        return List.of(new ResultColumn(setting != null ? setting.getDisplayName() : name, Types.TEXT));
    }
}
