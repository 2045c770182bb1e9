package dev.ordo.transaction.lock;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import dev.ordo.sql.PreparedSql;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.lock.RowLock;
import dev.ordo.sql.lock.RowLockMode;
import dev.ordo.statemachine.certification.Read;
import dev.ordo.statemachine.certification.TableWatches;
import dev.ordo.statemachine.message.Message;
import dev.ordo.statemachine.message.RowLockRequest;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Cursor;
import dev.ordo.storage.WouldBlockException;
import dev.ordo.transaction.record.RecordingTransaction;
import dev.ordo.transaction.record.StatementAttempt;
import dev.ordo.transaction.retry.StatementRestart;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * With {@code ordo.row_locks = wait}, protects an update transaction's plain reads of contended rows. It covers the queries that return
 * whole rows, as those of an ORM do, because any change of such a row aborts the transaction. No failure of a weak lock is an error.
 */
final class WeakLocks {
    /** Bounds both the wait for a weak lock and the time for which it is held. */
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** A query that reads more rows takes no weak lock. */
    private static final int MAX_ROW_COUNT = 100;

    private final LockSession session;
    private final HeldRowLocks held;
    private final List<Long> tickets = new ArrayList<>();

    /** The transaction asks for each row only once. */
    private final RowLockSet requestedLocks = new RowLockSet();

    // The request in flight, if there is one.
    private @Nullable LockWait wait;
    private List<RowLock> awaitedLocks = List.of();

    WeakLocks(LockSession session, HeldRowLocks held) {
        this.session = session;
        this.held = held;
    }

    List<Long> getTickets() {
        return tickets;
    }

    /** Throws {@link StatementRestart} if attempt, a query that has its result, has read contended rows without a lock. */
    void restartIfContended(StatementAttempt attempt) {
        RecordingTransaction recording = attempt.getRecording();
        awaitedLocks = listContendedRows(attempt);
        if (awaitedLocks.isEmpty()) {
            return;
        }

        LockManager manager = session.manager;
        awaitedLocks.forEach(requestedLocks::addLock);
        wait = new LockWait(
                manager,
                manager.random.nextLong(),
                "a row lock",
                manager.scheduler.getNanoTime(),
                Math.min(TIMEOUT_NANOS, session.getTimeoutNanos(LockSession.DEFAULT_TIMEOUT)));
        RowLockRequest request = new RowLockRequest(
                recording.getSnapshotSeqno(), awaitedLocks, new BitSet(), List.of(), RowLockRequest.Kind.WEAK, null);
        manager.submitRequest(wait, new Message.AcquireRowLocks(wait.ticket, session.id, List.of(), request));
        throw new StatementRestart(wait.answer.handle((_, _) -> true), true, StatementLocks.createChangedRowError());
    }

    private List<RowLock> listContendedRows(StatementAttempt attempt) {
        RecordingTransaction recording = attempt.getRecording();
        List<Read> reads = attempt.listReads();
        Set<Integer> storageIds =
                findReturnedTables(requireNonNull(attempt.findStatement()), recording.loadCommittedCatalog());
        List<Read> rowReads = reads.stream()
                .filter(read -> (read.kind() == Read.Kind.VALUE || read.kind() == Read.Kind.RANGE)
                        && storageIds.contains(TableWatches.getStorageId(read.key())))
                .toList();
        if (rowReads.stream().mapToLong(read -> Math.max(1, read.rowCount())).sum() > MAX_ROW_COUNT) {
            return List.of();
        }

        RowLockSet contended = new RowLockSet();
        for (Read read : rowReads) {
            if (read.end() == null) {
                addIfContended(
                        read.key(),
                        requireNonNull(recording.getSnapshot().get(read.key(), attempt.getMode()))
                                .seqno(),
                        contended);
                continue;
            }
            try (Cursor rows = recording.getSnapshot().scan(read.key(), read.end(), false, attempt.getMode())) {
                while (rows.next()) {
                    addIfContended(rows.getKey(), rows.getSeqno(), contended);
                }
            }
        }
        return contended.listLocks();
    }

    /** A row is contended if it is locked, or if a holder of its lock has changed it recently. */
    private void addIfContended(byte[] key, long rowSeqno, RowLockSet contended) {
        RowLock lock = new RowLock(key, RowLockMode.SHARE);
        if (!held.covers(lock)
                && !requestedLocks.covers(lock)
                && (session.table.isLocked(lock)
                        || (rowSeqno > session.manager.recentSeqno
                                && session.table.getReleaseSeqno(key, true) >= rowSeqno))) {
            contended.addLock(lock);
        }
    }

    /** Returns the storage ids of the tables without an escrow column of which statement returns all columns. */
    private static Set<Integer> findReturnedTables(PreparedSql statement, Catalog catalog) {
        SetMultimap<Integer, Integer> columnIdsByTableOid = HashMultimap.create();
        statement.getColumns().forEach(column -> columnIdsByTableOid.put(column.tableOid(), column.columnId()));

        Set<Integer> storageIds = new HashSet<>();
        columnIdsByTableOid.asMap().forEach((oid, columnIds) -> {
            if (catalog.findObject(oid) instanceof Table table
                    && table.columns().stream()
                            .allMatch(column -> column.escrow() == null && columnIds.contains(column.id()))) {
                storageIds.add(table.storageId());
            }
        });
        return storageIds;
    }

    /** Takes over the answer, after the snapshot has moved if it can. It may throw {@link WouldBlockException}, and be called again. */
    void prepareRestart(LockVisibility visibility, RecordingTransaction recording, BlockingMode mode) {
        if (wait != null
                && recording.getWriteCount() > 0
                && GrantedRequest.hasChangedRow(awaitedLocks, recording, mode)) {
            // On its snapshot, the transaction would read a row that aborts it.
            visibility.compareWithLatestState(recording);
            visibility.requireCatchUp();
        }
        endRequest();
    }

    /** Keeps the request in flight if it is granted, and otherwise withdraws it. */
    void endRequest() {
        LockWait ended = wait;
        wait = null;
        if (ended == null) {
            return;
        }
        if (!session.table.isGranted(ended.ticket)) {
            session.manager.withdrawRequest(ended);
            return;
        }

        tickets.add(ended.ticket);
        LockManager manager = session.manager;
        manager.scheduler.schedule(
                () -> {
                    if (manager.table.isGranted(ended.ticket)) {
                        manager.withdrawRequest(ended);
                    }
                },
                TIMEOUT_NANOS);
    }

    void releaseLocks() {
        session.releaseTickets(tickets);
        tickets.clear();
    }
}
