package dev.ordo.replica;

import com.google.common.base.Strings;
import dev.ordo.broadcast.entry.Entry;
import dev.ordo.coordinator.Cluster;
import dev.ordo.server.config.SiteAddress;
import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.codec.ByteWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** The format of a {@link FeedMessage}: a version byte, a type byte and the fields. */
final class FeedCodec {
    private static final int FORMAT_VERSION = 1;

    private static final int START_TRANSFER = 1;
    private static final int SUBSCRIBE = 2;
    private static final int REFUSAL = 3;
    private static final int SITES = 4;
    private static final int ENTRIES = 5;
    private static final int SUBMIT = 6;
    private static final int REPORT = 7;
    private static final int REDIRECT = 8;

    private FeedCodec() {}

    static byte[] encodeMessage(FeedMessage message) {
        ByteWriter out = new ByteWriter().writeByte(FORMAT_VERSION);
        switch (message) {
            case FeedMessage.StartTransfer _ -> out.writeByte(START_TRANSFER);
            case FeedMessage.Subscribe subscribe -> {
                out.writeByte(SUBSCRIBE).writeVarLong(subscribe.firstSeqno());
                if (subscribe.address() != null) {
                    writeAddress(subscribe.address(), out);
                }
            }
            case FeedMessage.Redirect redirect -> writeAddress(redirect.address(), out.writeByte(REDIRECT));
            case FeedMessage.Refusal refusal ->
                out.writeByte(REFUSAL).writeBoolean(refusal.lacksEntries()).writeString(refusal.reason());
            case FeedMessage.Sites sites -> {
                out.writeByte(SITES).writeString(Strings.nullToEmpty(sites.diskShortage()));
                for (Cluster.Site site : sites.sites()) {
                    out.writeByte(site.id())
                            .writeString(site.name())
                            .writeString(site.state())
                            .writeBoolean(site.isSequencer());
                }
            }
            case FeedMessage.Entries entries -> {
                out.writeByte(ENTRIES).writeBoolean(entries.isCurrent());
                entries.entries().forEach(entry -> out.writeSizedBytes(entry.encode()));
            }
            case FeedMessage.Submit submit -> out.writeByte(SUBMIT).writeSizedBytes(submit.payload());
            case FeedMessage.Report report ->
                out.writeByte(REPORT)
                        .writeByte(report.sourceId())
                        .writeByte(report.destinationId())
                        .writeSizedBytes(report.message());
        }
        return out.toByteArray();
    }

    static FeedMessage decodeMessage(byte[] frame) throws IOException {
        try {
            ByteReader in = new ByteReader(frame);
            int version = in.readByte();
            if (version != FORMAT_VERSION) {
                throw new IOException(
                        "unknown feed format: version=%d, supportedVersion=%d".formatted(version, FORMAT_VERSION));
            }
            int type = in.readByte();
            return switch (type) {
                case START_TRANSFER -> new FeedMessage.StartTransfer();
                case SUBSCRIBE ->
                    new FeedMessage.Subscribe(in.readVarLong(), in.hasRemaining() ? readAddress(in) : null);
                case REDIRECT -> new FeedMessage.Redirect(readAddress(in));
                case REFUSAL -> new FeedMessage.Refusal(in.readBoolean(), in.readString());
                case SITES -> {
                    String diskShortage = Strings.emptyToNull(in.readString());
                    yield new FeedMessage.Sites(
                            readRemaining(
                                    in,
                                    () -> new Cluster.Site(
                                            in.readByte(), in.readString(), in.readString(), in.readBoolean())),
                            diskShortage);
                }
                case ENTRIES ->
                    new FeedMessage.Entries(
                            in.readBoolean(), readRemaining(in, () -> Entry.decode(in.readSizedBytes())));
                case SUBMIT -> new FeedMessage.Submit(in.readSizedBytes());
                case REPORT -> new FeedMessage.Report(in.readByte(), in.readByte(), in.readSizedBytes());
                default -> throw new IOException("unknown feed message: type=" + type);
            };
        } catch (RuntimeException exception) {
            throw new IOException("malformed feed message: " + exception, exception);
        }
    }

    private static void writeAddress(SiteAddress address, ByteWriter out) {
        out.writeByte(address.id()).writeString(address.format());
    }

    private static SiteAddress readAddress(ByteReader in) {
        return SiteAddress.parse(in.readByte(), in.readString());
    }

    private static <T> List<T> readRemaining(ByteReader in, Supplier<T> elementReader) {
        List<T> elements = new ArrayList<>();
        while (in.hasRemaining()) {
            elements.add(elementReader.get());
        }
        return elements;
    }
}
