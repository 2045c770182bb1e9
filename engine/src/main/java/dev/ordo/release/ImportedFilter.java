package dev.ordo.release;

import dev.ordo.release.api.ReleaseFilter;
import dev.ordo.sql.keyspace.RowFilter;

/** A condition that the previous release has planned. */
public record ImportedFilter(ReleaseFilter filter) implements RowFilter {
    @Override
    public Object getDefinition() {
        return filter.getDefinition();
    }

    @Override
    public byte[] getTablePrefix() {
        return filter.getTablePrefix();
    }

    @Override
    public boolean isSecondary() {
        return filter.isSecondary();
    }

    @Override
    public byte[] decodeRowKey(byte[] entryKey, byte[] entryValue) {
        return filter.decodeRowKey(entryKey, entryValue);
    }

    @Override
    public boolean acceptsRow(byte[] rowKey, byte[] rowValue) {
        return filter.acceptsRow(rowKey, rowValue);
    }
}
