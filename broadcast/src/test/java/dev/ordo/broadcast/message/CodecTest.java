package dev.ordo.broadcast.message;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.ordo.broadcast.entry.Configuration;
import dev.ordo.broadcast.entry.Entry;
import dev.ordo.broadcast.entry.LogPosition;
import dev.ordo.broadcast.entry.OrderState;
import dev.ordo.broadcast.entry.Payload;
import dev.ordo.broadcast.entry.Rejoin;
import dev.ordo.broadcast.entry.SiteSet;
import dev.ordo.broadcast.entry.View;
import dev.ordo.broadcast.log.Vote;
import dev.ordo.broadcast.site.BroadcastStatus.Participation;
import dev.ordo.broadcast.site.Ordering;
import dev.ordo.broadcast.wire.WireFormatException;
import dev.ordo.broadcast.wire.WireWriter;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class CodecTest {
    private static final Payload PAYLOAD = new Payload(63, -7, 300, true, new byte[] {1, 2, 3});
    private static final Configuration CONFIGURATION =
            new Configuration(4, List.of(new Configuration.Site(9, false, "süd"), new Configuration.Site(1, true, "")));
    private static final List<Entry> ENTRIES = List.of(
            new Entry(10, 3, 0, new View(0, 2, List.of(1, 2), View.Reason.PLACEMENT)),
            new Entry(11, 3, 8, new Rejoin(63, -7)),
            new Entry(12, 3, 8, PAYLOAD),
            new Entry(13, 3, 12, CONFIGURATION));

    static List<Message> createMessages() {
        LogPosition position = new LogPosition(3, 1L << 40);
        Message.PayloadId payloadId = Message.PayloadId.of(PAYLOAD);
        SiteReport report = new SiteReport(
                new SiteReport.Standing(5, Role.CANDIDATE, Participation.ACTIVE, true, false, true, false, true),
                SiteSet.of(63) | SiteSet.of(1),
                SiteSet.of(2),
                7,
                position,
                new LogPosition(2, 9),
                new LogPosition(3, 10),
                11,
                124,
                new long[] {0, 62_000});
        return List.of(
                new Message.Heartbeat(-1, 2, report, new Message.Echo(3, 4, 5), position, 6, 9, Ordering.TIMESTAMP),
                new Message.LaneUpdate(
                        new Message.Phase(
                                3,
                                2,
                                900,
                                SiteSet.of(1) | SiteSet.of(2) | SiteSet.of(63),
                                List.of(new Message.Stamper(2, 0), new Message.Stamper(63, 33_000))),
                        70_000,
                        List.of(
                                new Message.LaneStamps(1, 7, 3, List.of()),
                                new Message.LaneStamps(
                                        2,
                                        -5,
                                        11,
                                        List.of(
                                                new Message.Stamp(12, 69_000, 880),
                                                new Message.Stamp(15, 70_000, 890))))),
                new Message.Submission(PAYLOAD),
                new Message.Order(3, 10, 4, List.of(payloadId, new Message.InlineBody(CONFIGURATION))),
                new Message.Ack(position),
                new Message.PayloadRequest(2, List.of(new Message.MissingPayload(12, payloadId))),
                new Message.LogRequest(10, 13, 16_384),
                new Message.LogResponse(4, 3, 10, ENTRIES),
                new Message.VoteRequest(4, -7, position),
                new Message.VoteGrant(4, -7),
                new Message.VoteOffer(new Message.VoteGrant(4, -7), -9, position),
                new Message.Handover(position, View.Reason.SHUTDOWN, 0),
                new Message.RejoinRequest(-7, 0),
                new Message.ConfigurationRequest(CONFIGURATION),
                new Message.Relayed(1, 2, Channel.CATCH_UP, new byte[] {9}));
    }

    @ParameterizedTest
    @MethodSource("createMessages")
    void decodesWhatItEncodes(Message message) {
        assertThat(MessageCodec.decode(encode(message)))
                .usingRecursiveComparison()
                .isEqualTo(message);
    }

    @ParameterizedTest
    @MethodSource("createMessages")
    void rejectsTruncatedFrames(Message message) {
        byte[] frame = encode(message);
        for (int length = 0; length < frame.length; length++) {
            byte[] prefix = Arrays.copyOf(frame, length);
            if (message instanceof Message.Heartbeat && length == frame.length - Long.BYTES - 1) {
                // Release 0.1.0 ends its heartbeats here.
                assertThat(((Message.Heartbeat) MessageCodec.decode(prefix)).seenIncarnation())
                        .isZero();
            } else if (message instanceof Message.LogRequest && length == 4) {
                // It knows no maxBytes either.
                assertThat(MessageCodec.decode(prefix)).isEqualTo(new Message.LogRequest(10, 13, Long.MAX_VALUE));
            } else {
                assertThatThrownBy(() -> MessageCodec.decode(prefix)).isInstanceOf(WireFormatException.class);
            }
        }
    }

    @ParameterizedTest
    @MethodSource("createMessages")
    void reportsCorruptFramesOnlyAsFormatErrors(Message message) {
        SplittableRandom random = new SplittableRandom(1);
        for (int round = 0; round < 2000; round++) {
            byte[] frame = encode(message);
            frame[random.nextInt(frame.length)] = (byte) random.nextInt();
            Throwable failure = catchThrowable(() -> MessageCodec.decode(frame));
            assertThat(failure == null || failure instanceof WireFormatException)
                    .as("failure=%s", failure)
                    .isTrue();
        }
    }

    @Test
    void keepsDiskFormats() {
        assertThat(HexFormat.of().formatHex(ENTRIES.get(2).encode()))
                .isEqualTo("010c0304013ffffffffffffffff9ac020103010203");
        assertThat(HexFormat.of().formatHex(new Vote(300, 2, true).encode())).isEqualTo("01ac020201");
        assertThat(Vote.decode(new Vote(300, 2, true).encode())).isEqualTo(new Vote(300, 2, true));
        for (Entry entry : ENTRIES) {
            assertThat(Entry.decode(entry.encode())).usingRecursiveComparison().isEqualTo(entry);
        }
    }

    @Test
    void restoresOrderState() {
        OrderState state = OrderState.createFounding(CONFIGURATION.removeSite(9), 9);
        ENTRIES.forEach(state::apply);
        OrderState decoded = OrderState.decode(state.encode());
        assertThat(decoded).usingRecursiveComparison().isEqualTo(state);
        assertThat(decoded.accepts(PAYLOAD)).as("a duplicate").isFalse();
        assertThat(decoded.accepts(new Payload(63, -7, 301, false, new byte[0])))
                .isTrue();
        assertThat(decoded.accepts(new Payload(63, -7, 302, false, new byte[0])))
                .isFalse();
        assertThat(decoded.accepts(new Payload(63, -7, 302, true, new byte[0]))).isTrue();
        assertThat(decoded.accepts(new Payload(63, -9, 301, true, new byte[0]))).isFalse();
    }

    @Test
    void namesUnknownVersion() {
        assertThatThrownBy(() -> Entry.decode(new byte[] {2}))
                .hasMessage("unknown log entry format: version=2, supportedVersion=1");
    }

    private static byte[] encode(Message message) {
        return MessageCodec.encode(message, new WireWriter(1));
    }
}
