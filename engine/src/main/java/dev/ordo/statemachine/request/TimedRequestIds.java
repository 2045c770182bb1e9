package dev.ordo.statemachine.request;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.codec.ByteWriter;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.statemachine.cluster.ClusterRecord;
import dev.ordo.statemachine.keyspace.SystemKeys;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Cursor;
import dev.ordo.storage.StoreReader;
import dev.ordo.storage.StoreWriter;
import dev.ordo.storage.VersionedValue;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.HexFormat;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The rows of the request ids that carry their creation time: the UUIDs of version 7. Their keys begin with that time, so new rows
 * are adjacent, and expired ones are deleted as a range. An id from before the horizon is refused, so it needs no {@link RequestFilter}.
 *
 * @param horizonMillis the creation time from which all rows are kept
 * @param lastOpaqueGeneration the last generation of the {@link RequestTable} in which such an id may still have a row from before the upgrade
 */
record TimedRequestIds(long horizonMillis, int lastOpaqueGeneration) {
    private static final long MAX_RETENTION_SECONDS = TimeUnit.MINUTES.toSeconds(30);

    /** The horizon advances this often in a retention time. Each deleted range slows reads slightly. */
    private static final int STEPS_PER_RETENTION = 6;

    // One hash in 64 that is formatted as a UUID has the bits of version 7. Few of those have a plausible time.
    private static final long MIN_MILLIS = Instant.parse("2025-01-01T00:00:00Z").toEpochMilli();
    private static final long MAX_MILLIS = Instant.parse("2100-01-01T00:00:00Z").toEpochMilli();

    /** Each x is a hexadecimal digit. */
    private static final String UUID_LAYOUT = "xxxxxxxx-xxxx-xxxx-xxxx-xxxxxxxxxxxx";

    private static final int UUID_BYTES = 16;

    /** The prefix of all rows, and the key of this record. */
    private static final byte[] PREFIX =
            SystemKeys.begin(SystemKeys.TIMED_REQUEST).toByteArray();

    /** Returns null until the first lease at cluster version 5. Until then all ids are opaque. */
    static @Nullable TimedRequestIds read(StoreReader state, BlockingMode mode) {
        VersionedValue row = state.get(PREFIX, mode);
        if (row == null) {
            return null;
        }
        ByteReader in = new ByteReader(row.value());
        return new TimedRequestIds(in.readLong(), in.readInt());
    }

    /** Starts storing timed ids in their own rows. */
    static void enable(StoreWriter writer, int opaqueGeneration) {
        boolean hasOpaqueRows = hasRows(
                writer, SystemKeys.begin(SystemKeys.REQUEST).toByteArray(), SystemKeys.getEnd(SystemKeys.REQUEST));
        new TimedRequestIds(0, hasOpaqueRows ? opaqueGeneration + 1 : -1).writeTo(writer);
    }

    private static boolean hasRows(StoreReader state, byte[] start, byte[] end) {
        try (Cursor rows = state.scan(start, end, false, BlockingMode.BLOCKING)) {
            return rows.next();
        }
    }

    /** Returns the key of the row of requestKey, or null if its id is opaque. */
    static byte @Nullable [] findRowKey(byte[] requestKey) {
        ByteReader in = new ByteReader(requestKey);
        byte[] owner = in.readSizedBytes();
        byte[] uuid = in.remaining() == UUID_LAYOUT.length() ? parseUuid(in) : null;
        if (uuid == null || (uuid[6] & 0xF0) != 0x70 || (uuid[8] & 0xC0) != 0x80) {
            return null;
        }
        byte[] key = Bytes.concat(PREFIX, uuid, owner);
        long millis = decodeMillis(key);
        return millis >= MIN_MILLIS && millis < MAX_MILLIS ? key : null;
    }

    /** Returns OD003 if the id with rowKey is older than the horizon, else null. */
    @Nullable
    SqlException findExpiryError(byte[] rowKey) {
        long millis = decodeMillis(rowKey);
        return millis >= horizonMillis
                ? null
                : new SqlException(
                                SqlState.REQUEST_EXPIRED,
                                "the outcome of this request id is not known: it is a UUIDv7 with creationTime=%s, which is before horizon=%s"
                                        .formatted(Instant.ofEpochMilli(millis), Instant.ofEpochMilli(horizonMillis)))
                        .withHint("It cannot commit any more. Check its effect, and use a new id.");
    }

    void expireRows(StoreWriter writer, ClusterRecord record) {
        long retentionMillis =
                TimeUnit.SECONDS.toMillis(Math.min(record.getRequestRetentionSeconds(), MAX_RETENTION_SECONDS));
        long newHorizonMillis = record.getOrderedTimeMillis() - retentionMillis;
        if (newHorizonMillis - horizonMillis >= retentionMillis / STEPS_PER_RETENTION) {
            byte[] start = encodeBound(horizonMillis);
            byte[] end = encodeBound(newHorizonMillis);
            if (hasRows(writer, start, end)) {
                writer.deleteRange(start, end);
            }
            new TimedRequestIds(newHorizonMillis, lastOpaqueGeneration).writeTo(writer);
        }
    }

    private void writeTo(StoreWriter writer) {
        writer.put(
                PREFIX,
                new ByteWriter()
                        .writeLong(horizonMillis)
                        .writeInt(lastOpaqueGeneration)
                        .toByteArray());
    }

    private static byte @Nullable [] parseUuid(ByteReader text) {
        byte[] uuid = new byte[UUID_BYTES];
        int digitCount = 0;
        for (int index = 0; index < UUID_LAYOUT.length(); index++) {
            int character = text.readByte();
            if (UUID_LAYOUT.charAt(index) == '-' ? character != '-' : !HexFormat.isHexDigit(character)) {
                return null;
            }
            if (character != '-') {
                uuid[digitCount / 2] = (byte) (uuid[digitCount / 2] << 4 | HexFormat.fromHexDigit(character));
                digitCount++;
            }
        }
        return uuid;
    }

    private static long decodeMillis(byte[] rowKey) {
        return ByteBuffer.wrap(rowKey).getLong(PREFIX.length) >>> Short.SIZE;
    }

    private static byte[] encodeBound(long millis) {
        return Bytes.concat(PREFIX, Longs.toByteArray(millis << Short.SIZE));
    }
}
