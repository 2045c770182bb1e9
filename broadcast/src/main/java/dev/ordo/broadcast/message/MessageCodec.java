package dev.ordo.broadcast.message;

import dev.ordo.broadcast.entry.Configuration;
import dev.ordo.broadcast.entry.EntryCodec;
import dev.ordo.broadcast.entry.LogPosition;
import dev.ordo.broadcast.entry.View;
import dev.ordo.broadcast.message.Message.Ack;
import dev.ordo.broadcast.message.Message.ConfigurationRequest;
import dev.ordo.broadcast.message.Message.Echo;
import dev.ordo.broadcast.message.Message.Handover;
import dev.ordo.broadcast.message.Message.Heartbeat;
import dev.ordo.broadcast.message.Message.InlineBody;
import dev.ordo.broadcast.message.Message.LaneStamps;
import dev.ordo.broadcast.message.Message.LaneUpdate;
import dev.ordo.broadcast.message.Message.LogRequest;
import dev.ordo.broadcast.message.Message.LogResponse;
import dev.ordo.broadcast.message.Message.MissingPayload;
import dev.ordo.broadcast.message.Message.Order;
import dev.ordo.broadcast.message.Message.OrderItem;
import dev.ordo.broadcast.message.Message.PayloadId;
import dev.ordo.broadcast.message.Message.PayloadRequest;
import dev.ordo.broadcast.message.Message.Phase;
import dev.ordo.broadcast.message.Message.RejoinRequest;
import dev.ordo.broadcast.message.Message.Relayed;
import dev.ordo.broadcast.message.Message.Stamp;
import dev.ordo.broadcast.message.Message.Stamper;
import dev.ordo.broadcast.message.Message.Submission;
import dev.ordo.broadcast.message.Message.VoteGrant;
import dev.ordo.broadcast.message.Message.VoteOffer;
import dev.ordo.broadcast.message.Message.VoteRequest;
import dev.ordo.broadcast.site.BroadcastStatus.Participation;
import dev.ordo.broadcast.site.Ordering;
import dev.ordo.broadcast.wire.WireFormatException;
import dev.ordo.broadcast.wire.WireReader;
import dev.ordo.broadcast.wire.WireWriter;

/** The wire format: a version byte, a type byte and the message's fields. */
public final class MessageCodec {
    private static final int FORMAT_VERSION = 1;

    private static final int HEARTBEAT = 1;
    private static final int SUBMISSION = 2;
    private static final int ORDER = 3;
    private static final int ACK = 4;
    private static final int PAYLOAD_REQUEST = 5;
    private static final int LOG_REQUEST = 6;
    private static final int LOG_RESPONSE = 7;
    private static final int VOTE_REQUEST = 8;
    private static final int VOTE_GRANT = 9;
    private static final int HANDOVER = 10;
    private static final int REJOIN_REQUEST = 11;
    private static final int CONFIGURATION_REQUEST = 12;
    private static final int RELAYED = 13;
    private static final int LANE_UPDATE = 14;
    private static final int VOTE_OFFER = 15;

    private MessageCodec() {}

