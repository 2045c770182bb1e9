package dev.ordo.coordinator.commit;

import dev.ordo.coordinator.Scheduler;
import dev.ordo.sql.catalog.Sequence;
import dev.ordo.statemachine.message.Message;
import dev.ordo.statemachine.message.Outcome;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.WouldBlockException;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Hands out sequence values from blocks that this site has reserved through the order. The next block is reserved when
 * half of a block is used, and blocks grow with demand, so only a sequence's first use at a site waits. Thread-safe.
 */
public final class SequenceBlocks {
    private static final int MIN_BLOCK_SIZE = 32;
    private static final int MAX_BLOCK_SIZE = 1 << 18;

    /** Blocks grow until one lasts this long. */
    private static final long TARGET_BLOCK_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** A block holds at most this fraction of a sequence's values, so that sites do not exhaust a short one. */
    private static final int MAX_RANGE_DIVISOR = 1024;

    private static final long SKIP_RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final Scheduler scheduler;
    private final Submitter submitter;
    private final ConcurrentHashMap<Integer, Supply> suppliesByOid = new ConcurrentHashMap<>();

    public SequenceBlocks(Scheduler scheduler, Submitter submitter) {
        this.scheduler = scheduler;
        this.submitter = submitter;
    }

    /** Returns the next value of a committed sequence. Without a reserved value, it blocks if mode allows that. */
    public long nextValue(Sequence sequence, BlockingMode mode) {
        return nextValue(sequence, MAX_BLOCK_SIZE, mode);
    }

    /** The same, but it reserves no block of over blockSizeLimit values. */
    public long nextValue(Sequence sequence, int blockSizeLimit, BlockingMode mode) {
        Supply supply = suppliesByOid.get(sequence.oid());
        if (supply == null || supply.sequence.generation() < sequence.generation()) {
            supply = suppliesByOid.merge(
                    sequence.oid(),
                    new Supply(sequence),
                    (known, added) -> known.sequence.generation() < added.sequence.generation() ? added : known);
        }
        if (supply.sequence.generation() != sequence.generation()) {
            supply = new Supply(sequence); // The snapshot is outdated, and the reservation will say so.
        }
        while (true) {
            CompletableFuture<Submitter.Delivery> reservation;
            synchronized (supply) {
                if (supply.remainingCount > 0) {
                    return supply.takeValue(blockSizeLimit);
                }
                reservation = supply.reserveBlock(blockSizeLimit);
            }
            if (mode == BlockingMode.NON_BLOCKING) {
                throw WouldBlockException.INSTANCE;
            }
            Futures.getOutcome(reservation.join());
        }
    }

    /** Makes value, which no client has seen, the next one again. Does nothing if a later value has been taken or skipped. */
    public void restoreValue(Sequence sequence, long value) {
        Supply supply = suppliesByOid.get(sequence.oid());
        if (supply != null && supply.sequence.generation() == sequence.generation()) {
            supply.restoreValue(value);
        }
    }

    /** Applies skip here at once, and submits it until it is ordered. The future is that of the first attempt. */
    public CompletableFuture<Submitter.Delivery> submitSkip(Message.SkipSequenceValues skip) {
        dropSkippedValues(skip);
        CompletableFuture<Submitter.Delivery> attempt = submitter.submit(skip);
        retrySubmission(skip, attempt);
        return attempt;
    }

    /** Submits the cancellation of the deferred skips with ticket until it is ordered. */
    public void cancelDeferredSkips(long ticket) {
        Message cancel = new Message.CancelDeferredSkips(ticket);
        retrySubmission(cancel, submitter.submit(cancel));
    }

    private void retrySubmission(Message message, CompletableFuture<Submitter.Delivery> attempt) {
        Futures.whenDone(attempt, delivery -> {
            if (!(delivery instanceof Submitter.Applied)) {
                scheduler.schedule(() -> retrySubmission(message, submitter.submit(message)), SKIP_RETRY_NANOS);
            }
        });
    }

