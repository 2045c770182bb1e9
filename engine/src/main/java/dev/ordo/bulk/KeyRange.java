package dev.ordo.bulk;

import dev.ordo.sql.codec.KeyCodec;
import dev.ordo.sql.executor.table.TableLayout;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Cursor;
import dev.ordo.storage.Keys;
import dev.ordo.storage.Snapshot;
import dev.ordo.storage.Store;
import dev.ordo.storage.StoreReader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The keys in {@code [start, end)}. */
public record KeyRange(byte[] start, byte[] end) {
    /** Has all keys that a build produces or reads. */
    public static final KeyRange ALL = new KeyRange(new byte[0], new byte[] {(byte) 0xFF});

    private static final long MAX_PART_BYTES = 4 << 20;

    public static KeyRange ofStorage(int storageId) {
        return ofPrefix(TableLayout.encodePrefix(storageId));
    }

    public boolean hasKey(byte[] key) {
        return !Keys.isBelow(key, start) && Keys.isBelow(key, end);
    }

    public boolean overlaps(KeyRange other) {
        return Keys.isBelow(start, other.end) && Keys.isBelow(other.start, end);
    }

    public static KeyRange ofPrefix(byte[] prefix) {
        return new KeyRange(prefix, KeyCodec.getPrefixEnd(prefix));
    }

    public Cursor scan(StoreReader state) {
        return state.scan(start, end, false, BlockingMode.BLOCKING);
    }

    /** Returns ranges of a few megabytes in store that together have all keys of this one in snapshot. */
    public List<KeyRange> split(Store store, Snapshot snapshot) {
        List<KeyRange> parts = new ArrayList<>();
        ArrayDeque<KeyRange> pendingRanges = new ArrayDeque<>(List.of(this));
        while (!pendingRanges.isEmpty()) {
            KeyRange range = pendingRanges.pop();
            byte[] middle = store.estimateStoredBytes(range.start, range.end) > MAX_PART_BYTES
                    ? range.findMiddle(snapshot)
                    : null;
            if (middle == null) {
                parts.add(range);
            } else {
                pendingRanges.push(new KeyRange(middle, range.end));
                pendingRanges.push(new KeyRange(range.start, middle));
            }
        }
        return parts;
    }

    /** Returns a key above the first stored one and not above the last, or null if there are fewer than two. */
    public byte @Nullable [] findMiddle(Snapshot snapshot) {
        try (Cursor first = scan(snapshot);
                Cursor last = snapshot.scan(start, end, true, BlockingMode.BLOCKING)) {
            int index = first.next() && last.next() ? Arrays.mismatch(first.getKey(), last.getKey()) : -1;
            if (index < 0 || index == first.getKey().length) {
                return null;
            }
            byte[] middle = Arrays.copyOf(last.getKey(), index + 1);
            middle[index] =
                    (byte) ((Byte.toUnsignedInt(first.getKey()[index]) + Byte.toUnsignedInt(middle[index]) + 1) / 2);
            return middle;
        }
    }
}
