package dev.ordo.statemachine.message;

import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.codec.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Encodes a key as the length of the prefix that it shares with the previous key, and its remaining bytes. */
final class FrontCoding {
    /** The previous key of the first. */
    static final byte[] NO_KEY = {};

    private FrontCoding() {}

    static void writeKey(ByteWriter out, byte[] previousKey, byte[] key) {
        int mismatchIndex = Arrays.mismatch(previousKey, key);
        int sharedLength = mismatchIndex < 0 ? key.length : mismatchIndex;
        out.writeVarInt(sharedLength).writeVarInt(key.length - sharedLength);
        out.writeBytes(key, sharedLength, key.length - sharedLength);
    }

    static byte[] readKey(ByteReader in, byte[] previousKey) {
        int sharedLength = in.readVarInt();
        int suffixLength = in.readVarInt();
        byte[] key = Arrays.copyOf(previousKey, sharedLength + suffixLength);
        System.arraycopy(in.array(), in.skip(suffixLength), key, sharedLength, suffixLength);
        return key;
    }

    static void writeKeys(ByteWriter out, List<byte[]> keys) {
        out.writeVarInt(keys.size());
        for (int index = 0; index < keys.size(); index++) {
            writeKey(out, index == 0 ? NO_KEY : keys.get(index - 1), keys.get(index));
        }
    }

    static List<byte[]> readKeys(ByteReader in) {
        int keyCount = in.readVarInt();
        List<byte[]> keys = new ArrayList<>(keyCount);
        while (keys.size() < keyCount) {
            keys.add(readKey(in, keys.isEmpty() ? NO_KEY : keys.getLast()));
        }
        return keys;
    }
}
