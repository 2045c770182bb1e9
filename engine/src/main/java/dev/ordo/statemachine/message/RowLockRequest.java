package dev.ordo.statemachine.message;

import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.codec.ByteWriter;
import dev.ordo.sql.lock.RowLock;
import dev.ordo.sql.lock.RowLockMode;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The row locks of one statement.
 *
 * @param snapshotSeqno the state in which the statement found the candidates of choices
 * @param locks those that it needs, in the order in which they are taken
 * @param nowaitIndexes the indexes of the locks for which it does not wait
 * @param batchQuery null unless it has one choice, which may yield a short batch
 */
public record RowLockRequest(
        long snapshotSeqno,
        List<RowLock> locks,
        BitSet nowaitIndexes,
        List<Choice> choices,
        Kind kind,
        @Nullable BatchQuery batchQuery) {
    /** The order of the constants is part of the message format. */
    public enum Kind {
        NORMAL,
        /** Its locks only protect plain reads. They delay only requests that wait, and never cause an error. */
        WEAK,
        /** It is the preferred victim of a deadlock, because its origin submits it again. From cluster version 6. */
        PREEMPTIBLE;

        private static final Kind[] KINDS = values();

        @SuppressWarnings("EnumOrdinal")
        public int encode() {
            return ordinal();
        }

        public static Kind decode(int code) {
            return KINDS[code];
        }
    }

    private static final RowLockMode[] MODES = RowLockMode.values();

    /** A scan with SKIP LOCKED. It gets the first rowCount of candidates whose rows are all free and unchanged. */
    public record Choice(int rowCount, CandidateList candidates) {
        public Choice(int rowCount, List<List<RowLock>> candidates) {
            this(rowCount, CandidateList.of(candidates));
        }
    }

    public RowLockRequest(long snapshotSeqno, List<RowLock> locks, BitSet nowaitIndexes, List<Choice> choices) {
        this(snapshotSeqno, locks, nowaitIndexes, choices, Kind.NORMAL, null);
    }

    public ByteWriter encode(ByteWriter out) {
        encodeLocks(locks, out.writeVarLong(snapshotSeqno));
        out.writeSizedBytes(nowaitIndexes.toByteArray()).writeVarInt(choices.size());
        choices.forEach(choice -> choice.candidates.encode(out.writeVarInt(choice.rowCount)));

        out.writeByte(kind.encode()).writeBoolean(batchQuery != null);
        if (batchQuery != null) {
            batchQuery.encode(out);
        }
        return out;
    }

    public static RowLockRequest decode(ByteReader in) {
        return new RowLockRequest(
                in.readVarLong(),
                decodeLocks(in),
                BitSet.valueOf(in.readSizedBytes()),
                decodeList(in, () -> new Choice(in.readVarInt(), new CandidateList(in.readSizedBytes()))),
                Kind.decode(in.readByte()),
                in.readBoolean() ? BatchQuery.decode(in) : null);
    }

    static RowLockMode decodeMode(ByteReader in) {
        return MODES[in.readByte()];
    }

    @SuppressWarnings("EnumOrdinal") // The order of the constants is fixed.
    public static ByteWriter encodeLocks(List<RowLock> locks, ByteWriter out) {
        out.writeVarInt(locks.size());
        locks.forEach(
                lock -> out.writeSizedBytes(lock.key()).writeByte(lock.mode().ordinal()));
        return out;
    }

    public static List<RowLock> decodeLocks(ByteReader in) {
        return decodeList(in, () -> new RowLock(in.readSizedBytes(), decodeMode(in)));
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
