package dev.ordo.sql.executor.table;

import com.google.common.base.Ascii;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.Column;
import dev.ordo.sql.catalog.Index;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.codec.ByteWriter;
import dev.ordo.sql.codec.KeyCodec;
import dev.ordo.sql.codec.RowCodec;
import dev.ordo.sql.codec.RowSizes;
import dev.ordo.sql.deparse.Deparser;
import dev.ordo.sql.executor.Execution;
import dev.ordo.sql.function.ConstantContext;
import dev.ordo.sql.trace.KeyWriter;
import dev.ordo.sql.trace.StatementTrace;
import dev.ordo.sql.trace.TracedValue;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.TextFormat;
import dev.ordo.sql.type.Types;
import dev.ordo.sql.type.ValueContext;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * How the rows of a table are stored.
 *
 * <p>A row's key is 0x02, the table's storage id as a varint, and the columns of the clustered index or a hidden row
 * id. Its value has the columns that the key does not hold exactly. {@link IndexLayout} describes the other indexes.
 */
public final class TableLayout {
    private static final int DATA_KEY_PREFIX = 2;

    /** Bounds the memory for encoding a row, whose exact size the transaction then checks. In a replay, the budget bounds it. */
    private static final int MAX_ENCODED_ROW_BYTES = 4 * RowSizes.MAX_ROW_BYTES;

    private final Table table;
    private final byte[] prefix;

    /** Empty if the table has a hidden row id. */
    private final List<Index.Key> clusteredKeys;

    private final int[] clusteredColumns;
    private final List<RowCodec.Column> storedColumns = new ArrayList<>();
    private final RowCodec codec;
    private final Decoder fullDecoder;

    public TableLayout(Table table) {
        this.table = table;
        this.prefix = encodePrefix(table.storageId());
        Index clustered = table.findClusteredIndex();
        this.clusteredKeys = clustered == null ? List.of() : clustered.keys();
        this.clusteredColumns = clusteredKeys.stream()
                .mapToInt(key -> table.getColumnIndex(key.columnId()))
                .toArray();
        for (int i = 0; i < table.columns().size(); i++) {
            Column column = table.columns().get(i);
            if (!isInKey(column)) {
                String missingValue = column.missingValue();
                storedColumns.add(new RowCodec.Column(
                        column.id(),
                        column.type(),
                        i,
                        missingValue == null
                                ? null
                                : TextFormat.parse(column.type(), missingValue, ConstantContext.INSTANCE)));
            }
        }
        storedColumns.sort(
                Comparator.comparingInt(RowCodec.Column::id)); // Those of a partition may be in its parent's order.
        this.codec = new RowCodec(storedColumns);
        this.fullDecoder = createDecoder(0, _ -> true);
    }

    private boolean isInKey(Column column) {
        return KeyCodec.isLossless(column.type())
                && clusteredKeys.stream().anyMatch(key -> key.columnId() == column.id());
    }

    /** Returns the bytes that all keys of a table or index begin with. */
    public static byte[] encodePrefix(int storageId) {
        return new ByteWriter(8)
                .writeByte(DATA_KEY_PREFIX)
                .writeVarInt(storageId)
                .toByteArray();
    }

    /** Reads the prefix of a key and returns its storage id, or -1 if the key is not one of a table or index. */
    public static int readStorageId(ByteReader key) {
        return key.remaining() > 1 && key.readByte() == DATA_KEY_PREFIX ? key.readVarInt() : -1;
    }

    public Table getTable() {
        return table;
    }

    public byte[] getPrefix() {
        return prefix;
    }

    public List<Index.Key> getClusteredKeys() {
        return clusteredKeys;
    }

    byte[] encodeNewKey(@Nullable Object[] row, Execution execution) {
        KeyWriter key = new KeyWriter().writeBytes(prefix);
        if (clusteredColumns.length == 0) {
            key.writeValue(Types.INT8, execution.nextRowId(), false, false);
        }
        for (int i = 0; i < clusteredColumns.length; i++) {
            encodeKeyValue(key, clusteredKeys.get(i), row[clusteredColumns[i]]);
        }
        return key.toByteArray();
    }

    /** Returns whether a column of the clustered index differs between the rows. */
    public boolean hasKeyChanged(@Nullable Object[] oldRow, @Nullable Object[] newRow) {
        return haveDifference(clusteredColumns, oldRow, newRow);
    }

