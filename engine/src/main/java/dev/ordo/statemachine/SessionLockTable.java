package dev.ordo.statemachine;

import dev.ordo.sql.codec.ByteWriter;
import dev.ordo.storage.Cursor;
import dev.ordo.storage.ReadMode;
import dev.ordo.storage.StoreReader;
import dev.ordo.storage.StoreWriter;
import dev.ordo.storage.VersionedValue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;

/** Session-level advisory locks: a row for each held lock, whose value is the owner's site and session. */
public final class SessionLockTable {
    private SessionLockTable() {}

    /** Returns whether the session ownerId at siteId holds the lock in state. */
    public static boolean isHeld(StoreReader state, long lockId, int siteId, long ownerId, ReadMode mode) {
        VersionedValue row = state.get(getKey(lockId), mode);
        return row != null && Arrays.equals(row.value(), encodeOwner(siteId, ownerId));
    }

    private static byte[] getKey(long lockId) {
        return SystemKeys.begin(SystemKeys.SESSION_LOCK).writeLong(lockId).toByteArray();
    }

    private static byte[] encodeOwner(int siteId, long ownerId) {
        return new ByteWriter().writeByte(siteId).writeLong(ownerId).toByteArray();
    }

    /** Returns whether the lock was free or the owner's, so that the change took effect. */
    static boolean change(StoreWriter writer, int siteId, Message.ChangeLock change) {
        byte[] key = getKey(change.lockId());
        byte[] owner = encodeOwner(siteId, change.ownerId());
        VersionedValue row = writer.get(key, ReadMode.BLOCKING);
        if (row != null && !Arrays.equals(row.value(), owner)) {
            return false;
        }
        if (change.isAcquire()) {
            writer.put(key, owner);
        } else if (row != null) {
            writer.delete(key);
        }
        return true;
    }

    /** Releases the locks of the sessions at the sites that isLostSite accepts. */
    static void releaseLocks(StoreWriter writer, IntPredicate isLostSite) {
        byte[] start = SystemKeys.begin(SystemKeys.SESSION_LOCK).toByteArray();
        List<byte[]> keys = new ArrayList<>();
        try (Cursor rows = writer.scan(start, SystemKeys.getEnd(SystemKeys.SESSION_LOCK), false, ReadMode.BLOCKING)) {
            while (rows.next()) {
                if (isLostSite.test(rows.getValue()[0])) {
                    keys.add(rows.getKey());
                }
            }
        }
        keys.forEach(writer::delete);
    }
}
