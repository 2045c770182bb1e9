package dev.ordo.storage.lsm;

import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Keys;
import dev.ordo.storage.StorageException;
import dev.ordo.storage.VersionedValue;
import dev.ordo.storage.WouldBlockException;
import dev.ordo.storage.cache.EmptyRanges;
import dev.ordo.storage.cache.RangeCache;
import dev.ordo.storage.table.RangeTombstones;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Merges the runs of an {@link LsmTree} into the rows of one snapshot. Between two steps it pins no file or memtable. */
public final class TreeCursor implements AutoCloseable {
    /** Skipping more deleted or outdated entries in one step would hold up an event loop like a disk read. */
    private static final int MAX_NON_BLOCKING_SKIP_COUNT = 1000;

    /** After each so many skipped entries, a blocking step checks whether it can seek past the next ones. */
    private static final int SEEK_INTERVAL = 32;

    /** A scan of {@code [from, to)} in the RocksDB snapshot at {@code sequenceNumber}. */
    record Scan(
            byte[] from,
            byte @Nullable [] to,
            boolean reverse,
            long sequenceNumber,
            BlockingMode mode,
            boolean fillsCache) {
        Scan resumeAfter(byte[] key) {
            return resumeAt(reverse ? key : Keys.getSuccessor(key));
        }

        /** Replaces the bound at which the scan starts. */
        Scan resumeAt(byte[] bound) {
            return new Scan(reverse ? from : bound, reverse ? bound : to, reverse, sequenceNumber, mode, fillsCache);
        }
    }

    /** A run's cursor, on an entry in the range. */
    private static final class Source {
        final int runIndex;
        final SortedRun.EntryCursor cursor;
        byte[] key;
        /** The next source by key in the scan's direction, and then by run. */
        @Nullable
        Source next;

        Source(int runIndex, SortedRun.EntryCursor cursor, byte[] key, @Nullable Source next) {
            this.runIndex = runIndex;
            this.cursor = cursor;
            this.key = key;
            this.next = next;
        }
    }

    private final BaseSnapshot.Context context;
    /** Runs that override those of the tree, newest first. */
    private final List<SortedRun> upperRuns;

    private final EmptyRanges emptyRanges;
    private Scan scan;
    /** The version that the sources belong to. */
    private @Nullable TreeVersion version;

    private @Nullable Source firstSource;
    private boolean checksTombstones;
    private long skipCount;
    private byte @Nullable [] key;
    private @Nullable VersionedValue row;

    TreeCursor(BaseSnapshot.Context context, List<SortedRun> upperRuns, Scan scan) {
        this(context, upperRuns, scan, new EmptyRanges());
    }

    /** {@code emptyRanges} is shared by cursors with the same {@code upperRuns} and sequence number. */
    TreeCursor(BaseSnapshot.Context context, List<SortedRun> upperRuns, Scan scan, EmptyRanges emptyRanges) {
        this.emptyRanges = emptyRanges;
        this.upperRuns = upperRuns;
        this.context = context;
        this.scan = scan;
    }

    /** Advances to the next row. It must not be called again after it has returned false or thrown. */
    public boolean next() {
        try {
            return advanceInCurrentVersion();
        } catch (WouldBlockException e) {
            context.wouldBlockCount().increment();
            throw e;
        }
    }

    @SuppressWarnings("ReferenceEquality")
    private boolean advanceInCurrentVersion() {
        while (true) {
            TreeVersion current = context.tree().acquireVersion();
            try {
                if (current != version) {
                    openSources(current);
                }
                byte[] previousKey = key;
                Scan previousScan = scan;
                boolean hasRow = findRow(current);
                if (skipCount > MAX_NON_BLOCKING_SKIP_COUNT) {
                    recordEmptyRange(
                            previousKey == null ? previousScan : previousScan.resumeAfter(previousKey), hasRow);
                }
                return hasRow;
            } catch (StorageException e) {
                context.tree().prepareRetry(current, e, scan.mode());
            } finally {
                current.removeReader();
            }
        }
    }

    private void openSources(TreeVersion current) {
        close();
        version = current;
        if (key != null) {
            scan = scan.resumeAfter(key);
        }
        checksTombstones = current.tombstones.mayOverlap(scan.from(), scan.to());
        for (int index = 0; index < upperRuns.size() + current.runs.length; index++) {
            openSource(current, index, scan);
        }
    }

    private void openSource(TreeVersion current, int index, Scan sourceScan) {
        SortedRun run = index < upperRuns.size() ? upperRuns.get(index) : current.runs[index - upperRuns.size()];
        firstSource = new Source(index, run.openCursor(sourceScan), sourceScan.from(), firstSource);
        advanceFirstSource(firstSource);
    }

