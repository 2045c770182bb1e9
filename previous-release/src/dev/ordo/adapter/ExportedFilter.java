package dev.ordo.adapter;

import dev.ordo.release.api.ReleaseFilter;
import dev.ordo.sql.keyspace.RowFilter;

/** Gives the host access to a condition that release 0.3.0 has planned. */
public record ExportedFilter(RowFilter filter) implements ReleaseFilter {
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
