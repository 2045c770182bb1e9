package dev.ordo.session;

import dev.ordo.sql.ast.SessionStatement;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** What ends the statements that the client has already sent after the running one. */
public enum PipelineEnd {
    /** Nothing yet, or a command after which the client may continue the transaction. */
    OPEN,
    /** Sync, or the end of a simple query. */
    SYNC,
    COMMIT;

    private static final Pattern COMMIT_START = Pattern.compile("\\s*+(?:commit|end)\\b", Pattern.CASE_INSENSITIVE);
    private static final Pattern ORDINARY_START =
            Pattern.compile("\\s*+(?:select|insert|update|delete|with|call|do|set)\\b", Pattern.CASE_INSENSITIVE);

    /** Returns null if the statement with text leaves the transaction open, and the statements after it decide. */
    public static @Nullable PipelineEnd ofStatement(String text) {
        return ORDINARY_START.matcher(text).lookingAt()
                ? null
                : COMMIT_START.matcher(text).lookingAt() ? COMMIT : OPEN;
    }

    /** The same for a parsed statement. command is null if the engine executes it. */
    static @Nullable PipelineEnd ofCommand(@Nullable SessionStatement command) {
        return command == null || command instanceof SessionStatement.SetVariable
                ? null
                : command instanceof SessionStatement.Commit ? COMMIT : OPEN;
    }
}
