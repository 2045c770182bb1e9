package dev.ordo.session.settings;

import dev.ordo.sql.error.PostgresNames;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.type.DateOrder;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** One session's settings. A change is undone with its transaction or savepoint; a local one also at the commit. */
public final class SessionSettings {
    /** The values at a savepoint. */
    public record Checkpoint(SettingValues current, SettingValues session, CustomNames customNames) {}

    /**
     * The reported DateStyle of a session without a date order. PgBouncer restores each client's reported value with SET unless it
     * equals that of the server connection, ignoring case. The second space distinguishes it from an explicit MDY.
     */
    private static final String DATE_STYLE_WITHOUT_ORDER = "ISO,  MDY";

    private CustomNames customNames = CustomNames.EMPTY;

    private SettingValues resetValues;
    private SettingValues committedValues;

    /** The values without the effects of SET LOCAL. */
    private SettingValues sessionValues;

    /** The scheduler reads the idle timeout of row locks from it. */
    private volatile SettingValues currentValues;

    private boolean hasSetSynchronizeSeqscans;
    private boolean hasSetKeepalive;

    /** Other sessions report PostgreSQL's spelling, which a running PgBouncer may have cached from an earlier release. */
    private boolean hasStartupDateStyle;

    public SessionSettings(String userName) {
        resetValues = SettingValues.DEFAULTS.with(Setting.SESSION_AUTHORIZATION, userName);
        committedValues = resetValues;
        sessionValues = resetValues;
        currentValues = resetValues;
    }

    public SettingValues getValues() {
        return currentValues;
    }

    /** Returns the value of an application-defined setting, or null if the session has never set it. */
    public @Nullable String findCustom(String name) {
        String value = currentValues.findCustom(name);
        return value == null && customNames.containsName(name.toLowerCase(Locale.ROOT)) ? "" : value;
    }

    /** Returns an estimate of the heap that the current values and the names take. */
    public long getByteCount() {
        return currentValues.getByteCount() + customNames.getByteCount();
    }

    /** Returns whether the transaction was declared read-only, or is so by the default at its start. */
    public boolean isTransactionReadOnly() {
        return currentValues.get(Setting.TRANSACTION_READ_ONLY).isEmpty()
                ? committedValues.isOn(Setting.DEFAULT_TRANSACTION_READ_ONLY)
                : currentValues.isOn(Setting.TRANSACTION_READ_ONLY);
    }

    /** Recognizes pg_dump by the settings that it always makes. Its user can change {@code application_name}. */
    public boolean isDumping() {
        return hasSetSynchronizeSeqscans && isTransactionReadOnly();
    }

    /** Returns whether the session has ever changed a setting of its TCP keepalive. */
    public boolean hasSetKeepalive() {
        return hasSetKeepalive;
    }

    private void noteKeepaliveSetting(@Nullable Setting setting) {
        hasSetKeepalive |= setting == Setting.TCP_KEEPALIVES_IDLE
                || setting == Setting.TCP_KEEPALIVES_INTERVAL
                || setting == Setting.TCP_KEEPALIVES_COUNT;
    }

    public void setTransactionReadOnly(boolean isReadOnly) {
        set(Setting.TRANSACTION_READ_ONLY.getDisplayName(), Boolean.toString(isReadOnly), true);
    }

    /** Restores only whether the transaction is read-only. */
    public void restoreAccessMode(Checkpoint checkpoint) {
        String value = checkpoint.current().get(Setting.TRANSACTION_READ_ONLY);
        if (!value.equals(currentValues.get(Setting.TRANSACTION_READ_ONLY))) {
            currentValues = currentValues.with(Setting.TRANSACTION_READ_ONLY, value);
        }
    }

    /** Sets a built-in or application-defined setting; a null {@code value} resets it. */
    public void set(String name, @Nullable String value, boolean isLocal) {
        Setting setting = Setting.find(name);
        if (setting != null) {
            String canonicalValue = value == null ? resetValues.get(setting) : setting.parseValue(value);
            hasSetSynchronizeSeqscans |= setting == Setting.SYNCHRONIZE_SEQSCANS;
            noteKeepaliveSetting(setting);
            if (setting == Setting.DATE_STYLE && value != null) {
                setDateOrder(value, DateOrder.valueOf(canonicalValue), isLocal);
                return;
            }
            update(values -> values.with(setting, canonicalValue), isLocal || setting == Setting.TRANSACTION_READ_ONLY);
            return;
        }
        String customName = name.toLowerCase(Locale.ROOT);
        if (!customName.contains(".") || customName.startsWith("ordo.")) {
            throw createUnknownSettingError(name);
        }
        String customValue = value != null ? value : resetValues.findCustom(customName);
        update(values -> values.withCustom(customName, customValue != null ? customValue : ""), isLocal);
        customNames = customNames.withName(customName);
    }

