package dev.ordo.storage.platform;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;

/**
 * Allocates uninitialized native memory, which becomes resident as it is touched. The owner frees it with {@link
 * NativeFunctions#freeMemory} once no reader is left. Closing a shared arena would deoptimize the readers' code.
 */
public final class NativeMemory {
    private static final long CACHE_LINE_BYTES = 64;
    private static final long HUGE_PAGE_BYTES = 2 << 20;
    private static final int MADV_HUGEPAGE = 14;

    private NativeMemory() {}

    /** Returns at least {@code minBytes} for random access. */
    public static MemorySegment allocateHugePages(long minBytes) {
        MemorySegment memory = allocate(HUGE_PAGE_BYTES, minBytes);
        // Only a hint: a kernel without transparent huge pages refuses it.
        CLibrary.callFunction(
                "madvise",
                FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT),
                memory,
                memory.byteSize(),
                MADV_HUGEPAGE);
        return memory;
    }

    public static MemorySegment allocateCopy(MemorySegment content) {
        return allocate(content.byteSize()).copyFrom(content);
    }

    public static MemorySegment allocate(long sizeBytes) {
        return allocate(CACHE_LINE_BYTES, sizeBytes).asSlice(0, sizeBytes);
    }

    private static MemorySegment allocate(long alignment, long minBytes) {
        return NativeFunctions.allocateMemory(alignment, Math.max(1, Math.ceilDiv(minBytes, alignment)) * alignment);
    }
}
