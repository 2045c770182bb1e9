package dev.ordo.statemachine.certification;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.codec.ByteWriter;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.BulkLoad;
import dev.ordo.storage.Cursor;
import dev.ordo.storage.Keys;
import dev.ordo.storage.Store;
import dev.ordo.storage.VersionedValue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The writes of rows and index entries that a {@link WriteBuffer} has moved to sorted files. Each file holds all versions of its keys
 * with their indexes in the log, so savepoints work as in memory. Its reads block.
 */
public final class SpilledWrites implements AutoCloseable {
    /** A scan has a cursor in each segment, so larger values are stored apart from their keys, and read one at a time. */
    private static final int MAX_INLINE_VALUE_BYTES = 8 << 10;

    // The forms of a version's value.
    private static final int DELETION = 0;
    private static final int INLINE_VALUE = 1;
    private static final int SEPARATE_VALUE = 2;

    /** A write with its index in the log. */
    record Version(Write write, int index) {}

    /** A version in a file. content is its value, or the key of a separate value. */
    private record StoredVersion(int index, int form, byte[] content) {
        static StoredVersion decode(ByteReader in) {
            return new StoredVersion(in.readVarInt(), in.readByte(), in.readSizedBytes());
        }

        void encode(ByteWriter out) {
            out.writeVarInt(index).writeByte(form).writeSizedBytes(content);
        }
    }

    /** The writes that one spill has moved. Those from endIndex on have been rolled back. */
    private static final class Segment {
        final BulkLoad load;
        int endIndex;

        Segment(BulkLoad load, int endIndex) {
            this.load = load;
            this.endIndex = endIndex;
        }

        /** Returns the latest of the encoded versions of key among the first visibleCount writes, or null. */
        @Nullable
        Version decodeVersion(byte[] key, byte[] versions, int visibleCount) {
            for (ByteReader in = new ByteReader(versions); in.hasRemaining(); ) {
                StoredVersion stored = StoredVersion.decode(in);
                if (stored.index < Math.min(visibleCount, endIndex)) {
                    return new Version(readWrite(key, stored), stored.index);
                }
            }
            return null;
        }

        Write readWrite(byte[] key, StoredVersion stored) {
            byte[] value = switch (stored.form) {
                case DELETION -> null;
                case INLINE_VALUE -> stored.content;
                default ->
                    requireNonNull(load.get(stored.content, BlockingMode.BLOCKING))
                            .value();
            };
            return new Write(key, value, null);
        }
    }

    /** The keys of one segment in one table or index. */
    private static final class Part {
        final Segment segment;
        final byte[] firstKey;
        byte[] lastKey;

        // The cursor of the last search, which the next one usually continues. No key lies between passedKey and
        // currentKey.
        @Nullable
        Cursor cursor;

        boolean isReverse;
        byte[] passedKey = {};
        byte[] currentKey = {};

        Part(Segment segment, byte[] firstKey) {
            this.segment = segment;
            this.firstKey = firstKey;
            this.lastKey = firstKey;
        }

        @Nullable
        Version findVersion(byte[] key, int visibleCount) {
            if (Keys.isBelow(key, firstKey)
                    || Keys.isBelow(lastKey, key)
                    || (cursor != null
                            && precedes(passedKey, key, isReverse)
                            && precedes(key, currentKey, isReverse))) {
                return null;
            }
            if (cursor != null && Arrays.equals(key, currentKey)) {
                return segment.decodeVersion(key, cursor.getValue(), visibleCount);
            }
            VersionedValue row = segment.load.get(key, BlockingMode.BLOCKING);
            return row == null ? null : segment.decodeVersion(key, row.value(), visibleCount);
        }

