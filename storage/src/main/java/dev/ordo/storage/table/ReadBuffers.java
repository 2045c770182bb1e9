package dev.ordo.storage.table;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.ordo.storage.compression.ValueModel;
import dev.ordo.storage.platform.NativeFunctions;
import java.lang.foreign.Arena;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.ref.Cleaner;
import java.util.ArrayDeque;
import java.util.Deque;

/** One thread's reusable memory for reading table files. It stays in the CPU caches, unlike newly allocated memory. */
public final class ReadBuffers {
    static final int BUFFER_BYTES = 32 << 10;

    private static final int MAX_IDLE_CURSOR_COUNT = 32;
    private static final ThreadLocal<ReadBuffers> CURRENT = ThreadLocal.withInitial(ReadBuffers::new);
    private static final Cleaner CLEANER = Cleaner.create();

    private final Arena arena = Arena.ofAuto();
    final MemorySegment input = arena.allocate(BUFFER_BYTES);
    final MemorySegment output = arena.allocate(BUFFER_BYTES);
    final byte[] valueBuffer = new byte[ValueModel.MAX_VALUE_BYTES];
    /** A {@code struct iovec}. */
    final MemorySegment vector = arena.allocate(JAVA_LONG, 2);

    final MemorySegment errno = arena.allocate(Linker.Option.captureStateLayout());
    final long zstdContext;

    private final Deque<BlockCursor> idleCursors = new ArrayDeque<>();

    @SuppressWarnings("UnusedVariable")
    private int prefetchSum;

    private ReadBuffers() {
        long context = NativeFunctions.createZstdContext();
        zstdContext = context;
        CLEANER.register(this, () -> NativeFunctions.freeZstdContext(context));
    }

    public static ReadBuffers getCurrent() {
        return CURRENT.get();
    }

    public BlockCursor acquireCursor() {
        return idleCursors.isEmpty() ? new BlockCursor() : idleCursors.pop();
    }

    public void releaseCursor(BlockCursor cursor) {
        if (idleCursors.size() < MAX_IDLE_CURSOR_COUNT && cursor.getCapacity() <= BUFFER_BYTES) {
            idleCursors.push(cursor);
        }
    }

    /** Takes the sum of what a prefetch has loaded, so that the compiler cannot remove the loads. */
    public void consumePrefetched(int sum) {
        prefetchSum = sum;
    }
}
