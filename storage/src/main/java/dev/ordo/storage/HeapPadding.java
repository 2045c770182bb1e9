package dev.ordo.storage;

/** The heap that ZGC wastes on a large array, which gets pages of its own. On a small heap that can double a row's size. */
public final class HeapPadding {
    private static final int PAGE_BYTES = 2 << 20;
    private static final int ARRAY_HEADER_BYTES = 16;
    private static final long LOCAL_HEAP_BYTES = Runtime.getRuntime().maxMemory();

    private HeapPadding() {}

    /** Returns the waste for an array of arrayBytes in this process. */
    public static int estimateBytes(int arrayBytes) {
        return estimateBytes(arrayBytes, LOCAL_HEAP_BYTES);
    }

    /** Returns the waste for an array of arrayBytes in a process with heapBytes. */
    public static int estimateBytes(int arrayBytes, long heapBytes) {
        long maxSharedBytes = Math.clamp(Long.highestOneBit(heapBytes / 256), 256 << 10, 4 << 20);
        int objectBytes = arrayBytes + ARRAY_HEADER_BYTES;
        return objectBytes <= maxSharedBytes ? 0 : Math.floorMod(-objectBytes, PAGE_BYTES);
    }
}
