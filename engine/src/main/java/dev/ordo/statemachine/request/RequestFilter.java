package dev.ordo.statemachine.request;

import com.google.common.hash.Hashing;
import dev.ordo.statemachine.keyspace.Hashes;
import dev.ordo.statemachine.keyspace.SystemKeys;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.StoreReader;
import dev.ordo.storage.StoreWriter;
import dev.ordo.storage.VersionedValue;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A blocked Bloom filter of all request ids that have ever committed. It tells an id that never committed from one whose
 * row has expired. Each block is a row, which exists once one of its bits is set; all together hold 128 MiB.
 *
 * <p>The filter errs too often to refuse a commit. So from cluster version 6, the fingerprints of a block's latest ids follow its bits, newest
 * first. Those take up to 1 GiB.
 */
final class RequestFilter {
    private static final int BLOCK_INDEX_BITS = 22;
    private static final int BLOCK_BYTES = 32;

    /** Each byte of a hash selects one bit of the block. */
    private static final int BITS_PER_KEY = 6;

    static final int MAX_FINGERPRINT_COUNT = 32;

    private RequestFilter() {}

    static void add(StoreWriter writer, byte[] requestKey, boolean storesFingerprint) {
        byte[] key = getBlockKey(requestKey);
        VersionedValue row = writer.get(key, BlockingMode.BLOCKING);
        byte[] block = setBits(row == null ? null : row.value(), requestKey);
        writer.put(key, storesFingerprint ? addFingerprint(block, requestKey) : block);
    }

    private static byte[] addFingerprint(byte[] block, byte[] requestKey) {
        int keptBytes = Math.min(block.length - BLOCK_BYTES, (MAX_FINGERPRINT_COUNT - 1) * Long.BYTES);
        return ByteBuffer.allocate(BLOCK_BYTES + Long.BYTES + keptBytes)
                .put(block, 0, BLOCK_BYTES)
                .putLong(computeFingerprint(requestKey))
                .put(block, BLOCK_BYTES, keptBytes)
                .array();
    }

    /** Returns whether requestKey is among the latest ids of its block. It accepts another id with a probability of at most 2^-59. */
    static boolean hasFingerprint(StoreReader state, byte[] requestKey) {
        VersionedValue row = state.get(getBlockKey(requestKey), BlockingMode.BLOCKING);
        if (row == null) {
            return false;
        }
        long fingerprint = computeFingerprint(requestKey);
        ByteBuffer block = ByteBuffer.wrap(row.value());
        for (int offset = BLOCK_BYTES; offset < block.limit(); offset += Long.BYTES) {
            if (block.getLong(offset) == fingerprint) {
                return true;
            }
        }
        return false;
    }

    private static long computeFingerprint(byte[] requestKey) {
        return Hashing.murmur3_128().hashBytes(requestKey).asLong();
    }

    static boolean mayContain(StoreReader state, byte[] requestKey) {
        VersionedValue row = state.get(getBlockKey(requestKey), BlockingMode.BLOCKING);
        return row != null && Arrays.equals(row.value(), setBits(row.value(), requestKey));
    }

    static byte[] getBlockKey(byte[] requestKey) {
        int blockIndex = (int) (Hashes.mix(Hashes.hashBytes(requestKey)) >>> (Long.SIZE - BLOCK_INDEX_BITS));
        return SystemKeys.begin(SystemKeys.REQUEST_FILTER).writeInt(blockIndex).toByteArray();
    }

    /** Returns a copy of block, or a new one, with the bits of requestKey. */
    static byte[] setBits(byte @Nullable [] block, byte[] requestKey) {
        byte[] result = block == null ? new byte[BLOCK_BYTES] : block.clone();
        long hash = Hashing.farmHashFingerprint64().hashBytes(requestKey).asLong();
        for (int index = 0; index < BITS_PER_KEY; index++, hash >>>= Byte.SIZE) {
            result[(int) (hash & 0xFF) / Byte.SIZE] |= (byte) (1 << (hash & 7));
        }
        return result;
    }
}
