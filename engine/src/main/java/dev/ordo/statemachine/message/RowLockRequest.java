package dev.ordo.statemachine.message;

import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.codec.ByteWriter;
import dev.ordo.sql.lock.RowLock;
import dev.ordo.sql.lock.RowLockMode;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;

/**
 * The row locks of one statement.
 *
 * @param snapshotSeqno the state in which the statement found the candidates of choices
 * @param locks those that it needs, in the order in which they are taken
 * @param nowaitIndexes the indexes of the locks for which it does not wait
 */
public record RowLockRequest(long snapshotSeqno, List<RowLock> locks, BitSet nowaitIndexes, List<Choice> choices) {
    private static final RowLockMode[] MODES = RowLockMode.values();

    /** A scan with SKIP LOCKED. It gets the first rowCount of candidates whose rows are all free and unchanged. */
    public record Choice(int rowCount, List<List<RowLock>> candidates) {}

    public ByteWriter encode(ByteWriter out) {
        encodeLocks(locks, out.writeVarLong(snapshotSeqno));
        out.writeSizedBytes(nowaitIndexes.toByteArray()).writeVarInt(choices.size());
        for (Choice choice : choices) {
            out.writeVarInt(choice.rowCount).writeVarInt(choice.candidates.size());
            choice.candidates.forEach(candidate -> encodeLocks(candidate, out));
        }
        return out;
    }

    public static RowLockRequest decode(ByteReader in) {
        return new RowLockRequest(
                in.readVarLong(),
                decodeLocks(in),
                BitSet.valueOf(in.readSizedBytes()),
                decodeList(in, () -> new Choice(in.readVarInt(), decodeList(in, () -> decodeLocks(in)))));
    }

    @SuppressWarnings("EnumOrdinal") // The order of the constants is fixed.
    public static ByteWriter encodeLocks(List<RowLock> locks, ByteWriter out) {
        out.writeVarInt(locks.size());
        locks.forEach(
                lock -> out.writeSizedBytes(lock.key()).writeByte(lock.mode().ordinal()));
        return out;
    }

    public static List<RowLock> decodeLocks(ByteReader in) {
        return decodeList(in, () -> new RowLock(in.readSizedBytes(), MODES[in.readByte()]));
    }

    static <T> List<T> decodeList(ByteReader in, Supplier<T> elementDecoder) {
        int size = in.readVarInt();
        List<T> elements = new ArrayList<>(size);
        while (elements.size() < size) {
            elements.add(elementDecoder.get());
        }
        return elements;
    }
}
