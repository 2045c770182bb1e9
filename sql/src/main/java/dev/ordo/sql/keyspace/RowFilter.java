package dev.ordo.sql.keyspace;

/** The part of a scan's condition that depends on the row alone, with the inputs of one execution. */
public interface RowFilter {
    /** Returns a value that is equal for two filters only if they read the same index and, with equal inputs, accept the same rows. */
    Object getDefinition();

    /** Returns the bytes that the keys of the table's rows begin with. */
    byte[] getTablePrefix();

    /** Returns a prefix of a key that each change which turns a row into a match must write. */
    default byte[] getWritePrefix() {
        return getTablePrefix();
    }

    /** Returns whether the scan reads index entries, and then the row of each with {@link KeyValueTransaction#get}. */
    boolean isSecondary();

    /** Returns false if the scan only finds candidates for SKIP LOCKED. */
    default boolean isRecorded() {
        return true;
    }

    /** Returns whether the scan is one of several that a statement makes of the partitions of a table. */
    default boolean isPartition() {
        return false;
    }

    /** Returns whether the condition calls {@code current_setting}. */
    default boolean readsSetting() {
        return false;
    }

    /** Returns the key of the row that a scanned entry is or refers to. */
    byte[] decodeRowKey(byte[] entryKey, byte[] entryValue);

    /** Returns whether any row of the table, inside the scanned range or not, satisfies the condition. */
    boolean acceptsRow(byte[] rowKey, byte[] rowValue);
}
