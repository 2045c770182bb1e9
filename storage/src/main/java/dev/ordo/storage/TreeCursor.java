package dev.ordo.storage;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Merges the runs of an {@link LsmTree} into the rows of one snapshot. Between two steps it pins no file or memtable. */
final class TreeCursor implements AutoCloseable {
    /** Skipping more deleted or outdated entries in one step would hold up an event loop like a disk read. */
    private static final int MAX_NON_BLOCKING_SKIP_COUNT = 1000;

    /** A scan of {@code [from, to)} in the RocksDB snapshot at {@code sequenceNumber}. */
    record Scan(
            byte[] from,
            byte @Nullable [] to,
            boolean reverse,
            long sequenceNumber,
            ReadMode mode,
            boolean fillsCache) {
        Scan resumeAfter(byte[] key) {
            return new Scan(
                    reverse ? from : Keys.getSuccessor(key),
                    reverse ? key : to,
                    reverse,
                    sequenceNumber,
                    mode,
                    fillsCache);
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

    private Scan scan;
    /** The version that the sources belong to. */
    private @Nullable TreeVersion version;

    private @Nullable Source firstSource;
    private boolean checksTombstones;
    private int skipCount;
    private byte @Nullable [] key;
    private @Nullable VersionedValue row;

    TreeCursor(BaseSnapshot.Context context, List<SortedRun> upperRuns, Scan scan) {
        this.upperRuns = upperRuns;
        this.context = context;
        this.scan = scan;
    }

    /** Advances to the next row. It must not be called again after it has returned false or thrown. */
    boolean next() {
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
                return findRow(current);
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
            SortedRun run = index < upperRuns.size() ? upperRuns.get(index) : current.runs[index - upperRuns.size()];
            firstSource = new Source(index, run.openCursor(scan), scan.from(), firstSource);
            advanceFirstSource(firstSource);
        }
    }

    private boolean findRow(TreeVersion current) {
        skipCount = 0;
        for (Source source; (source = firstSource) != null; ) {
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
        if (scan.mode() == ReadMode.NON_BLOCKING && ++skipCount > MAX_NON_BLOCKING_SKIP_COUNT) {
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

    byte[] getKey() {
        return Objects.requireNonNull(key);
    }

    VersionedValue getRow() {
        return Objects.requireNonNull(row);
    }

    @Override
    public void close() {
        for (; firstSource != null; firstSource = firstSource.next) {
            firstSource.cursor.close();
        }
    }
}