    /** Records that {@code step} has no row before the current one, or none at all. */
    private void recordEmptyRange(Scan step, boolean hasRow) {
        emptyRanges.addRange(
                hasRow && step.reverse() ? Keys.getSuccessor(getKey()) : step.from(),
                hasRow && !step.reverse() ? getKey() : step.to());
    }

    private void seekPastDeletedEntries(TreeVersion current, Source source) {
        EmptyRanges.Range range = emptyRanges.findRange(source.key);
        if (range != null) {
            byte[] bound = scan.reverse() ? range.from() : range.to();
            close();
            if (bound != null && isInsideScan(bound)) {
                scan = scan.resumeAt(bound);
                key = null;
                openSources(current);
            }
        } else if (checksTombstones) {
            seekPastTombstone(current, source);
        }
    }

    /** Skips the rest of the source's file within a range tombstone that is newer than all of that file. */
    private void seekPastTombstone(TreeVersion current, Source source) {
        RangeTombstones.Tombstone tombstone = current.tombstones.findNewestFragment(source.key, scan.sequenceNumber());
        byte[] bound = tombstone == null ? null : source.cursor.findHiddenBound(tombstone);
        if (bound != null && Keys.isBelow(source.key, bound) != scan.reverse()) {
            firstSource = source.next;
            source.cursor.close();
            if (isInsideScan(bound)) {
                openSource(current, source.runIndex, scan.resumeAt(bound));
            }
        }
    }

    private boolean isInsideScan(byte[] bound) {
        return Keys.isBelow(scan.from(), bound) && Keys.isBelow(bound, scan.to());
    }

    private boolean findRow(TreeVersion current) {
        skipCount = 0;
        long nextSeekCount = SEEK_INTERVAL;
        for (Source source; (source = firstSource) != null; ) {
            if (skipCount >= nextSeekCount && scan.mode() == BlockingMode.BLOCKING) {
                nextSeekCount = skipCount + SEEK_INTERVAL;
                seekPastDeletedEntries(current, source);
                continue;
            }
            long sequenceNumber;
            if (Arrays.equals(source.key, key)
                    || (sequenceNumber = source.cursor.readSequenceNumber()) > scan.sequenceNumber()) {
                skipEntry(source);
                continue;
            }
            byte[] nextKey = source.key;
            row = source.cursor.readRow();
            // In reverse, a run returns the entries of a key from the oldest to the newest.
            while (scan.reverse()
                    && skipEntry(source)
                    && Arrays.equals(source.key, nextKey)
                    && source.cursor.readSequenceNumber() <= scan.sequenceNumber()) {
                sequenceNumber = source.cursor.readSequenceNumber();
                row = source.cursor.readRow();
            }
            key = nextKey;
            if (row != null
                    && !(checksTombstones
                            && current.tombstones.hidesEntry(nextKey, sequenceNumber, scan.sequenceNumber()))) {
                return true;
            }
        }
        return false;
    }

    private boolean skipEntry(Source source) {
        if (++skipCount > MAX_NON_BLOCKING_SKIP_COUNT && scan.mode() == BlockingMode.NON_BLOCKING) {
            throw refuseSkipping();
        }
        return advanceFirstSource(source);
    }

    private WouldBlockException refuseSkipping() {
        byte[] start = scan.reverse() ? scan.to() : scan.from();
        if (start != null) {
            context.rangeCache().requestLoad(new RangeCache.LoadRequest(start, scan.reverse(), true));
        }
        return WouldBlockException.INSTANCE;
    }

    /** Advances {@code source}, and moves it to its new position in the list, or closes it and returns false. */
    private boolean advanceFirstSource(Source source) {
        byte[] nextKey = source.cursor.readNextKey();
        if (nextKey == null
                || (scan.reverse() ? Keys.isBelow(nextKey, scan.from()) : !Keys.isBelow(nextKey, scan.to()))) {
            firstSource = source.next;
            source.cursor.close();
            return false;
        }
        source.key = nextKey;
        Source predecessor = null;
        for (Source other = source.next; other != null && precedes(other, source); other = other.next) {
            predecessor = other;
        }
        if (predecessor != null) {
            firstSource = source.next;
            source.next = predecessor.next;
            predecessor.next = source;
        }
        return true;
    }

    private boolean precedes(Source first, Source second) {
        int order = Arrays.compareUnsigned(first.key, second.key);
        return order == 0 ? first.runIndex < second.runIndex : (order < 0) != scan.reverse();
    }

    public byte[] getKey() {
        return Objects.requireNonNull(key);
    }

    public VersionedValue getRow() {
        return Objects.requireNonNull(row);
    }

    @Override
    public void close() {
        for (; firstSource != null; firstSource = firstSource.next) {
            firstSource.cursor.close();
        }
    }
}
