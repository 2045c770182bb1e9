package dev.ordo.transport;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.Consumer;

/**
 * Splits batches into numbered fragments that fit a datagram, and follows each group of fragments by their XOR, from
 * which {@link FragmentDecoder} restores any one lost fragment of the group without a round trip.
 *
 * <p>A fragment is {@link #FRAGMENT}, its number (64 bits), its length (16 bits), its index in the batch and the
 * batch's fragment count (8 bits each), and the bytes. A parity is {@link #PARITY}, the number of the group's first
 * fragment, the group's size (8 bits), and the XOR of the fragments from their length on.
 */
final class FragmentEncoder {
    static final byte FRAGMENT = 0;
    static final byte PARITY = 1;
    static final int PROTECTED_OFFSET = 1 + Long.BYTES;
    static final int DATA_OFFSET = PROTECTED_OFFSET + 4;
    /** With all headers, a parity has 1,280 bytes over IPv6, the least MTU that any IPv6 path must carry. */
    static final int MAX_DATA_BYTES = 1193;

    static final int MAX_BATCH_BYTES = 52 * MAX_DATA_BYTES;
    private static final int MAX_GROUP_SIZE = 8;
    /** Bounds how long a receiver waits for the parity that repairs a loss. */
    private static final long MAX_GROUP_NANOS = 8_000_000;

    private final Consumer<byte[]> output;
    private final byte[] parity = new byte[DATA_OFFSET - PROTECTED_OFFSET + MAX_DATA_BYTES];
    private long nextNumber;
    private int groupSize;
    private int parityLength;
    private long groupStartNanos;

    FragmentEncoder(Consumer<byte[]> output) {
        this.output = output;
    }

    /** Emits the first {@code length} bytes of {@code batch}, at most {@link #MAX_BATCH_BYTES}. */
    void encodeBatch(byte[] batch, int length, boolean addsParity, long nowNanos) {
        if (!addsParity) {
            emitParity();
        }
        int fragmentCount = Math.ceilDiv(length, MAX_DATA_BYTES);
        // Equal sizes, for the segmentation offload, and because a parity is as long as the longest fragment of its
        // group.
        int fragmentBytes = Math.ceilDiv(length, fragmentCount);
        for (int index = 0; index < fragmentCount; index++) {
            int offset = index * fragmentBytes;
            int dataBytes = Math.min(fragmentBytes, length - offset);
            byte[] fragment = ByteBuffer.allocate(DATA_OFFSET + dataBytes)
                    .put(FRAGMENT)
                    .putLong(nextNumber++)
                    .putChar((char) dataBytes)
                    .put((byte) index)
                    .put((byte) fragmentCount)
                    .put(batch, offset, dataBytes)
                    .array();
            output.accept(fragment);
            if (addsParity) {
                addToGroup(fragment, nowNanos);
            }
        }
    }

    /** Ends a group that has been open for too long. */
    void emitOverdueParity(long nowNanos) {
        if (nowNanos - groupStartNanos >= MAX_GROUP_NANOS) {
            emitParity();
        }
    }

    private void addToGroup(byte[] fragment, long nowNanos) {
        if (groupSize++ == 0) {
            groupStartNanos = nowNanos;
        }
        parityLength = Math.max(parityLength, fragment.length - PROTECTED_OFFSET);
        xorFragment(fragment, parity, 0);
        if (groupSize == MAX_GROUP_SIZE) {
            emitParity();
        }
    }

    private void emitParity() {
        if (groupSize == 0) {
            return;
        }
        output.accept(ByteBuffer.allocate(PROTECTED_OFFSET + 1 + parityLength)
                .put(PARITY)
                .putLong(nextNumber - groupSize)
                .put((byte) groupSize)
                .put(parity, 0, parityLength)
                .array());
        Arrays.fill(parity, 0, parityLength, (byte) 0);
        groupSize = 0;
        parityLength = 0;
    }

    static void xorFragment(byte[] fragment, byte[] target, int targetOffset) {
        for (int index = 0; index < fragment.length - PROTECTED_OFFSET; index++) {
            target[targetOffset + index] ^= fragment[PROTECTED_OFFSET + index];
        }
    }
}
