package dev.ordo.storage.lsm;

import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Keys;
import dev.ordo.storage.StorageException;
import dev.ordo.storage.VersionedValue;
import dev.ordo.storage.WouldBlockException;
import dev.ordo.storage.overlay.Generation;
import dev.ordo.storage.table.RowFragments;
import dev.ordo.storage.table.Visibility;
import dev.ordo.storage.versionmap.WriteGroup;
import org.jspecify.annotations.Nullable;

/**
 * Replaces large values with {@link RowFragments} on their way into a memtable. A row's first small change stores a base,
 * and later ones store patches, until those are so many that they slow its reads. For one thread.
 */
final class RowPatcher {
    /** Writing a smaller value costs about as much as reading its predecessor. */
    private static final int MIN_VALUE_BYTES = 4 << 10;

    /** Writing a larger value costs more than reading its predecessor even from the disk. */
    private static final int MIN_BLOCKING_READ_BYTES = 128 << 10;

    private static final int MAX_PATCH_BYTES = 8 << 10;
    private static final int MAX_PATCH_SHARE_DIVISOR = 4;

    /** After so many values in a row that were mostly new, only one in so many of their table's values is compared. */
    private static final int MAX_FAILURE_COUNT = 16;

    private static final int TABLE_BUCKET_COUNT = 256;

    private final int[] failureCounts = new int[TABLE_BUCKET_COUNT];

    /** Replaces values in {@code group}, a part of {@code generation}. {@code version} has the state before that generation. */
    void replaceValues(WriteGroup group, Generation generation, TreeVersion version) {
        for (int index = 0; index < group.getCount(); index++) {
            VersionedValue row = group.getRow(index);
            byte[] key = group.getKey(index);
            if (row != null
                    && row.value().length >= MIN_VALUE_BYTES
                    && generation.getIngestions().isEmpty()
                    && !generation.hidesOlderRow(key, Long.MAX_VALUE)) {
                byte[] fragment =
                        createFragment(key, row, version, Visibility.createAboveFiles(generation.previousSeqno));
                if (fragment != null) {
                    group.replaceWithFragment(index, fragment);
                }
            }
        }
    }

    private byte @Nullable [] createFragment(
            byte[] key, VersionedValue row, TreeVersion version, Visibility visibility) {
        int bucket = (int) Keys.mix(Keys.readTablePrefix(key)) & (TABLE_BUCKET_COUNT - 1);
        if (failureCounts[bucket] > MAX_FAILURE_COUNT) {
            failureCounts[bucket] = MAX_FAILURE_COUNT + (failureCounts[bucket] + 1) % MAX_FAILURE_COUNT;
            return null;
        }
        int sizeBytes = row.value().length;
        var lookup = SortedRun.Lookup.create(
                key,
                visibility,
                sizeBytes < MIN_BLOCKING_READ_BYTES ? BlockingMode.NON_BLOCKING : BlockingMode.BLOCKING);
        RowFragments.AssembledRow assembled;
        VersionedValue previous;
        try {
            SortedRun.Entry entry = version.findLiveEntry(lookup);
            assembled =
                    entry == null || entry.fragments().isEmpty() ? null : RowFragments.assembleRow(entry.fragments());
            previous = assembled != null ? assembled.row() : entry == null ? null : entry.row();
        } catch (WouldBlockException | StorageException _) {
            return null; // The whole value needs no predecessor.
        }
        if (previous == null) {
            return null;
        }
        int maxBytes = Math.min(MAX_PATCH_BYTES, sizeBytes / MAX_PATCH_SHARE_DIVISOR);
        byte[] patch = RowFragments.createPatch(previous, row, maxBytes);
        failureCounts[bucket] = patch == null ? failureCounts[bucket] + 1 : 0;
        return patch == null || (assembled != null && assembled.patchBytes() + patch.length <= maxBytes)
                ? patch
                : RowFragments.createBase(row);
    }
}
