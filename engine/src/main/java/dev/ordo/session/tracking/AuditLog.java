package dev.ordo.session.tracking;

import com.google.common.base.CharMatcher;
import dev.ordo.session.portal.PreparedStatement;
import dev.ordo.sql.PreparedSql;
import dev.ordo.sql.ast.SessionStatement;
import dev.ordo.sql.ast.Statement;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.transaction.activity.SessionActivity;
import dev.ordo.transaction.activity.StatementTexts;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs who has logged in, and who has run DDL or changed a role. It omits constants, which may be passwords. Thread-safe. */
public final class AuditLog {
    private static final Logger LOGGER = LoggerFactory.getLogger(AuditLog.class);

    private static final ScopedValue<Line> CURRENT_LINE = ScopedValue.newInstance();

    /** The line that a thread is logging. It lets a log that queues its output keep these lines apart from others. */
    public static final class Line {
        public final boolean isStatement;
        private boolean isDropped;

        private Line(boolean isStatement) {
            this.isStatement = isStatement;
        }

        public void markDropped() {
            isDropped = true;
        }
    }

    private AuditLog() {}

    /** Returns null unless the calling thread is within a method of this class. */
    public static @Nullable Line findCurrentLine() {
        return CURRENT_LINE.isBound() ? CURRENT_LINE.get() : null;
    }

    public static void logFailedLogin(String userName, String clientAddress, String reason) {
        logEvent(new Line(false), "login_failed", userName, clientAddress, "reason=" + reason);
    }

    static void logLogin(SessionActivity.Identity identity) {
        logEvent(
                new Line(false), "login", identity.userName(), identity.clientAddress(), "pid=" + identity.processId());
    }

    static boolean isAudited(PreparedStatement statement) {
        PreparedSql sql = statement.sql();
        return sql == null
                ? statement.command() instanceof SessionStatement.CreateTableAsExecute
                : sql.isDdl() || sql.getStatement() instanceof Statement.Do;
    }

    /** Throws 53000 if the log cannot take the line, so that no such statement runs unrecorded. */
    public static void logStatement(SessionActivity.Identity identity, String text) {
        Line line = new Line(true);
        logEvent(
                line,
                "ddl",
                identity.userName(),
                identity.clientAddress(),
                "pid=%d, statement: %s".formatted(identity.processId(), StatementTexts.normalize(text)));
        if (line.isDropped) {
            throw new SqlException(
                            SqlState.INSUFFICIENT_RESOURCES,
                            "the statement cannot be recorded, because this site's log is blocked")
                    .withHint("Use another site, or repair the program that reads this site's standard error.");
        }
    }

    private static void logEvent(Line line, String event, String userName, String clientAddress, String detail) {
        String text = "event=%s, address=%s, user=\"%s\", %s"
                .formatted(
                        event, clientAddress, StatementTexts.truncate(userName).replace("\"", "\"\""), detail);
        ScopedValue.where(CURRENT_LINE, line)
                .run(() -> LOGGER.info("{}", CharMatcher.javaIsoControl().replaceFrom(text, ' ')));
    }
}
