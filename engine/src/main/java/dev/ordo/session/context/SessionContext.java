package dev.ordo.session.context;

import dev.ordo.coordinator.consistency.ClientIdentities;
import dev.ordo.engine.Engine;
import dev.ordo.session.output.ResponseWriter;
import dev.ordo.session.portal.SessionMemory;
import dev.ordo.session.portal.SessionObjects;
import dev.ordo.session.settings.RoleDefaults;
import dev.ordo.session.settings.SessionSettings;
import dev.ordo.session.settings.Setting;
import dev.ordo.session.settings.SettingValues;
import dev.ordo.session.tracking.OutcomeListener;
import dev.ordo.session.tracking.SlowStatementLog;
import dev.ordo.session.tracking.StatementTracker;
import dev.ordo.sql.ProcedureProgress;
import dev.ordo.sql.catalog.AccessControl;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.ExportView;
import dev.ordo.sql.catalog.Role;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.type.DateOrder;
import dev.ordo.sql.type.IntervalStyle;
import dev.ordo.sql.type.SqlTimeZone;
import dev.ordo.statemachine.version.ClusterVersion;
import dev.ordo.transaction.activity.SessionActivity;
import dev.ordo.transaction.client.ClientContext;
import dev.ordo.transaction.client.RowLockPolicy;
import dev.ordo.transaction.statement.ReleaseRouting;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A session's identity, settings, notices and interruptions. */
public final class SessionContext implements ClientContext {
    private static final String NO_ROLE = "none";

    public final Engine engine;
    public final ResponseWriter writer;
    public final SessionSettings settings;

    /** See {@link #hasSentTransactionEnd()}. */
    public boolean hasSentTransactionEnd;

    /** See {@link #isStatementAlone()}. */
    public boolean isStatementAlone;

    /** See {@link #takeFetchDemand}. */
    public @Nullable LongSupplier fetchDemand;

    private final AtomicLong activityCount = new AtomicLong();

    public final SessionObjects objects;

    public final SessionActivity activity;
    public final StatementTracker tracker;
    public final SessionMemory memory;
    public boolean isReplication;

    public final RequestIdScope requestIdScope = new RequestIdScope(this);

    /** Runs when a statement has set {@code ordo.request_id} with {@code set_config}. */
    public Runnable requestIdListener = () -> {};

    private final String userName;
    private final SessionRoles roles;

    /** Set during {@link #runAsOwner}. */
    private @Nullable String ownerName;

    private @Nullable SettingValues identityValues;
    private String clientIdentity = "";

    /** True until the session's first transaction at cluster version 5. */
    private boolean hasAddressInIdentity = true;

    /** Null once the session has read its role's defaults under a lease. */
    private @Nullable RoleDefaults provisionalDefaults;

    private final Map<Setting, String> reportedValues = new EnumMap<>(Setting.class);
    private SettingValues lastReportedValues = SettingValues.DEFAULTS;
    private boolean wasReady;

    private volatile @Nullable SqlException cancellation;
    private boolean hasDeadline;
    private long deadlineNanos;

    /** Set while the transaction is one of a CALL or DO that may end it. */
    public @Nullable ProcedureProgress procedureProgress;

    public SessionContext(
            Engine engine,
            ResponseWriter writer,
            SessionActivity activity,
            SlowStatementLog slowLog,
            OutcomeListener outcomes) {
        this.engine = engine;
        this.writer = writer;
        this.activity = activity;
        this.userName = activity.identity.userName();
        this.settings = new SessionSettings(userName);
        this.tracker = new StatementTracker(activity, settings, engine.getStatementStatistics(), slowLog, outcomes);
        this.memory = new SessionMemory(engine, activity);
        this.objects = new SessionObjects(memory);
        this.roles = new SessionRoles(engine.getCatalog().getRole(userName));
    }

    @Override
    public String getUserName() {
        return userName;
    }

    @Override
    public Set<String> listRoleNames() {
        return roles.listNames();
    }

    @Override
    public String getRoleName() {
        return ownerName != null ? ownerName : getSessionRoleName();
    }

    @Override
    public String getEffectiveUserName() {
        return ownerName != null ? ownerName : userName;
    }

    @Override
    public <T extends @Nullable Object> T runAsOwner(String newOwnerName, Supplier<T> action) {
        ownerName = newOwnerName;
        try {
            return action.get();
        } finally {
            ownerName = null;
        }
    }

