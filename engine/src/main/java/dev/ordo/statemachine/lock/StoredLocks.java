package dev.ordo.statemachine.lock;

import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.codec.ByteWriter;
import dev.ordo.sql.lock.RowLock;
import dev.ordo.statemachine.keyspace.Hashes;
import dev.ordo.statemachine.keyspace.SystemKeys;
import dev.ordo.statemachine.message.RowLockRequest;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Cursor;
import dev.ordo.storage.StoreWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/**
 * The rows of the lock requests. One for row locks has a second, small row while it waits, so that its progress does not rewrite its keys.
 * The row of a {@code ChangeLock} message has neither the ticket in its key nor the fields after the ticket in its value.
 */
final class StoredLocks {
    private static final int KEY_PREFIX_BYTES = 2;

    /** It shares a byte with the {@link RowLockRequest.Kind}. */
    private static final int HAS_YIELDED = 0x80;

    private final StoreWriter writer;
    /** A sum, which does not depend on the order of the writes. */
    private long changeHash;

    StoredLocks(StoreWriter writer) {
        this.writer = writer;
    }

    /** Returns all requests, in the order of their positions. */
    List<LockRequest> readRequests() {
        List<LockRequest> requests = new ArrayList<>();
        scanRows(SystemKeys.ADVISORY_LOCK, (lockId, in) -> requests.add(decodeAdvisoryRequest(lockId, in)));
        Map<Long, ByteReader> waitsByTicket = new HashMap<>();
        scanRows(SystemKeys.ROW_LOCK_WAIT, waitsByTicket::put);
        scanRows(SystemKeys.ROW_LOCKS, (ticket, in) -> {
            int siteId = in.readByte();
            long sessionId = in.readLong();
            List<RowLock> locks = RowLockRequest.decodeLocks(in);
            int flags = in.readByte();
            LockRequest request = LockRequest.forRowLocks(
                    siteId, ticket, sessionId, locks, RowLockRequest.Kind.decode(flags & (HAS_YIELDED - 1)));
            request.hasYielded = (flags & HAS_YIELDED) != 0;
            request.shortBatch = in.hasRemaining() ? ShortBatches.Batch.decode(in) : null;
            ByteReader wait = waitsByTicket.get(ticket);
            request.isGranted = wait == null;
            request.grantedCount = wait == null ? request.entries.size() : wait.readVarInt();
            request.position = wait == null ? 0 : wait.readVarLong();
            requests.add(request);
        });
        requests.sort(Comparator.comparingLong(request -> request.position));
        return requests;
    }

    private void scanRows(char kind, BiConsumer<Long, ByteReader> consumer) {
        try (Cursor rows = writer.scan(
                SystemKeys.begin(kind).writeLong(0).toByteArray(),
                SystemKeys.getEnd(kind),
                false,
                BlockingMode.BLOCKING)) {
            while (rows.next()) {
                consumer.accept(
                        ByteBuffer.wrap(rows.getKey()).getLong(KEY_PREFIX_BYTES), new ByteReader(rows.getValue()));
            }
        }
    }

    private static LockRequest decodeAdvisoryRequest(long lockId, ByteReader in) {
        int siteId = in.readByte();
        long ticket = in.readLong();
        boolean hasQueue = in.hasRemaining();
        LockRequest request = LockRequest.forAdvisoryLock(
                siteId, ticket, hasQueue ? in.readLong() : ticket, lockId, hasQueue && in.readBoolean());
        request.position = hasQueue ? in.readVarLong() : 0;
        request.isGranted = !hasQueue || in.readBoolean();
        request.grantedCount = request.isGranted ? 1 : 0;
        return request;
    }

    void insertRequest(LockRequest request) {
        if (request.advisoryLockId == null) {
            ByteWriter out = new ByteWriter().writeByte(request.siteId).writeLong(request.sessionId);
            RowLockRequest.encodeLocks(request.rowLocks, out)
                    .writeByte(request.kind.encode() | (request.hasYielded ? HAS_YIELDED : 0));
            if (request.shortBatch != null) {
                request.shortBatch.encode(out);
            }
            putRow(encodeKey(SystemKeys.ROW_LOCKS, request), out.toByteArray());
        }
        if (request.advisoryLockId != null || !request.isGranted) {
            updateProgress(request);
        }
    }

    void updateProgress(LockRequest request) {
        ByteWriter out = new ByteWriter();
        if (request.advisoryLockId != null) {
            out.writeByte(request.siteId).writeLong(request.ticket);
            if (request.position != 0) {
                out.writeLong(request.sessionId).writeBoolean(LockModes.isShared(request.entries.getFirst().mode));
                out.writeVarLong(request.position).writeBoolean(request.isGranted);
            }
            putRow(encodeAdvisoryKey(request.advisoryLockId, request), out.toByteArray());
        } else if (request.isGranted) {
            deleteRow(encodeKey(SystemKeys.ROW_LOCK_WAIT, request));
        } else {
            out.writeVarInt(request.grantedCount).writeVarLong(request.position);
            putRow(encodeKey(SystemKeys.ROW_LOCK_WAIT, request), out.toByteArray());
        }
    }

    void deleteRequest(LockRequest request) {
        if (request.advisoryLockId != null) {
            deleteRow(encodeAdvisoryKey(request.advisoryLockId, request));
            return;
        }
        deleteRow(encodeKey(SystemKeys.ROW_LOCKS, request));
        if (!request.isGranted) {
            deleteRow(encodeKey(SystemKeys.ROW_LOCK_WAIT, request));
        }
    }

    private void putRow(byte[] key, byte[] value) {
        writer.put(key, value);
        changeHash += Hashes.chain(Hashes.hashBytes(key), Hashes.hashBytes(value));
    }

    private void deleteRow(byte[] key) {
        writer.delete(key);
        changeHash += Hashes.chain(Hashes.hashBytes(key), -1);
    }

    long takeChangeHash() {
        long hash = changeHash;
        changeHash = 0;
        return hash;
    }

    private static byte[] encodeKey(char kind, LockRequest request) {
        return SystemKeys.begin(kind).writeLong(request.ticket).toByteArray();
    }

    private static byte[] encodeAdvisoryKey(long lockId, LockRequest request) {
        byte[] key = LockKeys.getAdvisoryKey(lockId);
        return request.position == 0
                ? key
                : new ByteWriter().writeBytes(key).writeLong(request.ticket).toByteArray();
    }
}
