package dev.ordo.storage.lsm;

import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Keys;
import dev.ordo.storage.RangeDeletion;
import dev.ordo.storage.RowBuffer;
import dev.ordo.storage.WouldBlockException;
import dev.ordo.storage.overlay.Generation;
import dev.ordo.storage.table.Visibility;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A layer of an ingested {@link TableLoad}, without the ranges that its generation has deleted afterwards.
 *
 * @param sequenceNumber that of all its entries
 */
public record LoadedRun(SortedRun layer, List<RangeDeletion> laterDeletions, long sequenceNumber) implements SortedRun {
    /** Returns the layers of the bulk loads that {@code generation} has at {@code seqno}, newest first. */
    public static List<LoadedRun> listRuns(Generation generation, long seqno) {
        List<LoadedRun> runs = new ArrayList<>();
        for (Generation.Ingestion ingestion : generation.getIngestions().reversed()) {
            List<RangeDeletion> laterDeletions = generation.getRangeDeletions().stream()
                    .skip(ingestion.deletionCount())
                    .filter(deletion -> deletion.seqno() <= seqno)
                    .toList();
            for (SortedRun layer : TableLoad.from(ingestion).getRuns()) {
                runs.add(new LoadedRun(
                        layer, laterDeletions, Visibility.toSequenceNumber(generation.previousSeqno + 1)));
            }
        }
        return runs;
    }

    @Override
    public @Nullable Entry findEntry(Lookup lookup) {
        return lookup.visibility().includes(sequenceNumber) ? findEntry(lookup.key(), lookup.mode()) : null;
    }

    public @Nullable Entry findEntry(byte[] key, BlockingMode mode) {
        Entry entry = layer.findEntry(Lookup.create(key, TableLoad.ALL_ENTRIES, mode));
        return entry == null || isDeleted(key) ? null : new Entry(sequenceNumber, entry.row());
    }

    private boolean isDeleted(byte[] key) {
        return laterDeletions.stream().anyMatch(deletion -> deletion.contains(key));
    }

    @Override
    public @Nullable EntryCursor openCursor(TreeCursor.Scan scan, Visibility visibility) {
        return visibility.includes(sequenceNumber)
                ? openCursor(scan.from(), scan.to(), scan.reverse(), scan.mode())
                : null;
    }

    /** Opens a cursor that ends with its range. */
    public @Nullable EntryCursor openCursor(byte[] from, byte @Nullable [] to, boolean reverse, BlockingMode mode) {
        EntryCursor entries =
                layer.openCursor(new TreeCursor.Scan(from, to, reverse, mode, true), TableLoad.ALL_ENTRIES);
        if (entries == null) {
            return null;
        }
        return new EntryCursor() {
            @Override
            public boolean next() {
                while (entries.next()) {
                    byte[] key = Arrays.copyOf(getKeyBuffer(), getKeyLength());
                    if (Keys.isBelow(key, from) || !Keys.isBelow(key, to)) {
                        return false;
                    } else if (!isDeleted(key)) {
                        return true;
                    } else if (mode == BlockingMode.NON_BLOCKING) {
                        throw WouldBlockException.INSTANCE;
                    }
                }
                return false;
            }

            @Override
            public byte[] getKeyBuffer() {
                return entries.getKeyBuffer();
            }

            @Override
            public int getKeyLength() {
                return entries.getKeyLength();
            }

            @Override
            public long readSequenceNumber() {
                return sequenceNumber;
            }

            @Override
            public boolean readValue(RowBuffer target) {
                return entries.readValue(target);
            }

            @Override
            public void close() {
                entries.close();
            }
        };
    }
}
