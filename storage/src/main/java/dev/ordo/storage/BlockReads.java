package dev.ordo.storage;

/** Counts what each thread reads from table files, so that an event loop can bound the work of one statement. */
public final class BlockReads {
    private static final ThreadLocal<BlockReads> CURRENT = ThreadLocal.withInitial(BlockReads::new);

    private long byteCount;

    private BlockReads() {}

    /** Returns the uncompressed size of all blocks that the calling thread has not found in the block cache. */
    public static long getByteCount() {
        return CURRENT.get().byteCount;
    }

    public static void recordRead(long sizeBytes) {
        CURRENT.get().byteCount += sizeBytes;
    }
}
