package dev.ordo.session.settings;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.base.Strings;
import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Maps;
import com.google.common.primitives.Ints;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.type.DateOrder;
import dev.ordo.sql.type.IntervalStyle;
import dev.ordo.sql.type.SqlTimeZone;
import dev.ordo.transaction.client.ReadConsistency;
import dev.ordo.transaction.client.RowLockPolicy;
import dev.ordo.transaction.client.TransactionOptions;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** An immutable value for every setting, with the parsed form of those that statements use. */
public final class SettingValues {
    public static final SettingValues DEFAULTS = new SettingValues(new EnumMap<>(Setting.class), Map.of(), null);

    private static final int MAX_CUSTOM_SETTING_COUNT = 1000;
    private static final int MAX_BYTES = 4 << 20;
    private static final int BASE_BYTES = 768;
    private static final int ENTRY_BYTES = 64;
    private static final int MAX_SHARED_BYTES = 1 << 20;

    private static final Cache<List<Map<?, String>>, SettingValues> SHARED_VALUES = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(MAX_SHARED_BYTES)
            .<List<Map<?, String>>, SettingValues>weigher((_, shared) -> (int) shared.byteCount)
            .build();

    private final EnumMap<Setting, String> values;
    private final Map<String, String> customValues;

    /** Computed on demand. */
    private volatile @Nullable SortedMap<String, String> nonEmptyCustomValues;

    private final SqlTimeZone timeZone;
    private final IntervalStyle intervalStyle;
    private final DateOrder dateOrder;
    private final List<String> searchPath;
    private final ReadConsistency readConsistency;
    private final RowLockPolicy rowLockPolicy;
    private final long rowLockIdleTimeoutNanos;
    private final int extraFloatDigits;
    private final long minSeqno;
    private final TransactionOptions readOptions;
    private final long byteCount;
    private final long slowStatementNanos;
    private final long statementTimeoutNanos;
    private final long idleInTransactionTimeoutNanos;
    private final long idleSessionTimeoutNanos;

