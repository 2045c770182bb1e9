package dev.ordo.statemachine.lock;

import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.executor.table.TableLayout;
import dev.ordo.statemachine.keyspace.SystemKeys;
import java.util.Arrays;

/** The keys that identify locks. That of a row is the row's own, and that of a table is the prefix of its rows. */
public final class LockKeys {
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
}
