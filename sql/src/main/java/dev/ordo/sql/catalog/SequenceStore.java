package dev.ordo.sql.catalog;

import com.google.common.primitives.Ints;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.keyspace.KeyValueTransaction;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The counters of sequences. Each has its own key, so reserving values does not change the catalog
 * version. An absent counter is at the sequence's start value.
 */
public final class SequenceStore {
    /** A counter: the next value is {@code lastValue} itself unless {@code isCalled}. */
    public record Counter(long lastValue, boolean isCalled) {
        /** Returns whether all remaining values of sequence come after value. */
        public boolean hasPassed(Sequence sequence, long value) {
            return sequence.isBefore(value, lastValue) || (value == lastValue && isCalled);
        }
    }

    /** The values {@code firstValue + i * increment}, for i from 0 to {@code valueCount - 1}. */
    public record Reservation(long firstValue, int valueCount) {}

    private SequenceStore() {}

    public static Counter readCounter(KeyValueTransaction transaction, Sequence sequence) {
        return decodeCounter(transaction.get(CatalogKeys.encodeCounterKey(sequence.oid())), sequence);
    }

    /** As {@link #readCounter}, outside the read set. */
    public static Counter peekCounter(KeyValueTransaction transaction, Sequence sequence) {
        return decodeCounter(transaction.getUnrecorded(CatalogKeys.encodeCounterKey(sequence.oid())), sequence);
    }

    private static Counter decodeCounter(byte @Nullable [] value, Sequence sequence) {
        if (value == null) {
            return new Counter(sequence.start(), false);
        }
        ByteBuffer buffer = ByteBuffer.wrap(value);
        return new Counter(buffer.getLong(), buffer.get() != 0);
    }

    /** Takes between 1 and {@code maxCount} consecutive values, or throws 2200H if none is left. */
    public static Reservation reserve(KeyValueTransaction transaction, Sequence sequence, int maxCount) {
        Counter counter = readCounter(transaction, sequence);
        long firstValue = counter.isCalled() ? getSuccessor(sequence, counter.lastValue()) : counter.lastValue();
        long remainingSteps = countRemainingSteps(sequence, firstValue);
        int valueCount = Long.compareUnsigned(remainingSteps, maxCount) < 0 ? (int) remainingSteps + 1 : maxCount;
        writeCounter(transaction, sequence, new Counter(firstValue + (valueCount - 1) * sequence.increment(), true));
        return new Reservation(firstValue, valueCount);
    }

    /** Returns, as an unsigned number, how many values follow {@code value} before the limit. */
    private static long countRemainingSteps(Sequence sequence, long value) {
        return sequence.increment() > 0
                ? Long.divideUnsigned(sequence.maxValue() - value, sequence.increment())
                : Long.divideUnsigned(value - sequence.minValue(), -sequence.increment());
    }

    private static long getSuccessor(Sequence sequence, long value) {
        boolean isAscending = sequence.increment() > 0;
        // A reservation that was concurrent with ALTER SEQUENCE may have passed the new limit.
        if (!sequence.isPastLimit(value) && countRemainingSteps(sequence, value) != 0) {
            return value + sequence.increment();
        }
        if (sequence.isCyclic()) {
            return isAscending ? sequence.minValue() : sequence.maxValue();
        }
        throw new SqlException(
                SqlState.SEQUENCE_GENERATOR_LIMIT_EXCEEDED,
                "nextval: reached " + (isAscending ? "maximum" : "minimum") + " value of sequence \"" + sequence.name()
                        + "\" (" + (isAscending ? sequence.maxValue() : sequence.minValue()) + ")");
    }

    /**
     * Implements setval. This is a catalog change: the sequence gets a new generation, so that every
     * site discards the values that it has reserved.
     */
    public static void setValue(
            KeyValueTransaction transaction, Catalog catalog, Sequence sequence, long value, boolean isCalled) {
        if (!sequence.isInRange(value)) {
            throw new SqlException(
                    SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
                    "setval: value " + value + " is out of bounds for sequence \"" + sequence.name() + "\" ("
                            + sequence.minValue() + ".." + sequence.maxValue() + ")");
        }
        writeCounter(transaction, sequence, new Counter(value, isCalled));
        recordReset(transaction, catalog, sequence.withNextGeneration());
        startGeneration(transaction, catalog, sequence);
    }

    /** Notes that setval or RESTART has created the generation of sequence, which may thus repeat the values of earlier ones. */
    public static void recordReset(KeyValueTransaction transaction, Catalog catalog, Sequence sequence) {
        if (!catalog.hasVersion5Semantics()) {
            transaction.put(CatalogKeys.encodeResetKey(sequence.oid()), Ints.toByteArray(sequence.generation()));
        }
    }

    /** Returns the generation of the last {@link #recordReset} of sequence, or 0. */
    public static int readResetGeneration(KeyValueTransaction transaction, Sequence sequence) {
        byte[] value = transaction.get(CatalogKeys.encodeResetKey(sequence.oid()));
        return value == null ? 0 : Ints.fromByteArray(value);
    }

    /** Makes every site discard the values of sequence that it has reserved. */
    public static void startGeneration(KeyValueTransaction transaction, Catalog catalog, Sequence sequence) {
        new CatalogEditor(transaction, catalog).put(sequence.withNextGeneration());
    }

    /** Overwrites the counter. Unless it only advances, the caller also stores a new generation. */
    public static void writeCounter(KeyValueTransaction transaction, Sequence sequence, Counter counter) {
        byte[] value = ByteBuffer.allocate(Long.BYTES + 1)
                .putLong(counter.lastValue())
                .put((byte) (counter.isCalled() ? 1 : 0))
                .array();
        transaction.put(CatalogKeys.encodeCounterKey(sequence.oid()), value);
    }

    public static void deleteCounter(KeyValueTransaction transaction, Catalog catalog, Sequence sequence) {
        transaction.delete(CatalogKeys.encodeCounterKey(sequence.oid()));
        if (!catalog.hasVersion5Semantics()) {
            transaction.delete(CatalogKeys.encodeResetKey(sequence.oid()));
        }
    }
}
