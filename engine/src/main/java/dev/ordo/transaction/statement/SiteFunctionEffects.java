package dev.ordo.transaction.statement;

import dev.ordo.statemachine.message.CapturedSettings;
import dev.ordo.statemachine.message.CapturedValues;
import dev.ordo.transaction.client.ClientContext;
import dev.ordo.transaction.participant.RollbackCause;
import dev.ordo.transaction.participant.Savepoint;
import dev.ordo.transaction.participant.TransactionParticipant;
import dev.ordo.transaction.record.StatementAttempt;
import java.util.HashSet;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** What the running statement's calls of site functions mean for its restart and its replay. */
final class SiteFunctionEffects implements TransactionParticipant {
    /** These never block, and change at most the session's settings, which an undone attempt restores. */
    private static final Set<String> SESSION_FUNCTION_NAMES =
            Set.of("set_config", "current_setting", "session_user", "version", "pg_backend_pid");

    private static final Pattern REPEATABLE_FUNCTION_NAMES =
            Pattern.compile("pg_(try_)?advisory_lock(_shared)?|pg_current_xact_id|pg_sleep");

    private final ClientContext client;

    // The state of the running attempt.
    private final Set<String> capturedSettingNames = new HashSet<>();
    private boolean hasCalledFunction;
    private @Nullable Runnable settingsRestoration;

    SiteFunctionEffects(ClientContext client) {
        this.client = client;
    }

    boolean hasCalledFunction() {
        return hasCalledFunction;
    }

    /** Call it before the function called name runs. */
    void beginCall(String name, StatementAttempt attempt) {
        boolean isSessionFunction = SESSION_FUNCTION_NAMES.contains(name);
        if (!isSessionFunction || !attempt.isInStatementLoop()) {
            attempt.requireWorker(); // There its side effect is not repeated.
        }
        if (!name.equals(CapturedSettings.FUNCTION_NAME)) {
            attempt.checkEffectsAllowed();
        }
        hasCalledFunction = true;
        if (attempt.isInStatementLoop() && settingsRestoration == null) {
            settingsRestoration = client.saveSettingsForRetry();
        }
        if (!isSessionFunction && !REPEATABLE_FUNCTION_NAMES.matcher(name).matches()) {
            attempt.forbidRestart();
        }
    }

    /** Lets replay answer {@code current_setting(name)} with value. */
    void captureSetting(String name, @Nullable String value, StatementAttempt attempt) {
        if (!attempt.isReplayDisabled() && capturedSettingNames.add(name)) {
            for (long word : CapturedSettings.encodeSetting(name, value)) {
                attempt.captureValue(CapturedValues.SETTING, word);
            }
        }
    }

    @Override
    public int createSavepoint() {
        capturedSettingNames.clear();
        hasCalledFunction = false;
        settingsRestoration = null;
        return 0;
    }

    @Override
    public void rollbackTo(Savepoint savepoint, RollbackCause cause) {
        if (settingsRestoration != null
                && (cause == RollbackCause.STATEMENT_RESTART || cause == RollbackCause.STATEMENT_ABORT)) {
            settingsRestoration.run();
        }
    }
}
