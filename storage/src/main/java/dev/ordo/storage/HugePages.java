package dev.ordo.storage;

import static dev.ordo.storage.CLibrary.callFunction;
import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;

/** Allocates native memory for random access. {@link Arena#allocate} would touch all of it, in small pages. */
@SuppressWarnings("restricted") // The launcher enables native access.
final class HugePages {
    private static final long PAGE_BYTES = 2 << 20;
    private static final int MADV_HUGEPAGE = 14;

    private HugePages() {}

    /** Returns uninitialized memory that becomes resident as it is touched, and is freed when {@code arena} closes. */
    static MemorySegment allocate(long minBytes, Arena arena) {
        long sizeBytes = Math.ceilDiv(minBytes, PAGE_BYTES) * PAGE_BYTES;
        MemorySegment memory = (MemorySegment) callFunction(
                "aligned_alloc", FunctionDescriptor.of(ADDRESS, JAVA_LONG, JAVA_LONG), PAGE_BYTES, sizeBytes);
        if (memory.address() == 0) {
            throw new StorageException(
                    "cannot reserve sizeBytes=%d for the range cache; lower memory.block_cache".formatted(sizeBytes));
        }
        // Only a hint: a kernel without transparent huge pages refuses it.
        callFunction(
                "madvise",
                FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT),
                memory,
                sizeBytes,
                MADV_HUGEPAGE);
        return memory.reinterpret(
                sizeBytes, arena, address -> callFunction("free", FunctionDescriptor.ofVoid(ADDRESS), address));
    }
}
