package dev.ordo.statemachine.request;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Longs;
import dev.ordo.statemachine.message.Message;
import java.nio.ByteBuffer;

/**
 * What the row of a committed request id holds after its first byte: the {@link RequestResult}, and who may see it.
 *
 * @param hasOtherRole whether the row belongs to the session's user, and the transaction ran as another role
 * @param settingsHash identifies the custom settings with which the transaction ran under a policy, or is 0
 */
public record StoredResult(boolean hasOtherRole, long settingsHash, String text) {
    /** The section of a commit that holds a settingsHash other than 0. */
    public static final int SETTINGS_SECTION_TAG = 10;

    /** Precedes hasOtherRole and settingsHash, unless both have their defaults. No UTF-8 text contains it. */
    private static final byte HEADER_MARKER = (byte) 0xFF;

    private static final int HEADER_BYTES = 2 + Long.BYTES;

    static long getSettingsHash(Message.Commit commit) {
        byte[] section = commit.sections().findSection(SETTINGS_SECTION_TAG);
        return section == null ? 0 : Longs.fromByteArray(section);
    }

    byte[] encode() {
        byte[] textBytes = text.getBytes(UTF_8);
        return !hasOtherRole && settingsHash == 0
                ? textBytes
                : ByteBuffer.allocate(HEADER_BYTES + textBytes.length)
                        .put(HEADER_MARKER)
                        .put((byte) (hasOtherRole ? 1 : 0))
                        .putLong(settingsHash)
                        .put(textBytes)
                        .array();
    }

    static StoredResult decode(byte[] row) {
        ByteBuffer buffer = ByteBuffer.wrap(row, 1, row.length - 1);
        if (!buffer.hasRemaining() || row[1] != HEADER_MARKER) {
            return new StoredResult(false, 0, UTF_8.decode(buffer).toString());
        }
        buffer.get();
        return new StoredResult(
                buffer.get() != 0, buffer.getLong(), UTF_8.decode(buffer).toString());
    }
}
