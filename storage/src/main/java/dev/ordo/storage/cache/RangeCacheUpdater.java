package dev.ordo.storage.cache;

import dev.ordo.storage.VersionedValue;
import dev.ordo.storage.versionmap.WriteGroup;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes all changes to a {@link RangeCache}, for one thread at a time: it applies generations, adds loaded ranges,
 * and splits, merges and evicts pages. A row that is too large for a page is a gap between two pages.
 */
public final class RangeCacheUpdater implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RangeCacheUpdater.class);

    /** A new page is filled up to this, which leaves room for updates. */
    private static final int FILL_BYTES = Page.SIZE_BYTES * 7 / 8;
    /** What a load plans for each page. The margin absorbs the unevenness of whole rows. */
    public static final int PLANNED_BYTES = Page.SIZE_BYTES * 13 / 16;
    /** A page below this is merged with a neighbor if both together are below twice this. */
    public static final int UNDERFLOW_BYTES = Page.SIZE_BYTES / 4;

    /** So many changes cost about as much as loading the page again. */
    static final int MAX_UNREAD_CHANGE_COUNT = 64;

    private final RangeCache cache;
    private final PageArena arena;
    private final long maxPageCount;
    private final @Nullable Page[] groupPages = new Page[WriteGroup.CAPACITY];

    public RangeCacheUpdater(RangeCache cache, long maxBytes) {
        this.cache = cache;
        this.maxPageCount = maxBytes / Page.SIZE_BYTES;
        this.arena = new PageArena(maxPageCount);
    }

    /** Thread-safe. */
    public long getSizeBytes() {
        return (long) arena.getPageCount() * Page.SIZE_BYTES;
    }

    /** Returns whether the cache is less than half full, so that pages may be loaded before they are read. */
    public boolean hasSpareRoom() {
        return arena.getPageCount() < maxPageCount / 2;
    }

    /** Evicts the pages that overlap {@code [from, to)}. */
    public void evictRange(byte[] from, byte[] to) {
        for (Page page; (page = cache.getDirectory().findPrevious(to, false)) != null && page.endsAbove(from); ) {
            replacePages(List.of(page), List.of());
        }
    }

    /** Applies those of the writes, which are in key order, that a page covers. */
    @SuppressWarnings("ReferenceEquality")
    public void applyWrites(WriteGroup group) {
        if (!findPages(group)) {
            return;
        }
        int sum = 0;
        for (int index = 0; index < group.getCount(); index++) {
            Page page = groupPages[index];
            if (page == null || (index > 0 && page == groupPages[index - 1])) {
                continue;
            }
            if (++page.unreadChangeCount > MAX_UNREAD_CHANGE_COUNT) {
                replacePages(List.of(page), List.of());
            } else {
                sum += page.prefetchSlots();
            }
        }
        group.consumePrefetched(sum);
        for (int index = 0; index < group.getCount(); index++) {
            Page page = groupPages[index];
            page = page != null && page.isRetired()
                    ? cache.getDirectory().findCovering(group.getKey(index), false)
                    : page;
            if (page != null) {
                applyWrite(page, group.getKey(index), group.getRow(index), group.getSeqno(index));
            }
        }
    }

    /** Finds the page of each write, or returns false if the whole group lies in one gap. */
    private boolean findPages(WriteGroup group) {
        PageDirectory directory = cache.getDirectory();
        Page lastPage = group.getCount() == 0 ? null : directory.findPrevious(group.getKey(group.getCount() - 1), true);
        if (lastPage == null || !lastPage.endsAbove(group.getKey(0))) {
            return false;
        }
        Page page = null;
        for (int index = 0; index < group.getCount(); index++) {
            byte[] key = group.getKey(index);
            groupPages[index] = page = page != null && page.endsAbove(key) ? page : directory.findCovering(key, false);
        }
        return true;
    }

    /** A null value deletes. */
    private void applyWrite(Page page, byte[] key, @Nullable VersionedValue value, long seqno) {
        int searchResult = page.search(key);
        if (!page.isSearchIntact(searchResult)) {
            evictDamagedPage(page);
        } else if (value != null) {
            Page.Row row = new Page.Row(key, value);
            if (!row.isCacheable() || !page.tryPut(searchResult, row)) {
                rebuildPage(page, searchResult, row);
            }
        } else if (searchResult >= 0) {
            page.remove(searchResult, seqno);
            mergeIfUnderflowing(page);
        }
    }

    private void evictDamagedPage(Page page) {
        LOG.error("A cached row has changed, which indicates faulty memory. Its page is evicted");
        replacePages(List.of(page), List.of());
    }

    /** Replaces {@code page} with pages that also reflect {@code row}, for which it has no room. */
    private void rebuildPage(Page page, int searchResult, Page.Row row) {
        if (!page.hasOnlyIntactRows()) {
            evictDamagedPage(page);
            return;
        }
        List<Page.Row> rows = page.readRows();
        int index = searchResult < 0 ? -searchResult - 1 : searchResult;
        if (searchResult < 0) {
            rows.add(index, row);
        } else {
            rows.set(index, row);
        }
        long seqno = Math.max(page.getChangeSeqno(), row.value().seqno());
        List<Page> pages = new ArrayList<>();
        if (!row.isCacheable()) {
            // Empty pages are dropped, or a table of large rows would get one between every two rows.
            if (index > 0) {
                buildPages(rows.subList(0, index), page.from, getBoundBelow(row.key()), seqno, pages);
            }
            if (index + 1 < rows.size()) {
                buildPages(
                        rows.subList(index + 1, rows.size()),
                        rows.get(index + 1).key(),
                        page.to,
                        seqno,
                        pages);
            }
        } else if (searchResult < 0 && index > 0 && page.isSequentialInsert(index) && sumBytes(rows) > FILL_BYTES) {
            // Ascending keys continue in a new page, and leave a full one behind.
            pages.add(buildPage(rows.subList(0, index), page.from, row.key(), seqno));
            byte[] end = index + 1 < rows.size() ? rows.get(index + 1).key() : page.to;
            pages.add(buildPage(List.of(row), row.key(), end, seqno));
            if (index + 1 < rows.size()) {
                buildPages(
                        rows.subList(index + 1, rows.size()),
                        rows.get(index + 1).key(),
                        page.to,
                        seqno,
                        pages);
            }
        } else {
            buildPages(rows, page.from, page.to, seqno, pages);
            pages.forEach(built -> built.unreadChangeCount = page.unreadChangeCount);
        }
        // The row's own page must be read anew, or appending would mark an endless series of pages as referenced.
        pages.forEach(built -> built.isReferenced = page.isReferenced && !Arrays.equals(built.from, row.key()));
        replacePages(List.of(page), pages);
    }

    private void mergeIfUnderflowing(Page page) {
        if (page.getLiveBytes() >= UNDERFLOW_BYTES) {
            return;
        }
        int maxNeighborBytes = 2 * UNDERFLOW_BYTES - page.getLiveBytes();
        Page previous = cache.getDirectory().findCovering(page.from, true);
        Page next = page.to == null ? null : cache.getDirectory().findCovering(page.to, false);
        if (previous != null && previous.getLiveBytes() <= maxNeighborBytes) {
            mergePages(previous, page);
        } else if (next != null && next.getLiveBytes() <= maxNeighborBytes) {
            mergePages(page, next);
        }
    }

    private void mergePages(Page first, Page second) {
        for (Page page : List.of(first, second)) {
            if (!page.hasOnlyIntactRows()) {
                evictDamagedPage(page);
                return;
            }
        }
        List<Page.Row> rows = first.readRows();
        rows.addAll(second.readRows());
        List<Page> pages = new ArrayList<>();
        buildPages(rows, first.from, second.to, Math.max(first.getChangeSeqno(), second.getChangeSeqno()), pages);
        pages.forEach(built -> built.isReferenced = first.isReferenced || second.isReferenced);
        replacePages(List.of(first, second), pages);
    }

    /** Adds the gap {@code [from, to)}, which holds exactly {@code rows} at {@code seqno}; false if that evicts pages. */
    public boolean addRange(List<Page.Row> rows, byte[] from, byte @Nullable [] to, long seqno) {
        List<Page> pages = new ArrayList<>();
        buildPages(rows, from, to, seqno, pages);
        boolean hadRoom = arena.getPageCount() <= maxPageCount;
        replacePages(List.of(), pages);
        Page added = cache.getDirectory().findCovering(from, false);
        if (added != null) {
            mergeIfUnderflowing(added);
        }
        return hadRoom;
    }

    /** Returns an upper bound of limited length that excludes {@code key} and no cacheable key below it. */
    public static byte[] getBoundBelow(byte[] key) {
        return key.length > Page.MAX_ROW_BYTES ? Arrays.copyOf(key, Page.MAX_ROW_BYTES + 1) : key;
    }

    /** Adds pages for {@code [from, to)}, which holds exactly {@code rows}, to {@code pages}. */
    private void buildPages(List<Page.Row> rows, byte[] from, byte @Nullable [] to, long seqno, List<Page> pages) {
        int sizeBytes = sumBytes(rows);
        if (sizeBytes <= FILL_BYTES) {
            pages.add(buildPage(rows, from, to, seqno));
            return;
        }
        int pageCount = Math.ceilDiv(sizeBytes, PLANNED_BYTES);
        int plannedLowerBytes = sizeBytes / pageCount * (pageCount / 2);
        int middle = 0;
        for (int lowerBytes = 0; lowerBytes + rows.get(middle).getSizeBytes() / 2 < plannedLowerBytes; middle++) {
            lowerBytes += rows.get(middle).getSizeBytes();
        }
        byte[] separator = rows.get(middle).key();
        buildPages(rows.subList(0, middle), from, separator, seqno, pages);
        buildPages(rows.subList(middle, rows.size()), separator, to, seqno, pages);
    }

    private Page buildPage(List<Page.Row> rows, byte[] from, byte @Nullable [] to, long seqno) {
        Page page = arena.allocatePage(from, to, seqno);
        rows.forEach(page::append);
        return page;
    }

    public static int sumBytes(List<Page.Row> rows) {
        int sizeBytes = 0;
        for (Page.Row row : rows) {
            sizeBytes += row.getSizeBytes();
        }
        return sizeBytes;
    }

    /** Publishes the replacement atomically, and then evicts pages down to the limit. */
    private void replacePages(List<Page> removed, List<Page> added) {
        PageDirectory directory = cache.getDirectory();
        for (Page page : removed) {
            if (added.isEmpty() || !Arrays.equals(added.getFirst().from, page.from)) {
                directory = directory.remove(page);
            }
        }
        for (Page page : added) {
            directory = directory.put(page);
        }
        cache.publish(directory);
        removed.forEach(arena::freePage);
        while (arena.getPageCount() > maxPageCount) {
            Page victim = arena.selectVictim();
            cache.publish(cache.getDirectory().remove(victim));
            arena.freePage(victim);
        }
    }

    /** Frees the pages. No reader may use the cache any longer. */
    @Override
    public void close() {
        arena.close();
    }
}
