package dev.ordo.statemachine.request;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Longs;
import dev.ordo.statemachine.message.Message;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Stream;

/**
 * What the row of a committed request id holds after its first byte: the {@link RequestResult}, and who may see it.
 *
 * @param hasOtherRole whether the row belongs to the session's user, and the transaction ran as another role
 * @param settingsHash identifies the custom settings with which the transaction ran under a policy, or is 0
 * @param lookupOids with hasOtherRole: the relations that the transaction had used before it set that role, and has not written
 */
public record StoredResult(boolean hasOtherRole, long settingsHash, List<Integer> lookupOids, String text) {
    /** The section of a commit that holds a settingsHash other than 0. */
    public static final int SETTINGS_SECTION_TAG = 10;

    /** The section of a commit that holds its lookupOids, if it has any. */
    public static final int LOOKUPS_SECTION_TAG = 15;

    public static final int MAX_LOOKUP_COUNT = 32;

    /** Precedes the fields before text, unless all have their defaults. No UTF-8 text contains it. */
    private static final byte HEADER_MARKER = (byte) 0xFF;

    /** The marker, a byte with the number of lookupOids above hasOtherRole in its lowest bit, and settingsHash. */
    private static final int HEADER_BYTES = 2 + Long.BYTES;

    static long getSettingsHash(Message.Commit commit) {
        byte[] section = commit.sections().findSection(SETTINGS_SECTION_TAG);
        return section == null ? 0 : Longs.fromByteArray(section);
    }

    static List<Integer> getLookupOids(Message.Commit commit) {
        byte[] section = commit.sections().findSection(LOOKUPS_SECTION_TAG);
        return section == null ? List.of() : decodeOids(ByteBuffer.wrap(section), section.length / Integer.BYTES);
    }

    public static byte[] encodeOids(List<Integer> oids) {
        ByteBuffer buffer = ByteBuffer.allocate(oids.size() * Integer.BYTES);
        oids.forEach(buffer::putInt);
        return buffer.array();
    }

    private static List<Integer> decodeOids(ByteBuffer buffer, int oidCount) {
        return Stream.generate(buffer::getInt).limit(oidCount).toList();
    }

    byte[] encode() {
        byte[] textBytes = text.getBytes(UTF_8);
        return !hasOtherRole && settingsHash == 0
                ? textBytes
                : ByteBuffer.allocate(HEADER_BYTES + lookupOids.size() * Integer.BYTES + textBytes.length)
                        .put(HEADER_MARKER)
                        .put((byte) (lookupOids.size() << 1 | (hasOtherRole ? 1 : 0)))
                        .putLong(settingsHash)
                        .put(encodeOids(lookupOids))
                        .put(textBytes)
                        .array();
    }

    static StoredResult decode(byte[] row) {
        ByteBuffer buffer = ByteBuffer.wrap(row, 1, row.length - 1);
        if (!buffer.hasRemaining() || row[1] != HEADER_MARKER) {
            return new StoredResult(false, 0, List.of(), UTF_8.decode(buffer).toString());
        }
        buffer.get();
        int flags = buffer.get();
        return new StoredResult(
                (flags & 1) != 0,
                buffer.getLong(),
                decodeOids(buffer, flags >> 1),
                UTF_8.decode(buffer).toString());
    }
}