    @SuppressWarnings("ReferenceEquality") // A traced value equals itself without a guard.
    static boolean haveDifference(int[] columnIndexes, @Nullable Object[] oldRow, @Nullable Object[] newRow) {
        for (int index : columnIndexes) {
            if (oldRow[index] != newRow[index]
                    && !Objects.deepEquals(TracedValue.guard(oldRow[index]), TracedValue.guard(newRow[index]))) {
                return true;
            }
        }
        return false;
    }

    static void encodeKeyValue(ByteWriter out, Index.Key key, @Nullable Object value) {
        KeyCodec.encode(out, key.type(), value, key.descending(), key.nullsFirst());
    }

    static void encodeKeyValue(KeyWriter out, Index.Key key, @Nullable Object value) {
        out.writeValue(key.type(), value, key.descending(), key.nullsFirst());
    }

    public byte[] encodeValue(@Nullable Object[] row) {
        return codec.encode(row);
    }

    /** Stores row, whose values may be traced, under key. oldRow is the row that it replaces there, or null. */
    void putRow(byte[] key, @Nullable Object @Nullable [] oldRow, @Nullable Object[] row, Execution execution) {
        if (!execution.isReplay() && RowSizes.exceeds(row, MAX_ENCODED_ROW_BYTES)) {
            throw RowSizes.createLimitError();
        }
        StatementTrace trace = execution.trace;
        execution
                .getTransaction()
                .put(key, trace == null ? codec.encode(row) : trace.encodeRow(key, codec, oldRow, row));
    }

    /** Returns all columns of a stored row. */
    public @Nullable Object[] decodeRow(byte[] key, byte[] value, ValueContext context) {
        @Nullable Object[] row = new Object[table.columns().size()];
        fullDecoder.decode(key, value, row, context);
        return row;
    }

    /** As {@link #decodeRow}, for a result of {@link Execution#readTracedRow}. */
    public @Nullable Object[] decodeTracedRow(byte[] key, byte[] value, Execution execution) {
        @Nullable Object[] row = decodeRow(key, value, execution);
        fullDecoder.traceColumns(key, value, row, execution.trace);
        return row;
    }

    /** As {@link #decodeRow(byte[], byte[], ValueContext)}, for a reader that is never a replay. */
    public @Nullable Object[] decodeRow(byte[] key, byte[] value) {
        return decodeRow(key, value, ConstantContext.INSTANCE);
    }

    /** Creates a decoder that puts column i in element firstSlot + i, for those elements that isNeeded accepts. */
    public Decoder createDecoder(int firstSlot, IntPredicate isNeeded) {
        List<RowCodec.Column> valueColumns = storedColumns.stream()
                .filter(column -> isNeeded.test(firstSlot + column.rowIndex()))
                .map(column -> new RowCodec.Column(
                        column.id(), column.type(), firstSlot + column.rowIndex(), column.missingValue()))
                .toList();
        return new Decoder(
                createKeyDecoder(prefix.length, clusteredKeys, firstSlot, isNeeded),
                valueColumns.isEmpty() ? null : new RowCodec(valueColumns),
                createNumericKeyDecoder(firstSlot, isNeeded),
                valueColumns.stream()
                        .map(RowCodec.Column::type)
                        .anyMatch(type -> type.scalarType().isSameAs(Types.JSONB)),
                valueColumns.stream().anyMatch(column -> column.type().isArray()));
    }

    /** Creates the decoder of the needed clustered columns of type numeric without a precision, or returns null. */
    private @Nullable KeyDecoder createNumericKeyDecoder(int firstSlot, IntPredicate isNeeded) {
        int[] slots = new int[clusteredColumns.length];
        for (int i = 0; i < slots.length; i++) {
            int slot = firstSlot + clusteredColumns[i];
            slots[i] = clusteredKeys.get(i).type().equals(Types.NUMERIC) && isNeeded.test(slot) ? slot : -1;
        }
        return Arrays.stream(slots).allMatch(slot -> slot < 0)
                ? null
                : new KeyDecoder(prefix.length, clusteredKeys.toArray(new Index.Key[0]), slots);
    }

