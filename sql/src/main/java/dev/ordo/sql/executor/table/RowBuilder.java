package dev.ordo.sql.executor.table;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Bytes;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.Index;
import dev.ordo.sql.catalog.StoredTree;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.catalog.TableBuild;
import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.codec.ByteWriter;
import dev.ordo.sql.codec.KeyCodec;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.executor.Execution;
import dev.ordo.sql.executor.Frame;
import dev.ordo.sql.executor.Scalar;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Computes the entries of a {@link TableBuild} for single rows. Two rows violate a unique key if they have entries with equal keys.
 * Besides rows and index entries there are auxiliary entries, which only serve the validation. Used by one thread.
 */
public final class RowBuilder {
    /** The first byte of a reference: an auxiliary entry of a parent's key and the child's, whose value is the length of the former. */
    private static final int REFERENCE = 3;

    /** The first byte of an auxiliary entry with the values of a deferrable key. */
    private static final int DEFERRABLE_KEY = 4;

    private final TableBuild build;
    private final Execution execution;
    private final String ownerName;
    private final TableLayout source;
    private final TableLayout.Decoder decoder;
    private final @Nullable Scalar[] conversions;
    private final @Nullable Scalar filter;
    private final TableWriter writer;
    private final List<IndexLayout> indexes;
    private final List<ForeignKeyLink> foreignKeys;

    /** writer is that of the target of build, and compiler compiles an expression on its source. */
    public RowBuilder(
            TableBuild build, TableWriter writer, Function<StoredTree, Scalar> compiler, Execution execution) {
        Catalog catalog = execution.getCatalog();
        Table target = build.target();
        this.build = build;
        this.execution = execution;
        this.writer = writer;
        this.ownerName = catalog.getRole(target.header().ownerOid()).name();
        this.source = new TableLayout(build.source());
        this.decoder = source.createDecoder(
                0,
                columnIndex -> isNeeded(
                        build, build.source().columns().get(columnIndex).id()));
        @Nullable Scalar[] compiled = new Scalar[target.columns().size()];
        build.conversions().forEach((columnIndex, tree) -> compiled[columnIndex] = compiler.apply(tree));
        this.conversions = compiled;
        this.filter = build.filter() == null ? null : compiler.apply(build.filter());
        this.indexes = writer.getIndexes().stream()
                .filter(index -> !index.isClustered())
                .toList();
        this.foreignKeys = target.foreignKeys().stream()
                .map(key -> new ForeignKeyLink(catalog, key, target, catalog.getTable(key.referencedTableOid())))
                .toList();
    }

    private static boolean isNeeded(TableBuild build, int columnId) {
        Table target = build.target();
        return build.copiesRows()
                || target.partition() != null
                || !target.listTrees().isEmpty()
                || target.getColumn(columnId).notNull()
                || target.foreignKeys().stream().anyMatch(key -> key.columnIds().contains(columnId))
                || target.indexes().stream()
                        .anyMatch(index -> !target.isClustered(index)
                                && index.getColumnIds().contains(columnId));
    }

    /**
     * Passes the key and the value that a stored row has in the target to output, unless the filter omits it.
     *
     * @param sizeCheck gets each row of the target before it is encoded
     */
    public void convertRow(
            byte[] key, byte[] value, Consumer<@Nullable Object[]> sizeCheck, BiConsumer<byte[], byte[]> output) {
        @Nullable Object[] row = readRow(key, value);
        if (row != null) {
            sizeCheck.accept(row);
            output.accept(encodeTargetKey(key, row), writer.getLayout().encodeValue(row));
        }
    }

    /** Checks a stored row, and passes its entries to output. sizeCheck is that of {@link #convertRow}. */
    public void buildRow(
            byte[] key, byte[] value, Consumer<@Nullable Object[]> sizeCheck, BiConsumer<byte[], byte[]> output) {
        @Nullable Object[] row = readRow(key, value);
        if (row != null) {
            execution.runAs(ownerName, null, false, () -> {
                Frame checkedRow = writer.checkRow(Frame.forRow(execution, row));
                if (build.copiesRows()) {
                    sizeCheck.accept(checkedRow.slots);
                }
                addEntries(key, checkedRow, output);
                return true;
            });
        }
    }

    private @Nullable Object @Nullable [] readRow(byte[] key, byte[] value) {
        execution.beginMeteredRow();
        execution.chargeRows(1);
        @Nullable Object[] row = new Object[build.source().columns().size()];
        decoder.decode(key, value, row, execution);
        if (!build.copiesRows()) {
            return row;
        }
        Frame frame = Frame.forRow(execution, row);
        if (filter != null && !filter.isTrue(frame)) {
            return null;
        }
        @Nullable Object[] converted = Arrays.copyOf(row, conversions.length);
        for (int i = 0; i < conversions.length; i++) {
            Scalar conversion = conversions[i];
            if (conversion != null) {
                converted[i] = conversion.compute(frame); // The entry is charged, after the check of its size.
            }
        }
        return converted;
    }

