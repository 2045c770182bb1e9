package dev.ordo.sql.lock;

/** A lock on the row at key, or on all rows of a table if key is the table's prefix. */
@SuppressWarnings("ArrayRecordComponent")
public record RowLock(byte[] key, RowLockMode mode) {}