    /** As {@link #createDecoder}, for the columns that keys hold exactly. They start at offset. */
    public KeyDecoder createKeyDecoder(int offset, List<Index.Key> keys, int firstSlot, IntPredicate isNeeded) {
        int[] slots = new int[keys.size()];
        int usedKeyCount = 0;
        for (int i = 0; i < slots.length; i++) {
            Index.Key key = keys.get(i);
            slots[i] = key.columnId() == 0 || !KeyCodec.isLossless(key.type())
                    ? -1
                    : firstSlot + table.getColumnIndex(key.columnId());
            if (slots[i] >= 0 && isNeeded.test(slots[i])) {
                usedKeyCount = i + 1;
            }
        }
        return new KeyDecoder(offset, keys.toArray(new Index.Key[0]), Arrays.copyOf(slots, usedKeyCount));
    }

    /** Decodes the leading columns of a key into slots, and skips those whose slot is -1. */
    public record KeyDecoder(int offset, Index.Key[] keys, int[] slots) {
        public void decode(byte[] key, @Nullable Object[] target) {
            if (slots.length > 0) {
                ByteReader in = new ByteReader(key, offset, key.length - offset);
                for (int i = 0; i < slots.length; i++) {
                    Object value = KeyCodec.decode(in, keys[i].type(), keys[i].descending());
                    if (slots[i] >= 0) {
                        target[slots[i]] = value;
                    }
                }
            }
        }
    }

    /**
     * Decodes some columns of a stored row.
     *
     * @param numericKeyDecoder reads the key columns that a value can lack: release 0.2.0 and earlier removed the precision of
     *     a numeric key without a rewrite
     */
    public record Decoder(
            KeyDecoder keyDecoder,
            @Nullable RowCodec valueCodec,
            @Nullable KeyDecoder numericKeyDecoder,
            boolean parsesJson,
            boolean hasArrays) {
        /** The heap that a stored byte takes if it is decoded into small objects. */
        private static final int EXPANSION_FACTOR = 20;

        private static final int MAX_UNRESERVED_ROW_BYTES = 8 << 10;

        public Decoder withKeyOnly() {
            return new Decoder(keyDecoder, null, null, false, false);
        }

        /** Follows {@link #decode} of a result of {@link Execution#readTracedRow}. */
        public void traceColumns(byte[] key, byte[] value, @Nullable Object[] target, @Nullable StatementTrace trace) {
            if (trace != null) {
                trace.traceColumns(key, value, valueCodec, target);
            }
        }

        public void decode(byte[] key, byte[] value, @Nullable Object[] target, ValueContext context) {
            keyDecoder.decode(key, target);
            if (valueCodec != null) {
                if (value.length > MAX_UNRESERVED_ROW_BYTES && (parsesJson || hasArrays)) {
                    context.reserveWorkingMemory((long) EXPANSION_FACTOR * value.length);
                }
                valueCodec.decode(value, target);
            }
            if (numericKeyDecoder == null) {
                return;
            }
            for (int slot : numericKeyDecoder.slots) {
                if (slot >= 0 && target[slot] == null) {
                    @Nullable Object[] keyValues = new Object[target.length];
                    numericKeyDecoder.decode(key, keyValues);
                    target[slot] = keyValues[slot];
                }
            }
        }
    }

    /** Formats values as {@code (a, b)=(1, 2)}. */
    public static String describeKey(
            Catalog catalog, Table table, List<Index.Key> keys, @Nullable Object[] values, ValueContext context) {
        List<String> names = keys.stream()
                .map(key -> key.expression() != null
                        ? new Deparser(catalog, catalog.getDefinitionSearchPath(table.schemaOid()), context, true)
                                .formatIndexKey(table, key.expression())
                        : table.getColumn(key.columnId()).name())
                .toList();
        return "(" + String.join(", ", names) + ")="
                + describeValues(keys.stream().map(Index.Key::type).toList(), values, context);
    }

    static String describeValues(List<SqlType> types, @Nullable Object[] values, ValueContext context) {
        List<String> texts = new ArrayList<>();
        for (int i = 0; i < types.size(); i++) {
            Object value = values[i];
            texts.add(
                    value == null
                            ? "null"
                            : Ascii.truncate(TextFormat.format(types.get(i), value, context), 128, "..."));
        }
        return "(" + String.join(", ", texts) + ")";
    }
}