    private void addEntries(byte[] sourceKey, Frame row, BiConsumer<byte[], byte[]> output) {
        byte[] key = sourceKey;
        if (build.copiesRows()) {
            key = encodeTargetKey(sourceKey, row.slots);
            output.accept(key, writer.getLayout().encodeValue(row.slots));
        }
        for (IndexLayout index : indexes) {
            IndexLayout.Entry entry = index.createEntry(row, key);
            if (entry != null) {
                output.accept(entry.key(), entry.value());
            }
            if (entry != null && entry.isDeferrable()) {
                output.accept(
                        Bytes.concat(new byte[] {DEFERRABLE_KEY}, requireNonNull(index.findUniqueKey(row))),
                        new byte[0]);
            }
        }
        for (ForeignKeyLink link : foreignKeys) {
            byte[] parentKey = link.findParentKey(row.slots, execution);
            if (parentKey != null && parentKey.length > KeyCodec.MAX_KEY_BYTES) {
                throw requireNonNull(link.findMissingKeyError(parentKey, execution)); // No index has so long a key.
            }
            if (parentKey != null) {
                output.accept(
                        Bytes.concat(getReferencePrefix(parentKey), key),
                        new ByteWriter(3).writeVarInt(parentKey.length).toByteArray());
            }
        }
    }

    /** A hidden row id is derived from sourceKey. No encoded integer starts with a zero byte, so later rows get other ones. */
    private byte[] encodeTargetKey(byte[] sourceKey, @Nullable Object[] row) {
        TableLayout target = writer.getLayout();
        Index clustered = build.target().findClusteredIndex();
        byte[] key = clustered != null
                ? target.encodeNewKey(row, execution)
                : Bytes.concat(
                        target.getPrefix(),
                        new byte[source.getClusteredKeys().isEmpty() ? 0 : 1],
                        Arrays.copyOfRange(sourceKey, source.getPrefix().length, sourceKey.length));
        IndexLayout.checkKeyLength(
                key.length,
                clustered != null ? clustered.name() : build.target().name());
        return key;
    }

    public boolean hasForeignKeys() {
        return !foreignKeys.isEmpty();
    }

    /** Returns false if no other row can have an entry with entryKey. */
    public boolean mayHaveDuplicate(byte[] entryKey) {
        int storageId = TableLayout.readStorageId(new ByteReader(entryKey));
        return entryKey[0] == DEFERRABLE_KEY
                || Iterables.any(build.target().indexes(), index -> index.storageId() == storageId && index.isUnique());
    }

    public static boolean isAuxiliary(byte[] entryKey) {
        return entryKey[0] >= REFERENCE;
    }

    /** Returns the key that must exist because of an entry, or null if that is no reference. */
    public static byte @Nullable [] findParentKey(byte[] entryKey, byte[] entryValue) {
        return entryKey[0] == REFERENCE
                ? Arrays.copyOfRange(entryKey, 1, 1 + new ByteReader(entryValue).readVarInt())
                : null;
    }

    /** Returns the bytes that the keys of all references to parentKey begin with. */
    public static byte[] getReferencePrefix(byte[] parentKey) {
        return Bytes.concat(new byte[] {REFERENCE}, parentKey);
    }

    public SqlException createMissingParentError(byte[] parentKey) {
        return foreignKeys.stream()
                .map(link -> link.findMissingKeyError(parentKey, execution))
                .filter(Objects::nonNull)
                .findFirst()
                .orElseThrow();
    }

    /** Returns the error for two rows that both have an entry with entryKey. */
    public SqlException createDuplicateError(byte[] entryKey) {
        ByteReader in = new ByteReader(entryKey);
        in.skip(isAuxiliary(entryKey) ? 1 : 0);
        int storageId = TableLayout.readStorageId(in);
        Table table = build.target();
        Index index = Iterables.find(table.indexes(), candidate -> candidate.storageId() == storageId);
        @Nullable Object[] values = new Object[index.keys().size()];
        new TableLayout.KeyDecoder(
                        in.position(),
                        index.keys().toArray(new Index.Key[0]),
                        IntStream.range(0, values.length).toArray())
                .decode(entryKey, values);
        return TableWriter.createViolation(
                        SqlState.UNIQUE_VIOLATION,
                        "could not create unique index \"" + index.name() + "\"",
                        table,
                        "Key %s is duplicated."
                                .formatted(TableLayout.describeKey(
                                        execution.getCatalog(), table, index.keys(), values, execution)),
                        execution)
                .withConstraint(index.name());
    }
}
