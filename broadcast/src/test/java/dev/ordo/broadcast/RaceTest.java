package dev.ordo.broadcast;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ordo.broadcast.entry.Configuration;
import dev.ordo.broadcast.entry.Entry;
import dev.ordo.broadcast.entry.LogPosition;
import dev.ordo.broadcast.entry.OrderState;
import dev.ordo.broadcast.entry.Payload;
import dev.ordo.broadcast.entry.Rejoin;
import dev.ordo.broadcast.entry.View;
import dev.ordo.broadcast.link.Network;
import dev.ordo.broadcast.log.DeliveryListener;
import dev.ordo.broadcast.log.LogStore;
import dev.ordo.broadcast.log.RecoveredLog;
import dev.ordo.broadcast.log.Vote;
import dev.ordo.broadcast.message.Channel;
import dev.ordo.broadcast.message.Message;
import dev.ordo.broadcast.message.Message.Ack;
import dev.ordo.broadcast.message.Message.InlineBody;
import dev.ordo.broadcast.message.Message.LogRequest;
import dev.ordo.broadcast.message.Message.LogResponse;
import dev.ordo.broadcast.message.Message.Order;
import dev.ordo.broadcast.message.Message.VoteGrant;
import dev.ordo.broadcast.message.Message.VoteRequest;
import dev.ordo.broadcast.message.MessageCodec;
import dev.ordo.broadcast.message.Role;
import dev.ordo.broadcast.message.SiteReport;
import dev.ordo.broadcast.rejoin.RollbackException;
import dev.ordo.broadcast.site.BroadcastSettings;
import dev.ordo.broadcast.site.BroadcastStatus.Participation;
import dev.ordo.broadcast.site.Ordering;
import dev.ordo.broadcast.wire.WireWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Interleavings at site 1 of five that random simulation reaches rarely or never. The test plays the other sites. */
class RaceTest implements Network, LogStore, DeliveryListener {
    private static final long MILLISECOND = 1_000_000;
    private static final Configuration CONFIGURATION = new Configuration(
            1,
            IntStream.rangeClosed(1, 5)
                    .mapToObj(id -> new Configuration.Site(id, true, ""))
                    .toList());

    private final List<Message> messagesToSite2 = new ArrayList<>();
    private final List<Entry> log = new ArrayList<>();
    private final LogPosition[] peerPositions = new LogPosition[6];
    private SiteReport.Standing peerStanding = SiteReport.UNKNOWN.standing();
    private Broadcast broadcast;
    private long nowNanos;
    private long lastWriteId;
    private long uniformSeqno;

    /** Leaves the site voting, with the entry that starts view 1 durable at seqno 1. */
    @BeforeEach
    void startSite() {
        broadcast = new Broadcast(
                1,
                BroadcastSettings.DEFAULT,
                Vote.FOUNDING,
                RecoveredLog.create(OrderState.createFounding(CONFIGURATION, 0)),
                this,
                this,
                this,
                () -> nowNanos,
                new SplittableRandom(1));
        exchangeHeartbeats(500);
        receive(2, createOrder(1, 1, createView(0, 2)));
        sync(lastWriteId);
        assertThat(takeMessages(Ack.class)).containsExactly(new Ack(new LogPosition(1, 1)));
    }

    @Test
    void acksNoOlderViewWhenEarlierSyncCompletesAfterVote() {
        receive(2, createOrder(1, 2, new Rejoin(4, 1)));
        long appendWriteId = lastWriteId;
        receive(3, new VoteRequest(2, 7, new LogPosition(1, 2)));
        sync(appendWriteId);
        sync(lastWriteId);
        assertThat(takeMessages(Ack.class)).isEmpty();
    }

    @Test
    void stopsWhenPeerHasAckThatVotingSiteLacks() {
        receive(2, createHeartbeat(new Message.Echo(0, 0, 0), new LogPosition(1, 1)));

        assertThatThrownBy(() -> receive(2, createHeartbeat(new Message.Echo(0, 0, 0), new LogPosition(1, 2))))
                .isInstanceOf(RollbackException.class);
    }

    @Test
    void stopsWhenPeerEchoesHeartbeatThatWasNotSentYet() {
        var echo = new Message.Echo(broadcast.getIncarnation(), nowNanos + MILLISECOND, 0);

        assertThatThrownBy(() -> receive(2, createHeartbeat(echo, LogPosition.NONE)))
                .isInstanceOf(RollbackException.class);
    }

    @Test
    void stopsWhenPeerHasUnknownAckOfEarlierView() {
        receive(3, new Ack(new LogPosition(2, 9)));

        assertThatThrownBy(() -> receive(2, createHeartbeat(new Message.Echo(0, 0, 0), new LogPosition(1, 2))))
                .isInstanceOf(RollbackException.class);
    }

