package dev.ordo.statemachine.lock;

import com.google.common.primitives.Bytes;
import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.executor.table.TableLayout;
import dev.ordo.sql.lock.RowLockMode;
import dev.ordo.statemachine.keyspace.SystemKeys;
import java.util.Arrays;

/** The keys that identify locks. That of a row is the row's own, and that of a table is the prefix of its rows. */
public final class LockKeys {
    private static final byte[] INSERTION_PREFIX =
            SystemKeys.begin(SystemKeys.ROW_LOCKS).toByteArray();

    private LockKeys() {}

    /** Returns the key of the table or index to which key belongs. */
    public static byte[] getTableKey(byte[] key) {
        ByteReader in = new ByteReader(key);
        TableLayout.readStorageId(in);
        return Arrays.copyOf(key, in.position());
    }

    public static boolean isTableKey(byte[] key) {
        return getTableKey(key).length == key.length;
    }

    public static byte[] getAdvisoryKey(long lockId) {
        return SystemKeys.begin(SystemKeys.ADVISORY_LOCK).writeLong(lockId).toByteArray();
    }

    /** Returns the key whose holder in {@link RowLockMode#SHARE} excludes insertions into the table of key. An insertion needs {@link RowLockMode#ESCROW}. */
    public static byte[] getInsertionKey(byte[] key) {
        return Bytes.concat(INSERTION_PREFIX, getTableKey(key));
    }

    public static boolean isInsertionKey(byte[] key) {
        return Arrays.mismatch(key, INSERTION_PREFIX) == INSERTION_PREFIX.length;
    }

    /** Returns the key of the table if key is an insertion key, and otherwise key. */
    public static byte[] getDataKey(byte[] key) {
        return isInsertionKey(key) ? Arrays.copyOfRange(key, INSERTION_PREFIX.length, key.length) : key;
    }
}