    /** Encodes a message, using {@code writer} as scratch space. */
    public static byte[] encode(Message message, WireWriter writer) {
        writer.clear().writeByte(FORMAT_VERSION);
        switch (message) {
            case Heartbeat heartbeat -> writeHeartbeat(writer.writeByte(HEARTBEAT), heartbeat);
            case Submission submission -> EntryCodec.writePayload(writer.writeByte(SUBMISSION), submission.payload());
            case Order order -> {
                writer.writeByte(ORDER).writeVarLong(order.view()).writeVarLong(order.firstSeqno());
                writer.writeVarLong(order.firstSeqno() - order.stableSeqno());
                writer.writeList(order.items(), MessageCodec::writeOrderItem);
            }
            case LaneUpdate update -> writeLaneUpdate(writer.writeByte(LANE_UPDATE), update);
            case Ack ack -> writePosition(writer.writeByte(ACK), ack.position());
            case PayloadRequest request ->
                writer.writeByte(PAYLOAD_REQUEST)
                        .writeVarLong(request.requesterSiteId())
                        .writeList(
                                request.payloads(),
                                (output, missing) ->
                                        writePayloadId(output.writeVarLong(missing.seqno()), missing.id()));
            case LogRequest request ->
                writer.writeByte(LOG_REQUEST)
                        .writeVarLong(request.firstSeqno())
                        .writeVarLong(request.lastSeqno())
                        .writeVarLong(request.maxBytes());
            case LogResponse response -> {
                writer.writeByte(LOG_RESPONSE).writeVarLong(response.view()).writeVarLong(response.lastView());
                writer.writeVarLong(response.firstSeqno()).writeList(response.entries(), EntryCodec::writeEntry);
            }
            case VoteRequest request ->
                writePosition(
                        writer.writeByte(VOTE_REQUEST)
                                .writeVarLong(request.view())
                                .writeLong(request.incarnation()),
                        request.lastPosition());
            case VoteGrant grant -> writeGrant(writer.writeByte(VOTE_GRANT), grant);
            case VoteOffer offer -> {
                writeGrant(writer.writeByte(VOTE_OFFER), offer.grant());
                writePosition(writer.writeLong(offer.voterIncarnation()), offer.lastPosition());
            }
            case Handover handover -> {
                writePosition(writer.writeByte(HANDOVER), handover.lastPosition());
                writer.writeEnum(handover.reason());
                if (handover.successorSiteId() != 0) {
                    writer.writeVarLong(handover.successorSiteId());
                }
            }
            case RejoinRequest request ->
                writer.writeByte(REJOIN_REQUEST)
                        .writeLong(request.incarnation())
                        .writeLong(request.previousIncarnation());
            case ConfigurationRequest request ->
                EntryCodec.writeConfiguration(writer.writeByte(CONFIGURATION_REQUEST), request.configuration());
            case Relayed relayed -> {
                writer.writeByte(RELAYED).writeVarLong(relayed.sourceSiteId());
                writer.writeVarLong(relayed.destinationSiteId()).writeEnum(relayed.channel());
                writer.writeBytes(relayed.frame());
            }
        }
        return writer.toByteArray();
    }

    public static Message decode(byte[] frame) {
        WireReader reader = new WireReader(frame);
        reader.expectVersion("broadcast message", FORMAT_VERSION);
        int type = reader.readByte();
        return switch (type) {
            case HEARTBEAT -> readHeartbeat(reader);
            case SUBMISSION -> new Submission(EntryCodec.readPayload(reader));
            case ORDER -> readOrder(reader);
            case LANE_UPDATE -> readLaneUpdate(reader);
            case ACK -> new Ack(readPosition(reader));
            case PAYLOAD_REQUEST ->
                new PayloadRequest(
                        reader.readSiteId(),
                        reader.readList(input ->
                                new MissingPayload(input.readVarLong(), readPayloadId(input.readSiteId(), input))));
            case LOG_REQUEST ->
                new LogRequest(
                        reader.readVarLong(),
                        reader.readVarLong(),
                        reader.hasRemaining() ? reader.readVarLong() : Long.MAX_VALUE);
            case LOG_RESPONSE ->
                new LogResponse(
                        reader.readVarLong(),
                        reader.readVarLong(),
                        reader.readVarLong(),
                        reader.readList(EntryCodec::readEntry));
            case VOTE_REQUEST -> new VoteRequest(reader.readVarLong(), reader.readLong(), readPosition(reader));
            case VOTE_GRANT -> readGrant(reader);
            case VOTE_OFFER -> new VoteOffer(readGrant(reader), reader.readLong(), readPosition(reader));
            case HANDOVER ->
                new Handover(
                        readPosition(reader),
                        reader.readEnum(View.Reason.class),
                        reader.hasRemaining() ? reader.readSiteId() : 0);
            case REJOIN_REQUEST -> new RejoinRequest(reader.readLong(), reader.readLong());
            case CONFIGURATION_REQUEST -> new ConfigurationRequest(EntryCodec.readConfiguration(reader));
            case RELAYED ->
                new Relayed(
                        reader.readSiteId(), reader.readSiteId(), reader.readEnum(Channel.class), reader.readBytes());
            default -> throw new WireFormatException("unknown broadcast message: type=" + type);
        };
    }

    /** A stamp's fields are written as differences, which take about 5 bytes together. */
    private static void writeLaneUpdate(WireWriter writer, LaneUpdate update) {
        Phase phase = update.phase();
        writer.writeVarLong(phase.view()).writeVarLong(phase.number());
        writer.writeVarLong(phase.startSeqno()).writeVarLong(phase.laneSet() >>> 1);
        writer.writeList(
                phase.stampers(),
                (output, stamper) -> output.writeVarLong(stamper.siteId()).writeVarLong(stamper.offsetMicros()));
        writer.writeVarLong(update.boundMicros());
        writer.writeList(update.lanes(), (output, lane) -> writeLaneStamps(output, lane, update.boundMicros()));
    }

