package dev.ordo.statemachine.message;

import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.codec.ByteWriter;

/**
 * A statement with one SKIP LOCKED scan, whose candidates are all of its free matches.
 *
 * @param timestamp that of its transaction
 * @param isShort whether it needs more rows than it has candidates
 */
public record BatchQuery(Invocation invocation, long timestamp, boolean isShort) {
    public void encode(ByteWriter out) {
        invocation.encode(out);
        out.writeLong(timestamp).writeBoolean(isShort);
    }

    public static BatchQuery decode(ByteReader in) {
        return new BatchQuery(Invocation.decode(in), in.readLong(), in.readBoolean());
    }
}
