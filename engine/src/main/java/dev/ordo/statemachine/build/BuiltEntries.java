package dev.ordo.statemachine.build;

import com.google.common.primitives.Bytes;
import dev.ordo.bulk.BuildEntry;
import dev.ordo.bulk.KeyRange;
import dev.ordo.sql.executor.table.RowBuilder;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.BulkLoad;
import dev.ordo.storage.Cursor;
import dev.ordo.storage.Store;
import dev.ordo.storage.VersionedValue;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The entries of a build: sorted files from its first pass, with the changes since on top. Used by one thread. */
final class BuiltEntries implements AutoCloseable {
    private static final int CHANGE_OVERHEAD_BYTES = 128;

    /** The rows and index entries as of the last {@link #sealChanges}. */
    final BulkLoad output;

    final BulkLoad auxiliary;

    private final Store store;
    private final int maxChangeBytes;

    /** Each value has an extra first byte, and an empty value is a deletion. */
    private final NavigableMap<byte[], VersionedValue> recentChanges = new TreeMap<>(Arrays::compareUnsigned);

    /** Null, or earlier changes in the same form. */
    private @Nullable BulkLoad spilledChanges;

    private long changeBytes;
    private int layerCount = 1;

    BuiltEntries(Store store, int maxChangeBytes) {
        this.store = store;
        this.maxChangeBytes = maxChangeBytes;
        this.output = store.createBulkLoad();
        this.auxiliary = store.createBulkLoad();
    }

    boolean hasKey(byte[] key) {
        VersionedValue change = recentChanges.get(key);
        change = change != null || spilledChanges == null ? change : spilledChanges.get(key, BlockingMode.BLOCKING);
        return change != null
                ? change.value().length > 0
                : (RowBuilder.isAuxiliary(key) ? auxiliary : output).get(key, BlockingMode.BLOCKING) != null;
    }

    boolean hasReferenceTo(byte[] parentKey) {
        KeyRange range = KeyRange.ofPrefix(RowBuilder.getReferencePrefix(parentKey));
        return recentChanges.subMap(range.start(), range.end()).keySet().stream()
                        .anyMatch(this::hasKey)
                || (spilledChanges != null && hasAnyKey(range.scan(spilledChanges)))
                || hasAnyKey(range.scan(auxiliary));
    }

    private boolean hasAnyKey(Cursor candidates) {
        try (candidates) {
            while (candidates.next()) {
                if (hasKey(candidates.getKey())) {
                    return true;
                }
            }
            return false;
        }
    }

    void putEntry(BuildEntry entry) {
        addChange(entry.key(), new VersionedValue(Bytes.concat(new byte[1], entry.value()), entry.seqno()));
    }

    void deleteEntry(BuildEntry entry) {
        addChange(entry.key(), new VersionedValue(new byte[0], entry.seqno()));
    }

    private void addChange(byte[] key, VersionedValue change) {
        VersionedValue previous = recentChanges.put(key, change);
        changeBytes += change.value().length
                + (previous == null ? key.length + CHANGE_OVERHEAD_BYTES : -previous.value().length);
        if (changeBytes > maxChangeBytes) {
            spillChanges();
        }
    }

    private void spillChanges() {
        spilledChanges = spilledChanges != null ? spilledChanges : store.createBulkLoad();
        try (BulkLoad.RunWriter run = spilledChanges.openRun(layerCount++)) {
            recentChanges.forEach((key, change) -> run.append(key, change.value(), change.seqno()));
            run.finish();
        }
        recentChanges.clear();
        changeBytes = 0;
    }

    /** Moves all changes into one new layer of {@link #output} and {@link #auxiliary}. */
    void sealChanges() {
        int layer = layerCount++;
        try (RunSequence outputRuns = new RunSequence(output, layer);
                RunSequence auxiliaryRuns = new RunSequence(auxiliary, layer)) {
            BiConsumer<byte[], VersionedValue> writer =
                    (key, change) -> (RowBuilder.isAuxiliary(key) ? auxiliaryRuns : outputRuns)
                            .append(
                                    key,
                                    change.value().length == 0
                                            ? null
                                            : Arrays.copyOfRange(change.value(), 1, change.value().length),
                                    change.seqno());
            if (spilledChanges == null) {
                recentChanges.forEach(writer);
            } else {
                spillChanges();
                try (Cursor changes = KeyRange.ALL.scan(spilledChanges)) {
                    while (changes.next()) {
                        writer.accept(changes.getKey(), new VersionedValue(changes.getValue(), changes.getSeqno()));
                    }
                }
            }
            outputRuns.finish();
            auxiliaryRuns.finish();
        }
        discardChanges();
    }

    private void discardChanges() {
        recentChanges.clear();
        changeBytes = 0;
        if (spilledChanges != null) {
            spilledChanges.close();
            spilledChanges = null;
        }
    }

    @Override
    public void close() {
        discardChanges();
        output.close();
        auxiliary.close();
    }
}
