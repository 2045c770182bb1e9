package dev.ordo.storage.lsm;

import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Keys;
import dev.ordo.storage.RowBuffer;
import dev.ordo.storage.rocksdb.RocksDatabase;
import dev.ordo.storage.table.BlockCursor;
import dev.ordo.storage.table.RangeTombstones;
import dev.ordo.storage.table.ReadBuffers;
import dev.ordo.storage.table.TableFile;
import dev.ordo.storage.table.Visibility;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One file of level 0, or all files of a lower level. Immutable. */
final class TableRun implements SortedRun {
    /** After this many blocks a scan counts as long: it reads ahead, and no longer fills the block cache. */
    private static final int LONG_SCAN_BLOCK_COUNT = 8;

    private static final int MAX_READAHEAD_BLOCK_COUNT = 128;

    private final RocksDatabase database;
    private final boolean mapsKeys;
    private final TableFile[] files;
    /** The first 16 bytes of each file's largest key. */
    private final long[] words;
    /** The same for the smallest keys. */
    private final long[] smallestWords;

    /** Creates a run of {@code files}, which are in key order. With {@code mapsKeys}, scans map the keys of the blocks that they load in vain. */
    TableRun(List<TableFile> files, RocksDatabase database, boolean mapsKeys) {
        this.mapsKeys = mapsKeys;
        this.database = database;
        this.files = files.toArray(TableFile[]::new);
        this.words = new long[2 * files.size()];
        Arrays.setAll(words, index -> Keys.readWord(files.get(index / 2).largestKey, index % 2 * Long.BYTES));
        this.smallestWords = new long[words.length];
        Arrays.setAll(smallestWords, index -> Keys.readWord(files.get(index / 2).smallestKey, index % 2 * Long.BYTES));
    }

    /** Compares a file's smallest key with {@code key}, where null is above all. */
    private int compareSmallestKey(int fileIndex, byte @Nullable [] key) {
        if (key == null) {
            return -1;
        }
        int order = Keys.compareWords(
                smallestWords[2 * fileIndex],
                smallestWords[2 * fileIndex + 1],
                Keys.readWord(key, 0),
                Keys.readWord(key, Long.BYTES));
        return order != 0 ? order : Arrays.compareUnsigned(files[fileIndex].smallestKey, key);
    }

