package dev.ordo.sql.executor.operator;

import static java.util.Objects.requireNonNull;

import dev.ordo.sql.executor.Cursor;
import dev.ordo.sql.executor.Frame;
import dev.ordo.sql.executor.Operator;
import dev.ordo.sql.keyspace.KeyValueTransaction;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * SKIP LOCKED: keeps the rows of input that the transaction can claim, and adds only those to the read set. A deferred
 * row is claimed when the input ends, or once {@link #MAX_DEFERRED_ROWS} are waiting.
 *
 * @param keySlots the slots that hold the keys of the rows to claim
 * @param slots all slots that the consumer reads
 * @param inputSlots all slots that the input may read again
 */
public record ClaimRows(Operator input, int[] keySlots, int[] slots, int[] inputSlots) implements Operator.Unary {
    private static final int MAX_DEFERRED_ROWS = 1024;

    @Override
    public Cursor open(Frame frame) {
        return new Cursor.Forwarding(input.open(frame)) {
            private final Deque<@Nullable Object[]> deferredRows = new ArrayDeque<>();
            private @Nullable Object @Nullable [] lastInputRow;
            private boolean isInputExhausted;

            @Override
            public boolean next() {
                while (true) {
                    boolean isRetry = deferredRows.size() >= MAX_DEFERRED_ROWS || !advanceInput();
                    if (isRetry) {
                        if (deferredRows.isEmpty()) {
                            frame.reader.reportEndOfCandidates();
                            return false;
                        }
                        if (lastInputRow == null) {
                            lastInputRow = frame.saveSlots(inputSlots);
                        }
                        frame.restoreSlots(slots, deferredRows.removeFirst());
                    }
                    KeyValueTransaction.ClaimResult result = claimRow(frame, !isRetry);
                    if (result == KeyValueTransaction.ClaimResult.CLAIMED) {
                        return true;
                    }
                    if (result == KeyValueTransaction.ClaimResult.DEFERRED) {
                        deferredRows.addLast(frame.saveSlots(slots));
                    }
                }
            }

            private boolean advanceInput() {
                if (lastInputRow != null) {
                    // The input expects its slots as it left them.
                    frame.restoreSlots(inputSlots, lastInputRow);
                    lastInputRow = null;
                }
                isInputExhausted = isInputExhausted || !source.next();
                return !isInputExhausted;
            }
        };
    }

    private KeyValueTransaction.ClaimResult claimRow(Frame frame, boolean allowDeferral) {
        for (int i = 0; i < keySlots.length; i++) {
            byte[] key = (byte[]) requireNonNull(frame.slots[keySlots[i]]);
            KeyValueTransaction.ClaimResult result = frame.reader.tryClaim(key, allowDeferral && i == 0);
            if (result != KeyValueTransaction.ClaimResult.CLAIMED) {
                return result;
            }
        }
        for (int keySlot : keySlots) {
            frame.reader.get((byte[]) requireNonNull(frame.slots[keySlot]));
        }
        return KeyValueTransaction.ClaimResult.CLAIMED;
    }

    @Override
    public String describe() {
        return "Skip Locked";
    }
}
