package dev.ordo.transaction.client;

import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.type.IntervalStyle;
import dev.ordo.sql.type.SqlTimeZone;
import dev.ordo.statemachine.StateMachine;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The session of work that no client has asked for: the first user's, in UTC, without settings or notices. */
public class SystemClient implements ClientContext {
    public static final SystemClient INSTANCE = new SystemClient("system");

    private static final List<String> SEARCH_PATH = List.of("public");

    private final String identity;

    public SystemClient(String identity) {
        this.identity = identity;
    }

    @Override
    public String getUserName() {
        return StateMachine.FIRST_USER_NAME;
    }

    @Override
    public String getRoleName() {
        return StateMachine.FIRST_USER_NAME;
    }

    @Override
    public String getClientIdentity() {
        return identity;
    }

    @Override
    public List<String> getSearchPath() {
        return SEARCH_PATH;
    }

    @Override
    public IntervalStyle getIntervalStyle() {
        return IntervalStyle.POSTGRES;
    }

    @Override
    public SqlTimeZone getTimeZone() {
        return SqlTimeZone.UTC;
    }

    @Override
    public int getProcessId() {
        return 0;
    }

    @Override
    public @Nullable String findSetting(String name) {
        return null;
    }

    @Override
    public String changeSetting(String name, @Nullable String value, boolean isLocal) {
        throw SqlException.unsupported("changing a setting outside a client session");
    }

    @Override
    public void sendNotice(String severity, SqlException notice) {}

    @Override
    public void checkInterrupted() {}
}
