package dev.ordo.broadcast.entry;

import dev.ordo.broadcast.wire.WireFormatException;
import dev.ordo.broadcast.wire.WireReader;
import dev.ordo.broadcast.wire.WireWriter;

/**
 * One element of the order.
 *
 * @param seqno its index in the order, from 1
 * @param view the view number in which it was created
 * @param stableSeqno the seqno up to which the log was stable when it was created; less than {@code seqno}
 */
public record Entry(long seqno, long view, long stableSeqno, Body body) {
    /** What an entry carries. */
    public sealed interface Body permits Payload, View, Configuration, Rejoin {}

    /** The most that the format version and the seqno take, with which an encoding starts. */
    public static final int PREFIX_BYTES = 11;

    private static final int FORMAT_VERSION = 1;

    /** An allowance for an entry's fields, and for its objects in memory. */
    private static final int OVERHEAD_BYTES = 128;

    /** Returns the size that this entry counts for in limits and buffers. */
    public int estimateBytes() {
        return estimateBytes(body);
    }

    public static int estimateBytes(Body body) {
        return OVERHEAD_BYTES + (body instanceof Payload payload ? payload.data().length : 0);
    }

    /** Returns the view number of the entry before this one, for log matching. */
    public long getPreviousView() {
        return body instanceof View installedView ? installedView.previousView() : view;
    }

    /** Returns a number that each forced reconfiguration raises. A seqno names one stable entry only within a generation. */
    public static long getGeneration(long view) {
        return LogPosition.getGeneration(view);
    }

    /** Returns the versioned encoding. */
    public byte[] encode() {
        WireWriter writer = new WireWriter(estimateBytes()).writeByte(FORMAT_VERSION);
        EntryCodec.writeEntry(writer, this);
        return writer.toByteArray();
    }

    /** Returns the seqno of the entry whose encoding starts with the {@link #PREFIX_BYTES} of prefix, or 0 if none does. */
    public static long peekSeqno(byte[] prefix) {
        try {
            WireReader reader = new WireReader(prefix);
            return reader.readByte() == FORMAT_VERSION ? reader.readVarLong() : 0;
        } catch (WireFormatException _) {
            return 0;
        }
    }

    /** Decodes the result of {@link #encode}, which padding may follow, or throws {@link WireFormatException}. */
    public static Entry decode(byte[] bytes) {
        WireReader reader = new WireReader(bytes);
        reader.expectVersion("log entry", FORMAT_VERSION);
        return EntryCodec.readEntry(reader);
    }
}
