package dev.ordo.statemachine;

import dev.ordo.storage.StoreWriter;
import org.jspecify.annotations.Nullable;

/**
 * One element of a write set: a put, a delete, or the deletion of {@code [key, end)}.
 *
 * @param value the new value; null for both kinds of deletion
 * @param end the exclusive end of a deleted range; null for a single key
 */
public record Write(byte[] key, byte @Nullable [] value, byte @Nullable [] end) {
    private static final int PUT = 0;
    private static final int DELETE = 1;
    private static final int DELETE_RANGE = 2;

    void applyTo(StoreWriter writer) {
        if (value != null) {
            writer.put(key, value);
        } else if (end != null) {
            writer.deleteRange(key, end);
        } else {
            writer.delete(key);
        }
    }

    int getByteCount() {
        return key.length + (value == null ? 0 : value.length);
    }

    void encode(Encoder encoder) {
        byte[] operand = value != null ? value : end;
        int kind = value != null ? PUT : end != null ? DELETE_RANGE : DELETE;
        encoder.writeVarint((long) key.length << 2 | kind).writeRaw(key);
        if (operand != null) {
            encoder.writeBytes(operand);
        }
    }

    static Write decode(Decoder decoder) {
        int header = decoder.readInt();
        byte[] key = decoder.readRaw(header >>> 2);
        return switch (header & 3) {
            case PUT -> new Write(key, decoder.readBytes(), null);
            case DELETE -> new Write(key, null, null);
            case DELETE_RANGE -> new Write(key, null, decoder.readBytes());
            default -> throw new IllegalArgumentException("unknown kind of write: header=" + header);
        };
    }
}