    @Override
    public SortedMap<String, String> listCustomSettings() {
        return settings.getValues().listCustomValues();
    }

    @Override
    public String getSessionRoleName() {
        String roleName = settings.getValues().get(Setting.ROLE);
        return roleName.equals(NO_ROLE) ? userName : roleName;
    }

    @Override
    public void checkRole(Catalog catalog) {
        roles.checkRole(catalog, getSessionRoleName());
    }

    @Override
    public String getClientIdentity() {
        SettingValues values = settings.getValues();
        if (!values.equals(identityValues)) {
            identityValues = values;
            String clientId = values.get(Setting.CLIENT_ID);
            String identity = clientId.isEmpty() ? createDefaultIdentity(values) : clientId;
            clientIdentity = identity.equals(clientIdentity) ? clientIdentity : identity;
        }
        return clientIdentity;
    }

    private String createDefaultIdentity(SettingValues values) {
        String identity = ClientIdentities.createDefault(userName, values.get(Setting.APPLICATION_NAME));
        return hasAddressInIdentity
                ? ClientIdentities.appendAddress(identity, activity.identity.clientAddress())
                : identity;
    }

    /** Follows an upgrade of the cluster. Call it only between transactions, because a new identity must attach before it reads. */
    public void refreshIdentity() {
        if (hasAddressInIdentity && engine.getClusterVersion() >= ClusterVersion.IDENTITY_WITHOUT_ADDRESS) {
            hasAddressInIdentity = false;
            identityValues = null;
        }
    }

    /** Applies the defaults of user, and then startupSettings. isCurrent tells whether user was read under a lease. */
    public void initializeSettings(Role user, boolean isCurrent, Map<String, String> startupSettings) {
        user.settings().forEach((name, value) -> settings.set(name, value, false));
        startupSettings.forEach((name, value) -> set(name, value, false));
        requestIdScope.checkCommit(false, null);
        settings.completeStartup(startupSettings.keySet());
        provisionalDefaults = isCurrent ? null : new RoleDefaults(settings, user.settings(), startupSettings);
    }

    public boolean hasProvisionalDefaults() {
        return provisionalDefaults != null;
    }

    /** Replaces provisional defaults by those of the latest catalog. */
    public void refreshDefaults() {
        RoleDefaults defaults = provisionalDefaults;
        if (defaults != null) {
            provisionalDefaults = engine.isCurrent() ? null : defaults;
            if (engine.getCatalog().findObject(activity.identity.userOid()) instanceof Role user) {
                defaults.applyDefaults(user.settings());
            }
        }
    }

    @Override
    public List<String> getSearchPath() {
        return settings.getValues().getSearchPath();
    }

    @Override
    public IntervalStyle getIntervalStyle() {
        return settings.getValues().getIntervalStyle();
    }

    @Override
    public DateOrder getDateOrder() {
        return settings.getValues().getDateOrder() == DateOrder.DMY ? DateOrder.DMY : DateOrder.MDY;
    }

    @Override
    public List<@Nullable Object[]> listPreparedStatements() {
        return objects.listStatements();
    }

    @Override
    public SqlTimeZone getTimeZone() {
        return settings.getValues().getTimeZone();
    }

    @Override
    public int getProcessId() {
        return activity.identity.processId();
    }

    @Override
    public void reportWait(SessionActivity.@Nullable WaitEvent event) {
        activity.waitEvent = event;
    }

    @Override
    public @Nullable String findSetting(String name) {
        Setting setting = Setting.find(name);
        return setting == null ? settings.findCustom(name) : getValue(setting);
    }

    public String getSetting(String name) {
        String value = findSetting(name);
        if (value == null) {
            throw SessionSettings.createUnknownSettingError(name);
        }
        return value;
    }

    /** A site that is not ready reports itself as a read-only standby, which multi-host clients skip. */
    public String getValue(Setting setting) {
        return switch (setting) {
            case SEQNO -> Long.toString(engine.getAppliedSeqno());
            case DATE_STYLE -> "ISO, " + getDateOrder();
            case IN_HOT_STANDBY -> formatBoolean(!engine.isReady());
            case TRANSACTION_READ_ONLY -> formatBoolean(settings.isTransactionReadOnly() || !engine.isReady());
            case IS_SUPERUSER -> {
                Role role = engine.getCatalog().findRole(getSessionRoleName());
                yield formatBoolean(role != null && role.isSuperuser());
            }
            default -> settings.getValues().get(setting);
        };
    }

