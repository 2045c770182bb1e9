package dev.ordo.storage.overlay;

import static dev.ordo.storage.versionmap.EntryLog.NO_ENTRY;

import dev.ordo.storage.BulkLoad;
import dev.ordo.storage.HeapPadding;
import dev.ordo.storage.Keys;
import dev.ordo.storage.RangeDeletion;
import dev.ordo.storage.RowWrite;
import dev.ordo.storage.versionmap.HeapEntryLog;
import dev.ordo.storage.versionmap.RunIndex;
import dev.ordo.storage.versionmap.VersionMap;
import dev.ordo.storage.versionmap.WriteGroup;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The writes of consecutive entries, on the heap. One thread writes; readers take no lock. A key has at most one version
 * per entry, so a hot row's chain is bounded by the generation's lifetime.
 */
public final class Generation {
    /** An entry's header and padding, and the array header of a large value. */
    private static final int VERSION_OVERHEAD_BYTES = 40;

    private static final int MAX_EXPECTED_KEY_COUNT = 1 << 18;
    private static final AtomicLong NEXT_ID = new AtomicLong();

    /** A bulk load, which comes after {@code deletionCount} of the generation's range deletions, and before its single writes. */
    public record Ingestion(BulkLoad load, int deletionCount) {}

    public final long id = NEXT_ID.getAndIncrement();
    public final HeapEntryLog log = new HeapEntryLog();
    public final VersionMap versions;
    private final RunIndex orderedIndex;

    /** This generation holds the entries after this seqno. It does not change once readers have the generation. */
    public long previousSeqno;

    /** They hide rows of older generations and of the tree. This generation's own rows get point deletions. */
    private volatile List<RangeDeletion> rangeDeletions = List.of();

    /** Oldest first. They do not change once readers have the generation. */
    private List<Ingestion> ingestions = List.of();

    // The remaining fields belong to the writer until it hands the sealed generation over.
    private final WriteGroup pendingWrites = new WriteGroup();
    private long sizeBytes;
    private long lastSeqno = Long.MAX_VALUE;

    public Generation(long previousSeqno, int expectedKeyCount, Executor sortExecutor) {
        this.orderedIndex = new RunIndex(log, sortExecutor);
        this.previousSeqno = previousSeqno;
        this.versions = new VersionMap(orderedIndex, Math.min(expectedKeyCount, MAX_EXPECTED_KEY_COUNT));
    }

    /** Ends the generation with the entry at {@code seqno}. */
    public void seal(long seqno) {
        applyPendingWrites();
        lastSeqno = seqno;
    }

    /** Returns the last entry's seqno, or {@code Long.MAX_VALUE} before the generation is sealed. */
    public long getLastSeqno() {
        return lastSeqno;
    }

    public int getKeyCount() {
        return versions.getKeyCount();
    }

    /** Returns the heap in use, which also bounds what the versions take in any other entry log. */
    public long getSizeBytes() {
        return sizeBytes + (long) getKeyCount() * VersionMap.INDEX_BYTES_PER_KEY;
    }

    public List<RangeDeletion> getRangeDeletions() {
        return rangeDeletions;
    }

    /** Writes {@code value} at {@code seqno}; null deletes. The write is readable after {@link #applyPendingWrites()}. */
    public void put(byte[] key, long seqno, byte @Nullable [] value) {
        if (pendingWrites.add(key, seqno, value)) {
            applyPendingWrites();
        }
        sizeBytes += VERSION_OVERHEAD_BYTES
                + (long) key.length
                + (value == null ? 0 : value.length + HeapPadding.estimateBytes(value.length));
    }

    public void applyPendingWrites() {
        if (pendingWrites.getCount() > 0) {
            versions.putAll(pendingWrites);
            pendingWrites.clear();
        }
    }

    /** Adds a write, where a null value deletes, to a generation that has only staged writes and no readers. */
    public void stageWrite(byte[] key, byte @Nullable [] value) {
        put(key, HeapEntryLog.STAGED_SEQNO, value);
    }

    /** Gives the staged writes {@code seqno}, and adds the rest of {@code active}, so that this generation can replace it. */
    public void takeOver(Generation active, long seqno) {
        log.assignStagedSeqno(seqno);
        applyPendingWrites();
        copyWrites(active, key -> versions.findVersion(key, Keys.computeHash(key), seqno) != NO_ENTRY);
    }

    /** Makes this empty generation equal to {@code active} followed by {@code load}, so that it can replace {@code active}. */
    public void takeOver(Generation active, BulkLoad load, Predicate<byte[]> isKeyInLoad) {
        copyWrites(active, isKeyInLoad);
        ingestions = Stream.concat(ingestions.stream(), Stream.of(new Ingestion(load, rangeDeletions.size())))
                .toList();
    }

    private void copyWrites(Generation active, Predicate<byte[]> isOverridden) {
        previousSeqno = active.previousSeqno;
        rangeDeletions = active.rangeDeletions;
        ingestions = active.ingestions;
        long totalBytes = sizeBytes + active.sizeBytes;
        active.applyPendingWrites();
        for (RowWrite write : active.iterateWrites()) {
            if (!isOverridden.test(write.key())) {
                put(write.key(), write.seqno(), write.value());
            }
        }
        sizeBytes = totalBytes;
    }

    public List<Ingestion> getIngestions() {
        return ingestions;
    }

    public void deleteRange(RangeDeletion deletion) {
        applyPendingWrites();
        IntSupplier nodes = versions.openCursor(deletion.from(), deletion.to(), false);
        for (int node; (node = nodes.getAsInt()) != NO_ENTRY; ) {
            if (!log.isDeletion(log.findNewest(node))) {
                put(log.readKey(node), deletion.seqno(), null);
            }
        }
        rangeDeletions =
                Stream.concat(rangeDeletions.stream(), Stream.of(deletion)).toList();
        sizeBytes += 2L * VERSION_OVERHEAD_BYTES + deletion.from().length + deletion.to().length;
    }

    /** Returns whether a range deletion at or before {@code seqno} hides {@code key} in the older layers. */
    public boolean hidesOlderRow(byte[] key, long seqno) {
        List<RangeDeletion> deletions = rangeDeletions;
        for (int index = 0; index < deletions.size(); index++) {
            RangeDeletion deletion = deletions.get(index);
            if (deletion.seqno() <= seqno && deletion.contains(key)) {
                return true;
            }
        }
        return false;
    }

    /** Passes each key's last write to {@code consumer}, in key order. The generation is sealed. */
    public void forEachGroup(Consumer<WriteGroup> consumer) {
        orderedIndex.complete();
        WriteGroup group = new WriteGroup();
        for (RowWrite write : iterateWrites()) {
            if (group.add(write.key(), write.seqno(), write.value())) {
                consumer.accept(group);
                group.clear();
            }
        }
        consumer.accept(group);
    }

    private Iterable<RowWrite> iterateWrites() {
        return versions.iterateWrites(Long.MIN_VALUE, Long.MAX_VALUE);
    }
}
