package dev.ordo.broadcast;

import dev.ordo.broadcast.Message.Submission;
import java.util.ArrayDeque;

/** The origin's side of ordering: it sends this site's payloads, and resubmits them until they are stable. */
final class Submissions {
    private static final class SentPayload {
        final Payload payload;
        long sentNanos;

        SentPayload(Payload payload, long sentNanos) {
            this.payload = payload;
            this.sentNanos = sentNanos;
        }
    }

    private final LocalSite site;
    private final Peers peers;
    private final ReplicatedLog log;
    private final PayloadPool pool;
    private final Election election;
    private final ArrayDeque<Payload> unsentPayloads = new ArrayDeque<>();
    private final ArrayDeque<SentPayload> sentPayloads = new ArrayDeque<>();
    private long unsentBytes;
    private long sentBytes;
    private long lastCounter;
    private boolean startsEpoch = true;
    /** The last view whose sequencer was sent the unordered payloads. */
    private long resubmittedView;

    Submissions(LocalSite site, Peers peers, ReplicatedLog log, PayloadPool pool, Election election) {
        this.site = site;
        this.peers = peers;
        this.log = log;
        this.pool = pool;
        this.election = election;
    }

    long getPendingBytes() {
        return unsentBytes + sentBytes;
    }

    long submit(byte[] data) {
        if (data.length > Payload.MAX_DATA_BYTES) {
            throw new IllegalArgumentException(
                    "payload is too large: length=%d, maxLength=%d".formatted(data.length, Payload.MAX_DATA_BYTES));
        }
        Payload payload = new Payload(site.id, site.incarnation, ++lastCounter, startsEpoch, data);
        startsEpoch = false;
        unsentPayloads.addLast(payload);
        unsentBytes += Entry.estimateBytes(payload);
        return lastCounter;
    }

    void endEpoch() {
        unsentPayloads.clear();
        sentPayloads.clear();
        unsentBytes = 0;
        sentBytes = 0;
        startsEpoch = true;
        pool.clear(site.id);
    }

    /** Forgets the stable payloads, and sends those that fit the window. */
    void flush() {
        OrderState stableState = log.getStableState();
        if (stableState.getIncarnation(site.id) != site.incarnation) {
            return;
        }
        long stableCounter = stableState.getCounter(site.id);
        while (!sentPayloads.isEmpty() && sentPayloads.getFirst().payload.counter() <= stableCounter) {
            sentBytes -= Entry.estimateBytes(sentPayloads.removeFirst().payload);
        }
        while (!unsentPayloads.isEmpty()) {
            int byteCount = Entry.estimateBytes(unsentPayloads.getFirst());
            if (sentBytes > 0 && sentBytes + byteCount > site.settings.maxInFlightBytes()) {
                return;
            }
            Payload payload = unsentPayloads.removeFirst();
            unsentBytes -= byteCount;
            sentBytes += byteCount;
            sentPayloads.addLast(new SentPayload(payload, site.getNowNanos()));
            send(
                    payload,
                    site.settings.relayPayloads() ? SiteSet.of(election.getSequencerId()) : log.getRecipientSet());
        }
    }

    /** Resubmits the payloads that a new sequencer may lack, or that the sequencer has not ordered in time. */
    void runTimers() {
        if (!election.hasWorkingSequencer() || log.getLastView() != election.getView()) {
            return;
        }
        boolean isNewView = resubmittedView != election.getView();
        resubmittedView = election.getView();
        if (sentPayloads.isEmpty() || (!isNewView && site.isRecent(sentPayloads.getFirst().sentNanos))) {
            return;
        }
        long orderedCounter = log.getLastState().getCounter(site.id);
        long budgetBytes = site.settings.maxInFlightBytes() / 4;
        boolean isOverdue = isNewView;
        for (SentPayload sent : sentPayloads) {
            if (sent.payload.counter() <= orderedCounter) {
                continue;
            }
            isOverdue |= !site.isRecent(sent.sentNanos);
            if (!isOverdue || budgetBytes <= 0) {
                return;
            }
            budgetBytes -= Entry.estimateBytes(sent.payload);
            sent.sentNanos = site.getNowNanos();
            site.resubmittedPayloadCount++;
            send(sent.payload, SiteSet.of(election.getSequencerId()));
        }
    }

    private void send(Payload payload, long recipientSet) {
        pool.add(payload);
        peers.sendToAll(recipientSet, Channel.PAYLOAD, new Submission(payload));
    }
}
