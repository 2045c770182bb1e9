package dev.ordo.sql.catalog;

import java.nio.ByteBuffer;
import java.util.Arrays;

/** The catalog's part of the keyspace: the keys whose first byte is 0x01. */
public final class CatalogKeys {
    private static final byte PREFIX = 1;
    private static final byte OBJECT = 1;
    private static final byte SEQUENCE_COUNTER = 2;
    private static final byte SCHEMA_CHANGE_PROGRESS = 3;
    private static final byte SEQUENCE_RESET = 4;

    static final byte[] VERSION = {PREFIX, 0};
    /** Written by each change that can affect transactions on any table. See {@link CatalogDependencies}. */
    static final byte[] SHARED_OBJECTS = {PREFIX, 16};

    // Commits of release 0.3.0 delete keys that start with {PREFIX, 17}.

    static final byte[] OBJECTS_START = {PREFIX, OBJECT};
    static final byte[] OBJECTS_END = {PREFIX, OBJECT + 1};

    private CatalogKeys() {}

    /** Returns whether {@code key} is the one that every statement reads and every catalog change writes. */
    public static boolean isVersionKey(byte[] key) {
        return Arrays.equals(key, VERSION);
    }

    public static byte[] getVersionKey() {
        return VERSION.clone();
    }

    /** Returns the key that records how far the {@link SchemaChange} with {@code oid} has come. */
    public static byte[] encodeProgressKey(int oid) {
        return encodeKey(SCHEMA_CHANGE_PROGRESS, oid);
    }

    public static byte[] encodeObjectKey(int oid) {
        return encodeKey(OBJECT, oid);
    }

    public static boolean isObjectKey(byte[] key) {
        return key[0] == PREFIX && key.length > 1 && key[1] == OBJECT;
    }

    public static int decodeOid(byte[] objectKey) {
        return ByteBuffer.wrap(objectKey).getInt(2);
    }

    public static byte[] encodeCounterKey(int sequenceOid) {
        return encodeKey(SEQUENCE_COUNTER, sequenceOid);
    }

    /** Returns the key of {@link SequenceStore#readResetGeneration}. */
    static byte[] encodeResetKey(int sequenceOid) {
        return encodeKey(SEQUENCE_RESET, sequenceOid);
    }

    private static byte[] encodeKey(byte kind, int oid) {
        return ByteBuffer.allocate(2 + Integer.BYTES)
                .put(PREFIX)
                .put(kind)
                .putInt(oid)
                .array();
    }
}