    private static void writeLaneStamps(WireWriter writer, LaneStamps lane, long boundMicros) {
        long stableSeqno = lane.stamps().isEmpty() ? 0 : lane.stamps().getLast().stableSeqno();
        writer.writeVarLong(lane.originSiteId()).writeLong(lane.incarnation());
        writer.writeVarLong(lane.previousCounter()).writeVarLong(stableSeqno);
        writer.writeList(
                lane.stamps(),
                (output, stamp) -> output.writeVarLong(stamp.counter() - lane.previousCounter())
                        .writeVarLong(boundMicros - stamp.timestampMicros())
                        .writeVarLong(stableSeqno - stamp.stableSeqno()));
    }

    private static LaneUpdate readLaneUpdate(WireReader reader) {
        Phase phase = new Phase(
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readVarLong() << 1,
                reader.readList(input -> new Stamper(input.readSiteId(), input.readVarLong())));
        long boundMicros = reader.readVarLong();
        return new LaneUpdate(phase, boundMicros, reader.readList(input -> readLaneStamps(input, boundMicros)));
    }

    private static LaneStamps readLaneStamps(WireReader reader, long boundMicros) {
        int originSiteId = reader.readSiteId();
        long incarnation = reader.readLong();
        long previousCounter = reader.readVarLong();
        long stableSeqno = reader.readVarLong();
        return new LaneStamps(
                originSiteId,
                incarnation,
                previousCounter,
                reader.readList(input -> new Stamp(
                        previousCounter + input.readVarLong(),
                        boundMicros - input.readVarLong(),
                        stableSeqno - input.readVarLong())));
    }

    private static Order readOrder(WireReader reader) {
        long view = reader.readVarLong();
        long firstSeqno = reader.readVarLong();
        return new Order(
                view, firstSeqno, firstSeqno - reader.readVarLong(), reader.readList(MessageCodec::readOrderItem));
    }

    /** An item starts with its origin's id, or with 0 if the body is inline. */
    private static void writeOrderItem(WireWriter writer, OrderItem item) {
        switch (item) {
            case PayloadId id -> writePayloadId(writer, id);
            case InlineBody inline -> EntryCodec.writeBody(writer.writeVarLong(0), inline.body());
        }
    }

    private static OrderItem readOrderItem(WireReader reader) {
        int originSiteId = reader.readSiteId();
        return originSiteId == 0 ? new InlineBody(EntryCodec.readBody(reader)) : readPayloadId(originSiteId, reader);
    }

    private static void writePayloadId(WireWriter writer, PayloadId id) {
        writer.writeVarLong(id.originSiteId()).writeLong(id.incarnation()).writeVarLong(id.counter());
    }

    private static PayloadId readPayloadId(int originSiteId, WireReader reader) {
        return new PayloadId(originSiteId, reader.readLong(), reader.readVarLong());
    }

    private static void writeGrant(WireWriter writer, VoteGrant grant) {
        writer.writeVarLong(grant.view()).writeLong(grant.candidateIncarnation());
    }

    private static VoteGrant readGrant(WireReader reader) {
        return new VoteGrant(reader.readVarLong(), reader.readLong());
    }

    private static void writePosition(WireWriter writer, LogPosition position) {
        writer.writeVarLong(position.view()).writeVarLong(position.seqno());
    }

    private static LogPosition readPosition(WireReader reader) {
        return new LogPosition(reader.readVarLong(), reader.readVarLong());
    }

