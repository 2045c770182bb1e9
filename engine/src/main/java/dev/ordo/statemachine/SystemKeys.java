package dev.ordo.statemachine;

import dev.ordo.sql.codec.ByteWriter;

/** The layout of the state machine's own keys: a zero byte, a letter for the kind of row, and its identity. */
final class SystemKeys {
    private static final byte SYSTEM_PREFIX = 0;

    static final char ATTACHMENT = 'A';
    static final char CHUNK = 'C';
    static final char DEFINITION = 'D';
    static final char REQUEST_FILTER = 'F';
    static final char HEAP_SIZE = 'H';
    static final char STREAM_PART = 'J';
    static final char STREAM_TABLE = 'K';
    static final char ADVISORY_LOCK = 'L';
    static final char FORMER_ROLE_NAME = 'N';
    static final char REPLICA = 'P';
    static final char REQUEST = 'R';
    static final char REWRITE_MARKER = 'T';
    static final char TABLE_WATCH = 'W';
    static final char CHANGE_LOG = 'X';

    static final byte[] REQUEST_BACKFILL = begin('Q').toByteArray();
    static final byte[] ORDER_STATE = begin('O').toByteArray();
    static final byte[] SLOT_TABLE = begin('S').toByteArray();
    static final byte[] CLUSTER_RECORD = begin('V').toByteArray();

    private SystemKeys() {}

    /** Starts a key of the given kind. */
    static ByteWriter begin(char kind) {
        return new ByteWriter().writeByte(SYSTEM_PREFIX).writeByte(kind);
    }

    /** Returns the exclusive end of all keys of the given kind. */
    static byte[] getEnd(char kind) {
        return begin((char) (kind + 1)).toByteArray();
    }
}
