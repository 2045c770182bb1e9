package dev.ordo.transaction.activity;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.ordo.memory.MemoryPool;
import dev.ordo.sql.PreparedSql;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A site's sessions, and the memory that they hold between statements. When their sum exceeds the limit, it terminates
 * the largest, so that a client which hoards memory harms no other. Thread-safe.
 */
public final class SessionRegistry {
    /** The estimate for an idle connection, with its TLS state and its first buffers. */
    public static final int SESSION_BYTES = 16 << 10;

    private final MemoryPool pool;
    private final long limitBytes;
    private final Map<Integer, SessionActivity> sessionsByProcessId = new LinkedHashMap<>();
    private final Multiset<Integer> userOids = HashMultiset.create();

    /** Sessions share the plans of their prepared statements, so the total counts each plan once. */
    private final Multiset<PreparedSql> retainedPlans = HashMultiset.create();

    /** The part of the pool that terminated sessions are about to free. */
    private long evictedBytes;

    public SessionRegistry(MemoryPool pool) {
        this.pool = pool;
        this.limitBytes = pool.getLimitBytes();
    }

    /** Returns the limit on one session's prepared statements, cursors and savepoints. */
    public long getSessionLimitBytes() {
        return limitBytes / 2;
    }

    /** Adds session, unless its user has connectionLimit sessions or the memory is used up. A negative limit is none. */
    public synchronized void register(SessionActivity session, int connectionLimit) {
        if (connectionLimit >= 0 && userOids.count(session.identity.userOid()) >= connectionLimit) {
            throw new SqlException(
                    SqlState.TOO_MANY_CONNECTIONS,
                    "too many connections for role \"%s\": connectionLimit=%d"
                            .formatted(session.identity.userName(), connectionLimit));
        }
        if (sessionsByProcessId.size() >= limitBytes * 3 / 4 / SESSION_BYTES) {
            throw new SqlException(
                    SqlState.TOO_MANY_CONNECTIONS,
                    "too many clients: the site's heap allows sessionCount=%d".formatted(sessionsByProcessId.size()));
        }
        sessionsByProcessId.put(session.identity.processId(), session);
        userOids.add(session.identity.userOid());
        addBytes(session, SESSION_BYTES);
    }

    /** Removes session, which must have released its plans. */
    public synchronized void unregister(SessionActivity session) {
        if (sessionsByProcessId.remove(session.identity.processId(), session)) {
            userOids.remove(session.identity.userOid());
            addBytes(session, -session.heldBytes);
        }
    }

    public synchronized @Nullable SessionActivity findSession(int processId) {
        return sessionsByProcessId.get(processId);
    }

    public synchronized List<SessionActivity> listSessions() {
        return List.copyOf(sessionsByProcessId.values());
    }

    public synchronized long getHeldBytes(SessionActivity session) {
        return session.heldBytes;
    }

    /** Records that session holds byteCount more, which may be negative. */
    public synchronized void addBytes(SessionActivity session, long byteCount) {
        account(session, byteCount, byteCount);
    }

    public synchronized void retainPlan(SessionActivity session, PreparedSql plan, long byteCount) {
        account(session, byteCount, retainedPlans.add(plan, 1) == 0 ? byteCount : 0);
    }

    public synchronized void releasePlan(SessionActivity session, PreparedSql plan, long byteCount) {
        account(session, -byteCount, retainedPlans.remove(plan, 1) == 1 ? -byteCount : 0);
    }

    private void account(SessionActivity session, long sessionByteCount, long siteByteCount) {
        session.heldBytes += sessionByteCount;
        evictedBytes += session.isEvicted ? sessionByteCount : 0;
        pool.forceReserve(siteByteCount);
        while (siteByteCount > 0 && pool.getReservedBytes() - evictedBytes > limitBytes) {
            SessionActivity largest = sessionsByProcessId.values().stream()
                    .filter(candidate -> !candidate.isEvicted)
                    .max(Comparator.comparingLong(candidate -> candidate.heldBytes))
                    .orElseThrow();
            largest.isEvicted = true;
            evictedBytes += largest.heldBytes;
            largest.control.terminate(new SqlException(
                            SqlState.OUT_OF_MEMORY,
                            "terminating connection: the site's sessions exceed limitBytes=%d".formatted(limitBytes))
                    .withDetail("This session holds the most: heldBytes=%d.".formatted(largest.heldBytes))
                    .withHint("Close unused prepared statements and cursors, and read results promptly."));
        }
    }
}
