package dev.ordo.statemachine.message;

import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * Precedes a payload that a site orders on behalf of a replica: a format byte, the replica id (8 bits), the run id and
 * the applied seqno (64 bits each).
 *
 * @param runId identifies one run of the replica's engine
 * @param appliedSeqno how far the replica had applied the order when it submitted the payload
 */
public record ReplicaHeader(int replicaId, long runId, long appliedSeqno) {
    static final int BYTES = 2 + 2 * Long.BYTES;

    /** Differs from every version byte of a site's own payloads. */
    private static final int FORMAT = 0x41;

    /** Returns the header of payload, or null if it is a site's own. */
    public static @Nullable ReplicaHeader findIn(byte[] payload) {
        if (payload.length < BYTES || payload[0] != FORMAT) {
            return null;
        }
        ByteReader in = new ByteReader(payload, 1, BYTES - 1);
        return new ReplicaHeader(in.readByte(), in.readLong(), in.readLong());
    }

    public byte[] prependTo(byte[] payload) {
        return new ByteWriter(BYTES + payload.length)
                .writeByte(FORMAT)
                .writeByte(replicaId)
                .writeLong(runId)
                .writeLong(appliedSeqno)
                .writeBytes(payload)
                .toByteArray();
    }
}
