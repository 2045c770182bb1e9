package dev.ordo.statemachine.keyspace;

import dev.ordo.sql.codec.ByteWriter;

/** The layout of the state machine's own keys: a zero byte, a letter for the kind of row, and its identity. */
public final class SystemKeys {
    private static final byte SYSTEM_PREFIX = 0;

    public static final char ATTACHMENT = 'A';
    public static final char ROW_LOCKS = 'B';
    public static final char CHUNK = 'C';
    public static final char ROW_LOCK_WAIT = 'E';
    public static final char DEFINITION = 'D';
    public static final char REQUEST_FILTER = 'F';
    public static final char GENERATED_REQUEST = 'G';
    public static final char HEAP_SIZE = 'H';
    public static final char TIMED_REQUEST = 'I';
    public static final char STREAM_PART = 'J';
    public static final char STREAM_TABLE = 'K';
    public static final char STREAM_RECORDING = 'M';
    public static final char ADVISORY_LOCK = 'L';
    public static final char FORMER_ROLE_NAME = 'N';
    public static final char REPLICA = 'P';
    public static final char REQUEST = 'R';
    public static final char REWRITE_MARKER = 'T';
    public static final char CATALOG_LOG = 'U';
    public static final char TABLE_WATCH = 'W';
    public static final char CHANGE_LOG = 'X';
    public static final char COMMIT_CHAIN = 'Z';
    public static final char BUILD = 'Y';
    public static final char DEFERRED_SKIP = 'q';

    public static final byte[] REQUEST_BACKFILL = begin('Q').toByteArray();
    public static final byte[] ABSENT_LOCK_HOLDERS = begin(ROW_LOCKS).toByteArray();
    public static final byte[] ORDER_STATE = begin('O').toByteArray();
    public static final byte[] SLOT_TABLE = begin('S').toByteArray();
    public static final byte[] CLUSTER_RECORD = begin('V').toByteArray();

    private SystemKeys() {}

    /** Starts a key of the given kind. */
    public static ByteWriter begin(char kind) {
        return new ByteWriter().writeByte(SYSTEM_PREFIX).writeByte(kind);
    }

    /** Returns the exclusive end of all keys of the given kind. */
    public static byte[] getEnd(char kind) {
        return begin((char) (kind + 1)).toByteArray();
    }
}
