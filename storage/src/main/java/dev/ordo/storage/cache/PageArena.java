package dev.ordo.storage.cache;

import dev.ordo.storage.platform.NativeFunctions;
import dev.ordo.storage.platform.NativeMemory;
import java.lang.foreign.MemorySegment;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The native memory of the range cache's pages, and the CLOCK order in which they
 * are evicted. Used by one thread at a time.
 */
final class PageArena implements AutoCloseable {
    /**
     * Frames beyond the limit: new pages are built before old ones are evicted, and a reader's inconsistent offsets may
     * reach into the following frame.
     */
    private static final int SPARE_FRAME_COUNT = 64;

    private final MemorySegment memory;
    /** The page in each frame, or null if the frame is free. */
    private final List<@Nullable Page> frames = new ArrayList<>();

    private final Deque<Integer> freeFrames = new ArrayDeque<>();
    private volatile int pageCount;
    private int clockHand;

    PageArena(long maxPageCount) {
        memory = NativeMemory.allocateHugePages((maxPageCount + SPARE_FRAME_COUNT) * Page.SIZE_BYTES);
    }

    /** Returns an empty page for {@code [from, to)}. */
    Page allocatePage(byte[] from, byte @Nullable [] to, long changeSeqno) {
        int frame = freeFrames.isEmpty() ? frames.size() : freeFrames.pop();
        if (frame == frames.size()) {
            frames.add(null);
        }
        Page page = new Page(from, to, changeSeqno, frame, memory);
        frames.set(frame, page);
        pageCount = frames.size() - freeFrames.size();
        return page;
    }

    /** Invalidates {@code page} for all readers, and makes its frame available. */
    void freePage(Page page) {
        page.retire();
        frames.set(page.frame, null);
        freeFrames.push(page.frame);
        pageCount = frames.size() - freeFrames.size();
    }

    /** Returns the next page that was not read since the hand last passed it. There must be a page. */
    Page selectVictim() {
        // Readers may set the bits as fast as the hand clears them, so the second revolution takes any page.
        for (int stepCount = 0; ; stepCount++) {
            clockHand = (clockHand + 1) % frames.size();
            Page page = frames.get(clockHand);
            if (page != null) {
                if (!page.isReferenced || stepCount > frames.size()) {
                    return page;
                }
                page.isReferenced = false;
            }
        }
    }

    /** Thread-safe. */
    int getPageCount() {
        return pageCount;
    }

    @Override
    public void close() {
        NativeFunctions.freeMemory(memory);
    }
}