    /** Parses only the values that differ from those of {@code base}, so that the others keep their identity. */
    private SettingValues(
            EnumMap<Setting, String> values, Map<String, String> customValues, @Nullable SettingValues base) {
        this.values = values;
        this.customValues = customValues;
        byteCount = estimateBytes(values, customValues);
        if (byteCount > MAX_BYTES) {
            throw new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED, "the session's settings exceed maxBytes=" + MAX_BYTES);
        }
        slowStatementNanos = derive(
                Setting.LOG_MIN_DURATION_STATEMENT,
                value -> value.equals("-1") ? Long.MAX_VALUE : parseNanos(Setting.LOG_MIN_DURATION_STATEMENT),
                base,
                SettingValues::getSlowStatementNanos);
        timeZone = derive(Setting.TIME_ZONE, SqlTimeZone::parse, base, SettingValues::getTimeZone);
        searchPath = derive(Setting.SEARCH_PATH, SettingParsers::splitSearchPath, base, SettingValues::getSearchPath);
        readConsistency = derive(
                Setting.READ_MODE,
                value -> ReadConsistency.valueOf(value.toUpperCase(Locale.ROOT)),
                base,
                SettingValues::getReadConsistency);
        rowLockPolicy = derive(
                Setting.ROW_LOCKS,
                value -> RowLockPolicy.valueOf(value.toUpperCase(Locale.ROOT)),
                base,
                SettingValues::getRowLockPolicy);
        rowLockIdleTimeoutNanos =
                deriveNanos(Setting.ROW_LOCK_IDLE_TIMEOUT, base, SettingValues::getRowLockIdleTimeoutNanos);
        intervalStyle = derive(
                Setting.INTERVAL_STYLE,
                value -> IntervalStyle.valueOf(value.toUpperCase(Locale.ROOT)),
                base,
                SettingValues::getIntervalStyle);
        dateOrder = DateOrder.valueOf(get(Setting.DATE_STYLE));
        extraFloatDigits = Objects.requireNonNullElse(Ints.tryParse(get(Setting.EXTRA_FLOAT_DIGITS)), 1);
        minSeqno = Long.parseLong(get(Setting.MIN_SEQNO));
        readOptions =
                new TransactionOptions(readConsistency, minSeqno, Strings.emptyToNull(get(Setting.REQUEST_ID)), true);
        statementTimeoutNanos = deriveNanos(Setting.STATEMENT_TIMEOUT, base, SettingValues::getStatementTimeoutNanos);
        idleInTransactionTimeoutNanos = deriveNanos(
                Setting.IDLE_IN_TRANSACTION_SESSION_TIMEOUT, base, other -> other.idleInTransactionTimeoutNanos);
        idleSessionTimeoutNanos =
                deriveNanos(Setting.IDLE_SESSION_TIMEOUT, base, other -> other.idleSessionTimeoutNanos);
    }

    private static long estimateBytes(Map<Setting, String> values, Map<String, String> customValues) {
        long byteCount = BASE_BYTES;
        for (String value : values.values()) {
            byteCount += value.length();
        }
        for (Map.Entry<String, String> entry : customValues.entrySet()) {
            byteCount += (long) ENTRY_BYTES
                    + entry.getKey().length()
                    + entry.getValue().length();
        }
        return byteCount;
    }

    private <T> T derive(
            Setting setting,
            Function<String, T> parser,
            @Nullable SettingValues base,
            Function<SettingValues, T> getter) {
        return base != null && base.get(setting).equals(get(setting)) ? getter.apply(base) : parser.apply(get(setting));
    }

    private long deriveNanos(Setting setting, @Nullable SettingValues base, ToLongFunction<SettingValues> getter) {
        return base != null && base.get(setting).equals(get(setting)) ? getter.applyAsLong(base) : parseNanos(setting);
    }

    /** Returns equal values that other sessions use too, and that therefore stay in the CPU's cache. */
    SettingValues intern() {
        return SHARED_VALUES.get(List.of(values, customValues), _ -> this);
    }

    public long parseNanos(Setting setting) {
        return TimeUnit.MILLISECONDS.toNanos(SettingParsers.parseMillis(get(setting)));
    }

    /** Returns these values with the canonical {@code value} for {@code setting}. */
    public SettingValues with(Setting setting, String value) {
        if (value.equals(get(setting))) {
            return this;
        }
        EnumMap<Setting, String> newValues = values.clone();
        newValues.put(setting, value);
        return new SettingValues(newValues, customValues, this);
    }

    /** Returns the custom settings that are not empty. One that a transaction has defined is empty after it. */
    public SortedMap<String, String> listCustomValues() {
        SortedMap<String, String> known = nonEmptyCustomValues;
        if (known == null) {
            known = ImmutableSortedMap.copyOf(Maps.filterValues(customValues, value -> !value.isEmpty()));
            nonEmptyCustomValues = known;
        }
        return known;
    }

    /** Returns these values with an application-defined setting, whose {@code name} is in lower case. */
    SettingValues withCustom(String name, String value) {
        Map<String, String> newValues = new HashMap<>(customValues);
        newValues.put(name, value);
        if (newValues.size() > MAX_CUSTOM_SETTING_COUNT) {
            throw new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "the session exceeds maxCustomSettingCount=" + MAX_CUSTOM_SETTING_COUNT);
        }
        return new SettingValues(values, newValues, this);
    }

    public String get(Setting setting) {
        String value = values.get(setting);
        return value != null ? value : setting.getDefaultValue();
    }

    public boolean isOn(Setting setting) {
        return get(setting).equals("on");
    }

    /** Returns the value of an application-defined setting, or null. */
    public @Nullable String findCustom(String name) {
        return customValues.get(name.toLowerCase(Locale.ROOT));
    }

    /** Returns whether {@code client_min_messages} lets a notice of {@code severity} through. */
    public boolean allowsNotice(String severity) {
        List<String> levels = SettingParsers.MESSAGE_LEVELS;
        int level = levels.indexOf(severity.toLowerCase(Locale.ROOT));
        return level < 0 || level >= levels.indexOf(get(Setting.CLIENT_MIN_MESSAGES));
    }

    public IntervalStyle getIntervalStyle() {
        return intervalStyle;
    }

    public DateOrder getDateOrder() {
        return dateOrder;
    }

    public SqlTimeZone getTimeZone() {
        return timeZone;
    }

    public List<String> getSearchPath() {
        return searchPath;
    }

    public RowLockPolicy getRowLockPolicy() {
        return rowLockPolicy;
    }

    public long getRowLockIdleTimeoutNanos() {
        return rowLockIdleTimeoutNanos;
    }

    public ReadConsistency getReadConsistency() {
        return readConsistency;
    }

    /** Returns an estimate of the heap that the values take. */
    public long getByteCount() {
        return byteCount;
    }

    /** Returns the duration from which a statement is logged. */
    public long getSlowStatementNanos() {
        return slowStatementNanos;
    }

    public int getExtraFloatDigits() {
        return extraFloatDigits;
    }

    /** Returns the options of a read-only transaction. */
    public TransactionOptions getReadOptions() {
        return readOptions;
    }

    public long getMinSeqno() {
        return minSeqno;
    }

    public long getStatementTimeoutNanos() {
        return statementTimeoutNanos;
    }

    /** Returns how long the session may wait for its client, or 0 for no limit. */
    public long getIdleTimeoutNanos(boolean isInTransaction) {
        return isInTransaction ? idleInTransactionTimeoutNanos : idleSessionTimeoutNanos;
    }
}
