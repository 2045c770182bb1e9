package dev.ordo.sql.catalog;

import dev.ordo.sql.ast.PartitionCommand.Strategy;
import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.codec.ByteWriter;
import dev.ordo.sql.codec.KeyCodec;
import dev.ordo.sql.type.SqlType;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Finds the direct partitions of one table by their keys, which are encoded like those of an index. Immutable. */
public final class PartitionMap {
    /** The keys from start, inclusive, to end, exclusive, which belong to partition. */
    @SuppressWarnings("ArrayRecordComponent")
    public record KeyInterval(byte[] start, byte[] end, Table partition) {}

    private final List<SqlType> types;
    private final Strategy strategy;
    private final NavigableMap<byte[], KeyInterval> intervalsByEnd = new TreeMap<>(Arrays::compareUnsigned);
    private final Map<Integer, Map<Integer, Table>> hashPartitionsByModulus = new TreeMap<>();
    private final @Nullable Table defaultPartition;

    PartitionMap(Catalog catalog, Table parent) {
        PartitionKey key = Objects.requireNonNull(parent.partitionKey());
        this.types = key.listTypes();
        this.strategy = key.strategy();
        this.defaultPartition = Partitions.findDefault(catalog, parent);
        for (Table child : Partitions.listChildren(catalog, parent)) {
            PartitionBound bound = Partitions.getBound(child);
            if (strategy == Strategy.HASH) {
                hashPartitionsByModulus
                        .computeIfAbsent(bound.modulus(), _ -> new TreeMap<>())
                        .put(bound.remainder(), child);
            }
            listIntervals(catalog, child).forEach(interval -> intervalsByEnd.put(interval.end, interval));
        }
    }

    /** Returns the bytes that all keys begin with. */
    public static byte[] getKeyPrefix() {
        return new byte[1];
    }

    /** Returns the keys of a range or list partition, which need not be attached yet. */
    public List<KeyInterval> listIntervals(Catalog catalog, Table partition) {
        PartitionBound bound = Partitions.getBound(partition);
        if (bound.strategy() == Strategy.RANGE) {
            return List.of(new KeyInterval(
                    encodeLimit(catalog, bound.values()), encodeLimit(catalog, bound.upperValues()), partition));
        }
        return bound.values().stream()
                .map(value -> encodeKey(new @Nullable Object[] {value.decodeConstant(catalog)}))
                .map(key -> new KeyInterval(key, KeyCodec.getPrefixEnd(key), partition))
                .toList();
    }

    private byte[] encodeLimit(Catalog catalog, List<PartitionBound.Value> values) {
        ByteWriter out = new ByteWriter().writeBytes(getKeyPrefix());
        for (int index = 0; index < values.size(); index++) {
            PartitionBound.Value value = values.get(index);
            if (value.constant() != null) {
                KeyCodec.encode(out, types.get(index), value.decodeConstant(catalog));
                continue;
            }
            if (value.isMaximum()) {
                KeyCodec.encodeNonNullEnd(out);
            } else {
                KeyCodec.encodeNonNullStart(out);
            }
            break;
        }
        return out.toByteArray();
    }

    private byte[] encodeKey(@Nullable Object[] values) {
        ByteWriter out = new ByteWriter(16).writeBytes(getKeyPrefix());
        for (int index = 0; index < values.length; index++) {
            KeyCodec.encode(out, types.get(index), values[index]);
        }
        return out.toByteArray();
    }

    /** Returns the partition of a row with these key values, which may be the default one, or null. */
    public @Nullable Table findPartition(@Nullable Object[] values) {
        if (strategy == Strategy.HASH) {
            long hash = PartitionHash.hashKey(types, values);
            for (Map.Entry<Integer, Map<Integer, Table>> entry : hashPartitionsByModulus.entrySet()) {
                Table partition = entry.getValue().get((int) Long.remainderUnsigned(hash, entry.getKey()));
                if (partition != null) {
                    return partition;
                }
            }
            return null;
        }
        if (strategy == Strategy.RANGE && Arrays.asList(values).contains(null)) {
            return defaultPartition;
        }
        byte[] key = encodeKey(values);
        Map.Entry<byte[], KeyInterval> entry = intervalsByEnd.higherEntry(key);
        return entry != null && Arrays.compareUnsigned(entry.getValue().start, key) <= 0
                ? entry.getValue().partition
                : defaultPartition;
    }

    /** As {@link #findPartition}, for a whole encoded key. */
    public @Nullable Table findPartitionOfKey(byte[] key) {
        ByteReader in = new ByteReader(key, 1, key.length - 1);
        @Nullable Object[] values = new Object[types.size()];
        Arrays.setAll(values, index -> KeyCodec.decode(in, types.get(index).withoutModifier(), false));
        return findPartition(values);
    }

    /**
     * Passes the partitions that may have keys from start to end to consumer, in key order, the default one last. Returns whether
     * their bounds cover those keys, so that no new partition could have one.
     *
     * @param nonNullKeyCount how many leading key values cannot be null
     */
    public boolean selectPartitions(byte[] start, byte[] end, int nonNullKeyCount, Consumer<Table> consumer) {
        hashPartitionsByModulus
                .values()
                .forEach(partitions -> partitions.values().forEach(consumer));
        boolean isCovered = strategy == Strategy.LIST || nonNullKeyCount >= types.size();
        byte[] coveredEnd = start;
        for (KeyInterval interval : intervalsByEnd.tailMap(start, false).values()) {
            if (Arrays.compareUnsigned(interval.start, end) >= 0) {
                break;
            }
            isCovered &= Arrays.compareUnsigned(interval.start, coveredEnd) <= 0;
            coveredEnd = interval.end;
            consumer.accept(interval.partition);
        }
        isCovered &= Arrays.compareUnsigned(coveredEnd, end) >= 0;
        if (!isCovered && defaultPartition != null) {
            consumer.accept(defaultPartition);
        }
        return isCovered;
    }
}
