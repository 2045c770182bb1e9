package dev.ordo.coordinator.consistency;

import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.codec.ByteWriter;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Asks a site to hold a client's reads until it has applied one of the sender's batches, or confirms that by returning the request.
 *
 * @param clientKey a hash of the client's identity. A collision only makes more reads wait
 * @param batchId a batch of the requester. The hold also covers its earlier batches
 * @param requestNanos when the request was sent, on the requester's monotonic clock
 * @param requestWallClockMicros the same on its wall clock, which also advances while its machine is suspended
 */
record HoldMessage(
        boolean isConfirmation, long clientKey, long batchId, long requestNanos, long requestWallClockMicros) {
    /** A hold covers a batch only if its origin has applied it this long after the request. So one for a lost batch can end. */
    static final long VALIDITY_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

    // PeerProgress uses the lower values of the first byte.
    private static final int REQUEST_TYPE = 16;
    private static final int CONFIRMATION_TYPE = 17;
    private static final int MESSAGE_BYTES = 1 + 4 * Long.BYTES;

    /** Each run of a site starts at a random batch id, so ids that are further apart belong to different runs. */
    private static final long MAX_BATCH_DISTANCE = 1 << 24;

    /** Returns null if message is of another type. */
    static @Nullable HoldMessage decode(byte[] message) {
        if (message.length != MESSAGE_BYTES || (message[0] != REQUEST_TYPE && message[0] != CONFIRMATION_TYPE)) {
            return null;
        }
        ByteReader in = new ByteReader(message, 1, MESSAGE_BYTES - 1);
        return new HoldMessage(
                message[0] == CONFIRMATION_TYPE, in.readLong(), in.readLong(), in.readLong(), in.readLong());
    }

    /** Returns whether batchId is earlierBatchId, or follows it in the same run. */
    static boolean isAtOrAfter(long batchId, long earlierBatchId) {
        return Long.compareUnsigned(batchId - earlierBatchId, MAX_BATCH_DISTANCE) < 0;
    }

    byte[] encode() {
        return new ByteWriter(MESSAGE_BYTES)
                .writeByte(isConfirmation ? CONFIRMATION_TYPE : REQUEST_TYPE)
                .writeLong(clientKey)
                .writeLong(batchId)
                .writeLong(requestNanos)
                .writeLong(requestWallClockMicros)
                .toByteArray();
    }

    HoldMessage createConfirmation() {
        return new HoldMessage(true, clientKey, batchId, requestNanos, requestWallClockMicros);
    }

    /** Returns whether the hold covers a batch that the requester had applied by the given times. */
    boolean covers(long appliedBatchId, long appliedNanos, long appliedWallClockMicros) {
        return isAtOrAfter(batchId, appliedBatchId)
                && appliedNanos - requestNanos <= VALIDITY_NANOS
                && TimeUnit.MICROSECONDS.toNanos(appliedWallClockMicros - requestWallClockMicros) <= VALIDITY_NANOS;
    }
}
