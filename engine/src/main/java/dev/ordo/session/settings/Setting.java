package dev.ordo.session.settings;

import static dev.ordo.session.settings.SettingParsers.allowOnly;
import static dev.ordo.session.settings.SettingParsers.chooseFrom;

import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.type.DateOrder;
import dev.ordo.sql.type.SqlTimeZone;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The built-in settings. A setting without a parser is read-only. */
@SuppressWarnings("ImmutableEnumChecker") // The parsers are stateless.
public enum Setting {
    READ_MODE("ordo.read_mode", "session", chooseFrom("session", "strict", "stale")),
    ROW_LOCKS("ordo.row_locks", "fail", chooseFrom("fail", "wait", "off")),
    ROW_LOCK_IDLE_TIMEOUT("ordo.row_lock_idle_timeout", "30s", SettingParsers::parseDuration),
    CLIENT_ID("ordo.client_id", "", SettingParsers::parseIdentifier),
    REQUEST_ID("ordo.request_id", "", SettingParsers::parseIdentifier),
    MIN_SEQNO("ordo.min_seqno", "0", SettingParsers::parseNonNegativeLong),
    SEQNO("ordo.seqno", "0", null),
    ATOMIC_COPY("ordo.atomic_copy", "on", SettingParsers::parseBoolean),

    APPLICATION_NAME("application_name", "", SettingParsers::parseIdentifier),
    CLIENT_MIN_MESSAGES("client_min_messages", "notice", SettingParsers::parseMessageLevel),
    DATE_STYLE("DateStyle", DateOrder.UNSPECIFIED.name(), SettingParsers::parseDateStyle),
    DEFAULT_TRANSACTION_READ_ONLY("default_transaction_read_only", "off", SettingParsers::parseBoolean),
    IDLE_IN_TRANSACTION_SESSION_TIMEOUT("idle_in_transaction_session_timeout", "10min", SettingParsers::parseDuration),
    IDLE_SESSION_TIMEOUT("idle_session_timeout", "0", SettingParsers::parseDuration),
    INTERVAL_STYLE("IntervalStyle", "postgres", SettingParsers::parseIntervalStyle),
    LOCK_TIMEOUT("lock_timeout", "0", SettingParsers::parseDuration),
    LOG_MIN_DURATION_STATEMENT(
            "log_min_duration_statement",
            "1s",
            value -> value.equals("-1") ? value : SettingParsers.parseDuration(value)),
    ROLE("role", "none", UnaryOperator.identity()),
    SEARCH_PATH("search_path", "\"$user\", public", UnaryOperator.identity()),
    SESSION_AUTHORIZATION("session_authorization", "", UnaryOperator.identity()),
    STATEMENT_TIMEOUT("statement_timeout", "0", SettingParsers::parseDuration),
    TCP_KEEPALIVES_COUNT("tcp_keepalives_count", "0", SettingParsers::parseNonNegativeLong),
    TCP_KEEPALIVES_IDLE("tcp_keepalives_idle", "0", SettingParsers::parseSeconds),
    TCP_KEEPALIVES_INTERVAL("tcp_keepalives_interval", "0", SettingParsers::parseSeconds),
    TIME_ZONE("TimeZone", "UTC", value -> SqlTimeZone.parse(value).name()),
    TRANSACTION_READ_ONLY("transaction_read_only", "", SettingParsers::parseBoolean),

    // Settings with one supported behavior.
    BYTEA_OUTPUT("bytea_output", "hex", allowOnly("hex")),
    CLIENT_ENCODING("client_encoding", "UTF8", SettingParsers::parseClientEncoding),

    DEFAULT_TABLE_ACCESS_METHOD("default_table_access_method", "heap", allowOnly("heap")),
    DEFAULT_TABLESPACE("default_tablespace", "", allowOnly("")),
    DEFAULT_TRANSACTION_ISOLATION("default_transaction_isolation", "serializable", SettingParsers::parseIsolation),
    DEFAULT_WITH_OIDS("default_with_oids", "off", SettingParsers.requireBoolean("off")),
    PASSWORD_ENCRYPTION("password_encryption", "scram-sha-256", allowOnly("scram-sha-256")),
    SESSION_REPLICATION_ROLE("session_replication_role", "origin", allowOnly("origin")),
    STANDARD_CONFORMING_STRINGS("standard_conforming_strings", "on", SettingParsers.requireBoolean("on")),
    TRANSACTION_ISOLATION("transaction_isolation", "serializable", SettingParsers::parseIsolation),
    TRANSACTION_TIMEOUT("transaction_timeout", "0", allowOnly("0")),

