package dev.ordo.sql.executor.expression;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import dev.ordo.sql.executor.Frame;
import dev.ordo.sql.executor.MemoryAccount;
import dev.ordo.sql.executor.Scalar;
import dev.ordo.sql.function.Volatility;
import dev.ordo.sql.type.Types;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A volatile condition that has one result for each combination of the rows of some tables, however often a join repeats it. */
public final class MemoizedCondition extends Scalar {
    /** The results are discarded at this size, so that a large scan needs no more memory. */
    private static final int MAX_RESULT_BYTES = 16 << 20;

    private static final int ENTRY_BYTES = 112;

    private record Results(Map<ByteBuffer, Boolean> resultsByKey, MemoryAccount memory) {}

    private final int requiredKeyCount;
    private final boolean isSample;
    private final int stateIndex;

    /**
     * @param keys the row keys of the tables that every combination has
     * @param nullableKeys those of the tables that an outer join extends with nulls
     */
    public MemoizedCondition(Scalar condition, List<Scalar> keys, List<Scalar> nullableKeys, int stateIndex) {
        super(
                Types.BOOL,
                stateIndex,
                true,
                Stream.of(List.of(condition), keys, nullableKeys)
                        .flatMap(List::stream)
                        .toList());
        this.requiredKeyCount = keys.size();
        this.isSample = isSample(condition);
        this.stateIndex = stateIndex;
    }

    /** Returns whether {@code random()} is the only volatile part of value, so that a seed determines its result. */
    public static boolean isSample(Scalar value) {
        return switch (value) {
            case Call call
            when call.getFunction().definition().volatility() == Volatility.VOLATILE ->
                call.getName().equals("random") && !(call.getFunction().body() instanceof RoutineBody);
            default ->
                value.getOperands().stream().anyMatch(Scalar::isVolatile)
                        && value.getOperands().stream()
                                .filter(Scalar::isVolatile)
                                .allMatch(MemoizedCondition::isSample);
        };
    }

    /** Discards the results in frame, for another run of the subquery that contains this condition. */
    void reset(Frame frame) {
        if (frame.getState(stateIndex) instanceof Results results) {
            results.memory.release();
        }
        frame.setState(stateIndex, null);
    }

    @Override
    public Object compute(Frame frame) {
        byte[] key = encodeKey(frame);
        if (key == null) {
            return operands[0].isTrue(frame);
        }
        return isSample ? evaluateSample(key, frame) : evaluateOnce(ByteBuffer.wrap(key), frame);
    }

    /** Returns null if a scan has not supplied the key of its row. */
    private byte @Nullable [] encodeKey(Frame frame) {
        ByteArrayDataOutput output = ByteStreams.newDataOutput();
        for (int i = 1; i < operands.length; i++) {
            if (operands[i].evaluate(frame) instanceof byte[] rowKey) {
                output.writeInt(rowKey.length);
                output.write(rowKey);
            } else if (i <= requiredKeyCount) {
                return null;
            } else {
                output.writeInt(0);
            }
        }
        return output.toByteArray();
    }

    /** Derives the random values from key and one seed for the run, which takes no memory for the rows. */
    private boolean evaluateSample(byte[] key, Frame frame) {
        if (!(frame.getState(stateIndex) instanceof HashFunction seededHash)) {
            frame.setState(stateIndex, Hashing.sipHash24(frame.execution.nextRandomLong(), 0));
            return evaluateSample(key, frame);
        }
        return frame.execution.runWithRandomSeed(seededHash.hashBytes(key).asLong(), () -> operands[0].isTrue(frame));
    }

    private boolean evaluateOnce(ByteBuffer key, Frame frame) {
        if (!(frame.getState(stateIndex) instanceof Results results)) {
            frame.setState(stateIndex, new Results(new HashMap<>(), new MemoryAccount(frame.execution)));
            return evaluateOnce(key, frame);
        }
        Boolean result = results.resultsByKey.get(key);
        if (result == null) {
            result = operands[0].isTrue(frame);
            if (results.memory.getByteCount() > MAX_RESULT_BYTES) {
                results.resultsByKey.clear();
                results.memory.release();
            }
            results.memory.addBytes((long) ENTRY_BYTES + key.remaining());
            results.resultsByKey.put(key, result);
        }
        return result;
    }

    @Override
    public String toString() {
        return operands[0].toString();
    }
}
