package dev.ordo.session.tracking;

import com.google.common.base.CharMatcher;
import dev.ordo.session.portal.PreparedStatement;
import dev.ordo.sql.PreparedSql;
import dev.ordo.sql.ast.SessionStatement;
import dev.ordo.sql.ast.Statement;
import dev.ordo.transaction.activity.SessionActivity;
import dev.ordo.transaction.activity.StatementTexts;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs who has logged in, and who has run DDL or changed a role. It omits constants, which may be passwords. Thread-safe. */
public final class AuditLog {
    private static final Logger LOGGER = LoggerFactory.getLogger(AuditLog.class);

    private AuditLog() {}

    public static void logFailedLogin(String userName, String clientAddress, String reason) {
        logEvent("login_failed", userName, clientAddress, "reason=" + reason);
    }

    static void logLogin(SessionActivity.Identity identity) {
        logEvent("login", identity.userName(), identity.clientAddress(), "pid=" + identity.processId());
    }

    static boolean isAudited(PreparedStatement statement) {
        PreparedSql sql = statement.sql();
        return sql == null
                ? statement.command() instanceof SessionStatement.CreateTableAsExecute
                : sql.isDdl() || sql.getStatement() instanceof Statement.Do;
    }

    static void logStatement(SessionActivity.Identity identity, String text) {
        logEvent(
                "ddl",
                identity.userName(),
                identity.clientAddress(),
                "pid=%d, statement: %s".formatted(identity.processId(), StatementTexts.normalize(text)));
    }

    private static void logEvent(String event, String userName, String clientAddress, String detail) {
        String line = "event=%s, address=%s, user=\"%s\", %s"
                .formatted(
                        event, clientAddress, StatementTexts.truncate(userName).replace("\"", "\"\""), detail);
        LOGGER.info("{}", CharMatcher.javaIsoControl().replaceFrom(line, ' '));
    }
}
