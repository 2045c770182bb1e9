package dev.ordo.sql.ast;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A statement that the client's session executes itself. */
public sealed interface SessionStatement extends Statement {
    /** BEGIN, or START TRANSACTION if {@code isStartTransaction}. */
    record Begin(TransactionModes modes, boolean isStartTransaction) implements SessionStatement {}

    /** COMMIT or END, {@code [AND CHAIN]}. */
    record Commit(boolean chain) implements SessionStatement {}

    /** ROLLBACK or ABORT, {@code [AND CHAIN]}. */
    record Rollback(boolean chain) implements SessionStatement {}

    /** SAVEPOINT. */
    record Savepoint(String name) implements SessionStatement {}

    /** RELEASE SAVEPOINT. */
    record ReleaseSavepoint(String name) implements SessionStatement {}

    /** ROLLBACK TO SAVEPOINT. */
    record RollbackToSavepoint(String name) implements SessionStatement {}

    /** SET TRANSACTION, or SET SESSION CHARACTERISTICS AS TRANSACTION if {@code isSessionDefault}. */
    record SetTransaction(TransactionModes modes, boolean isSessionDefault) implements SessionStatement {}

    /**
     * The modes of a transaction; null where the statement gives none.
     *
     * @param isolationLevel in lower case, such as {@code read committed}
     */
    record TransactionModes(
            @Nullable String isolationLevel, @Nullable Boolean readOnly) {}

    /**
     * {@code SET [LOCAL] name = values}. TIME ZONE, NAMES, SCHEMA, ROLE and SESSION AUTHORIZATION
     * are the settings {@code timezone, client_encoding, search_path, role, session_authorization}.
     *
     * @param name in lower case
     * @param values the unquoted items of the list; empty for DEFAULT
     */
    record SetVariable(String name, List<String> values, boolean isLocal) implements SessionStatement {}

    /** SET TRANSACTION SNAPSHOT. */
    record SetSnapshot(String name) implements SessionStatement {}

    /** RESET; a null {@code name} is ALL. */
    record ResetVariable(@Nullable String name) implements SessionStatement {}

    /** SHOW; a null {@code name} is ALL. Names are those of {@link SetVariable}. */
    record ShowVariable(@Nullable String name) implements SessionStatement {}

    /** SET CONSTRAINTS; empty {@code names} is ALL. */
    record SetConstraints(List<QualifiedName> names, boolean isDeferred) implements SessionStatement {}

    /** DISCARD; {@code target} is {@code all}, {@code plans}, {@code sequences} or {@code temp}. */
    record Discard(String target) implements SessionStatement {}

    /** {@code PREPARE name [(parameterTypes)] AS statement}. */
    record Prepare(String name, List<TypeName> parameterTypes, ParsedStatement statement) implements SessionStatement {}

    /** {@code EXECUTE name [(arguments)]}. */
    record Execute(String name, List<SourceExpression> arguments) implements SessionStatement {}

    /** CREATE TABLE AS EXECUTE. The statement's text is {@code prefix}, that of {@code source}, and {@code suffix}. */
    record CreateTableAsExecute(String prefix, Execute source, String suffix) implements SessionStatement {}

    /** DEALLOCATE; a null {@code name} is ALL. */
    record Deallocate(@Nullable String name) implements SessionStatement {}

    /** DECLARE of a forward-only cursor. */
    record DeclareCursor(String name, ParsedStatement query, boolean withHold) implements SessionStatement {}

    /** FETCH or MOVE, forward. {@code rowCount} is {@link Long#MAX_VALUE} for ALL. */
    record Fetch(String cursorName, long rowCount, boolean isMove) implements SessionStatement {}

    /** CLOSE; a null {@code name} is ALL. */
    record CloseCursor(@Nullable String name) implements SessionStatement {}

    /** UNLISTEN, which has no effect because LISTEN is unsupported. */
    record Unlisten() implements SessionStatement {}

    /**
     * COPY FROM STDIN or COPY TO STDOUT. It has either {@code table} or {@code query}.
     *
     * @param options by lower-case name, the old syntax mapped to the new ({@code CSV HEADER} is
     *     {@code format=[csv], header=[]}). A value is an empty list if omitted, one item, or a list
     *     of column names, where {@code *} is the single item {@code "*"}
     */
    record Copy(
            @Nullable QualifiedName table,
            List<String> columns,
            @Nullable ParsedStatement query,
            boolean isFrom,
            Map<String, List<String>> options)
            implements SessionStatement {}
}
