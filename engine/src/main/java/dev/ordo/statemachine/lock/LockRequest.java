package dev.ordo.statemachine.lock;

import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.codec.ByteWriter;
import dev.ordo.statemachine.keyspace.SystemKeys;
import java.nio.ByteBuffer;

/**
 * A granted or queued request for an advisory lock, and its row.
 *
 * @param position increases along the lock's queue. It is 0 for a {@link dev.ordo.statemachine.message.Message.ChangeLock}, whose row has neither
 *     the ticket in its key nor the fields after the ticket in its value
 */
record LockRequest(
        long lockId, int siteId, long ticket, long sessionId, boolean isShared, long position, boolean isGranted) {
    private static final int KEY_PREFIX_BYTES = 2;

    static LockRequest createUnqueued(long lockId, int siteId, long ticket) {
        return new LockRequest(lockId, siteId, ticket, ticket, false, 0, true);
    }

    LockRequest grant() {
        return new LockRequest(lockId, siteId, ticket, sessionId, isShared, position, true);
    }

    byte[] encodeKey() {
        ByteWriter out = SystemKeys.begin(SystemKeys.ADVISORY_LOCK).writeLong(lockId);
        return (position == 0 ? out : out.writeLong(ticket)).toByteArray();
    }

    byte[] encodeValue() {
        ByteWriter out = new ByteWriter().writeByte(siteId).writeLong(ticket);
        if (position != 0) {
            out.writeLong(sessionId)
                    .writeBoolean(isShared)
                    .writeVarLong(position)
                    .writeBoolean(isGranted);
        }
        return out.toByteArray();
    }

    static LockRequest decode(byte[] key, byte[] value) {
        long lockId = ByteBuffer.wrap(key).getLong(KEY_PREFIX_BYTES);
        ByteReader in = new ByteReader(value);
        int siteId = in.readByte();
        long ticket = in.readLong();
        return in.hasRemaining()
                ? new LockRequest(
                        lockId, siteId, ticket, in.readLong(), in.readBoolean(), in.readVarLong(), in.readBoolean())
                : createUnqueued(lockId, siteId, ticket);
    }
}
