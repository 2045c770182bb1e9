package dev.ordo.statemachine;

import dev.ordo.sql.codec.ByteWriter;

/** The layout of the state machine's own keys: a zero byte, a letter for the kind of row, and its identity. */
public final class SystemKeys {
    /** The first byte of the keys defined here. */
    public static final byte SYSTEM_PREFIX = 0;

    /** The first byte of the SQL catalog's keys. Table and index data follows it. */
    public static final byte CATALOG_PREFIX = 1;

    static final char ATTACHMENT = 'A';
    static final char CHUNK = 'C';
    static final char DEFINITION = 'D';
    static final char SESSION_LOCK = 'L';
    static final char REQUEST = 'R';

    static final byte[] ORDER_STATE = begin('O').toByteArray();
    static final byte[] CLUSTER_RECORD = begin('V').toByteArray();

    private static final char TRANSACTION_LOCK = 'X';

    /** Transaction-level advisory locks share this many rows, which bounds their storage. */
    private static final int TRANSACTION_LOCK_ROW_COUNT = 1 << 20;

    private SystemKeys() {}

    /** Starts a key of the given kind. */
    static ByteWriter begin(char kind) {
        return new ByteWriter().writeByte(SYSTEM_PREFIX).writeByte(kind);
    }

    /** Returns the exclusive end of all keys of the given kind. */
    static byte[] getEnd(char kind) {
        return begin((char) (kind + 1)).toByteArray();
    }

    /** Returns the row that a transaction reads and writes to take the advisory lock lockId. */
    static byte[] getTransactionLockKey(long lockId) {
        return begin(TRANSACTION_LOCK)
                .writeInt((int) Hashes.mix(lockId) & (TRANSACTION_LOCK_ROW_COUNT - 1))
                .toByteArray();
    }
}
