package dev.ordo.broadcast.entry;

import dev.ordo.broadcast.wire.WireFormatException;
import dev.ordo.broadcast.wire.WireReader;
import dev.ordo.broadcast.wire.WireWriter;
import java.util.List;

/** The encoding of entries and their bodies, shared by the log format and the wire format. */
public final class EntryCodec {
    private static final int PAYLOAD = 1;
    private static final int VIEW = 2;
    private static final int CONFIGURATION = 3;
    private static final int REJOIN = 4;

    private EntryCodec() {}

    public static void writeEntry(WireWriter writer, Entry entry) {
        writer.writeVarLong(entry.seqno()).writeVarLong(entry.view()).writeVarLong(entry.seqno() - entry.stableSeqno());
        writeBody(writer, entry.body());
    }

    public static Entry readEntry(WireReader reader) {
        long seqno = reader.readVarLong();
        return new Entry(seqno, reader.readVarLong(), seqno - reader.readVarLong(), readBody(reader));
    }

    public static void writeBody(WireWriter writer, Entry.Body body) {
        switch (body) {
            case Payload payload -> writePayload(writer.writeByte(PAYLOAD), payload);
            case View view -> {
                writer.writeByte(VIEW).writeVarLong(view.previousView()).writeVarLong(view.sequencerSiteId());
                writer.writeVarLong(view.memberSiteIds().size());
                view.memberSiteIds().forEach(writer::writeVarLong);
                writer.writeEnum(view.reason());
            }
            case Configuration configuration -> writeConfiguration(writer.writeByte(CONFIGURATION), configuration);
            case Rejoin rejoin ->
                writer.writeByte(REJOIN).writeVarLong(rejoin.siteId()).writeLong(rejoin.incarnation());
        }
    }

    public static Entry.Body readBody(WireReader reader) {
        int type = reader.readByte();
        return switch (type) {
            case PAYLOAD -> readPayload(reader);
            case VIEW ->
                new View(
                        reader.readVarLong(),
                        reader.readSiteId(),
                        reader.readList(WireReader::readSiteId),
                        reader.readEnum(View.Reason.class));
            case CONFIGURATION -> readConfiguration(reader);
            case REJOIN -> new Rejoin(reader.readSiteId(), reader.readLong());
            default -> throw new WireFormatException("unknown entry body: type=" + type);
        };
    }

    public static void writePayload(WireWriter writer, Payload payload) {
        writer.writeVarLong(payload.originSiteId())
                .writeLong(payload.incarnation())
                .writeVarLong(payload.counter())
                .writeBoolean(payload.startsEpoch())
                .writeBytes(payload.data());
    }

    public static Payload readPayload(WireReader reader) {
        return new Payload(
                reader.readSiteId(), reader.readLong(), reader.readVarLong(), reader.readBoolean(), reader.readBytes());
    }

    public static void writeConfiguration(WireWriter writer, Configuration configuration) {
        writer.writeVarLong(configuration.version())
                .writeVarLong(configuration.sites().size());
        for (Configuration.Site site : configuration.sites()) {
            writer.writeVarLong(site.id()).writeBoolean(site.isVoter()).writeString(site.descriptor());
        }
    }

    public static Configuration readConfiguration(WireReader reader) {
        long version = reader.readVarLong();
        try {
            List<Configuration.Site> sites = reader.readList(
                    input -> new Configuration.Site(input.readSiteId(), input.readBoolean(), input.readString()));
            return new Configuration(version, sites);
        } catch (IllegalArgumentException exception) {
            throw new WireFormatException("invalid configuration: " + exception.getMessage());
        }
    }
}
