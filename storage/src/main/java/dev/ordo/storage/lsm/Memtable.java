package dev.ordo.storage.lsm;

import dev.ordo.storage.RangeDeletion;
import dev.ordo.storage.RowWrite;
import dev.ordo.storage.overlay.Generation;
import dev.ordo.storage.platform.NativeFunctions;
import dev.ordo.storage.platform.NativeMemory;
import dev.ordo.storage.table.RangeTombstones;
import dev.ordo.storage.table.Visibility;
import dev.ordo.storage.versionmap.EntryLog;
import dev.ordo.storage.versionmap.NativeEntryLog;
import dev.ordo.storage.versionmap.TreeIndex;
import dev.ordo.storage.versionmap.VersionMap;
import dev.ordo.storage.versionmap.WriteGroup;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The last write of each key in each of consecutive generations, until they are flushed. The entries are in native memory,
 * and their indexes on the heap. One thread appends; readers take no lock.
 */
final class Memtable implements SortedRun, AutoCloseable {

    /** The indexes of so many keys take up to a 32nd of the heap. */
    private static final long MAX_KEY_COUNT = Runtime.getRuntime().maxMemory() / 32 / VersionMap.INDEX_BYTES_PER_KEY;

    /** The copy of the generation after {@code previousSeqno} and up to {@code seqno}: the entries {@code [startEntry, endEntry)}. */
    record Batch(
            Memtable memtable,
            long previousSeqno,
            long seqno,
            int startEntry,
            int endEntry,
            List<RangeDeletion> rangeDeletions,
            List<Generation.Ingestion> ingestions) {
        Iterable<RowWrite> iterateWrites() {
            NativeEntryLog log = memtable.log;
            return () -> IntStream.iterate(startEntry, entry -> entry < endEntry, log::findNextAppended)
                    .mapToObj(log::readWrite)
                    .iterator();
        }

        /** The tombstones hide only earlier batches, since the generation has deleted its own rows singly. */
        List<RangeTombstones.Tombstone> createTombstones() {
            long sequenceNumber = Visibility.toSequenceNumber(previousSeqno + 1);
            return rangeDeletions.stream()
                    .map(deletion -> new RangeTombstones.Tombstone(deletion.from(), deletion.to(), sequenceNumber))
                    .toList();
        }
    }

    final VersionMap versions;

    /** They lie directly below this memtable. */
    final List<LoadedRun> loadedRuns;

    final List<Generation.Ingestion> ingestions;
    private final MemorySegment memory;
    private final long capacity;
    private final NativeEntryLog log;
    private volatile long residentBytes;

    // The remaining fields belong to the writer.
    private final List<RangeTombstones.Tombstone> tombstones = new ArrayList<>();
    private long lastSeqno;

    /** Only {@code firstGeneration} may have bulk loads. */
    Memtable(Generation firstGeneration, long minBytes, int expectedKeyCount) {
        loadedRuns = LoadedRun.listRuns(firstGeneration, Long.MAX_VALUE);
        ingestions = firstGeneration.getIngestions();
        capacity = Math.max(minBytes, firstGeneration.getSizeBytes()) + 2 * Long.BYTES;
        memory = NativeMemory.allocateHugePages(capacity);
        log = new NativeEntryLog(memory);
        versions = new VersionMap(new TreeIndex(log), Math.max(expectedKeyCount, firstGeneration.getKeyCount()));
    }

    boolean hasRoomFor(Generation generation) {
        return log.getSizeBytes() + generation.getSizeBytes() <= capacity && versions.getKeyCount() < MAX_KEY_COUNT;
    }

    long getResidentBytes() {
        return residentBytes;
    }

    long getLastSeqno() {
        return lastSeqno;
    }

    List<RangeTombstones.Tombstone> getTombstones() {
        return tombstones;
    }

    /** Adds the sealed {@code generation}, which no snapshot of the tree reaches yet, and first passes its writes to {@code listener}. */
    Batch addGeneration(Generation generation, Consumer<WriteGroup> listener) {
        prefaultMemory(generation.getSizeBytes());
        int startEntry = log.getEndEntry();
        generation.forEachGroup(listener.andThen(versions::putAll));
        lastSeqno = generation.getLastSeqno();
        Batch batch = new Batch(
                this,
                generation.previousSeqno,
                lastSeqno,
                startEntry,
                log.getEndEntry(),
                generation.getRangeDeletions(),
                generation.getIngestions());
        tombstones.addAll(batch.createTombstones());
        return batch;
    }

    private void prefaultMemory(long sizeBytes) {
        long startOffset = residentBytes;
        long endOffset = log.getSizeBytes() + sizeBytes;
        if (startOffset < endOffset) {
            NativeFunctions.clearMemory(memory.asSlice(startOffset, endOffset - startOffset));
            residentBytes = endOffset;
        }
    }

    @Override
    public int prefetchFilter(Lookup lookup) {
        return versions.prefetchSlot(lookup.hash());
    }

    @Override
    public @Nullable Entry findEntry(Lookup lookup) {
        int entry = versions.findVersion(
                lookup.key(), lookup.hash(), lookup.visibility().seqno());
        if (entry == EntryLog.NO_ENTRY) {
            return null;
        }
        long sequenceNumber = Visibility.toSequenceNumber(log.readSeqno(entry));
        return log.isFragment(entry)
                ? new Entry(sequenceNumber, null, log.readFragments(entry, 0))
                : new Entry(sequenceNumber, log.readRow(entry));
    }

    @Override
    public @Nullable EntryCursor openCursor(TreeCursor.Scan scan, Visibility visibility) {
        return LogCursor.open(
                log, versions.openCursor(scan.from(), scan.to(), scan.reverse()), visibility.seqno(), Long.MAX_VALUE);
    }

    /** No reader may use the memtable any longer. */
    @Override
    public void close() {
        NativeFunctions.freeMemory(memory);
    }
}