    @Test
    void stopsWhenLogHasOwnPayloadThatItDidNotSubmit() {
        long counter = broadcast.submit(new byte[] {1});
        receive(2, createResponseWithOwnPayload(counter, 1));

        assertThatThrownBy(() -> receive(2, createResponseWithOwnPayload(counter, 2)))
                .isInstanceOf(RollbackException.class);
        assertThatThrownBy(() -> receive(2, createResponseWithOwnPayload(counter + 1, 1)))
                .isInstanceOf(RollbackException.class);
    }

    @Test
    void haltsWhenAnotherProcessIsAdmittedWithItsSiteId() {
        receive(2, createOrder(1, 2, new Rejoin(1, broadcast.getIncarnation())));
        receive(2, new Order(1, 3, 2, List.of(new InlineBody(new Rejoin(1, 7)))));
        exchangeHeartbeats(50);

        assertThatThrownBy(() -> {
                    receive(2, new Order(1, 4, 3, List.of(new InlineBody(new Rejoin(4, 1)))));
                    exchangeHeartbeats(50);
                })
                .hasMessageContaining("duplicate site id");
    }

    @Test
    void sendsVoteOnlyAfterSync() {
        receive(2, new VoteRequest(2, 7, new LogPosition(1, 1)));
        assertThat(takeMessages(VoteGrant.class)).isEmpty();
        sync(lastWriteId);
        assertThat(takeMessages(VoteGrant.class)).containsExactly(new VoteGrant(2, 7));
    }

    @Test
    void offersVoteOnlyAfterSyncAndGrantsItToNoOther() {
        receive(3, new Message.Handover(new LogPosition(1, 1), View.Reason.SHUTDOWN, 2));
        assertThat(takeMessages(Message.VoteOffer.class)).isEmpty();
        receive(4, new VoteRequest(2, 7, new LogPosition(1, 1)));
        sync(lastWriteId);

        assertThat(takeMessages(Message.VoteOffer.class))
                .containsExactly(
                        new Message.VoteOffer(new VoteGrant(2, 1), broadcast.getIncarnation(), new LogPosition(1, 1)));
    }

    @Test
    void countsNoOfferOfALaterLogOrOfAnEarlierIncarnation() {
        LogPosition lastPosition = new LogPosition(1, 2);
        VoteGrant grant = new VoteGrant(2, broadcast.getIncarnation());
        receive(2, createOrder(1, 2, new Rejoin(4, 7)));
        receive(3, new Message.VoteOffer(grant, 0, lastPosition));
        peerStanding =
                new SiteReport.Standing(0, Role.FOLLOWER, Participation.ACTIVE, true, false, false, false, false);
        exchangeHeartbeats(30);
        receive(2, new Message.Handover(lastPosition, View.Reason.SHUTDOWN, 0));
        sync(lastWriteId);

        receive(4, new Message.VoteOffer(grant, 0, lastPosition));
        receive(5, new Message.VoteOffer(grant, 0, new LogPosition(1, 3)));
        assertThat(broadcast.getStatus().isSequencer()).isFalse();
        receive(4, new Message.VoteOffer(grant, 7, lastPosition));
        assertThat(broadcast.getStatus().isSequencer()).isTrue();
    }

    @Test
    void doesNotMistakeSyncOfReplacedEntryForSyncOfItsReplacement() {
        receive(2, createOrder(1, 2, new Rejoin(4, 1)));
        long replacedWriteId = lastWriteId;
        receive(3, createOrder(2, 2, createView(1, 3)));
        sync(replacedWriteId);
        assertThat(takeMessages(Ack.class)).isEmpty();
        sync(lastWriteId);
        assertThat(takeMessages(Ack.class)).containsExactly(new Ack(new LogPosition(2, 2)));
    }

    @Test
    void keepsAckedEntriesWhenResponseFromOlderLogArrivesLate() {
        peerPositions[2] = new LogPosition(1, 3);
        exchangeHeartbeats(200);
        assertThat(takeMessages(LogRequest.class)).containsExactly(new LogRequest(2, 3, Long.MAX_VALUE));

        receive(3, createOrder(2, 2, createView(1, 3)));
        sync(lastWriteId);
        List<Entry> oldEntries = List.of(new Entry(2, 1, 0, new Rejoin(4, 1)), new Entry(3, 1, 0, new Rejoin(5, 1)));
        receive(2, new LogResponse(1, 1, 2, oldEntries));
        assertThat(log).extracting(Entry::view).containsExactly(1L, 2L);
    }