    /** Returns whether a skip has dropped the reserved values of sequence up to value. */
    public boolean isSkipped(Sequence sequence, long value) {
        Supply supply = suppliesByOid.get(sequence.oid());
        return supply != null && supply.sequence.generation() == sequence.generation() && supply.isSkipped(value);
    }

    public void dropSkippedValues(Message.SkipSequenceValues skip) {
        Supply supply = suppliesByOid.get(skip.sequenceOid());
        if (supply != null
                && supply.sequence.generation() == skip.generation()
                && supply.sequence.isInRange(skip.lastValue())) {
            supply.skipValues(skip.lastValue());
        }
    }

    /** Takes the valueCount values after drawnValue, or gives that one back if valueCount is -1. Returns false if others have one. It blocks. */
    public boolean tryClaimValues(Sequence sequence, long drawnValue, int valueCount, LongSupplier lastReservedValue) {
        Supply supply = suppliesByOid.get(sequence.oid());
        int takenCount = supply == null || supply.sequence.generation() != sequence.generation()
                ? 0
                : supply.takeSuccessors(drawnValue, valueCount);
        long lastTakenValue = drawnValue + takenCount * sequence.increment();
        return takenCount >= valueCount
                || (lastReservedValue.getAsLong() == lastTakenValue
                        && reserveValues(sequence, valueCount - takenCount)
                                .equals(new Outcome.Block(
                                        lastTakenValue + sequence.increment(), valueCount - takenCount)));
    }

    /** Reserves up to valueCount values for the caller alone. It blocks. */
    public Outcome.Block reserveValues(Sequence sequence, int valueCount) {
        return (Outcome.Block) Futures.getOutcome(submitter
                .submit(new Message.ReserveSequence(sequence.oid(), sequence.generation(), valueCount))
                .join());
    }

    /** Gives up this site's unused values of the sequence with sequenceOid. The future never fails. */
    public CompletableFuture<?> returnValues(int sequenceOid) {
        Supply supply = suppliesByOid.get(sequenceOid);
        return supply == null ? Futures.DONE : supply.returnValues();
    }

    /** Returns the size of the largest block that suits the range of sequence. */
    public static int getMaxBlockSize(Sequence sequence) {
        double count = ((double) sequence.maxValue() - sequence.minValue()) / Math.abs((double) sequence.increment());
        return Math.clamp((long) (count / MAX_RANGE_DIVISOR), 1, MAX_BLOCK_SIZE);
    }

    /** The reserved values of one generation of a sequence. Guarded by its monitor. */
    private final class Supply {
        final Sequence sequence;
        final int maxBlockSize;
        final ArrayDeque<Outcome.Block> blocks = new ArrayDeque<>();
        long usedCountOfFirstBlock;
        long remainingCount;
        long lastRemovedValue;
        int blockSize;
        long lastReservationNanos;

        @Nullable
        CompletableFuture<Submitter.Delivery> reservation;

        /** Null, or the value up to which a block that arrives later must be dropped too. */
        @Nullable
        Long skippedValue;

        Supply(Sequence sequence) {
            this.sequence = sequence;
            maxBlockSize = getMaxBlockSize(sequence);
            blockSize = Math.min(MIN_BLOCK_SIZE, maxBlockSize);
        }

        @SuppressWarnings("FutureReturnValueIgnored") // If reserving ahead fails, a later call tries again.
        long takeValue(int blockSizeLimit) {
            long value = getValue(blocks.element(), usedCountOfFirstBlock);
            removeValue();
            if (remainingCount < Math.min(blockSize, blockSizeLimit) / 2) {
                reserveBlock(blockSizeLimit);
            }
            return value;
        }

        synchronized void restoreValue(long value) {
            if (value != lastRemovedValue || isSkipped(value)) {
                return;
            }
            if (usedCountOfFirstBlock == 0) {
                blocks.addFirst(new Outcome.Block(value, 1));
            } else if (isNextValue(value + sequence.increment())) {
                usedCountOfFirstBlock--;
            } else {
                return;
            }
            remainingCount++;
            lastRemovedValue = value - sequence.increment();
        }

