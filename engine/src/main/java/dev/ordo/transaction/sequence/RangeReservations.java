package dev.ordo.transaction.sequence;

import static java.util.Objects.requireNonNull;

import com.google.common.math.LongMath;
import com.google.common.primitives.Ints;
import dev.ordo.sql.catalog.Sequence;
import dev.ordo.sql.catalog.SequenceStore;
import dev.ordo.statemachine.message.Outcome;
import dev.ordo.statemachine.version.ClusterVersion;
import dev.ordo.storage.BlockingMode;
import dev.ordo.transaction.record.RecordingTransaction;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Makes {@code setval(s, nextval(s) + 9)} atomic. Other sessions draw until its commit, so it must not write the counter. It takes the
 * values of its range out of the reserved blocks at once instead. An instance belongs to one connection.
 */
final class RangeReservations {
    private static final int MAX_VALUE_COUNT = 1 << 28;

    /** What the running statement has taken from one sequence. */
    private record Usage(long lastValue, long valueCount) {}

    /** Consecutive values that only this connection draws, so that the next attempt of its statement succeeds. */
    private record OwnBlock(Sequence sequence, long nextValue, long valueCount) {}

    /** The end of a claimed range, and the counter that setval asked for, which may lie between two values of sequence. */
    private record Claim(Sequence sequence, long lastValue, SequenceStore.Counter counter) {}

    private final SiteSequences site;
    private final Map<Integer, Usage> usagesByOid = new HashMap<>();
    private final Map<Integer, OwnBlock> blocksByOid = new HashMap<>();
    private final Map<Integer, Claim> claimsByOid = new HashMap<>();

    RangeReservations(SiteSequences site) {
        this.site = site;
    }

    void beginStatement() {
        usagesByOid.clear();
        claimsByOid.clear();
    }

    /** Returns whether the last statement has reserved a range. */
    boolean hasClaims() {
        return !claimsByOid.isEmpty();
    }

    void recordDraw(int sequenceOid, long value) {
        recordUsage(sequenceOid, value, 1);
    }

    private void recordUsage(int sequenceOid, long lastValue, long valueCount) {
        usagesByOid.merge(
                sequenceOid,
                new Usage(lastValue, valueCount),
                (known, _) -> new Usage(lastValue, known.valueCount() + valueCount));
    }

    /** Takes valueCount values of this connection's block of sequence, and returns the first. Returns null if it has too few. */
    @Nullable
    Long takeOwnValues(Sequence sequence, long valueCount) {
        OwnBlock block = blocksByOid.remove(sequence.oid());
        if (block == null
                || block.sequence().generation() != sequence.generation()
                || block.valueCount() < valueCount
                || site.blocks.isSkipped(sequence, block.nextValue())) {
            return null;
        }
        blocksByOid.put(
                sequence.oid(),
                new OwnBlock(
                        sequence,
                        block.nextValue() + valueCount * sequence.increment(),
                        block.valueCount() - valueCount));
        return block.nextValue();
    }

    /**
     * Returns how many values after the statement's last draw from sequence the counter uses up, or -1 if it gives that one
     * back. Returns null if counter does not continue such a draw.
     */
    @Nullable
    Integer countValues(Sequence sequence, SequenceStore.Counter counter) {
        Usage usage = usagesByOid.get(sequence.oid());
        if (usage == null || !sequence.isInRange(counter.lastValue())) {
            return null;
        }
        long distance = LongMath.saturatedSubtract(counter.lastValue(), usage.lastValue());
        long count = counter.isCalled()
                ? Math.floorDiv(distance, sequence.increment())
                : Math.ceilDiv(distance, sequence.increment()) - 1;
        long minCount = distance % sequence.increment() == 0 ? -Math.min(1, usage.valueCount()) : 0;
        return count >= minCount && count <= MAX_VALUE_COUNT ? Integer.valueOf((int) count) : null;
    }

    /** Takes valueCount values, the result of {@link #countValues} for counter. If others have one, it prepares the next attempt. It blocks. */
    boolean tryClaimValues(Sequence sequence, int valueCount, SequenceStore.Counter counter) {
        Usage usage = requireNonNull(usagesByOid.get(sequence.oid()));
        boolean isClaimed = blocksByOid.containsKey(sequence.oid())
                ? takeOwnValues(sequence, valueCount) != null
                : site.blocks.tryClaimValues(
                        sequence,
                        usage.lastValue(),
                        valueCount,
                        () -> site.readLatestCounter(sequence).lastValue());
        if (isClaimed) {
            long lastValue = usage.lastValue() + valueCount * sequence.increment();
            recordUsage(sequence.oid(), lastValue, valueCount);
            claimsByOid.put(sequence.oid(), new Claim(sequence, lastValue, counter));
        } else {
            long neededCount = (usage.valueCount() + valueCount) * (claimsByOid.containsKey(sequence.oid()) ? 2 : 1);
            Outcome.Block block = site.blocks.reserveValues(sequence, Ints.saturatedCast(neededCount));
            blocksByOid.put(sequence.oid(), new OwnBlock(sequence, block.firstValue(), block.valueCount()));
        }
        return isClaimed;
    }

    private void returnOwnValues(int oid) {
        OwnBlock block = blocksByOid.remove(oid);
        if (block != null && block.valueCount() > 0) {
            long lastValue = block.nextValue()
                    + (block.valueCount() - 1) * block.sequence().increment();
            site.returnValues(block.sequence(), block.nextValue(), lastValue);
        }
    }

    /** Makes the sequence continue at the counter of claim, unless a site has reserved later values. */
    private void alignCounter(Claim claim) {
        Sequence sequence = claim.sequence();
        long nextValue = claim.counter().lastValue() + (claim.counter().isCalled() ? sequence.increment() : 0);
        if (nextValue != claim.lastValue() + sequence.increment() && sequence.isBefore(claim.lastValue(), nextValue)) {
            site.returnValues(sequence, nextValue, claim.lastValue());
        }
    }

    /** Returns the site's values after the claimed ones, which the commit would discard, and lets transaction see that counter. */
    void endStatement(RecordingTransaction transaction, IntPredicate usesCounter) {
        if (claimsByOid.isEmpty() || site.database.getClusterVersion() < ClusterVersion.CORRECTIONS) {
            return;
        }
        for (int oid : claimsByOid.keySet()) {
            if (!usesCounter.test(oid)) {
                returnOwnValues(oid);
                site.blocks.returnValues(oid).join();
                alignCounter(requireNonNull(claimsByOid.get(oid)));
            }
        }
        transaction.tryMoveSnapshot(BlockingMode.BLOCKING);
    }
}
