package dev.ordo.session.portal;

import dev.ordo.engine.Engine;
import dev.ordo.memory.MemoryAccount;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.transaction.activity.HeapEstimates;
import dev.ordo.transaction.activity.SessionActivity;
import dev.ordo.transaction.activity.SessionRegistry;

/** Accounts for the heap of one session: what it keeps toward the registry, long texts and values toward the site's budget. */
public final class SessionMemory {
    /** The registry hears of changes in steps of this size, so that ordinary requests never take its lock. */
    private static final int STEP_BYTES = SessionRegistry.SESSION_BYTES;

    /** The plan of a shorter text takes at most a few hundred KiB, and only while a thread works on it. */
    private static final int MAX_UNRESERVED_TEXT_LENGTH = 2048;

    private static final int NAMED_OBJECT_BYTES = 160;
    private static final int VALUE_STEP_BYTES = 64 << 10;

    private final SessionRegistry registry;
    private final SessionActivity activity;
    private final MemoryAccount textReservation;
    private final MemoryAccount valueReservation;

    /** The decoded parameters so far, and the largest value or row that has been under construction since. */
    private long keptValueBytes;

    private long peakValueBytes;
    private boolean hasReservedText;
    private long planBytes;
    private long statementBytes;
    private long reportedBytes;

    public SessionMemory(Engine engine, SessionActivity activity) {
        this.registry = engine.getSessions();
        this.activity = activity;
        this.textReservation = engine.openMemoryAccount();
        this.valueReservation = engine.openMemoryAccount();
    }

    /** Returns the size of a long text's plan, and 0 for a short one. */
    static long estimateLongText(String text) {
        return text.length() > MAX_UNRESERVED_TEXT_LENGTH ? HeapEstimates.estimatePlanBytes(text) : 0;
    }

    /** Reserves the memory to parse and plan text until {@link #releaseText}, or throws 53200. */
    public void reserveText(String text) {
        releaseText();
        long byteCount = estimateLongText(text);
        if (byteCount > 0) {
            textReservation.resize(byteCount);
            hasReservedText = true;
        }
    }

    public void releaseText() {
        if (hasReservedText) {
            hasReservedText = false;
            textReservation.release();
        }
    }

    /** Reserves byteCount for a parameter, a COPY field or an output row until {@link #releaseValues}, or throws 53200. */
    public void reserveValue(long byteCount) {
        if (byteCount > peakValueBytes + VALUE_STEP_BYTES) {
            valueReservation.resize(keptValueBytes + byteCount);
            peakValueBytes = byteCount;
        }
    }

    /** Makes later values add to the last one. */
    public void keepValue() {
        keptValueBytes += peakValueBytes;
        peakValueBytes = 0;
    }

    public void releaseValues() {
        if (keptValueBytes + peakValueBytes > 0) {
            keptValueBytes = 0;
            peakValueBytes = 0;
            valueReservation.resize(0);
        }
    }

    /** Accounts for a named statement, or throws 54000. */
    void retainStatement(String name, PreparedStatement statement) {
        long byteCount = estimateSharedBytes(statement);
        checkLimit("prepared statements", planBytes + byteCount + statementBytes + estimateOwnBytes(name, statement));
        statementBytes += estimateOwnBytes(name, statement);
        if (statement.sql() != null) {
            planBytes += byteCount;
            registry.retainPlan(activity, statement.sql(), byteCount);
        }
    }

    void releaseStatement(String name, PreparedStatement statement) {
        statementBytes -= estimateOwnBytes(name, statement);
        if (statement.sql() != null) {
            long byteCount = estimateSharedBytes(statement);
            planBytes -= byteCount;
            registry.releasePlan(activity, statement.sql(), byteCount);
        }
    }

    public void checkLimit(String kind, long byteCount) {
        if (byteCount > registry.getSessionLimitBytes()) {
            throw new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "the session's %s exceed limitBytes=%d; close the unused ones"
                            .formatted(kind, registry.getSessionLimitBytes()));
        }
    }

    /** Reports that the session holds byteCount besides its named statements. */
    public void reportBytes(long byteCount) {
        long roundedBytes = (byteCount + statementBytes) / STEP_BYTES * STEP_BYTES;
        if (roundedBytes != reportedBytes) {
            registry.addBytes(activity, roundedBytes - reportedBytes);
            reportedBytes = roundedBytes;
        }
        releaseValues();
    }

    private static long estimateSharedBytes(PreparedStatement statement) {
        return statement.sql() == null
                ? 0
                : HeapEstimates.estimateStatementBytes(statement.sql())
                        + 16L * statement.parameterTypes().size();
    }

    private static long estimateOwnBytes(String name, PreparedStatement statement) {
        return NAMED_OBJECT_BYTES
                + name.length()
                + (statement.command() == null
                        ? 0
                        : HeapEstimates.estimatePlanBytes(statement.text())
                                + 16L * statement.parameterTypes().size());
    }
}