        /** Returns the first key after key in the given direction, or null. */
        byte @Nullable [] findNextKey(byte[] key, boolean reverse) {
            if (precedes(key, reverse ? lastKey : firstKey, reverse)) {
                return reverse ? lastKey : firstKey;
            }
            if (!precedes(key, reverse ? firstKey : lastKey, reverse)) {
                return null;
            }
            if (cursor == null
                    || reverse != isReverse
                    || precedes(key, passedKey, reverse)
                    || precedes(currentKey, key, reverse)) {
                closeCursor();
                cursor = reverse ? scan(firstKey, key, true) : scan(getSuccessor(key), getSuccessor(lastKey), false);
                isReverse = reverse;
                currentKey = key;
            }
            if (Arrays.equals(key, currentKey) && cursor.next()) {
                passedKey = key;
                currentKey = cursor.getKey();
            }
            return currentKey;
        }

        Cursor scan(byte[] from, byte[] to, boolean reverse) {
            return segment.load.scan(from, to, reverse, BlockingMode.BLOCKING);
        }

        void closeCursor() {
            if (cursor != null) {
                cursor.close();
                cursor = null;
            }
        }
    }

    private final Store store;
    private final List<Segment> segments = new ArrayList<>();

    /** Each list starts with the oldest part. */
    private final Map<Integer, List<Part>> partsByStorageId = new HashMap<>();

    private long byteCount;

    SpilledWrites(Store store) {
        this.store = store;
    }

    private static boolean precedes(byte[] left, byte[] right, boolean reverse) {
        return reverse ? Keys.isBelow(right, left) : Keys.isBelow(left, right);
    }

    private static byte[] getSuccessor(byte[] key) {
        return Arrays.copyOf(key, key.length + 1);
    }

    /** Adds the versions of each key, in key order and from the latest on. All have an index below endIndex. */
    void addSegment(Iterable<List<Version>> versionsByKey, int endIndex) {
        Segment segment = new Segment(store.createBulkLoad(), endIndex);
        segments.add(segment);
        Map<Integer, Part> parts = new HashMap<>();
        ByteWriter out = new ByteWriter();
        List<byte[]> separateValues = new ArrayList<>();
        try (BulkLoad.RunWriter run = segment.load.openRun(1)) { // The lowest layer has no Bloom filter.
            for (List<Version> versions : versionsByKey) {
                byte[] key = versions.getFirst().write.key();
                out.truncate(0);
                for (Version version : versions) {
                    byte[] value = version.write.value();
                    if (value == null) {
                        new StoredVersion(version.index, DELETION, new byte[0]).encode(out);
                    } else if (value.length <= MAX_INLINE_VALUE_BYTES) {
                        new StoredVersion(version.index, INLINE_VALUE, value).encode(out);
                    } else {
                        new StoredVersion(version.index, SEPARATE_VALUE, createValueKey(separateValues.size()))
                                .encode(out);
                        separateValues.add(value);
                    }
                    byteCount += version.write.getByteCount();
                }
                run.append(key, out.toByteArray(), 1);
                parts.computeIfAbsent(TableWatches.getStorageId(key), _ -> new Part(segment, key)).lastKey = key;
            }
            run.finish();
        }
        if (!separateValues.isEmpty()) {
            try (BulkLoad.RunWriter run = segment.load.openRun(1)) {
                for (int valueIndex = 0; valueIndex < separateValues.size(); valueIndex++) {
                    run.append(createValueKey(valueIndex), separateValues.get(valueIndex), 1);
                }
                run.finish();
            }
        }
        parts.forEach((storageId, part) -> partsByStorageId
                .computeIfAbsent(storageId, _ -> new ArrayList<>())
                .add(part));
    }

    /** The result precedes the keys of all tables and indexes. */
    private static byte[] createValueKey(int valueIndex) {
        return Longs.toByteArray(valueIndex);
    }

    private List<Part> getParts(byte[] key) {
        return partsByStorageId.getOrDefault(TableWatches.getStorageId(key), List.of());
    }

    /** Returns the latest version of key among the first visibleCount writes, or null. */
    @Nullable
    Version findVersion(byte[] key, int visibleCount) {
        for (Part part : getParts(key).reversed()) {
            Version version = part.findVersion(key, visibleCount);
            if (version != null) {
                return version;
            }
        }
        return null;
    }

