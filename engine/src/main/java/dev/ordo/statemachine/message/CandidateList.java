package dev.ordo.statemachine.message;

import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.codec.ByteWriter;
import dev.ordo.sql.lock.RowLock;
import dev.ordo.sql.lock.RowLockMode;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;

/**
 * The candidates of a scan with SKIP LOCKED, each with the locks of its rows. One whose key differs from the previous key only in
 * its last byte takes one byte. They are decoded as they are iterated, since the choice usually ends early.
 */
public final class CandidateList implements Iterable<List<RowLock>> {
    /** Any other header is the difference of the last byte. */
    private static final int EXPLICIT_HEADER = 0;

    private final byte[] encoding;

    CandidateList(byte[] encoding) {
        this.encoding = encoding;
    }

    @SuppressWarnings("EnumOrdinal") // The order of the constants is fixed.
    public static CandidateList of(List<List<RowLock>> candidates) {
        ByteWriter out = new ByteWriter(candidates.size() + 32);
        RowLock previous = null;

        for (List<RowLock> candidate : candidates) {
            int header = candidate.size() == 1 && previous != null
                    ? computeHeader(previous, candidate.getFirst())
                    : EXPLICIT_HEADER;
            out.writeByte(header);
            if (header != EXPLICIT_HEADER) {
                previous = candidate.getFirst();
                continue;
            }

            out.writeVarInt(candidate.size());
            for (RowLock lock : candidate) {
                FrontCoding.writeKey(out, previous == null ? FrontCoding.NO_KEY : previous.key(), lock.key());
                out.writeByte(lock.mode().ordinal());
                previous = lock;
            }
        }
        return new CandidateList(out.toByteArray());
    }

    private static int computeHeader(RowLock previous, RowLock lock) {
        int lastIndex = lock.key().length - 1;
        return lock.mode() == previous.mode()
                        && lock.key().length == previous.key().length
                        && Arrays.mismatch(lock.key(), previous.key()) == lastIndex
                ? (lock.key()[lastIndex] - previous.key()[lastIndex]) & 0xFF
                : EXPLICIT_HEADER;
    }

    void encode(ByteWriter out) {
        out.writeSizedBytes(encoding);
    }

    @Override
    public Iterator<List<RowLock>> iterator() {
        return new Iterator<>() {
            private final ByteReader in = new ByteReader(encoding);
            private RowLock previous = new RowLock(FrontCoding.NO_KEY, RowLockMode.UPDATE);

            @Override
            public boolean hasNext() {
                return in.hasRemaining();
            }

            @Override
            public List<RowLock> next() {
                int header = in.readByte();
                if (header != EXPLICIT_HEADER) {
                    byte[] key = Arrays.copyOf(previous.key(), previous.key().length);
                    key[key.length - 1] += (byte) header;
                    previous = new RowLock(key, previous.mode());
                    return List.of(previous);
                }

                return RowLockRequest.decodeList(in, () -> {
                    previous = new RowLock(FrontCoding.readKey(in, previous.key()), RowLockRequest.decodeMode(in));
                    return previous;
                });
            }
        };
    }
}