        synchronized boolean isSkipped(long value) {
            return skippedValue != null && !sequence.isBefore(skippedValue, value);
        }

        synchronized void skipValues(long lastValue) {
            if (!sequence.isCyclic() && (skippedValue == null || sequence.isBefore(skippedValue, lastValue))) {
                skippedValue = lastValue;
            }
            while (remainingCount > 0
                    && !sequence.isBefore(lastValue, getValue(blocks.element(), usedCountOfFirstBlock))) {
                removeValue();
            }
        }

        /** Returns how many of the valueCount values after drawnValue it has taken. See {@link #tryClaimValues}. */
        int takeSuccessors(long drawnValue, int valueCount) {
            getReservation().join();
            synchronized (this) {
                if (valueCount < 0 && usedCountOfFirstBlock > 0 && isNextValue(drawnValue + sequence.increment())) {
                    usedCountOfFirstBlock--;
                    remainingCount++;
                } else if (valueCount < 0 && usedCountOfFirstBlock == 0) {
                    blocks.addFirst(new Outcome.Block(drawnValue, 1));
                    remainingCount++;
                }
                int takenCount = 0;
                for (;
                        takenCount < valueCount && isNextValue(drawnValue + (takenCount + 1L) * sequence.increment());
                        takenCount++) {
                    removeValue();
                }
                return takenCount;
            }
        }

        private synchronized CompletableFuture<?> getReservation() {
            return reservation != null ? reservation : Futures.DONE;
        }

        private boolean isNextValue(long value) {
            return remainingCount > 0 && getValue(blocks.element(), usedCountOfFirstBlock) == value;
        }

        synchronized CompletableFuture<?> returnValues() {
            CompletableFuture<?> lastReturn = Futures.DONE;
            while (!blocks.isEmpty()) {
                Outcome.Block block = blocks.removeLast();
                lastReturn = submitter.submit(new Message.ReturnSequenceValues(
                        sequence.oid(), sequence.generation(),
                        getValue(block, blocks.isEmpty() ? usedCountOfFirstBlock : 0),
                                getValue(block, block.valueCount() - 1)));
            }
            usedCountOfFirstBlock = 0;
            remainingCount = 0;
            return lastReturn;
        }

        private long getValue(Outcome.Block block, long index) {
            return block.firstValue() + index * sequence.increment();
        }

        private void removeValue() {
            lastRemovedValue = getValue(blocks.element(), usedCountOfFirstBlock);
            remainingCount--;
            if (++usedCountOfFirstBlock == blocks.element().valueCount()) {
                blocks.remove();
                usedCountOfFirstBlock = 0;
            }
        }

        /** Returns the pending reservation, or a new one. It completes after its block has been added. */
        CompletableFuture<Submitter.Delivery> reserveBlock(int blockSizeLimit) {
            if (reservation != null && !reservation.isDone()) {
                return reservation;
            }
            long nowNanos = scheduler.getNanoTime();
            if (reservation != null
                    && blockSize < blockSizeLimit
                    && nowNanos - lastReservationNanos < TARGET_BLOCK_NANOS) {
                blockSize = Math.min(blockSize * 4, maxBlockSize);
            }
            lastReservationNanos = nowNanos;
            reservation = submitter
                    .submit(new Message.ReserveSequence(
                            sequence.oid(), sequence.generation(), Math.min(blockSize, blockSizeLimit)))
                    .thenApply(this::addBlock);
            return reservation;
        }

        private synchronized Submitter.Delivery addBlock(Submitter.Delivery delivery) {
            if (delivery instanceof Submitter.Applied applied && applied.outcome() instanceof Outcome.Block block) {
                blocks.add(block);
                remainingCount += block.valueCount();
                if (skippedValue != null) {
                    skipValues(skippedValue);
                }
            }
            return delivery;
        }
    }
}