    @Test
    void boundsLargeEntriesThatWaitForAnEarlierResponse() {
        peerPositions[2] = new LogPosition(1, 1000);
        exchangeHeartbeats(150);
        Queue<LogRequest> requests = new PriorityQueue<>(Comparator.comparingLong(LogRequest::firstSeqno));
        requests.addAll(takeMessages(LogRequest.class));
        LogRequest firstRequest = requests.remove();

        byte[] data = new byte[4 << 20];
        for (int responseCount = 0; !requests.isEmpty() && responseCount < 40; responseCount++) {
            long seqno = requests.remove().firstSeqno();
            receive(
                    2,
                    new LogResponse(
                            1, 1, seqno, List.of(new Entry(seqno, 1, 0, new Payload(2, 7, seqno, true, data)))));
            requests.addAll(takeMessages(LogRequest.class));
        }

        List<Entry> firstEntries = LongStream.rangeClosed(2, firstRequest.lastSeqno())
                .mapToObj(seqno -> new Entry(seqno, 1, 0, new Rejoin(2, 7)))
                .toList();
        receive(2, new LogResponse(1, 1, 2, firstEntries));

        assertThat(log.getLast().seqno() - firstRequest.lastSeqno())
                .as("bufferedEntryCount")
                .isBetween(1L, 8L);
    }

    @Test
    void repeatsLostLogRequestWhileLaterOnesAreAnswered() {
        receive(2, createOrder(1, 9, new Rejoin(4, 1)));
        peerPositions[2] = new LogPosition(1, 9);
        exchangeHeartbeats(150);
        peerPositions[2] = new LogPosition(1, 10);
        exchangeHeartbeats(10);
        assertThat(takeMessages(LogRequest.class))
                .containsExactly(new LogRequest(2, 9, Long.MAX_VALUE), new LogRequest(10, 10, Long.MAX_VALUE));

        receive(2, new LogResponse(1, 1, 10, List.of(new Entry(10, 1, 0, new Rejoin(5, 1)))));
        exchangeHeartbeats(250);
        assertThat(takeMessages(LogRequest.class)).containsExactly(new LogRequest(2, 9, Long.MAX_VALUE));
    }

    @Test
    void keepsRepairingWhileResponsesOvertakeTheFirst() {
        peerPositions[2] = new LogPosition(1, 100_000);
        exchangeHeartbeats(150);
        List<LogRequest> requests = takeMessages(LogRequest.class);
        for (LogRequest request : requests.subList(1, 5)) {
            exchangeHeartbeats(300);
            List<Entry> entries = LongStream.rangeClosed(request.firstSeqno(), request.lastSeqno())
                    .mapToObj(seqno -> new Entry(seqno, 1, 0, new Rejoin(4, seqno)))
                    .toList();
            receive(2, new LogResponse(1, 1, request.firstSeqno(), entries));
        }
        assertThat(takeMessages(LogRequest.class)).containsOnly(requests.getFirst());
    }

    @Test
    void countsOnlyAcksOfOneView() {
        receive(3, createOrder(2, 2, createView(1, 3)));
        sync(lastWriteId);
        receive(3, new Ack(new LogPosition(2, 2)));
        receive(2, new Ack(new LogPosition(1, 9)));
        assertThat(uniformSeqno).isZero();
        receive(4, new Ack(new LogPosition(2, 2)));
        assertThat(uniformSeqno).isEqualTo(2);
    }

    @Test
    void sendsPayloadsOnlyOnBehalfOfMembers() {
        Payload payload = new Payload(3, 1, 1, true, new byte[1]);
        List<Message.MissingPayload> missing = List.of(new Message.MissingPayload(2, Message.PayloadId.of(payload)));
        receive(3, new Message.Submission(payload));
        receive(6, new Message.PayloadRequest(2, missing));
        assertThat(takeMessages(Message.Submission.class)).isEmpty();
        receive(2, new Message.PayloadRequest(2, missing));
        assertThat(takeMessages(Message.Submission.class)).hasSize(1);
    }

    @Test
    void ignoresRequestThatNonMemberRelays() {
        Payload payload = new Payload(3, 1, 1, true, new byte[1]);
        receive(3, new Message.Submission(payload));
        var request =
                new Message.PayloadRequest(2, List.of(new Message.MissingPayload(2, Message.PayloadId.of(payload))));
        var relayed = new Message.Relayed(2, 1, Channel.CONTROL, MessageCodec.encode(request, new WireWriter(64)));
        receive(6, relayed);
        assertThat(takeMessages(Message.Submission.class)).isEmpty();
        receive(4, relayed);
        assertThat(takeMessages(Message.Submission.class)).hasSize(1);
    }

