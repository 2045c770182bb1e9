package dev.ordo.recovery;

import dev.ordo.statemachine.Decoder;
import dev.ordo.statemachine.Encoder;

/** A message that recovery sends through the total order. It changes no row. The first byte is its kind. */
sealed interface Command {
    /** Has no effect. Its seqno follows every commit that was acknowledged before it was submitted. */
    record Barrier() implements Command {}

    /** Makes every site compute its checksum at this command's seqno. */
    record StartVerification() implements Command {}

    /** The origin is still computing its checksum for {@code seqno}. */
    record ReportProgress(long seqno) implements Command {}

    record ReportChecksum(long seqno, StateChecksum checksum) implements Command {}

    /** The origin could not read its rows at {@code seqno}. */
    record ReportDamage(long seqno) implements Command {}

    default byte[] encode() {
        Encoder encoder = new Encoder(96);
        switch (this) {
            case Barrier _ -> encoder.writeByte(0);
            case StartVerification _ -> encoder.writeByte(1);
            case ReportProgress(long seqno) -> encoder.writeByte(2).writeVarint(seqno);
            case ReportChecksum(long seqno, StateChecksum checksum) ->
                encoder.writeByte(3)
                        .writeVarint(seqno)
                        .writeVarint(checksum.rowCount())
                        .writeVarint(checksum.byteCount())
                        .writeString(checksum.sha256());
            case ReportDamage(long seqno) -> encoder.writeByte(4).writeVarint(seqno);
        }
        return encoder.toByteArray();
    }

    /** Decodes {@code bytes}. A kind from a later release is read as a barrier, since no command changes a row. */
    static Command decode(byte[] bytes) {
        Decoder decoder = new Decoder(bytes);
        return switch (decoder.readByte()) {
            case 1 -> new StartVerification();
            case 2 -> new ReportProgress(decoder.readVarint());
            case 3 ->
                new ReportChecksum(
                        decoder.readVarint(),
                        new StateChecksum(decoder.readVarint(), decoder.readVarint(), decoder.readString()));
            case 4 -> new ReportDamage(decoder.readVarint());
            default -> new Barrier();
        };
    }
}
