package dev.ordo.session.output;

import java.util.Arrays;
import java.util.stream.IntStream;

/** The format codes of parameters or result columns: one for all values, or one for each. */
public record Formats(boolean[] binaryFlags) {
    public static final Formats TEXT = new Formats(new boolean[] {false});
    public static final Formats BINARY = new Formats(new boolean[] {true});

    private static final int MAX_SHARED_COUNT = 32;

    /** Element {@code 2 * count} is for text, and the next one for binary. */
    private static final Formats[] SHARED = IntStream.range(0, 2 * MAX_SHARED_COUNT + 2)
            .mapToObj(index -> createRepeated(index % 2 == 1, index / 2))
            .toArray(Formats[]::new);

    /** Returns count equal codes. */
    public static Formats repeatFormat(boolean isBinary, int count) {
        return count <= MAX_SHARED_COUNT ? SHARED[2 * count + (isBinary ? 1 : 0)] : createRepeated(isBinary, count);
    }

    private static Formats createRepeated(boolean isBinary, int count) {
        boolean[] flags = new boolean[count];
        Arrays.fill(flags, isBinary);
        return new Formats(flags);
    }

    /** Returns whether one format applies to any number of values. */
    public boolean isUniform() {
        return binaryFlags.length == 1;
    }

    public boolean isBinary(int index) {
        return binaryFlags[isUniform() ? 0 : index];
    }

    /** Returns whether there is a format for each of {@code valueCount} values, and none to spare. */
    public boolean covers(int valueCount) {
        return isUniform() || binaryFlags.length == valueCount;
    }
}