    /**
     * A dateStyle without an order keeps the current order, except that it ends an explicit MDY which may be that of another client:
     * PgBouncer sets the start-up value {@code ISO} for each pgjdbc client.
     */
    private void setDateOrder(String dateStyle, DateOrder order, boolean isLocal) {
        if (order == DateOrder.UNSPECIFIED
                && !(hasStartupDateStyle
                        && currentValues.getDateOrder() == DateOrder.MDY
                        && resetValues.getDateOrder() == DateOrder.UNSPECIFIED)) {
            return;
        }
        DateOrder newOrder = dateStyle.equals(DATE_STYLE_WITHOUT_ORDER) ? DateOrder.UNSPECIFIED : order;
        update(values -> values.with(Setting.DATE_STYLE, newOrder.name()), isLocal);
    }

    /** Returns the value of setting for ParameterStatus, given the displayedValue that SHOW returns. */
    public String getReportedValue(Setting setting, String displayedValue) {
        return setting == Setting.DATE_STYLE
                        && hasStartupDateStyle
                        && currentValues.getDateOrder() == DateOrder.UNSPECIFIED
                ? DATE_STYLE_WITHOUT_ORDER
                : displayedValue;
    }

    /** Implements RESET ALL, which keeps the role and the transaction's mode. */
    public void resetAll() {
        hasSetSynchronizeSeqscans = false;
        update(
                values -> resetValues
                        .with(Setting.ROLE, values.get(Setting.ROLE))
                        .with(Setting.TRANSACTION_READ_ONLY, values.get(Setting.TRANSACTION_READ_ONLY)),
                false);
    }

    private void update(UnaryOperator<SettingValues> change, boolean isLocal) {
        SettingValues changedValues = change.apply(currentValues);
        if (!isLocal) {
            sessionValues = sessionValues.equals(currentValues) ? changedValues : change.apply(sessionValues);
        }
        currentValues = changedValues;
    }

    /** Makes the values so far, which come from the start-up packet, those that RESET restores. startupNames are its settings. */
    public void completeStartup(Set<String> startupNames) {
        hasStartupDateStyle = startupNames.stream().anyMatch(name -> Setting.find(name) == Setting.DATE_STYLE);
        sessionValues = sessionValues.intern();
        endTransaction(true);
        resetValues = currentValues;
    }

    /** Makes value, or the built-in default if it is null, what RESET restores. Unless isAssigned, it also replaces the former default where that is in effect. */
    void replaceDefault(String name, @Nullable String value, boolean isAssigned) {
        Setting setting = Setting.find(name);
        String newValue = setting == null
                ? Objects.requireNonNullElse(value, "")
                : value == null ? setting.getDefaultValue() : setting.parseValue(value);
        noteKeepaliveSetting(setting);
        Function<SettingValues, String> getter = values ->
                setting != null ? values.get(setting) : Objects.requireNonNullElse(values.findCustom(name), "");
        String oldValue = getter.apply(resetValues);
        UnaryOperator<SettingValues> change = values -> !getter.apply(values).equals(oldValue)
                ? values
                : setting != null ? values.with(setting, newValue) : values.withCustom(name, newValue);
        resetValues = change.apply(resetValues);
        if (!isAssigned) {
            committedValues = change.apply(committedValues);
            update(change, false);
        }
    }

    public boolean hasUncommittedChanges() {
        return !currentValues.equals(committedValues) || !sessionValues.equals(committedValues);
    }

    /** Returns whether a value is in effect only until the end of the transaction. */
    public boolean hasLocalChanges() {
        return !currentValues.equals(sessionValues);
    }

    public Checkpoint createCheckpoint() {
        return new Checkpoint(currentValues, sessionValues, customNames);
    }

    /** Restores checkpoint as if nothing had been set since. */
    public void restore(Checkpoint checkpoint) {
        restoreValues(checkpoint);
        customNames = checkpoint.customNames();
    }

    /** Rolls back to checkpoint. As in PostgreSQL, the settings that were defined since then stay defined. */
    public void restoreValues(Checkpoint checkpoint) {
        currentValues = checkpoint.current();
        sessionValues = checkpoint.session();
    }

    public void endTransaction(boolean isCommit) {
        committedValues = isCommit ? sessionValues : committedValues;
        sessionValues = committedValues;
        currentValues = committedValues;
    }

    /** Clears {@code ordo.request_id} between transactions, if it still is {@code requestId}. */
    public void consumeRequestId(String requestId) {
        if (currentValues.get(Setting.REQUEST_ID).equals(requestId)) {
            sessionValues = sessionValues.with(Setting.REQUEST_ID, "");
            endTransaction(true);
        }
    }

    public static SqlException createUnknownSettingError(String name) {
        if (PostgresNames.SETTINGS.contains(name.toLowerCase(Locale.ROOT))) {
            return SqlException.unsupported("the configuration parameter " + name);
        }
        return new SqlException(
                SqlState.UNDEFINED_OBJECT, "unrecognized configuration parameter \"%s\"".formatted(name));
    }
}
