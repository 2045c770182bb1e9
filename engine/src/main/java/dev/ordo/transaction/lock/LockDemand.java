package dev.ordo.transaction.lock;

import com.google.common.collect.Lists;
import dev.ordo.sql.PreparedSql;
import dev.ordo.sql.ast.DmlStatement;
import dev.ordo.sql.lock.RowLock;
import dev.ordo.sql.lock.RowLocker;
import dev.ordo.statemachine.StateMachine;
import dev.ordo.statemachine.lock.LockKeys;
import dev.ordo.statemachine.message.BatchQuery;
import dev.ordo.statemachine.message.Invocation;
import dev.ordo.statemachine.message.RowLockRequest;
import dev.ordo.statemachine.message.StatementDefinition;
import dev.ordo.transaction.client.ClientContext;
import dev.ordo.transaction.record.StatementAttempt;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The row locks that one attempt of a statement has used, apart from those of earlier statements. */
final class LockDemand {
    private static final int MAX_BATCH_QUERY_BYTES = 8 << 10;

    final RowLockSet locks = new RowLockSet();

    /** The rows for which it does not wait in any case. */
    final Set<ByteBuffer> nowaitKeys = new HashSet<>();

    /** The locks of LOCK TABLE, for which it waits whatever its policy. */
    final Set<ByteBuffer> awaitedKeys = new HashSet<>();

    /** The rows that SKIP LOCKED has taken without a reservation. The order may choose others. */
    final RowLockSet takenLocks = new RowLockSet();

    /** The missing locks that may depend on {@link #takenLocks}. A wait for them could last for another worker's whole job. */
    final RowLockSet dependentLocks = new RowLockSet();

    long takenRowCount;
    long takenKeyBytes;
    long candidateKeyBytes;

    /** Whether a missing lock is that of a stored row or a table, and whether one is that of a key that the transaction inserts. */
    boolean lacksStoredKey;

    boolean lacksNewKey;

    /** The scans with SKIP LOCKED that have taken rows without a reservation. */
    final List<ReservingSelection> selections = new ArrayList<>();

    /** The number of all scans with SKIP LOCKED. */
    int scanCount;

    /** Whether one of them reads only the range of its reserved rows. */
    boolean hasBoundedScan;

    /** Whether NOWAIT applies to a lock on a whole table. */
    private boolean hasNowaitLock;

    /** Returns whether one of {@link #locks} is not reserved. */
    boolean hasMissingLock() {
        return lacksStoredKey || lacksNewKey;
    }

    void addLock(RowLock lock, boolean isNowait) {
        if (locks.covers(lock)) {
            return; // Its first use decides whether it waits.
        }
        locks.addOrEscalate(lock);
        hasNowaitLock |= isNowait;
        if (isNowait && nowaitKeys.size() <= RowLockSet.MAX_ROW_COUNT) {
            nowaitKeys.add(ByteBuffer.wrap(lock.key()));
        }
    }

    /** Returns the range of grantedLocks if they are exactly the rows that the attempt's only scan needs, and otherwise null. */
    RowLocker.@Nullable KeyRange findSufficientRange(List<RowLock> grantedLocks) {
        if (scanCount != 1
                || selections.size() != 1
                || !locks.isEmpty()
                || !selections.getFirst().isSatisfiedBy(grantedLocks.size())) {
            return null;
        }

        List<byte[]> keys = Lists.transform(grantedLocks, RowLock::key);
        byte[] lastKey = Collections.max(keys, Arrays::compareUnsigned);
        return new RowLocker.KeyRange(
                Collections.min(keys, Arrays::compareUnsigned), Arrays.copyOf(lastKey, lastKey.length + 1));
    }

    boolean isReserved() {
        return !hasMissingLock() && selections.isEmpty();
    }

    /** Makes the rows that SKIP LOCKED has taken required ones, for an attempt that cannot run again with other rows. */
    void requireTakenRows() {
        takenLocks.listLocks().forEach(lock -> addLock(lock, true));
        dependentLocks.listLocks().forEach(lock -> addLock(lock, false));
        selections.clear();
    }

    /** shortBatch is null unless the request that this one replaces has got a short batch. */
    RowLockRequest createRequest(
            StatementAttempt attempt, ClientContext client, boolean waits, @Nullable BatchQuery shortBatch) {
        List<RowLock> required = locks.listLocks();
        BitSet nowaitIndexes = new BitSet();
        for (int index = 0; index < required.size(); index++) {
            byte[] key = required.get(index).key();
            nowaitIndexes.set(
                    index,
                    !(waits || awaitedKeys.contains(ByteBuffer.wrap(key)))
                            || (hasNowaitLock
                                    && (nowaitKeys.contains(ByteBuffer.wrap(key)) || LockKeys.isTableKey(key))));
        }
        return new RowLockRequest(
                attempt.getRecording().getSnapshotSeqno(),
                required,
                nowaitIndexes,
                selections.stream().map(ReservingSelection::createChoice).toList(),
                RowLockRequest.Kind.NORMAL,
                selections.size() == 1 && selections.getFirst().hasAllMatches()
                        ? createBatchQuery(attempt, client)
                        : selections.isEmpty() ? shortBatch : null);
    }

    private @Nullable BatchQuery createBatchQuery(StatementAttempt attempt, ClientContext client) {
        StateMachine stateMachine = attempt.getRecording().database.stateMachine;
        PreparedSql statement = attempt.findStatement();
        if (statement == null
                || !(statement.getStatement() instanceof DmlStatement)
                || attempt.findNonReplayableReason() != null
                || !stateMachine.isReplayEnabled()) {
            return null;
        }

        StatementDefinition definition = createDefinition(statement, client);
        long definitionId = stateMachine.getDictionary().findId(definition);
        Invocation invocation = new Invocation(
                definitionId,
                definitionId == 0 ? definition : null,
                Invocation.encodeParameters(statement, attempt.parameters),
                attempt.copyCapturedValues(),
                null,
                false,
                true,
                null);
        return invocation.getByteCount() > MAX_BATCH_QUERY_BYTES
                ? null
                : new BatchQuery(
                        invocation,
                        attempt.transactionTimestamp,
                        selections.getFirst().isExhausted());
    }

    static StatementDefinition createDefinition(PreparedSql statement, ClientContext client) {
        return StatementDefinition.create(
                statement,
                client.getRoleName(),
                client.getSearchPath(),
                client.getTimeZone(),
                client.getIntervalStyle(),
                client.getDateOrder());
    }
}
