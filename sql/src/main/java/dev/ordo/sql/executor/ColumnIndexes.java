package dev.ordo.sql.executor;

import dev.ordo.sql.catalog.Column;
import dev.ordo.sql.catalog.ForeignKey;
import dev.ordo.sql.catalog.Index;
import dev.ordo.sql.catalog.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The entries of a table's secondary indexes, all of which are on plain columns. It evaluates no SQL. */
public final class ColumnIndexes {
    private final TableLayout layout;
    private final List<IndexLayout> indexes;

    /** Takes a result of {@link #selectNewIndexes}. */
    public ColumnIndexes(Table table) {
        TableLayout tableLayout = new TableLayout(table);
        this.layout = tableLayout;
        this.indexes = table.indexes().stream()
                .filter(index -> !table.isClustered(index))
                .map(index -> new IndexLayout(tableLayout, index, List.of(), null))
                .toList();
    }

    /**
     * Returns after with only its clustered and its new indexes, and no expression. Returns null if a row that is valid
     * in before could violate a new index or foreign key of after, or if an index is not on plain columns.
     */
    public static @Nullable Table selectNewIndexes(Table before, Table after) {
        if (before.storageId() != after.storageId()
                || (before.findClusteredIndex() == null) != (after.findClusteredIndex() == null)) {
            return null;
        }
        for (ForeignKey key : after.foreignKeys()) {
            boolean isOnNullColumns = key.columnIds().stream()
                    .allMatch(id ->
                            id > before.lastColumnId() && after.getColumn(id).missingValue() == null);
            if (key.isValidated()
                    && !isOnNullColumns
                    && !(before.findMember(key.oid()) instanceof ForeignKey old && old.isValidated())) {
                return null;
            }
        }
        List<Index> selected = new ArrayList<>();
        for (Index index : after.indexes()) {
            Index old = (Index) before.findMember(index.oid());
            boolean isSupported = old == null
                    ? !index.isUnique() && index.getExpressions().isEmpty()
                    : old.storageId() == index.storageId() && old.state() == index.state();
            if (!isSupported) {
                return null;
            }
            if (old == null || after.isClustered(index)) {
                selected.add(index);
            }
        }
        List<Column> columns = after.columns().stream()
                .map(column ->
                        Column.of(column.id(), column.name(), column.type()).withMissingValue(column.missingValue()))
                .toList();
        return after.withColumns(columns)
                .withIndexes(selected)
                .withChecks(List.of())
                .withForeignKeys(List.of());
    }

    /** Returns the bytes that the keys of the rows begin with. */
    public byte[] getTablePrefix() {
        return layout.getPrefix();
    }

    public List<Integer> getStorageIds() {
        return indexes.stream().map(index -> index.getIndex().storageId()).toList();
    }

    public byte[] decodeRowKey(byte[] entryKey, byte[] entryValue) {
        return IndexLayout.decodeRowKey(layout.getPrefix(), entryKey, entryValue);
    }

    /** Passes the key and the value of each entry of a stored row to consumer. Throws 54000 if a key is too long. */
    public void encodeEntries(byte[] rowKey, byte[] rowValue, BiConsumer<byte[], byte[]> consumer) {
        @Nullable Object[] row = layout.decodeRow(rowKey, rowValue);
        for (IndexLayout index : indexes) {
            List<Index.Key> keys = index.getIndex().keys();
            @Nullable Object[] values = new Object[keys.size()];
            for (int i = 0; i < values.length; i++) {
                values[i] = row[layout.getTable().getColumnIndex(keys.get(i).columnId())];
            }
            IndexLayout.Entry entry = index.encodeEntry(values, rowKey);
            consumer.accept(entry.key(), entry.value());
        }
    }
}
