package dev.ordo.transport;

import static dev.ordo.transport.FragmentEncoder.DATA_OFFSET;
import static dev.ordo.transport.FragmentEncoder.PROTECTED_OFFSET;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reassembles the batches of a {@link FragmentEncoder}. Each is output at most once, as soon as it is complete. */
final class FragmentDecoder {
    static final int WINDOW_SIZE = 4096;

    private final Consumer<ByteBuffer> output;
    /** The latest fragments, by their number modulo the size. */
    private final byte[] @Nullable [] window = new byte[WINDOW_SIZE][];

    FragmentDecoder(Consumer<ByteBuffer> output) {
        this.output = output;
    }

    void handleFragment(byte[] fragment) {
        long number = getNumber(fragment);
        byte[] previous = window[Math.floorMod(number, WINDOW_SIZE)];
        if (previous != null && getNumber(previous) >= number) {
            return;
        }
        window[Math.floorMod(number, WINDOW_SIZE)] = fragment;
        long firstNumber = number - fragment[DATA_OFFSET - 2];
        byte[][] fragments = new byte[fragment[DATA_OFFSET - 1]][];
        int length = 0;
        for (int index = fragments.length - 1; index >= 0; index--) {
            byte[] member = findFragment(firstNumber + index);
            if (member == null) {
                return;
            }
            fragments[index] = member;
            length += member.length - DATA_OFFSET;
        }
        ByteBuffer batch = ByteBuffer.allocate(length);
        for (byte[] member : fragments) {
            batch.put(member, DATA_OFFSET, member.length - DATA_OFFSET);
        }
        output.accept(batch.flip());
    }

    /** Restores the group's missing fragment if exactly one is missing, and returns whether it did. */
    boolean handleParity(byte[] parity) {
        long firstNumber = getNumber(parity);
        long endNumber = firstNumber + parity[PROTECTED_OFFSET];
        long missingNumber = -1;
        for (long number = firstNumber; number < endNumber; number++) {
            if (findFragment(number) == null) {
                if (missingNumber >= 0) {
                    return false;
                }
                missingNumber = number;
            }
        }
        if (missingNumber < 0) {
            return false;
        }
        ByteBuffer restored = ByteBuffer.allocate(parity.length - 1)
                .put(FragmentEncoder.FRAGMENT)
                .putLong(missingNumber)
                .put(parity, PROTECTED_OFFSET + 1, parity.length - PROTECTED_OFFSET - 1);
        for (long number = firstNumber; number < endNumber; number++) {
            byte[] member = findFragment(number);
            if (member != null) {
                FragmentEncoder.xorFragment(member, restored.array(), PROTECTED_OFFSET);
            }
        }
        handleFragment(Arrays.copyOf(restored.array(), DATA_OFFSET + restored.getChar(PROTECTED_OFFSET)));
        return true;
    }

    private byte @Nullable [] findFragment(long number) {
        byte[] fragment = window[Math.floorMod(number, WINDOW_SIZE)];
        return fragment != null && getNumber(fragment) == number ? fragment : null;
    }

    private static long getNumber(byte[] body) {
        return ByteBuffer.wrap(body).getLong(1);
    }
}