    /** Returns the index of the first file whose largest key is at or above {@code key}, or the file count. */
    private int findFile(byte[] key) {
        long firstWord = Keys.readWord(key, 0);
        long secondWord = Keys.readWord(key, Long.BYTES);
        int low = 0;
        for (int high = files.length; low < high; ) {
            int middle = (low + high) >>> 1;
            int order = Keys.compareWords(words[2 * middle], words[2 * middle + 1], firstWord, secondWord);
            if (order == 0 ? Keys.isBelow(files[middle].largestKey, key) : order < 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    @Override
    public int prefetchFilter(Lookup lookup) {
        return files.length == 1 ? files[0].prefetchFilter(lookup.filterHash()) : 0;
    }

    @Override
    public @Nullable Entry findEntry(Lookup lookup) {
        byte[] key = lookup.key();
        for (int index = findFile(key); index < files.length; index++) {
            TableFile file = files[index];
            if (compareSmallestKey(index, key) <= 0 && file.mayContain(lookup.filterHash())) {
                Entry entry = readEntry(lookup);
                if (entry == null) {
                    file.recordAbsentKey();
                }
                return entry;
            }
            // Only a file's largest key can also be the next file's smallest.
            if (words[2 * index] != Keys.readWord(key, 0) || !Arrays.equals(file.largestKey, key)) {
                break;
            }
        }
        return null;
    }

    private @Nullable Entry readEntry(Lookup lookup) {
        byte[] key = lookup.key();
        try (FileCursor cursor = new FileCursor(new TreeCursor.Scan(key, null, false, lookup.mode(), true))) {
            if (!cursor.advanceToVisibleEntry(lookup)) {
                return null;
            }
            long sequenceNumber = cursor.readSequenceNumber();
            if (!cursor.block.hasFragments()) {
                RowBuffer row = new RowBuffer();
                return new Entry(sequenceNumber, cursor.readValue(row) ? row.toRow() : null);
            }
            List<byte[]> fragments = new ArrayList<>();
            do {
                fragments.add(cursor.block.readValue());
            } while (cursor.needsAssembly() && cursor.advanceToVisibleEntry(lookup) && cursor.block.hasFragments());
            return new Entry(sequenceNumber, null, fragments.reversed());
        }
    }

    @Override
    public @Nullable EntryCursor openCursor(TreeCursor.Scan scan, Visibility visibility) {
        byte[] to = scan.to();
        int fileIndex = findFile(scan.from());
        boolean isEmpty = fileIndex == files.length
                || compareSmallestKey(fileIndex, to) >= 0
                || (to != null && !files[fileIndex].mayContain(scan.from(), to));
        return isEmpty ? null : new FileCursor(scan);
    }

    private final class FileCursor implements EntryCursor {
        private final TreeCursor.Scan scan;
        private final BlockCursor block = ReadBuffers.getCurrent().acquireCursor();
        private int fileIndex;
        private int blockIndex;
        private long loadedBlockCount;
        private long nextReadaheadBlockCount = LONG_SCAN_BLOCK_COUNT;

        FileCursor(TreeCursor.Scan scan) {
            this.scan = scan;
        }

        @Override
        public boolean next() {
            if (loadedBlockCount == 0) {
                return (scan.reverse() ? seekBelow(scan.to()) : seek(scan.from())) && !tryRecordEmptyRange();
            }
            return scan.reverse()
                    ? block.moveToPrevious() || enterPreviousBlock()
                    : block.moveToNext() || enterNextBlock();
        }

        boolean advanceToVisibleEntry(Lookup lookup) {
            while (next() && Arrays.equals(getKeyBuffer(), 0, getKeyLength(), lookup.key(), 0, lookup.key().length)) {
                if (lookup.visibility().includes(readSequenceNumber())) {
                    return true;
                }
            }
            return false;
        }

        @Override
        public boolean needsAssembly() {
            return block.isPatch();
        }

        /** Returns whether the first entry lies beyond the scan's range, and that was recorded. */
        private boolean tryRecordEmptyRange() {
            byte[] bound = scan.reverse() ? scan.from() : scan.to();
            if (!mapsKeys
                    || bound == null
                    || (Arrays.compareUnsigned(getKeyBuffer(), 0, getKeyLength(), bound, 0, bound.length) < 0)
                            != scan.reverse()) {
                return false;
            }
            files[fileIndex].recordEmptyRange(blockIndex, block);
            return true;
        }

        @Override
        public byte[] getKeyBuffer() {
            return block.getKeyBuffer();
        }

        @Override
        public int getKeyLength() {
            return block.getKeyLength();
        }

        private boolean seek(byte[] key) {
            fileIndex = findFile(key);
            if (fileIndex == files.length || compareSmallestKey(fileIndex, scan.to()) >= 0) {
                return false;
            }
            blockIndex = files[fileIndex].findBlock(key);
            return (blockIndex < files[fileIndex].getBlockCount() && loadBlock().seek(key)) || enterNextBlock();
        }

        private boolean seekBelow(byte @Nullable [] key) {
            fileIndex = key == null ? files.length : findFile(key);
            if (key != null && fileIndex < files.length && compareSmallestKey(fileIndex, key) < 0) {
                blockIndex = files[fileIndex].findBlock(key);
                if (blockIndex < files[fileIndex].getBlockCount()) {
                    loadBlock().seek(key);
                    return block.moveToPrevious() || enterPreviousBlock();
                }
            }
            return enterPreviousBlock();
        }

        private boolean enterNextBlock() {
            for (blockIndex++; blockIndex >= files[fileIndex].getBlockCount(); blockIndex = 0) {
                if (++fileIndex == files.length || compareSmallestKey(fileIndex, scan.to()) >= 0) {
                    return false;
                }
            }
            return loadBlock().seekToFirst();
        }

        private boolean enterPreviousBlock() {
            for (blockIndex--; blockIndex < 0; blockIndex = files[fileIndex].getBlockCount() - 1) {
                if (--fileIndex < 0 || Keys.isBelow(files[fileIndex].largestKey, scan.from())) {
                    return false;
                }
            }
            return loadBlock().seekToLast();
        }

        private BlockCursor loadBlock() {
            TableFile file = files[fileIndex];
            if (++loadedBlockCount >= nextReadaheadBlockCount && scan.mode() == BlockingMode.BLOCKING) {
                int count = (int) Math.min(2 * loadedBlockCount, MAX_READAHEAD_BLOCK_COUNT);
                int firstIndex = scan.reverse() ? blockIndex - count : blockIndex;
                file.startReadahead(firstIndex, firstIndex + count);
                nextReadaheadBlockCount = loadedBlockCount + count / 2;
            }
            file.loadBlock(
                    blockIndex, block, scan.mode(), scan.fillsCache() && loadedBlockCount <= LONG_SCAN_BLOCK_COUNT);
            return block;
        }

        @Override
        public long readSequenceNumber() {
            return Math.max(files[fileIndex].minSequenceNumber, block.readSequenceNumber());
        }

        @Override
        public boolean readValue(RowBuffer target) {
            boolean hasValue = block.readValue(database.models, target);
            target.seqno = database.loadSeqnos.resolveSeqno(target.seqno);
            return hasValue;
        }

        @Override
        public byte @Nullable [] findHiddenBound(RangeTombstones.Tombstone tombstone) {
            TableFile file = files[fileIndex];
            // No row has the sequence number of a tombstone, which may itself be the file's newest entry.
            if (file.maxSequenceNumber > tombstone.sequenceNumber()
                    || file.minSequenceNumber >= tombstone.sequenceNumber()) {
                return null;
            }
            if (scan.reverse()) {
                return Keys.isBelow(file.smallestKey, tombstone.from())
                        ? tombstone.from()
                        : Keys.getSuccessor(file.smallestKey);
            }
            return Keys.isBelow(file.largestKey, tombstone.to()) ? file.largestKey : tombstone.to();
        }

        @Override
        public void close() {
            ReadBuffers.getCurrent().releaseCursor(block);
        }
    }
}