    @Override
    public void reportRoutineDdl(String text) {
        tracker.logRoutineDdl(text);
    }

    @Override
    public @Nullable ProcedureProgress findProcedureProgress() {
        return procedureProgress;
    }

    @Override
    public ExportView.@Nullable Client findExportClient() {
        return isReplication ? ExportView.Client.SUBSCRIBER : settings.isDumping() ? ExportView.Client.PG_DUMP : null;
    }

    @Override
    public Runnable saveSettings() {
        SessionSettings.Checkpoint checkpoint = settings.createCheckpoint();
        return () -> settings.restoreValues(checkpoint);
    }

    @Override
    public Runnable saveSettingsForRetry() {
        SessionSettings.Checkpoint checkpoint = settings.createCheckpoint();
        return () -> settings.restore(checkpoint);
    }

    @Override
    public String changeSetting(String name, @Nullable String value, boolean isLocal) {
        set(name, value, isLocal);
        if (Setting.find(name) == Setting.REQUEST_ID) {
            requestIdListener.run();
        }
        return getSetting(name);
    }

    /** Sets a setting after checking the user's right to; a null {@code value} resets it. */
    public void set(String name, @Nullable String value, boolean isLocal) {
        Setting setting = Setting.find(name);
        if (setting == Setting.REQUEST_ID) {
            requestIdScope.setRequestId(value, isLocal);
            return;
        }
        if (ownerName != null && (setting == Setting.ROLE || setting == Setting.SESSION_AUTHORIZATION)) {
            throw new SqlException(
                    SqlState.INSUFFICIENT_PRIVILEGE,
                    "cannot set parameter \"%s\" within security-definer function".formatted(setting.getDisplayName()));
        }
        if (setting == Setting.ROLE && value != null && !value.equals(NO_ROLE)) {
            roles.authorizeRole(engine.getCatalog(), value);
        }
        checkPrivilege(name);
        if (setting == Setting.SESSION_AUTHORIZATION) {
            if (value != null && !value.equals(userName)) {
                throw SqlException.unsupported("SET SESSION AUTHORIZATION to another user")
                        .withHint("Use SET ROLE.");
            }
            settings.set(Setting.ROLE.getDisplayName(), NO_ROLE, isLocal);
        }
        settings.set(name, value, isLocal);
        if (provisionalDefaults != null && setting != null && !isLocal) {
            provisionalDefaults.recordChange(setting, value);
        }
    }

    private void checkPrivilege(String settingName) {
        if (Setting.find(settingName) == Setting.LOG_MIN_DURATION_STATEMENT) {
            Catalog catalog = engine.getCatalog();
            checkRole(catalog);
            new AccessControl(catalog, catalog.getRole(getRoleName())).checkSuperuser("set " + settingName);
        }
    }

    @Override
    public void checkRoleSetting(String name, String value) {
        checkPrivilege(name);
        switch (Setting.find(name)) {
            case REQUEST_ID, MIN_SEQNO, ROLE, SESSION_AUTHORIZATION, TRANSACTION_READ_ONLY ->
                throw SqlException.unsupported("a role's default for " + name);
            case ROW_LOCKS,
                    ROW_LOCK_IDLE_TIMEOUT,
                    TCP_KEEPALIVES_COUNT,
                    TCP_KEEPALIVES_IDLE,
                    TCP_KEEPALIVES_INTERVAL -> {
                // Release 0.3.0 refuses each login of a role with a default that it does not know.
                if (engine.getClusterVersion() < ClusterVersion.ROW_LOCKS) {
                    throw ReleaseRouting.createRefusal("a role's default for " + name);
                }
            }
            case null, default -> {}
        }
        new SessionSettings(userName).set(name, value, false);
    }

    /** Writes ParameterStatus for each reported setting whose value the client does not know yet. */
    public void reportChangedSettings() {
        boolean isReady = engine.isReady();
        if (settings.getValues().equals(lastReportedValues) && isReady == wasReady) {
            return;
        }
        lastReportedValues = settings.getValues();
        wasReady = isReady;
        activity.applicationName = lastReportedValues.get(Setting.APPLICATION_NAME);
        if (settings.hasSetKeepalive()) {
            activity.control.setKeepalive(
                    Long.parseLong(lastReportedValues.get(Setting.TCP_KEEPALIVES_IDLE)),
                    Long.parseLong(lastReportedValues.get(Setting.TCP_KEEPALIVES_INTERVAL)),
                    Long.parseLong(lastReportedValues.get(Setting.TCP_KEEPALIVES_COUNT)));
        }
        for (Setting setting : Setting.REPORTED) {
            String value = setting == Setting.IN_HOT_STANDBY
                    ? formatBoolean(!isReady)
                    : settings.getReportedValue(setting, getValue(setting));
            if (!value.equals(reportedValues.put(setting, value))) {
                writer.writeParameterStatus(setting.getDisplayName(), value);
            }
        }
    }