    private static void writeHeartbeat(WireWriter writer, Heartbeat heartbeat) {
        writer.writeLong(heartbeat.incarnation()).writeVarLong(heartbeat.sentNanos());
        writeReport(writer, heartbeat.report());
        Echo echo = heartbeat.echo();
        writer.writeLong(echo.incarnation()).writeVarLong(echo.sentNanos()).writeVarLong(echo.heldNanos());
        writePosition(writer, heartbeat.seenAck());
        writer.writeVarLong(heartbeat.seenVoteView()).writeLong(heartbeat.seenIncarnation());
        writer.writeBoolean(heartbeat.ordering() == Ordering.TIMESTAMP);
        Message.Extension extension = heartbeat.extension();
        if (extension != null) {
            writer.writeVarLong(extension.configurationVersion()).writeVarLong(extension.stableConfigurationVersion());
            writer.writeBoolean(extension.isSoleVoter()).writeBoolean(extension.isSuspect());
            writer.writeVarLong(extension.forkedIncarnation()).writeVarLong(extension.failureTimeoutNanos());
            Message.Availability availability = heartbeat.availability();
            if (availability != null) {
                writer.writeBoolean(availability.hasDiskFailed())
                        .writeBoolean(availability.isCpuStarved())
                        .writeVarLong(availability.successorSiteId());
                writer.writeList(
                        availability.distantLinks(),
                        (output, links) -> output.writeVarLong(links.siteId())
                                .writeVarLong(links.heardSites())
                                .writeVarLong(links.ageNanos()));
            }
        }
    }

    private static Message.Extension readExtension(WireReader reader) {
        return new Message.Extension(
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readBoolean(),
                reader.readBoolean(),
                reader.readVarLong(),
                reader.readVarLong());
    }

    private static Message.Availability readAvailability(WireReader reader) {
        return new Message.Availability(
                reader.readBoolean(),
                reader.readBoolean(),
                reader.readSiteId(),
                reader.readList(
                        input -> new Message.LinkReport(input.readSiteId(), input.readVarLong(), input.readVarLong())));
    }

    private static Heartbeat readHeartbeat(WireReader reader) {
        long incarnation = reader.readLong();
        long sentNanos = reader.readVarLong();
        SiteReport report = readReport(reader);
        Echo echo = new Echo(reader.readLong(), reader.readVarLong(), reader.readVarLong());
        LogPosition seenAck = readPosition(reader);
        long seenVoteView = reader.readVarLong();
        // A site of cluster version 2 ends its heartbeats here.
        boolean isExtended = reader.hasRemaining();
        return new Heartbeat(
                incarnation,
                sentNanos,
                report,
                echo,
                seenAck,
                seenVoteView,
                isExtended ? reader.readLong() : 0,
                isExtended && reader.readBoolean() ? Ordering.TIMESTAMP : Ordering.SEQUENCER,
                reader.hasRemaining() ? readExtension(reader) : null,
                reader.hasRemaining() ? readAvailability(reader) : null);
    }

    private static void writeReport(WireWriter writer, SiteReport report) {
        SiteReport.Standing standing = report.standing();
        writer.writeVarLong(standing.view())
                .writeEnum(standing.role())
                .writeEnum(standing.participation())
                .writeBoolean(standing.isVoting())
                .writeBoolean(standing.isDiskStalled())
                .writeBoolean(standing.isEligible())
                .writeBoolean(standing.seeksSequencer())
                .writeBoolean(standing.seesProgress());
        writer.writeVarLong(report.heardSites())
                .writeVarLong(report.servedSites())
                .writeVarLong(report.firstSeqno());
        writePosition(writer, report.lastPosition());
        writePosition(writer, report.stablePosition());
        writePosition(writer, report.ack());
        writer.writeVarLong(report.appliedSeqno()).writeVarLong(report.placementCostMillis());
        writer.writeVarLong(report.roundTripMicros().length);
        for (long roundTripMicros : report.roundTripMicros()) {
            writer.writeVarLong(roundTripMicros);
        }
    }

    private static SiteReport readReport(WireReader reader) {
        return new SiteReport(
                new SiteReport.Standing(
                        reader.readVarLong(),
                        reader.readEnum(Role.class),
                        reader.readEnum(Participation.class),
                        reader.readBoolean(),
                        reader.readBoolean(),
                        reader.readBoolean(),
                        reader.readBoolean(),
                        reader.readBoolean()),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readVarLong(),
                readPosition(reader),
                readPosition(reader),
                readPosition(reader),
                reader.readVarLong(),
                reader.readVarLong(),
                readRoundTrips(reader));
    }

    private static long[] readRoundTrips(WireReader reader) {
        long[] roundTripMicros = new long[reader.readBoundedInt("roundTripCount", Configuration.MAX_SITE_ID + 1)];
        for (int siteId = 0; siteId < roundTripMicros.length; siteId++) {
            roundTripMicros[siteId] = reader.readVarLong();
        }
        return roundTripMicros;
    }
}
