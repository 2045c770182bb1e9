package dev.ordo.transaction.statement;

import dev.ordo.sql.error.SqlException;
import dev.ordo.transaction.Connection;
import dev.ordo.transaction.lock.AdvisoryLocks;
import dev.ordo.transaction.retry.StatementAbort;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The effects of a statement outside its transaction. With them, it can restart on a later snapshot: the next attempt takes over
 * its locks, and does not send its notices again.
 */
public final class StatementEffects {
    private static final int MAX_RESTART_COUNT = 100;

    private static final Pattern REPEATABLE_FUNCTION_NAMES = Pattern.compile(
            "pg_(try_)?advisory_lock(_shared)?|set_config|current_setting|session_user|version|pg_backend_pid|pg_current_xact_id|pg_sleep");

    private final Connection connection;
    private final List<AdvisoryLocks.Lock> acquiredLocks = new ArrayList<>();

    /** The locks of earlier attempts that this one has not asked for yet. */
    private final List<AdvisoryLocks.Lock> inheritedLocks = new ArrayList<>();

    private final List<String> sentNotices = new ArrayList<>();
    private int noticeCount;
    private int restartCount;
    private boolean isRunning;
    private boolean isRestartable;
    private @Nullable Runnable settingsRestoration;

    StatementEffects(Connection connection) {
        this.connection = connection;
    }

    /** Starts recording. The re-execution of earlier statements between two attempts is not recorded. */
    public void beginAttempt() {
        isRunning = true;
        isRestartable = true;
        noticeCount = 0;
    }

    /** Returns whether an earlier attempt has acquired lock, which then counts as acquired by this one. */
    boolean tryInheritLock(AdvisoryLocks.Lock lock, boolean waits) {
        if (isRunning && waits && !inheritedLocks.contains(lock)) {
            releaseInheritedLocks(); // Holding them during a wait would break the statement's lock order.
        }
        return isRunning && inheritedLocks.remove(lock) && acquiredLocks.add(lock);
    }

    void recordLock(AdvisoryLocks.Lock lock) {
        if (isRunning) {
            acquiredLocks.add(lock);
        }
    }

    void recordUnlock(AdvisoryLocks.Lock lock) {
        if (!acquiredLocks.remove(lock)) {
            inheritedLocks.remove(lock);
        }
    }

    /** Call it before the site function called name runs. */
    void recordCall(String name) {
        if (isRunning && settingsRestoration == null) {
            settingsRestoration = connection.client.saveSettingsForRetry();
        }
        isRestartable &= REPEATABLE_FUNCTION_NAMES.matcher(name).matches();
    }

    /** Returns whether an earlier attempt has sent notice. It aborts the statement if that one has sent another. */
    boolean recordNotice(SqlException notice) {
        if (!isRunning) {
            return false;
        }
        String text = String.valueOf(notice.getMessage());
        if (noticeCount++ == sentNotices.size()) {
            sentNotices.add(text);
            return false;
        }
        if (!sentNotices.get(noticeCount - 1).equals(text)) {
            throw createFinalAbort();
        }
        return true;
    }

    /** Aborts a completed attempt that has not repeated all notices that were sent. */
    public void checkNoticesRepeated() {
        if (noticeCount < sentNotices.size()) {
            throw createFinalAbort();
        }
    }

    private StatementAbort createFinalAbort() {
        isRestartable = false;
        return StatementAbort.forOutdatedSnapshot();
    }

    boolean canRestartSilently() {
        return isRunning && isRestartable && sentNotices.isEmpty() && restartCount < MAX_RESTART_COUNT;
    }

    /** Ends an attempt with abort, and returns whether another may follow. */
    public boolean abortAttempt(StatementAbort abort) {
        isRunning = false;
        inheritedLocks.addAll(acquiredLocks);
        acquiredLocks.clear();
        if (settingsRestoration != null) {
            settingsRestoration.run();
        }
        return abort.isSnapshotOutdated && isRestartable && restartCount++ < MAX_RESTART_COUNT;
    }

    /** Releases the locks that only aborted attempts have asked for, of which the client knows nothing. */
    private void releaseInheritedLocks() {
        inheritedLocks.forEach(lock -> connection.getLocks().undoAcquisition(lock));
        inheritedLocks.clear();
    }

    public void endStatement() {
        releaseInheritedLocks();
        acquiredLocks.clear();
        sentNotices.clear();
        restartCount = 0;
        isRunning = false;
        settingsRestoration = null;
    }
}
