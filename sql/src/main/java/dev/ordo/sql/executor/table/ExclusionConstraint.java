package dev.ordo.sql.executor.table;

import static java.util.Objects.requireNonNull;

import dev.ordo.sql.catalog.Exclusion;
import dev.ordo.sql.catalog.Index;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.codec.ByteWriter;
import dev.ordo.sql.codec.KeyCodec;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.executor.Execution;
import dev.ordo.sql.keyspace.KeyValueCursor;
import dev.ordo.sql.keyspace.KeyValueTransaction;
import dev.ordo.sql.type.Multiranges;
import dev.ordo.sql.type.NetworkAddress;
import dev.ordo.sql.type.Range;
import dev.ordo.sql.type.TypeKind;
import dev.ordo.sql.type.Values;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Enforces one exclusion constraint, whose index is stored like a non-unique one. A check scans the entries with the same
 * equality keys.
 *
 * <p>If the only other key is a range with {@code &&}, those entries are disjoint and sorted, so the scan ends at the first one
 * that starts before the new range. While a deferrable constraint is violated, some two adjacent entries overlap, and this
 * transaction has written one of them. So every written entry is checked again. See journal/decisions/exclusion-constraints.md.
 */
public final class ExclusionConstraint extends EntryConstraint {
    private final Table table;
    private final Index index;
    private final Exclusion exclusion;
    private final byte[] indexPrefix;
    private final int equalityKeyCount;
    /** Whether the first key after the equality keys is a range with {@code &&}. */
    private final boolean isSortedByRange;

    ExclusionConstraint(Table table, Index index, Exclusion exclusion) {
        this.table = table;
        this.index = index;
        this.exclusion = exclusion;
        this.indexPrefix = TableLayout.encodePrefix(index.storageId());
        this.equalityKeyCount = exclusion.countEqualityKeys();
        this.isSortedByRange = equalityKeyCount < index.keys().size()
                && exclusion.operators().get(equalityKeyCount).equals("&&")
                && index.keys().get(equalityKeyCount).type().kind() == TypeKind.RANGE;
    }

    @Override
    public Index getIndex() {
        return index;
    }

    /** Returns whether a stored row conflicts with a row that has these key values. */
    public boolean hasConflict(@Nullable Object[] values, Execution execution) {
        return findConflict(IndexLayout.encodeValues(indexPrefix, index, values).toByteArray(), true, execution)
                != null;
    }

    /** Checks an entry before it is written. This records all the reads that its later checks depend on. */
    void checkNewEntry(byte[] entryKey, boolean mayDefer, Execution execution) {
        byte[] conflictKey = findConflict(entryKey, true, execution);
        if (mayDefer && index.isDeferrable()) {
            queuePrefixCheck(entryKey, execution);
        } else {
            checkNoConflict(entryKey, conflictKey, execution);
        }
    }

    /** Checks the entry of a row that existed before the constraint. */
    public void checkExistingRow(byte[] entryKey, Execution execution) {
        byte[] conflictKey = findConflict(entryKey, true, execution);
        if (conflictKey != null) {
            throw createViolation("could not create", entryKey, "key", conflictKey, execution);
        }
    }

    @Override
    public void checkEntry(byte[] entryKey, byte[] entryValue, Execution execution) {
        checkPrefix(entryKey, execution);
    }

    @Override
    public void checkPrefix(byte[] entryKey, Execution execution) {
        KeyValueTransaction transaction = execution.getTransaction();
        // Replay has no read set, and charges only for recorded reads.
        if ((execution.isReplay() ? transaction.get(entryKey) : transaction.getUnrecorded(entryKey)) != null) {
            checkNoConflict(entryKey, findConflict(entryKey, execution.isReplay(), execution), execution);
        }
    }

    @Override
    public void checkAllEntries(Execution execution) {
        try (KeyValueCursor entries =
                execution.getTransaction().scan(indexPrefix, KeyCodec.getPrefixEnd(indexPrefix), false)) {
            while (entries.next()) {
                checkExistingRow(entries.getKey(), execution);
            }
        }
    }

    /** Returns the key of another entry that conflicts with entryKey, or null. */
    private byte @Nullable [] findConflict(byte[] entryKey, boolean isRecorded, Execution execution) {
        Search search = createSearch(entryKey, execution.getCatalog().hasVersion5Semantics());
        if (search == null) {
            return null;
        }
        KeyValueTransaction transaction = execution.getTransaction();
        byte[] conflictKey = null;
        try (KeyValueCursor entries = isRecorded
                ? transaction.scan(search.start, search.end, true)
                : transaction.scanUnrecorded(search.start, search.end, true)) {
            while ((conflictKey == null || index.isDeferrable()) && entries.next()) {
                execution.chargeRows(1);
                Object[] other = search.decodeOther(entries.getKey());
                if (other == null) {
                    continue;
                }
                conflictKey = search.isConflict(other) ? entries.getKey() : conflictKey;
                if (search.isLastCandidate(other)) {
                    break;
                }
            }
        }
        return conflictKey;
    }

