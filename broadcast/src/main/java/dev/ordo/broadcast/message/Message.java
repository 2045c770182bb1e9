package dev.ordo.broadcast.message;

import dev.ordo.broadcast.entry.Configuration;
import dev.ordo.broadcast.entry.Entry;
import dev.ordo.broadcast.entry.LogPosition;
import dev.ordo.broadcast.entry.Payload;
import dev.ordo.broadcast.entry.View;
import dev.ordo.broadcast.site.Ordering;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What sites send to each other. Any message may be lost, duplicated or reordered. */
public sealed interface Message {
    /**
     * The failure detector's message, which also repeats the state that other messages may have failed to convey.
     *
     * @param sentNanos the sender's elapsed time, which orders the heartbeats of one incarnation
     * @param echo of the latest heartbeat that came from the destination, by any route
     * @param seenAck the highest ack that the sender has had from any incarnation of the destination
     * @param seenVoteView the highest view in which the sender knows it to have voted
     * @param seenIncarnation its last incarnation in the sender's log, or 0
     */
    record Heartbeat(
            long incarnation,
            long sentNanos,
            SiteReport report,
            Echo echo,
            LogPosition seenAck,
            long seenVoteView,
            long seenIncarnation,
            Ordering ordering,
            @Nullable Extension extension,
            @Nullable Availability availability)
            implements Message {
        public Heartbeat(
                long incarnation,
                long sentNanos,
                SiteReport report,
                Echo echo,
                LogPosition seenAck,
                long seenVoteView,
                long seenIncarnation,
                Ordering ordering) {
            this(incarnation, sentNanos, report, echo, seenAck, seenVoteView, seenIncarnation, ordering, null, null);
        }
    }

    /**
     * The trailing fields of a heartbeat, which releases up to 0.2.0 neither send nor read.
     *
     * @param isSoleVoter whether the sender has a state, and is the only voter of its latest configuration
     * @param forkedIncarnation the destination's incarnation if the sender has proven its history to be a fork, or 0
     */
    record Extension(
            long configurationVersion,
            long stableConfigurationVersion,
            boolean isSoleVoter,
            boolean isSuspect,
            long forkedIncarnation,
            long failureTimeoutNanos) {}

    /**
     * The fields after the {@link Extension}, which releases up to 0.3.0 neither send nor read.
     *
     * @param hasDiskFailed whether a stalled disk stops the sender's deliveries. In those releases, every stall does
     * @param successorSiteId the site that is to replace the sender as the sequencer if it fails, or 0
     * @param distantLinks those of the sites that the destination does not hear
     */
    record Availability(
            boolean hasDiskFailed, boolean isCpuStarved, int successorSiteId, List<LinkReport> distantLinks) {}

    /** The {@link SiteReport#heardSites} of another site than the sender. */
    record LinkReport(int siteId, long heardSites, long ageNanos) {}

    /** A heartbeat's identity, and how long its receiver held it before this reply. */
    record Echo(long incarnation, long sentNanos, long heldNanos) {}

    /** A payload, from its origin or in answer to a {@link PayloadRequest}. */
    record Submission(Payload payload) implements Message {}

    /** The sequencer's assignment of consecutive seqnos, from {@code firstSeqno} on. */
    record Order(long view, long firstSeqno, long stableSeqno, List<OrderItem> items) implements Message {
        public long getLastSeqno() {
            return firstSeqno + items.size() - 1;
        }
    }

    /** The body of an ordered entry, or a reference to it. */
    sealed interface OrderItem {}

    record InlineBody(Entry.Body body) implements OrderItem {}

    record PayloadId(int originSiteId, long incarnation, long counter) implements OrderItem {
        public static PayloadId of(Payload payload) {
            return new PayloadId(payload.originSiteId(), payload.incarnation(), payload.counter());
        }
    }

    /**
     * A part of a view's log that is the merge of the lanes in {@code laneSet}. It follows {@code startSeqno}.
     *
     * @param number increases with each phase of the view
     * @param stampers the sequencer, and then the other sites that write their own lanes. The sequencer writes the rest
     */
    record Phase(long view, long number, long startSeqno, long laneSet, List<Stamper> stampers) {
        /** Returns the one site that writes the lane of originSiteId. */
        public Stamper getStamper(int originSiteId) {
            for (Stamper stamper : stampers) {
                if (stamper.siteId() == originSiteId) {
                    return stamper;
                }
            }
            return stampers.getFirst();
        }

        public boolean isAfter(Phase other) {
            return view != other.view ? view > other.view : number > other.number;
        }
    }

    /** A payload's timestamp, and the {@link Entry#stableSeqno} of its entry. */
    record Stamp(long counter, long timestampMicros, long stableSeqno) {}

    /** A site that gives timestamps: the sequencer's time plus {@code offsetMicros}. */
    record Stamper(int siteId, long offsetMicros) {}

    /** The stamps of one origin's payloads after {@code previousCounter}. */
    record LaneStamps(int originSiteId, long incarnation, long previousCounter, List<Stamp> stamps) {}

    /** The latest stamps of all lanes that the sender writes. Later ones are above {@code boundMicros}. */
    record LaneUpdate(Phase phase, long boundMicros, List<LaneStamps> lanes) implements Message {}

    /** The sender's log is durable up to this entry, and it had seen no higher view when it sent this. */
    record Ack(LogPosition position) implements Message {}

    /** Asks for payloads that have not arrived. A peer that lacks them passes it to the sequencer, or the sequencer's to the origin. */
    record PayloadRequest(int requesterSiteId, List<MissingPayload> payloads) implements Message {}

    /** The seqno is 0 if the payload is not ordered yet. */
    record MissingPayload(long seqno, PayloadId id) {}

    /** Asks for the entries in an inclusive range. The response is closed at {@code maxBytes}, or sooner. */
    record LogRequest(long firstSeqno, long lastSeqno, long maxBytes) implements Message {}

    /**
     * A prefix of the requested range; empty if the sender does not hold {@code firstSeqno}.
     *
     * @param lastView the view number of the last entry in the sender's log
     */
    record LogResponse(long view, long lastView, long firstSeqno, List<Entry> entries) implements Message {}

    record VoteRequest(long view, long incarnation, LogPosition lastPosition) implements Message {}

    /** A vote, which counts only for the incarnation that requested it. */
    record VoteGrant(long view, long candidateIncarnation) implements Message {}

    /**
     * A vote that no request preceded, for the successor that the last sequencer named. It counts only while the candidate's log
     * reaches {@code lastPosition}, and has {@code voterIncarnation} as the sender's last one.
     */
    record VoteOffer(VoteGrant grant, long voterIncarnation, LogPosition lastPosition) implements Message {}

    /** The sequencer has stopped at {@code lastPosition}, and asks for the election of {@code successorSiteId}, or of the destination if that is 0. */
    record Handover(LogPosition lastPosition, View.Reason reason, int successorSiteId) implements Message {}

    /** Asks for a {@link dev.ordo.broadcast.entry.Rejoin} entry, unless {@code previousIncarnation} is already superseded. */
    record RejoinRequest(long incarnation, long previousIncarnation) implements Message {}

    record ConfigurationRequest(Configuration configuration) implements Message {}

    /** A frame that travels through one intermediate site. If it is a {@code Relayed} itself, the destination passes it on. */
    record Relayed(int sourceSiteId, int destinationSiteId, Channel channel, byte[] frame) implements Message {}
}
