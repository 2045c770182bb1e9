package dev.ordo.release.api;

/** A scan's condition, as the previous release has planned it. Each method has the contract of its namesake in that release's {@code RowFilter}. */
public interface ReleaseFilter {
    Object getDefinition();

    byte[] getTablePrefix();

    boolean isSecondary();

    byte[] decodeRowKey(byte[] entryKey, byte[] entryValue);

    boolean acceptsRow(byte[] rowKey, byte[] rowValue);
}
