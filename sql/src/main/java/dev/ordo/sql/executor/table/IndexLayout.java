package dev.ordo.sql.executor.table;

import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hasher;
import dev.ordo.sql.catalog.Index;
import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.codec.KeyCodec;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.executor.Execution;
import dev.ordo.sql.executor.Frame;
import dev.ordo.sql.executor.Scalar;
import dev.ordo.sql.executor.expression.Call;
import dev.ordo.sql.trace.KeyWriter;
import dev.ordo.sql.trace.StatementTrace;
import dev.ordo.sql.trace.TracedValue;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * How the entries of an index are stored and computed.
 *
 * <p>An entry's key is the index's prefix and its key values. Let the locator be the row's key without the table's
 * prefix. In a unique index, an entry without nulls has the value 0x00 and the locator, so a duplicate is found by one
 * point read. Every other entry has the locator at the end of its key, and the locator's length as its value.
 */
public final class IndexLayout {

    /**
     * A stored entry.
     *
     * @param isUnique whether no other row may have its key
     * @param isDeferrable whether no other row may have its values once a {@link DeferrableKey} is checked
     */
    record Entry(byte[] key, byte[] value, boolean isUnique, boolean isDeferrable) {}

    private final TableLayout tableLayout;
    private final Index index;
    private final byte[] prefix;
    private final Scalar[] keyExpressions;
    private final @Nullable Scalar predicate;
    private final int[] inputColumns;
    private final @Nullable ExclusionConstraint exclusion;

    /** The slots of keyExpressions and predicate are the table's column indexes. */
    public IndexLayout(TableLayout tableLayout, Index index, List<Scalar> keyExpressions, @Nullable Scalar predicate) {
        this.tableLayout = tableLayout;
        this.index = index;
        this.prefix = TableLayout.encodePrefix(index.storageId());
        this.keyExpressions = keyExpressions.toArray(new Scalar[0]);
        this.predicate = predicate;
        this.exclusion = index.exclusion() == null
                ? null
                : new ExclusionConstraint(tableLayout.getTable(), index, index.exclusion());
        BitSet columns = predicate == null ? new BitSet() : predicate.getSlots();
        keyExpressions.forEach(expression -> expression.collectSlots(columns));
        this.inputColumns = columns.stream().toArray();
    }

    public Index getIndex() {
        return index;
    }

    public @Nullable ExclusionConstraint getExclusion() {
        return exclusion;
    }

    public boolean isClustered() {
        return tableLayout.getTable().isClustered(index);
    }

    /** Returns whether the entries of the rows could differ. */
    @SuppressWarnings("ReferenceEquality")
    boolean isAffected(@Nullable Object[] oldRow, @Nullable Object[] newRow) {
        for (int column : inputColumns) {
            if (oldRow[column] != newRow[column]
                    && !Objects.deepEquals(TracedValue.unwrap(oldRow[column]), TracedValue.unwrap(newRow[column]))) {
                return true; // This needs no guard, because the caller then compares the entries.
            }
        }
        return TableLayout.haveDifference(inputColumns, oldRow, newRow);
    }

    /** Returns the entry of the row in rowFrame, or null if a partial index omits it. */
    @Nullable
    Entry createEntry(Frame rowFrame, byte[] rowKey) {
        @Nullable Object[] values = evaluateTracedKeys(rowFrame, predicate);
        if (values == null) {
            return null;
        }
        StatementTrace trace = rowFrame.execution.trace;
        // The checks of these indexes inspect the entry's bytes.
        if (trace != null
                && (index.deferral() != null
                        || exclusion != null
                        || index.state() == Index.State.OUTDATED
                        || !index.isReadable())) {
            trace.guardKey(rowKey);
            values = TracedValue.guardAll(values);
        }
        return encodeEntry(TracedValue.resolveAll(values), rowKey, trace);
    }

    /** Returns the key values of the row in rowFrame, or null if a partial index omits it. */
    public @Nullable Object @Nullable [] evaluateKeys(Frame rowFrame) {
        return evaluateKeys(rowFrame, predicate);
    }

    private @Nullable Object @Nullable [] evaluateKeys(Frame rowFrame, @Nullable Scalar filter) {
        @Nullable Object[] values = evaluateTracedKeys(rowFrame, filter);
        return values == null ? null : TracedValue.guardAll(values);
    }

    /** Returns null if filter rejects the row. An index's functions need no EXECUTE, because a deletion evaluates them too. */
    private @Nullable Object @Nullable [] evaluateTracedKeys(Frame rowFrame, @Nullable Scalar filter) {
        rowFrame.execution.isMaintainingIndex = true;
        try {
            return filter != null && !filter.isTrue(rowFrame) ? null : rowFrame.evaluateAllTraced(keyExpressions);
        } finally {
            rowFrame.execution.isMaintainingIndex = false;
        }
    }

    /** Adds the entry of a stored row to hasher, unless a partial index omits that row. */
    public void hashEntry(byte[] rowKey, byte[] rowValue, Hasher hasher, Execution execution) {
        Entry entry = createEntry(Frame.forRow(execution, tableLayout.decodeRow(rowKey, rowValue, execution)), rowKey);
        if (entry != null) {
            hasher.putBytes(entry.key).putBytes(entry.value);
        }
    }

