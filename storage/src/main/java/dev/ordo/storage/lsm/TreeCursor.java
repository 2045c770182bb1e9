package dev.ordo.storage.lsm;

import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.BufferedCursor;
import dev.ordo.storage.Keys;
import dev.ordo.storage.RowBuffer;
import dev.ordo.storage.StorageException;
import dev.ordo.storage.VersionedValue;
import dev.ordo.storage.WouldBlockException;
import dev.ordo.storage.cache.EmptyRanges;
import dev.ordo.storage.cache.RangeCache;
import dev.ordo.storage.table.RangeTombstones;
import dev.ordo.storage.table.Visibility;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Merges the runs of an {@link LsmTree} into the rows of one snapshot. Between two steps it pins no file or memtable. */
public final class TreeCursor extends BufferedCursor {
    /** Skipping more deleted or outdated entries in one step would hold up an event loop like a disk read. */
    private static final int MAX_NON_BLOCKING_SKIP_COUNT = 1000;

    /** After each so many skipped entries, a blocking step checks whether it can seek past the next ones. */
    private static final int SEEK_INTERVAL = 32;

    /** A scan of {@code [from, to)}. */
    record Scan(byte[] from, byte @Nullable [] to, boolean reverse, BlockingMode mode, boolean fillsCache) {
        Scan resumeAfter(byte[] key) {
            return resumeAt(reverse ? key : Keys.getSuccessor(key));
        }

        /** Replaces the bound at which the scan starts. */
        Scan resumeAt(byte[] bound) {
            return new Scan(reverse ? from : bound, reverse ? bound : to, reverse, mode, fillsCache);
        }
    }

    /** A run's cursor, on an entry in the range. */
    private static final class Source {
        final int runIndex;
        final SortedRun.EntryCursor cursor;

        /** Begins with the cursor's key, of {@code keyLength} bytes. */
        byte[] key;

        int keyLength;

        /** The next source by key in the scan's direction, and then by run. */
        @Nullable
        Source next;

        Source(int runIndex, SortedRun.EntryCursor cursor, byte[] key, @Nullable Source next) {
            this.runIndex = runIndex;
            this.cursor = cursor;
            this.key = key;
            this.next = next;
        }

        int compareKey(byte[] other, int length) {
            return Arrays.compareUnsigned(key, 0, keyLength, other, 0, length);
        }

        boolean isBelow(byte @Nullable [] bound) {
            return bound == null || compareKey(bound, bound.length) < 0;
        }

        boolean hasKeyOf(RowBuffer row) {
            return Arrays.equals(key, 0, keyLength, row.getKeyBuffer(), 0, row.getKeyLength());
        }

        byte[] copyKey() {
            return Arrays.copyOf(key, keyLength);
        }
    }

    private final BaseSnapshot.Context context;
    private final VersionSource versions;
    /** Runs that override those of the tree, newest first. */
    private final List<SortedRun> upperRuns;

    private final EmptyRanges emptyRanges;
    private final TreeSnapshot snapshot;
    private Scan scan;
    private Visibility visibility;
    /** The version that the sources belong to. */
    private @Nullable TreeVersion version;

    private @Nullable Source firstSource;
    private boolean checksTombstones;
    private long skipCount;

    /** The last key that was examined, if {@code hasKey}, and after a successful step its row. */
    private RowBuffer row = new RowBuffer();

    private boolean hasKey;

    /** A reverse scan reads the next row here, because a failed step must leave the last key intact. */
    private @Nullable RowBuffer spareRow;

    /** What remained of the scan when the current step had skipped its first entries. */
    private @Nullable Scan skippedScan;

    /** {@code emptyRanges} is shared by cursors with the same {@code upperRuns} and {@code snapshot}. */
    TreeCursor(
            BaseSnapshot.Context context,
            VersionSource versions,
            TreeSnapshot snapshot,
            List<SortedRun> upperRuns,
            Scan scan,
            EmptyRanges emptyRanges) {
        this.emptyRanges = emptyRanges;
        this.upperRuns = upperRuns;
        this.context = context;
        this.versions = versions;
        this.snapshot = snapshot;
        this.visibility = snapshot.getVisibility();
        this.scan = scan;
    }

