package dev.ordo.storage.cache;

import dev.ordo.storage.Keys;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/** Key ranges of one {@link dev.ordo.storage.lsm.BaseSnapshot} in which a scan has found many deleted entries and no row. Thread-safe. */
public final class EmptyRanges {
    /** The keys in {@code [from, to)}, where null is above all keys. */
    public record Range(byte[] from, byte @Nullable [] to) {}

    private final ConcurrentSkipListMap<byte[], Range> rangesByStart =
            new ConcurrentSkipListMap<>(Arrays::compareUnsigned);

    /** The ranges stay disjoint, so that the nearest start decides a lookup. */
    public synchronized void addRange(byte[] from, byte @Nullable [] to) {
        if (!Keys.isBelow(from, to)) {
            return;
        }
        Range lower = findRange(from);
        Range upper = to == null ? null : findRange(to);
        Range merged = new Range(lower == null ? from : lower.from(), upper == null ? to : upper.to());
        rangesByStart.put(merged.from(), merged);
        (to == null
                        ? rangesByStart.tailMap(merged.from(), false)
                        : rangesByStart.subMap(merged.from(), false, to, true))
                .clear();
    }

    public @Nullable Range findRange(byte[] key) {
        Map.Entry<byte[], Range> entry = rangesByStart.floorEntry(key);
        return entry != null && Keys.isBelow(key, entry.getValue().to()) ? entry.getValue() : null;
    }
}