    /** Returns null if entryKey has a null, and so conflicts with nothing. */
    @Nullable
    Search createSearch(byte[] entryKey, boolean hasVersion5Semantics) {
        Object[] values = decodeValues(entryKey);
        return values == null ? null : new Search(entryKey, values, hasVersion5Semantics);
    }

    /** Tells which other entries conflict with one entry. All of them lie in [start, end). */
    public final class Search {
        public final byte[] start;
        public final byte[] end;

        private final byte[] entryKey;
        private final Object[] values;
        private final @Nullable Range range;
        private final boolean hasVersion5Semantics;

        private Search(byte[] entryKey, Object[] values, boolean hasVersion5Semantics) {
            this.entryKey = entryKey;
            this.values = values;
            this.hasVersion5Semantics = hasVersion5Semantics;
            this.start = IndexLayout.encodeValues(indexPrefix, index, Arrays.copyOf(values, equalityKeyCount))
                    .toByteArray();
            this.range = isSortedByRange ? (Range) values[equalityKeyCount] : null;
            this.end = range == null
                    ? KeyCodec.getPrefixEnd(start)
                    : KeyCodec.encodeBound(
                                    new ByteWriter().writeBytes(start),
                                    index.keys().get(equalityKeyCount).type(),
                                    range.upper())
                            .toByteArray();
        }

        public ExclusionConstraint getConstraint() {
            return ExclusionConstraint.this;
        }

        public boolean isOwnKey(byte[] otherKey) {
            return Arrays.equals(otherKey, entryKey);
        }

        /** Returns a bound that precedes the {@link #getUpperBound} of every conflicting entry. */
        public Range.Bound getLowerBound() {
            return range == null ? Range.Bound.BELOW_ALL : range.lower();
        }

        /** Returns the upper bound of the range in other by which the entries are sorted, or the greatest bound if they have none. */
        public Range.Bound getUpperBound(Object[] other) {
            return isSortedByRange ? ((Range) other[equalityKeyCount]).upper() : Range.Bound.ABOVE_ALL;
        }

        /** Returns the values of otherKey, or null if it has a null or is the entry itself. */
        public Object @Nullable [] decodeOther(byte[] otherKey) {
            return isOwnKey(otherKey) ? null : decodeValues(otherKey);
        }

        /** other has the values of an entry in [start, end). */
        public boolean isConflict(Object[] other) {
            return areConflicting(values, other, hasVersion5Semantics);
        }

        /** Returns whether a reverse scan of entries that satisfy the constraint can end after other. */
        public boolean isLastCandidate(Object[] other) {
            return range != null
                    && values.length == equalityKeyCount + 1
                    && ((Range) other[equalityKeyCount]).lower().precedes(range.lower());
        }
    }

    /** Returns null if a value is null. */
    public Object @Nullable [] decodeValues(byte[] entryKey) {
        ByteReader in = new ByteReader(entryKey);
        in.skip(indexPrefix.length);
        Object[] values = new Object[index.keys().size()];
        for (int i = 0; i < values.length; i++) {
            Object value = KeyCodec.decode(in, index.keys().get(i).type(), false);
            if (value == null) {
                return null;
            }
            values[i] = value;
        }
        return values;
    }

    private boolean areConflicting(Object[] left, Object[] right, boolean hasVersion5Semantics) {
        boolean isConflict = true;
        for (int i = equalityKeyCount; isConflict && i < left.length; i++) {
            isConflict = switch (exclusion.operators().get(i)) {
                case "&&" ->
                    (left[i] instanceof byte[] address && !hasVersion5Semantics)
                            ? NetworkAddress.decode(address).overlaps(NetworkAddress.decode((byte[]) right[i]))
                            : Multiranges.overlaps(left[i], right[i]);
                case "-|-" -> Multiranges.isAdjacent(left[i], right[i]);
                default -> Values.compare(index.keys().get(i).type(), left[i], right[i]) != 0;
            };
        }
        return isConflict;
    }

    private void checkNoConflict(byte[] entryKey, byte @Nullable [] conflictKey, Execution execution) {
        if (conflictKey != null) {
            throw createViolation("conflicting key value violates", entryKey, "existing key", conflictKey, execution);
        }
    }

    private SqlException createViolation(
            String messageStart, byte[] entryKey, String conflictName, byte[] conflictKey, Execution execution) {
        return TableWriter.createViolation(
                        SqlState.EXCLUSION_VIOLATION,
                        "%s exclusion constraint \"%s\"".formatted(messageStart, index.name()),
                        table,
                        "Key %s conflicts with %s %s."
                                .formatted(
                                        describeEntry(entryKey, execution),
                                        conflictName,
                                        describeEntry(conflictKey, execution)),
                        execution)
                .withConstraint(index.name());
    }

    private String describeEntry(byte[] entryKey, Execution execution) {
        List<Object> values = exclusion.toDeclaredOrder(List.of(requireNonNull(decodeValues(entryKey))));
        return TableLayout.describeKey(
                execution.getCatalog(), table, index.getDeclaredKeys(), values.toArray(), execution);
    }
}