    @Override
    public void sendNotice(String severity, SqlException notice) {
        if (settings.getValues().allowsNotice(severity)) {
            writer.writeNotice(severity, notice);
        }
    }

    @Override
    public void sendStaleWarning(SqlException warning) {
        writer.writeNotice("WARNING", warning);
    }

    @Override
    public long getLockTimeoutNanos() {
        return settings.getValues().parseNanos(Setting.LOCK_TIMEOUT);
    }

    @Override
    public RowLockPolicy getRowLockPolicy() {
        return settings.getValues().getRowLockPolicy();
    }

    @Override
    public long getRowLockIdleTimeoutNanos() {
        return settings.getValues().getRowLockIdleTimeoutNanos();
    }

    @Override
    public boolean isStatementAlone() {
        return isStatementAlone;
    }

    @Override
    public boolean hasSentTransactionEnd() {
        return hasSentTransactionEnd;
    }

    @Override
    public @Nullable LongSupplier takeFetchDemand() {
        LongSupplier demand = fetchDemand;
        fetchDemand = null;
        return demand;
    }

    @Override
    public long getActivityCount() {
        return activityCount.getOpaque();
    }

    /** The session is not working while it waits for its client to send or to receive. */
    public void setWorking(boolean isWorking) {
        activityCount.setOpaque((activityCount.getPlain() | 1) + (isWorking ? 0 : 1));
    }

    public void sendWarning(SqlState state, String message) {
        sendNotice("WARNING", new SqlException(state, message));
    }

    /** Starts {@code statement_timeout}. */
    public void beginStatement() {
        long timeoutNanos = settings.getValues().getStatementTimeoutNanos();
        hasDeadline = timeoutNanos > 0;
        if (hasDeadline) {
            deadlineNanos = System.nanoTime() + timeoutNanos;
        }
    }

    /** Makes the deadline of the last statement apply again. */
    public void resumeStatement() {
        hasDeadline = settings.getValues().getStatementTimeoutNanos() > 0;
    }

    @Override
    public <T extends @Nullable Object> T runWithStatementTimeout(Supplier<T> action) {
        boolean hadDeadline = hasDeadline;
        resumeStatement();
        try {
            return action.get();
        } finally {
            hasDeadline = hadDeadline;
        }
    }

    /** Runs action, which plans a statement, with a statement timeout of its own unless that of a running statement applies. */
    public <T> T runPlanning(Supplier<T> action) {
        if (hasDeadline) {
            return action.get();
        }
        long previousDeadlineNanos = deadlineNanos;
        beginStatement();
        try {
            return action.get();
        } finally {
            endStatement();
            deadlineNanos = previousDeadlineNanos;
        }
    }

    public void endStatement() {
        hasDeadline = false;
    }

    /** Thread-safe. */
    public void requestCancel(SqlException error) {
        cancellation = error;
    }

    public void clearCancelRequest() {
        if (cancellation != null) {
            cancellation = null;
        }
    }

    /** A termination unwinds the statement as 57014, which WHEN OTHERS does not catch. The client gets the real cause. */
    public SqlException explainCancellation(SqlException error) {
        SqlException cause = cancellation;
        return cause != null && cause.state() != error.state() && error.state() == SqlState.QUERY_CANCELED
                ? cause
                : error;
    }

    @Override
    public void checkInterrupted() {
        if (cancellation != null) {
            throw new SqlException(SqlState.QUERY_CANCELED, "canceling statement due to user request");
        }
        if (hasDeadline && System.nanoTime() - deadlineNanos > 0) {
            throw new SqlException(SqlState.QUERY_CANCELED, "canceling statement due to statement timeout");
        }
    }

    private static String formatBoolean(boolean value) {
        return value ? "on" : "off";
    }

    @Override
    public void terminateSession(SqlException error) {
        activity.control.terminate(error);
    }
}
