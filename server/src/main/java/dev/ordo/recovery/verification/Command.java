package dev.ordo.recovery.verification;

import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.codec.ByteWriter;
import java.time.Duration;

/** A message that recovery sends through the total order. It changes no row. The first byte is its kind. */
public sealed interface Command {
    /** How long a command may take through the order, and how long a site may be silent in a verification. */
    Duration TIMEOUT = Duration.ofSeconds(10);

    /** Has no effect. Its seqno follows every commit that was acknowledged before it was submitted. */
    record Barrier() implements Command {}

    /** Makes every site compute its checksum at this command's seqno. */
    record StartVerification() implements Command {}

    /** The origin is still computing its checksum for {@code seqno}. */
    record ReportProgress(long seqno) implements Command {}

    /** The {@link dev.ordo.recovery.files.Lineage} is 0 if the sender does not track it. */
    record ReportChecksum(long seqno, StateChecksum checksum, int lineageSiteId) implements Command {}

    /** The origin could not read its rows at {@code seqno}. */
    record ReportDamage(long seqno) implements Command {}

    /** Makes every current site compute the checksum of about {@code maxBytes} of rows, from {@code firstKey} on, at this command's seqno. */
    record CompareRange(byte[] firstKey, long maxBytes) implements Command {}

    /** The {@link ReportChecksum} or {@link ReportDamage} for a {@link CompareRange}, whose seqno a full verification can share. */
    record ReportRange(Command report) implements Command {}

    default byte[] encode() {
        ByteWriter writer = new ByteWriter(96);
        switch (this) {
            case Barrier _ -> writer.writeByte(0);
            case StartVerification _ -> writer.writeByte(1);
            case ReportProgress(long seqno) -> writer.writeByte(2).writeVarLong(seqno);
            case ReportChecksum(long seqno, StateChecksum checksum, int lineageSiteId) ->
                writer.writeByte(3)
                        .writeVarLong(seqno)
                        .writeVarLong(checksum.rowCount())
                        .writeVarLong(checksum.byteCount())
                        .writeString(checksum.sha256())
                        .writeByte(lineageSiteId);
            case ReportDamage(long seqno) -> writer.writeByte(4).writeVarLong(seqno);
            case CompareRange(byte[] firstKey, long maxBytes) ->
                writer.writeByte(5).writeSizedBytes(firstKey).writeVarLong(maxBytes);
            case ReportRange(Command report) -> writer.writeByte(6).writeSizedBytes(report.encode());
        }
        return writer.toByteArray();
    }

    /** Decodes {@code bytes}. A kind from a later release is read as a barrier, since no command changes a row. */
    static Command decode(byte[] bytes) {
        ByteReader reader = new ByteReader(bytes);
        return switch (reader.readByte()) {
            case 1 -> new StartVerification();
            case 2 -> new ReportProgress(reader.readVarLong());
            case 3 ->
                new ReportChecksum(
                        reader.readVarLong(),
                        new StateChecksum(reader.readVarLong(), reader.readVarLong(), reader.readString()),
                        reader.hasRemaining() ? reader.readByte() : 0);
            case 4 -> new ReportDamage(reader.readVarLong());
            case 5 -> new CompareRange(reader.readSizedBytes(), reader.readVarLong());
            case 6 -> new ReportRange(decode(reader.readSizedBytes()));
            default -> new Barrier();
        };
    }
}