    @Test
    void sendsNoPayloadToRemovedRequester() {
        Payload payload = new Payload(3, 1, 1, true, new byte[1]);
        receive(3, createOrder(2, 2, createView(1, 3)));
        receive(3, createOrder(2, 3, CONFIGURATION.removeSite(2)));
        receive(3, new Order(2, 4, 3, List.of(new InlineBody(new Rejoin(4, 1)))));
        receive(3, new Message.Submission(payload));
        receive(
                4,
                new Message.PayloadRequest(2, List.of(new Message.MissingPayload(0, Message.PayloadId.of(payload)))));
        assertThat(takeMessages(Message.Submission.class)).isEmpty();
    }

    @Test
    void passesRequestOfSequencerToOrigin() {
        receive(3, createOrder(2, 2, createView(1, 3)));
        var request =
                new Message.PayloadRequest(3, List.of(new Message.MissingPayload(0, new Message.PayloadId(2, 1, 1))));
        receive(3, request);
        assertThat(takeMessages(Message.PayloadRequest.class)).containsExactly(request);
    }

    private Message.Heartbeat createHeartbeat(Message.Echo echo, LogPosition seenAck) {
        return new Message.Heartbeat(1, nowNanos, SiteReport.UNKNOWN, echo, seenAck, 0, 0, Ordering.SEQUENCER);
    }

    private LogResponse createResponseWithOwnPayload(long counter, int content) {
        Payload payload = new Payload(1, broadcast.getIncarnation(), counter, true, new byte[] {(byte) content});
        return new LogResponse(1, 1, 2, List.of(new Entry(2, 1, 0, payload)));
    }

    private static View createView(long previousView, int sequencerId) {
        return new View(previousView, sequencerId, List.of(), View.Reason.STARTUP);
    }

    private static Order createOrder(long view, long seqno, Entry.Body body) {
        return new Order(view, seqno, 0, List.of(new InlineBody(body)));
    }

    /** Sends the heartbeats of sites that are connected, and by default do not vote yet. */
    private void exchangeHeartbeats(int durationMillis) {

        long sites = CONFIGURATION.getSiteSet();
        for (long endNanos = nowNanos + durationMillis * MILLISECOND; nowNanos < endNanos; ) {
            for (int siteId = 2; siteId <= 5; siteId++) {
                LogPosition none = LogPosition.NONE;
                LogPosition position = peerPositions[siteId] == null ? none : peerPositions[siteId];
                var report = new SiteReport(peerStanding, sites, sites, 1, position, none, none, 0, 0, new long[0]);
                receive(
                        siteId,
                        new Message.Heartbeat(
                                1, nowNanos, report, new Message.Echo(0, 0, 0), none, 0, 0, Ordering.SEQUENCER));
            }
        }
    }

    private void receive(int sourceSiteId, Message message) {
        broadcast.handleFrame(sourceSiteId, MessageCodec.encode(message, new WireWriter(64)));
        flush();
    }

    private void sync(long writeId) {
        broadcast.handleWritesSynced(writeId);
        flush();
    }

    private void flush() {
        nowNanos += 2 * MILLISECOND;
        broadcast.flush();
    }

    private <T extends Message> List<T> takeMessages(Class<T> type) {
        List<T> messages = messagesToSite2.stream()
                .filter(type::isInstance)
                .map(type::cast)
                .toList();
        messagesToSite2.clear();
        return messages;
    }

    @Override
    public void send(int destinationSiteId, Channel channel, byte[] frame) {
        if (destinationSiteId == 2) {
            messagesToSite2.add(MessageCodec.decode(frame));
        }
    }

    @Override
    public void updateConfiguration(Configuration configuration) {}

    @Override
    public void writeVote(long writeId, Vote vote) {
        lastWriteId = writeId;
    }

    @Override
    public void appendEntries(long writeId, List<Entry> entries) {
        lastWriteId = writeId;
        log.removeIf(entry -> entry.seqno() >= entries.getFirst().seqno());
        log.addAll(entries);
    }

    @Override
    public void resetLog(long writeId, OrderState base) {
        lastWriteId = writeId;
    }

    @Override
    public void readEntries(long readId, long firstSeqno, long lastSeqno, int maxBytes) {
        throw new AssertionError("the log fits in memory: firstSeqno=" + firstSeqno);
    }

    @Override
    public void deliverOptimistic(Entry entry) {}

    @Override
    public void discardOptimistic(long firstSeqno) {}

    @Override
    public void deliverUniform(long lastSeqno) {
        uniformSeqno = lastSeqno;
    }

    @Override
    public void reportDurable(long lastSeqno) {}

    @Override
    public void requireStateTransfer(String reason, boolean hasLostEntries) {
        throw new AssertionError("unexpected state transfer: " + reason);
    }
}