    /** Advances to the next row. It must not be called again after it has returned false or thrown. */
    @Override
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
            TreeVersion current = versions.acquireVersion();
            try {
                if (current != version) {
                    openSources(current);
                }
                boolean hasRow = findRow(current);
                if (skippedScan != null && skipCount > MAX_NON_BLOCKING_SKIP_COUNT) {
                    recordEmptyRange(skippedScan, hasRow);
                }
                return hasRow;
            } catch (StorageException e) {
                versions.prepareRetry(current, e, scan.mode());
            } finally {
                current.removeReader();
            }
        }
    }

    private void openSources(TreeVersion current) {
        close();
        version = current;
        visibility = snapshot.getVisibility();
        scan = getRemainingScan();
        checksTombstones = current.tombstones.mayOverlap(scan.from(), scan.to());
        for (int index = 0; index < upperRuns.size() + current.runs.length; index++) {
            openSource(current, index, scan);
        }
    }

    private Scan getRemainingScan() {
        return hasKey ? scan.resumeAfter(row.getKey()) : scan;
    }

    private void openSource(TreeVersion current, int index, Scan sourceScan) {
        SortedRun run = index < upperRuns.size() ? upperRuns.get(index) : current.runs[index - upperRuns.size()];
        SortedRun.EntryCursor cursor = run.openCursor(sourceScan, visibility);
        if (cursor != null) {
            firstSource = new Source(index, cursor, sourceScan.from(), firstSource);
            advanceFirstSource(firstSource);
        }
    }

    /** Records that {@code step} has no row before the current one, or none at all. */
    private void recordEmptyRange(Scan step, boolean hasRow) {
        emptyRanges.addRange(
                hasRow && step.reverse() ? Keys.getSuccessor(getKey()) : step.from(),
                hasRow && !step.reverse() ? getKey() : step.to());
    }

    private void seekPastDeletedEntries(TreeVersion current, Source source) {
        EmptyRanges.Range range = emptyRanges.findRange(source.copyKey());
        if (range != null) {
            byte[] bound = scan.reverse() ? range.from() : range.to();
            close();
            if (bound != null && isInsideScan(bound)) {
                scan = scan.resumeAt(bound);
                hasKey = false;
                openSources(current);
            }
        } else if (checksTombstones) {
            seekPastTombstone(current, source);
        }
    }

    /** Skips a deleted range that has no later row, or the rest of the source's file within a range tombstone that is newer than all of that file. */
    private void seekPastTombstone(TreeVersion current, Source source) {
        byte[] key = source.copyKey();
        byte[] bound = source.runIndex < upperRuns.size()
                ? null
                : context.tree().unwrittenRanges.findEmptyBound(key, scan.reverse(), snapshot.seqno);
        if (bound == null) {
            RangeTombstones.Tombstone tombstone = current.tombstones.findNewestFragment(key, visibility);
            bound = tombstone == null ? null : source.cursor.findHiddenBound(tombstone);
        }
        if (bound != null && source.isBelow(bound) != scan.reverse()) {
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
        skippedScan = null;
        long nextSeekCount = SEEK_INTERVAL;
        for (Source source; (source = firstSource) != null; ) {
            if (skipCount >= nextSeekCount && scan.mode() == BlockingMode.BLOCKING) {
                nextSeekCount = skipCount + SEEK_INTERVAL;
                skippedScan = skippedScan == null ? getRemainingScan() : skippedScan;
                seekPastDeletedEntries(current, source);
                continue;
            }
            long sequenceNumber = source.cursor.readSequenceNumber();
            if ((hasKey && source.hasKeyOf(row)) || !visibility.includes(sequenceNumber)) {
                skipEntry(source);
                continue;
            }
            boolean isLive =
                    scan.reverse() ? readRowInReverse(current, source) : readRow(current, source, sequenceNumber, row);
            hasKey = true;
            if (isLive) {
                return true;
            }
        }
        return false;
    }

    /** Reads the source's entry into {@code target}, and returns whether it is a live row. */
    private boolean readRow(TreeVersion current, Source source, long sequenceNumber, RowBuffer target) {
        if (source.cursor.needsAssembly()) {
            // The get comes first, because its failure must leave the last key intact.
            VersionedValue assembled = current.get(SortedRun.Lookup.create(source.copyKey(), visibility, scan.mode()));
            target.setKey(source.key, source.keyLength);
            if (assembled != null) {
                target.shareValue(assembled.value());
                target.seqno = assembled.seqno();
            }
            return assembled != null;
        }
        target.setKey(source.key, source.keyLength);
        return !(checksTombstones && current.tombstones.hidesEntry(target.getKey(), sequenceNumber, visibility))
                && source.cursor.readValue(target);
    }

    /** In reverse, a run returns the entries of a key from the oldest to the newest. */
    private boolean readRowInReverse(TreeVersion current, Source source) {
        RowBuffer next = spareRow == null ? new RowBuffer() : spareRow;
        boolean isLive;
        do {
            isLive = readRow(current, source, source.cursor.readSequenceNumber(), next);
        } while (skipEntry(source) && source.hasKeyOf(next) && visibility.includes(source.cursor.readSequenceNumber()));
        spareRow = row;
        row = next;
        return isLive;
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
        boolean hasEntry = source.cursor.next();
        source.key = source.cursor.getKeyBuffer();
        source.keyLength = source.cursor.getKeyLength();
        if (!hasEntry || (scan.reverse() ? source.isBelow(scan.from()) : !source.isBelow(scan.to()))) {
            firstSource = source.next;
            source.cursor.close();
            return false;
        }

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
        int order = first.compareKey(second.key, second.keyLength);
        return order == 0 ? first.runIndex < second.runIndex : (order < 0) != scan.reverse();
    }

    public VersionedValue getRow() {
        return row.toRow();
    }

    @Override
    public RowBuffer getRowBuffer() {
        return row;
    }

    @Override
    public void close() {
        for (; firstSource != null; firstSource = firstSource.next) {
            firstSource.cursor.close();
        }
    }
}