    /** Returns the entry with the given key values. */
    private Entry encodeEntry(@Nullable Object[] values, byte[] rowKey, @Nullable StatementTrace trace) {
        KeyWriter key = encodeValues(prefix, index, values);
        int locatorStart = tableLayout.getPrefix().length;
        int locatorLength = rowKey.length - locatorStart;
        KeyWriter value = new KeyWriter();
        boolean isUnique = index.isUnique() && !Call.hasNull(values);
        value.writeVarInt(isUnique ? 0 : locatorLength);
        if (isUnique) {
            value.writeSuffix(rowKey, locatorStart, false, trace);
        } else {
            key.writeSuffix(rowKey, locatorStart, true, trace);
        }
        checkKeyLength(key.getSize(), index.name());
        return new Entry(
                key.toByteArray(),
                value.toByteArray(),
                isUnique,
                index.deferral() != null && exclusion == null && !Call.hasNull(values));
    }

    /** Returns the key under which this unique index would hold the row in rowFrame, or null if none can conflict. */
    public byte @Nullable [] findUniqueKey(Frame rowFrame) {
        @Nullable Object[] values = evaluateKeys(rowFrame, predicate);
        return values == null || Call.hasNull(values)
                ? null
                : encodeValues(prefix, index, values).toByteArray();
    }

    /** Makes sure that uniqueKey has an entry if a row has it, other than the row whose entry would have ownEntryValue. */
    void completeEntries(byte[] uniqueKey, byte @Nullable [] ownEntryValue, Execution execution) {
        if (index.state() == Index.State.OUTDATED) {
            new UnindexedRows(tableLayout, this).addMissingEntry(uniqueKey, ownEntryValue, execution);
        }
    }

    /** Returns whether this is an exclusion constraint, and a stored row conflicts with the row in rowFrame. */
    public boolean excludesRow(Frame rowFrame) {
        @Nullable Object[] values = exclusion == null ? null : evaluateKeys(rowFrame);
        if (exclusion == null || values == null) {
            return false;
        }
        completeConflictingEntries(encodeValues(prefix, index, values).toByteArray(), rowFrame.execution);
        return exclusion.hasConflict(values, rowFrame.execution);
    }

    /** Makes sure that each row that conflicts with entryKey under this exclusion constraint has an entry. */
    void completeConflictingEntries(byte[] entryKey, Execution execution) {
        if (index.state() == Index.State.OUTDATED) {
            new UnindexedRows(tableLayout, this).addConflictingEntries(requireNonNull(exclusion), entryKey, execution);
        }
    }

    /** Returns whether a row has uniqueKey. If so, it has an entry afterwards. */
    public boolean hasRow(byte[] uniqueKey, Execution execution) {
        completeEntries(uniqueKey, null, execution);
        return execution.getTransaction().exists(uniqueKey);
    }

    static KeyWriter encodeValues(byte[] prefix, Index index, @Nullable Object[] values) {
        KeyWriter key = new KeyWriter().writeBytes(prefix);
        for (int i = 0; i < values.length; i++) {
            TableLayout.encodeKeyValue(key, index.keys().get(i), values[i]);
        }
        return key;
    }

    static void checkKeyLength(int keyLength, String indexName) {
        if (keyLength > KeyCodec.MAX_KEY_BYTES) {
            throw new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "index row size %d exceeds maximum %d for index \"%s\""
                            .formatted(keyLength, KeyCodec.MAX_KEY_BYTES, indexName));
        }
    }

    /** Returns whether no other row may have the key of the entry with entryValue. */
    public static boolean isUniqueEntry(byte[] entryValue) {
        return entryValue[0] == 0;
    }

    /** Returns the key of the row that an entry of a secondary index refers to. */
    public static byte[] decodeRowKey(byte[] tablePrefix, byte[] entryKey, byte[] entryValue) {
        boolean isInValue = isUniqueEntry(entryValue);
        byte[] source = isInValue ? entryValue : entryKey;
        int locatorLength = isInValue ? entryValue.length - 1 : new ByteReader(entryValue).readVarInt();
        byte[] rowKey = Arrays.copyOf(tablePrefix, tablePrefix.length + locatorLength);
        System.arraycopy(source, source.length - locatorLength, rowKey, tablePrefix.length, locatorLength);
        return rowKey;
    }

    SqlException createDuplicateError(Frame rowFrame) {
        return createUniqueViolation(rowFrame, "duplicate key value violates unique constraint", "already exists.");
    }

    SqlException createUniqueViolation(Frame rowFrame, String messageFormat, String detailSuffix) {
        String key = TableLayout.describeKey(
                rowFrame.execution.getCatalog(),
                tableLayout.getTable(),
                index.keys(),
                requireNonNull(evaluateKeys(rowFrame, null)),
                rowFrame.execution);
        return TableWriter.createViolation(
                        SqlState.UNIQUE_VIOLATION,
                        messageFormat + " \"" + index.name() + "\"",
                        tableLayout.getTable(),
                        "Key " + key + " " + detailSuffix,
                        rowFrame.execution)
                .withConstraint(index.name());
    }
}
