package dev.ordo.statemachine.message;

import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.codec.ByteWriter;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The results of {@code current_setting}, as captured values with the tag {@link CapturedValues#SETTING}. */
public final class CapturedSettings {
    public static final String FUNCTION_NAME = "current_setting";

    private CapturedSettings() {}

    /** Returns the values to capture for a setting called name. Its value is null if it does not exist. */
    public static long[] encodeSetting(String name, @Nullable String value) {
        ByteWriter out =
                new ByteWriter().writeString(name).writeBoolean(value != null).writeString(value == null ? "" : value);
        long[] words = new long[Math.ceilDiv(out.size(), Long.BYTES)];
        ByteBuffer.wrap(Arrays.copyOf(out.toByteArray(), words.length * Long.BYTES))
                .asLongBuffer()
                .get(words);
        return words;
    }

    /** Returns the result for arguments, or aborts the replay. */
    public static @Nullable String findResult(long[] capturedValues, Object[] arguments) {
        ByteBuffer bytes = ByteBuffer.allocate(capturedValues.length / 2 * Long.BYTES);
        for (int index = 0; index < capturedValues.length; index += 2) {
            if (capturedValues[index] == CapturedValues.SETTING) {
                bytes.putLong(capturedValues[index + 1]);
            }
        }
        boolean allowsMissing = arguments.length > 1 && (Boolean) arguments[1];
        for (ByteReader in = new ByteReader(bytes.array()); in.position() < bytes.position(); ) {
            String name = in.readString();
            boolean exists = in.readBoolean();
            String value = in.readString();
            if (name.equals(arguments[0]) && (exists || allowsMissing)) {
                return exists ? value : null;
            }
            in.skip(Math.floorMod(-in.position(), Long.BYTES));
        }
        throw new ReplayAbortException("replay needs a setting that the first execution did not read");
    }
}