    /** Returns the first of otherKey and of the keys after key in the table or index of storageKey, in the given direction. */
    byte @Nullable [] findNextKey(byte[] storageKey, byte[] key, boolean reverse, byte @Nullable [] otherKey) {
        byte[] nextKey = otherKey;
        for (Part part : getParts(storageKey)) {
            byte[] candidate = part.findNextKey(key, reverse);
            nextKey = candidate != null && (nextKey == null || precedes(candidate, nextKey, reverse))
                    ? candidate
                    : nextKey;
        }
        return nextKey;
    }

    /** Undoes all writes but the first writeCount. */
    void truncate(int writeCount) {
        segments.forEach(segment -> segment.endIndex = Math.min(segment.endIndex, writeCount));
    }

    public Set<Integer> getStorageIds() {
        return partsByStorageId.keySet();
    }

    /** Returns the size of all keys and values that have been spilled. */
    public long getByteCount() {
        return byteCount;
    }

    /** Returns, for each table or index and in key order, the deletion of the range that its keys span. */
    public List<Write> listSpans() {
        Comparator<byte[]> order = Arrays::compareUnsigned;
        return partsByStorageId.values().stream()
                .map(parts -> new Write(
                        Collections.min(Lists.transform(parts, part -> part.firstKey), order),
                        null,
                        getSuccessor(Collections.max(Lists.transform(parts, part -> part.lastKey), order))))
                .sorted(Comparator.comparing(Write::key, order))
                .toList();
    }

    /** Passes each write from fromIndex on to output. Those of one key are in the order they were made. */
    void visitWrites(int fromIndex, Consumer<Write> output) {
        for (Part part : Iterables.concat(partsByStorageId.values())) {
            if (part.segment.endIndex <= fromIndex) {
                continue;
            }
            try (Cursor rows = part.scan(part.firstKey, getSuccessor(part.lastKey), false)) {
                while (rows.next()) {
                    List<StoredVersion> versions = new ArrayList<>(1);
                    for (ByteReader in = new ByteReader(rows.getValue()); in.hasRemaining(); ) {
                        versions.add(StoredVersion.decode(in));
                    }
                    for (StoredVersion version : versions.reversed()) {
                        if (version.index >= fromIndex && version.index < part.segment.endIndex) {
                            output.accept(part.segment.readWrite(rows.getKey(), version));
                        }
                    }
                }
            }
        }
    }

    /** Passes the last write of each key in the table or index with storageId to output, in key order. */
    public void visitNetWrites(int storageId, Consumer<Write> output) {
        record Source(byte[] key, int age, Cursor cursor, Segment segment) {}
        PriorityQueue<Source> sources = new PriorityQueue<>(
                Comparator.comparing(Source::key, Arrays::compareUnsigned).thenComparingInt(Source::age));
        List<Cursor> cursors = new ArrayList<>();
        try {
            for (Part part : partsByStorageId.getOrDefault(storageId, List.of()).reversed()) {
                cursors.add(part.scan(part.firstKey, getSuccessor(part.lastKey), false));
                if (cursors.getLast().next()) {
                    sources.add(new Source(part.firstKey, cursors.size(), cursors.getLast(), part.segment));
                }
            }
            byte[] lastKey = {};
            for (Source source; (source = sources.poll()) != null; ) {
                Version version = Arrays.equals(source.key, lastKey)
                        ? null
                        : source.segment.decodeVersion(source.key, source.cursor.getValue(), Integer.MAX_VALUE);
                if (version != null) {
                    lastKey = source.key;
                    output.accept(version.write);
                }
                if (source.cursor.next()) {
                    sources.add(new Source(source.cursor.getKey(), source.age, source.cursor, source.segment));
                }
            }
        } finally {
            cursors.forEach(Cursor::close);
        }
    }

    @Override
    public void close() {
        partsByStorageId.values().forEach(parts -> parts.forEach(Part::closeCursor));
        segments.forEach(segment -> segment.load.close());
    }
}
