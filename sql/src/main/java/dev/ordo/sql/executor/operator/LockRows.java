package dev.ordo.sql.executor.operator;

import static java.util.Objects.requireNonNull;

import com.google.common.math.LongMath;
import dev.ordo.sql.ast.Query;
import dev.ordo.sql.executor.Cursor;
import dev.ordo.sql.executor.Frame;
import dev.ordo.sql.executor.Operator;
import dev.ordo.sql.executor.Scalar;
import dev.ordo.sql.keyspace.KeyValueTransaction;
import dev.ordo.sql.lock.RowLock;
import dev.ordo.sql.lock.RowLockMode;
import dev.ordo.sql.lock.RowLocker;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A locking clause: locks the table rows behind each row of input.
 *
 * <p>With SKIP LOCKED, the scans of those tables record no reads. Each row that is taken enters the read set. If the
 * candidates run out, the result depends on the absence of others, so the scanned ranges enter it too, apart from the skipped rows.
 *
 * @param slots all slots that the consumer reads
 * @param inputSlots all slots that the input may read again
 * @param demand null if the number of rows that the consumer needs is unknown
 */
public record LockRows(
        Operator input,
        List<Target> targets,
        int[] slots,
        int[] inputSlots,
        @Nullable Demand demand) implements Operator.Unary {
    /** The LIMIT and OFFSET of the query, neither of which is volatile. */
    public record Demand(Scalar limit, Scalar offset) {
        private long evaluateRowCount(Frame frame) {
            return LongMath.saturatedAdd(
                    Operators.Limit.evaluateLimit(limit, frame), Operators.Limit.evaluateOffset(offset, frame));
        }
    }

    /** A locked table, whose row's key is in keySlot. */
    public record Target(int keySlot, RowLockMode mode, Query.WaitPolicy waitPolicy) {
        public boolean isSkipLocked() {
            return waitPolicy == Query.WaitPolicy.SKIP_LOCKED;
        }

        private RowLock createLock(Frame frame) {
            return new RowLock((byte[]) requireNonNull(frame.slots[keySlot]), mode);
        }
    }

    /** Returns whether root locks each row as it is fetched. */
    public static boolean locksResultOf(Operator root) {
        return root instanceof LockRows || (root instanceof Operator.Unary unary && locksResultOf(unary.input()));
    }

    private boolean skipsLockedRows() {
        return targets.stream().anyMatch(Target::isSkipLocked);
    }

    @Override
    public Cursor open(Frame frame) {
        if (skipsLockedRows()) {
            return new SkippingCursor(this, frame);
        }
        return new Cursor.Forwarding(input.open(frame)) {
            @Override
            public boolean next() {
                boolean hasRow = source.next();
                if (hasRow) {
                    takeRow(frame);
                }
                return hasRow;
            }
        };
    }

    private void takeRow(Frame frame) {
        for (Target target : targets) {
            RowLock lock = target.createLock(frame);
            if (target.isSkipLocked()) {
                frame.reader.get(lock.key());
            } else {
                frame.execution.getRowLocker().lockRow(lock, target.waitPolicy == Query.WaitPolicy.NOWAIT);
            }
        }
    }

    @Override
    public String describe() {
        return skipsLockedRows() ? "Skip Locked" : "LockRows";
    }

    private static final class SkippingCursor extends Cursor.Forwarding {
        /** @param index ascends in the order of the input */
        @SuppressWarnings("ArrayRecordComponent")
        private record SavedRow(long index, @Nullable Object[] values) {}

        private static final int MAX_SKIPPED_KEY_COUNT = 20_000;

        private final Set<ByteBuffer> skippedKeys = new HashSet<>();
        private final LockRows plan;
        private final Frame frame;
        private final List<Target> targets;
        private final RowLocker.Selection selection;
        private final boolean allowsDeferral;
        private final Deque<SavedRow> deferredRows = new ArrayDeque<>();

        /** The rows that were taken while an earlier one was deferred, and have not been returned. */
        private final Deque<SavedRow> takenRows = new ArrayDeque<>();

        private long savedRowCount;
        private long takenRowCount;

        /** The value of the plan's demand, or -1 until it is needed. */
        private long maxRowCount = -1;

        private @Nullable Object @Nullable [] lastInputRow;
        private boolean isInputExhausted;

        SkippingCursor(LockRows plan, Frame frame) {
            super(plan.input.open(frame));
            this.plan = plan;
            this.frame = frame;
            this.targets = plan.targets.stream().filter(Target::isSkipLocked).toList();
            this.selection = frame.execution.getRowLocker().openSelection();
            this.allowsDeferral = plan.demand != null || !selection.takesOutOfOrder();
            if (targets.size() == 1) {
                frame.getCandidateReads().setBounds(targets.getFirst().keySlot, selection.findBounds());
            }
        }

        @Override
        public boolean next() {
            while (!isFirstTakenRowReady()) {
                boolean isRetry =
                        deferredRows.size() + takenRows.size() >= selection.getMaxDeferredCount() || !advanceInput();
                if (isRetry && deferredRows.isEmpty()) {
                    selection.checkSkippedRows(this::hasCandidate);
                    selection.reportExhaustion();
                    targets.forEach(target -> frame.getCandidateReads().recordReads(target.keySlot, skippedKeys));
                    return false;
                }
                if (isRetry) {
                    restoreRow(deferredRows.removeFirst());
                }
                List<RowLock> locks = createLocks(frame);
                RowLocker.Decision decision = selection.offerCandidate(locks, !isRetry && allowsDeferral);
                if (decision == RowLocker.Decision.TAKE) {
                    plan.takeRow(frame);
                    takenRowCount++;
                    // A deferred row precedes all rows that are still deferred or buffered.
                    if (isRetry || deferredRows.isEmpty() || !selection.takesOutOfOrder()) {
                        return true;
                    }
                    takenRows.addLast(new SavedRow(savedRowCount++, frame.saveSlots(plan.slots)));
                } else if (decision == RowLocker.Decision.DEFER) {
                    deferredRows.addLast(new SavedRow(savedRowCount++, frame.saveSlots(plan.slots)));
                } else if (locks.size() == 1 && skippedKeys.size() < MAX_SKIPPED_KEY_COUNT) {
                    skippedKeys.add(ByteBuffer.wrap(locks.getFirst().key()));
                }
            }
            restoreRow(takenRows.removeFirst());
            return true;
        }

        /** Returns whether takenRows has a row before which the query will take no other. */
        private boolean isFirstTakenRowReady() {
            if (takenRows.isEmpty()) {
                return false;
            }
            if (maxRowCount < 0) {
                maxRowCount = requireNonNull(plan.demand).evaluateRowCount(frame);
            }
            return takenRowCount >= maxRowCount
                    || deferredRows.isEmpty()
                    || takenRows.getFirst().index < deferredRows.getFirst().index;
        }

        private void restoreRow(SavedRow row) {
            if (lastInputRow == null) {
                lastInputRow = frame.saveSlots(plan.inputSlots);
            }
            frame.restoreSlots(plan.slots, row.values);
        }

        private List<RowLock> createLocks(Frame row) {
            if (targets.size() == 1) {
                return List.of(targets.getFirst().createLock(row));
            }

            List<RowLock> locks = new ArrayList<>(targets.size());
            targets.forEach(target -> locks.add(target.createLock(row)));
            return locks;
        }

        private boolean hasCandidate(KeyValueTransaction state, Predicate<List<RowLock>> condition) {
            Frame laterFrame = frame.createFrameOn(state);
            try (Cursor rows = plan.input.open(laterFrame)) {
                while (rows.next()) {
                    if (condition.test(createLocks(laterFrame))) {
                        return true;
                    }
                }
            }
            return false;
        }

        private boolean advanceInput() {
            if (lastInputRow != null) {
                // The input expects its slots as it left them.
                frame.restoreSlots(plan.inputSlots, lastInputRow);
                lastInputRow = null;
            }
            isInputExhausted = isInputExhausted || !source.next();
            return !isInputExhausted;
        }
    }
}
