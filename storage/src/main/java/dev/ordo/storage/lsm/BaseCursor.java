package dev.ordo.storage.lsm;

import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Keys;
import dev.ordo.storage.RowBuffer;
import dev.ordo.storage.cache.Page;
import dev.ordo.storage.cache.RangeCache;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Iterates over the rows below a reader's generations: in the range cache up to the first gap or page that is damaged or too new
 * for the reader, and from there in the tree.
 */
public final class BaseCursor implements AutoCloseable {
    private final BaseSnapshot base;
    private final boolean reverse;
    private final long seqno;
    private final BlockingMode mode;

    /** With {@code to}, the range that remained when the current page or the tree was entered. */
    private byte[] from;

    private byte @Nullable [] to;

    private @Nullable Page page;
    private long pageVersion;
    /** The page's rows in {@code [startIndex, endIndex)} remain to be returned. */
    private int startIndex;

    private int endIndex;
    /** The last row that was read from a page. */
    private @Nullable RowBuffer row;

    /** The next row is read here, because a read of a changing page must leave the last key intact. */
    private @Nullable RowBuffer spareRow;

    private boolean hasRowOfCurrentPage;
    private boolean hasDamagedPage;
    private @Nullable TreeCursor treeCursor;
    private boolean isExhausted;

    /** Creates a cursor for a reader at {@code seqno}. The range is not empty. */
    public BaseCursor(
            BaseSnapshot base, byte[] from, byte @Nullable [] to, boolean reverse, long seqno, BlockingMode mode) {
        this.base = base;
        this.from = from;
        this.to = to;
        this.reverse = reverse;
        this.seqno = seqno;
        this.mode = mode;
    }

    /** Advances, and returns the next row, which is valid until the next step, or null at the end. */
    public @Nullable RowBuffer readNextRow() {
        while (treeCursor == null && !isExhausted) {
            Page current = page;
            if (current == null) {
                enterPage();
            } else if (startIndex >= endIndex) {
                leavePage(current);
            } else if (readRow(current)) {
                return row;
            } else {
                resumeAfterLastRow();
            }
        }
        return treeCursor != null && treeCursor.next() ? treeCursor.getRowBuffer() : null;
    }

    private boolean readRow(Page current) {
        int index = reverse ? --endIndex : startIndex++;
        RowBuffer next = spareRow == null ? new RowBuffer() : spareRow;
        boolean isIntact = current.readRow(index, next);
        if (!current.isUnchanged(pageVersion)) {
            return false;
        }
        if (!isIntact) {
            hasDamagedPage = true;
            return false;
        }
        spareRow = row;
        row = next;
        hasRowOfCurrentPage = true;
        return true;
    }

    /** Enters the page at the start of the remaining range, or the tree if no page serves this reader. */
    private void enterPage() {
        hasRowOfCurrentPage = false;
        byte[] end = to;
        for (int attempt = 0;
                end != null && !hasDamagedPage && attempt < RangeCache.MAX_READ_ATTEMPT_COUNT;
                attempt++) {
            Page found = base.getRangeCache().findPage(reverse ? end : from, reverse);
            if (found == null) {
                break;
            }
            pageVersion = found.beginRead();
            if (pageVersion != Page.LOCKED) {
                startIndex = reverse && Keys.isBelow(from, found.from) ? 0 : found.countRowsBelow(from);
                endIndex = found.countRowsBelow(end);
                long changeSeqno = found.getChangeSeqno();
                boolean isIntact = found.isBoundaryIntact(startIndex) && found.isBoundaryIntact(endIndex);
                if (found.isUnchanged(pageVersion)) {
                    if (changeSeqno > seqno || !isIntact) {
                        break;
                    }
                    found.recordRead();
                    page = found;
                    return;
                }
            }
            Thread.onSpinWait();
        }
        treeCursor = base.scanTree(from, to, reverse, mode, end != null);
    }

    private void leavePage(Page current) {
        page = null;
        if (reverse) {
            to = current.from;
        } else if (current.to != null && !current.endsAbove(Objects.requireNonNull(to))) {
            from = current.to;
        } else {
            isExhausted = true;
            return;
        }
        isExhausted = !Keys.isBelow(from, to);
    }

    private void resumeAfterLastRow() {
        page = null;
        byte[] key = hasRowOfCurrentPage && row != null ? row.getKey() : null;
        if (key != null && reverse) {
            to = key;
        } else if (key != null) {
            from = Keys.getSuccessor(key);
        }
        isExhausted = !Keys.isBelow(from, to);
    }

    @Override
    public void close() {
        if (treeCursor != null) {
            treeCursor.close();
        }
    }
}
