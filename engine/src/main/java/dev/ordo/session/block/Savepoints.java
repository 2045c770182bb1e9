package dev.ordo.session.block;

import dev.ordo.session.context.SessionContext;
import dev.ordo.session.settings.SessionSettings;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.transaction.Transaction;
import dev.ordo.transaction.statement.TransactionSavepoint;
import java.util.ArrayList;
import java.util.List;

/** The stack of a transaction block's named savepoints. */
final class Savepoints {
    /**
     * One savepoint.
     *
     * @param sequence the number of savepoints that the session has created up to and including this one
     * @param cumulativeBytes the heap of this savepoint and of those below it
     */
    record Entry(
            String name,
            long sequence,
            long cumulativeBytes,
            TransactionSavepoint position,
            SessionSettings.Checkpoint settings) {}

    private static final int MAX_COUNT = 100_000;
    private static final int ENTRY_BYTES = 200;

    private final SessionContext context;
    private final List<Entry> entries = new ArrayList<>();
    private long lastSequence;

    Savepoints(SessionContext context) {
        this.context = context;
    }

    boolean isEmpty() {
        return entries.isEmpty();
    }

    long getLastSequence() {
        return lastSequence;
    }

    long estimateBytes() {
        return entries.isEmpty() ? 0 : entries.getLast().cumulativeBytes();
    }

    void addSavepoint(String name, Transaction transaction) {
        if (entries.size() >= MAX_COUNT) {
            throw new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED, "the transaction exceeds maxSavepointCount=" + MAX_COUNT);
        }
        SessionSettings.Checkpoint settings = context.settings.createCheckpoint();
        boolean sharesSettings =
                !entries.isEmpty() && entries.getLast().settings().equals(settings);
        long cumulativeBytes = estimateBytes()
                + ENTRY_BYTES
                + (sharesSettings
                        ? 0
                        : settings.current().getByteCount() + settings.session().getByteCount());
        context.memory.checkLimit("savepoints", cumulativeBytes);
        entries.add(new Entry(name, ++lastSequence, cumulativeBytes, transaction.createSavepoint(), settings));
    }

    /** Removes the savepoints above the latest one called name, and returns that one. */
    Entry truncateTo(String name) {
        for (int index = entries.size() - 1; index >= 0; index--) {
            if (entries.get(index).name().equals(name)) {
                entries.subList(index + 1, entries.size()).clear();
                return entries.getLast();
            }
        }
        throw new SqlException(
                SqlState.INVALID_SAVEPOINT_SPECIFICATION, "savepoint \"%s\" does not exist".formatted(name));
    }

    /** As {@link #truncateTo}, but it removes that savepoint too. */
    Entry removeSavepoint(String name) {
        truncateTo(name);
        return entries.removeLast();
    }

    void clear() {
        entries.clear();
    }
}