    // Settings of PostgreSQL features that Ordo does not have or need. They are accepted and have no effect.
    CHECK_FUNCTION_BODIES("check_function_bodies", "on", SettingParsers::parseBoolean),
    DEADLOCK_TIMEOUT("deadlock_timeout", "1s", SettingParsers::parseDuration),
    DEFAULT_TRANSACTION_DEFERRABLE("default_transaction_deferrable", "off", SettingParsers::parseBoolean),
    ENABLE_BITMAPSCAN("enable_bitmapscan", "on", SettingParsers::parseBoolean),
    ENABLE_HASHAGG("enable_hashagg", "on", SettingParsers::parseBoolean),
    ENABLE_HASHJOIN("enable_hashjoin", "on", SettingParsers::parseBoolean),
    ENABLE_INDEXONLYSCAN("enable_indexonlyscan", "on", SettingParsers::parseBoolean),
    ENABLE_INDEXSCAN("enable_indexscan", "on", SettingParsers::parseBoolean),
    ENABLE_MERGEJOIN("enable_mergejoin", "on", SettingParsers::parseBoolean),
    ENABLE_NESTLOOP("enable_nestloop", "on", SettingParsers::parseBoolean),
    ENABLE_SEQSCAN("enable_seqscan", "on", SettingParsers::parseBoolean),
    ENABLE_SORT("enable_sort", "on", SettingParsers::parseBoolean),
    ESCAPE_STRING_WARNING("escape_string_warning", "on", SettingParsers::parseBoolean),
    EXTRA_FLOAT_DIGITS("extra_float_digits", "1", UnaryOperator.identity()),
    JIT("jit", "off", SettingParsers::parseBoolean),
    MAINTENANCE_WORK_MEM("maintenance_work_mem", "64MB", UnaryOperator.identity()),
    PLAN_CACHE_MODE("plan_cache_mode", "auto", chooseFrom("auto", "force_generic_plan", "force_custom_plan")),
    ROW_SECURITY("row_security", "on", SettingParsers::parseBoolean),
    SYNCHRONIZE_SEQSCANS("synchronize_seqscans", "off", SettingParsers::parseBoolean),
    SYNCHRONOUS_COMMIT("synchronous_commit", "on", chooseFrom("on", "off", "local", "remote_write", "remote_apply")),
    TRANSACTION_DEFERRABLE("transaction_deferrable", "off", SettingParsers::parseBoolean),
    WORK_MEM("work_mem", "4MB", UnaryOperator.identity()),
    XMLOPTION("xmloption", "content", chooseFrom("content", "document")),

    IN_HOT_STANDBY("in_hot_standby", "off", null),
    INTEGER_DATETIMES("integer_datetimes", "on", null),
    IS_SUPERUSER("is_superuser", "off", null),
    LC_COLLATE("lc_collate", "C", null),
    LC_CTYPE("lc_ctype", "C.UTF-8", null),
    MAX_IDENTIFIER_LENGTH("max_identifier_length", "63", null),
    MAX_INDEX_KEYS("max_index_keys", "32", null),
    MAX_PREPARED_TRANSACTIONS("max_prepared_transactions", "0", null),
    WAL_LEVEL("wal_level", "logical", null),
    DATA_DIRECTORY_MODE("data_directory_mode", "0700", null),
    SERVER_ENCODING("server_encoding", "UTF8", null),
    SERVER_VERSION("server_version", "15.0", null),
    SERVER_VERSION_NUM("server_version_num", "150000", null);

    /** The settings whose changes the server reports with ParameterStatus. */
    public static final List<Setting> REPORTED = List.of(
            APPLICATION_NAME,
            CLIENT_ENCODING,
            DATE_STYLE,
            DEFAULT_TRANSACTION_READ_ONLY,
            IN_HOT_STANDBY,
            INTEGER_DATETIMES,
            INTERVAL_STYLE,
            IS_SUPERUSER,
            SERVER_ENCODING,
            SERVER_VERSION,
            SESSION_AUTHORIZATION,
            STANDARD_CONFORMING_STRINGS,
            TIME_ZONE);

    private static final Map<String, Setting> BY_NAME = Arrays.stream(values())
            .collect(Collectors.toMap(setting -> setting.displayName.toLowerCase(Locale.ROOT), setting -> setting));

    private final String displayName;
    private final String defaultValue;
    private final @Nullable UnaryOperator<String> parser;

    Setting(String displayName, String defaultValue, @Nullable UnaryOperator<String> parser) {
        this.displayName = displayName;
        this.defaultValue = defaultValue;
        this.parser = parser;
    }

    /** Returns the setting called {@code name} in any case, or null. */
    public static @Nullable Setting find(String name) {
        return BY_NAME.get(name.toLowerCase(Locale.ROOT));
    }

    public String getDisplayName() {
        return displayName;
    }

    String getDefaultValue() {
        return defaultValue;
    }

    /** Validates {@code value} and returns its canonical form. */
    String parseValue(String value) {
        if (parser == null) {
            throw new SqlException(
                    SqlState.CANT_CHANGE_RUNTIME_PARAM, "parameter \"%s\" cannot be changed".formatted(displayName));
        }
        try {
            return parser.apply(value);
        } catch (SqlException e) {
            throw new SqlException(
                            e.state(), "invalid value for parameter \"%s\": \"%s\"".formatted(displayName, value))
                    .withDetail(e.getMessage());
        }
    }
}
