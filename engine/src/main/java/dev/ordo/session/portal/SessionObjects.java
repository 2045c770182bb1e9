package dev.ordo.session.portal;

import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.transaction.activity.HeapEstimates;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A session's prepared statements and portals. The empty name is the unnamed one, which a new one replaces. */
public final class SessionObjects {
    private static final int MAX_STATEMENT_COUNT = 10_000;
    private static final int MAX_PORTAL_COUNT = 1_000;

    private final Map<String, PreparedStatement> statements = new HashMap<>();

    // These are shared empty collections until their first use, so that an ordinary request touches less memory.
    private Map<String, Portal> namedPortals = Collections.emptyMap();
    private Set<String> replaceableNames = Collections.emptySet();
    private Set<String> addedNames = Collections.emptySet();
    private Set<String> removedNames = Collections.emptySet();

    private final SessionMemory memory;
    private boolean isTracking;
    private long unnamedStatementBytes;
    private @Nullable Portal unnamedPortal;

    public SessionObjects(SessionMemory memory) {
        this.memory = memory;
    }

    /** Returns the heap that the portals and the unnamed statement take. */
    public long estimateBytes() {
        long byteCount = unnamedStatementBytes + (unnamedPortal == null ? 0 : unnamedPortal.estimateBytes());
        for (Map.Entry<String, Portal> entry : namedPortals.entrySet()) {
            byteCount += entry.getKey().length() + entry.getValue().estimateBytes();
        }
        return byteCount;
    }

    public void addStatement(String name, PreparedStatement statement) {
        if (replaceableNames.contains(name)) {
            removeStatement(name);
        }
        if (!name.isEmpty() && statements.containsKey(name)) {
            throw new SqlException(
                    SqlState.DUPLICATE_PREPARED_STATEMENT, "prepared statement \"%s\" already exists".formatted(name));
        }
        checkCount(name, statements.size(), "maxPreparedStatementCount", MAX_STATEMENT_COUNT);
        if (name.isEmpty()) {
            unnamedStatementBytes = Math.max(statement.longTextBytes(), statement.getLargePlanBytes());
        } else {
            memory.retainStatement(name, statement);
        }
        // The sessions of a pool use the same names, so a shared key stays in the CPU's cache.
        statements.put(name.intern(), statement);
        if (isTracking) {
            addedNames = addName(addedNames, name);
        }
    }

    public PreparedStatement getStatement(String name) {
        PreparedStatement statement = statements.get(name);
        if (statement == null) {
            throw new SqlException(
                    SqlState.INVALID_SQL_STATEMENT_NAME, "prepared statement \"%s\" does not exist".formatted(name));
        }
        return statement;
    }

    /** Returns the name, the text and the parameter type OIDs of each named statement. */
    public List<@Nullable Object[]> listStatements() {
        List<@Nullable Object[]> rows = new ArrayList<>();
        new TreeMap<>(statements)
                .tailMap("", false)
                .forEach((name, statement) -> rows.add(new Object[] {
                    name,
                    statement.text(),
                    statement.parameterTypes().stream()
                            .map(type -> (long) type.oid())
                            .toList()
                }));
        return rows;
    }

    /** Notes the statements that are added and removed from now on, because their responses may be retracted. */
    public void trackStatements() {
        isTracking = true;
    }

    /** Ends {@link #trackStatements}. */
    public void confirmStatements() {
        isTracking = false;
        addedNames.clear();
        removedNames.clear();
    }

    /**
     * The client may count a tracked statement as prepared or as skipped, so it can be bound or prepared again. It is removed if the
     * client could expect an earlier text under its name.
     */
    public void retractStatements() {
        for (String name : addedNames) {
            if (name.isEmpty() || removedNames.contains(name)) {
                removeStatement(name);
            } else {
                replaceableNames = addName(replaceableNames, name);
            }
        }
    }

    public void removeStatement(String name) {
        replaceableNames.remove(name);
        PreparedStatement statement = statements.remove(name);
        if (name.isEmpty()) {
            unnamedStatementBytes = 0;
        } else if (statement != null) {
            memory.releaseStatement(name, statement);
            if (isTracking) {
                removedNames = addName(removedNames, name);
            }
        }
    }

    public void removeNamedStatements() {
        statements.keySet().stream().filter(name -> !name.isEmpty()).toList().forEach(this::removeStatement);
    }

    public void addPortal(String name, Portal portal) {
        if (name.isEmpty()) {
            closePortal(name);
            unnamedPortal = portal;
            return;
        }
        if (namedPortals.containsKey(name)) {
            throw new SqlException(SqlState.DUPLICATE_CURSOR, "cursor \"%s\" already exists".formatted(name));
        }
        checkCount(name, namedPortals.size(), "maxPortalCount", MAX_PORTAL_COUNT);
        // A named portal can outlive its statement.
        portal.statementBytes = Math.max(
                HeapEstimates.estimatePlanBytes(portal.statement.text()), portal.statement.getLargePlanBytes());
        memory.checkLimit("cursors", estimateBytes() + name.length() + portal.estimateBytes());
        namedPortals = namedPortals.isEmpty() ? new HashMap<>(4) : namedPortals;
        namedPortals.put(name, portal);
    }

    public Portal getPortal(String name) {
        Portal portal = name.isEmpty() ? unnamedPortal : namedPortals.get(name);
        if (portal == null) {
            throw new SqlException(SqlState.INVALID_CURSOR_NAME, "cursor \"%s\" does not exist".formatted(name));
        }
        return portal;
    }

    public boolean containsPortal(Portal portal) {
        return portal.equals(unnamedPortal) || namedPortals.containsValue(portal);
    }

    public void closePortal(String name) {
        Portal portal = name.isEmpty() ? unnamedPortal : namedPortals.remove(name);
        unnamedPortal = name.isEmpty() ? null : unnamedPortal;
        if (portal != null) {
            portal.close();
        }
    }

    /** Closes the transaction's portals whose {@link Portal#savepointSequence} is at least {@code savepointSequence}. */
    public void closePortalsSince(long savepointSequence) {
        if (unnamedPortal != null && endsWithSavepoint(unnamedPortal, savepointSequence)) {
            closePortal("");
        }
        var iterator = namedPortals.values().iterator();
        while (iterator.hasNext()) {
            Portal portal = iterator.next();
            if (endsWithSavepoint(portal, savepointSequence)) {
                iterator.remove();
                portal.close();
            }
        }
    }

    private static boolean endsWithSavepoint(Portal portal, long savepointSequence) {
        return portal.savepointSequence >= savepointSequence && portal.ownTransaction == null;
    }

    /** Closes the portals that end with the transaction. */
    public void closeTransactionPortals() {
        closePortalsSince(0);
    }

    public void closeAllPortals() {
        closePortal("");
        namedPortals.values().forEach(Portal::close);
        namedPortals.clear();
    }

    private static Set<String> addName(Set<String> names, String name) {
        Set<String> extended = names.isEmpty() ? new HashSet<>() : names;
        extended.add(name);
        return extended;
    }

    private static void checkCount(String name, int count, String limitName, int limit) {
        if (count >= limit && !name.isEmpty()) {
            throw new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "the session has reached %s=%d; close the unused ones".formatted(limitName, limit));
        }
    }
}
