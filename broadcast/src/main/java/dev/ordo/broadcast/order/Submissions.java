package dev.ordo.broadcast.order;

import dev.ordo.broadcast.election.Election;
import dev.ordo.broadcast.entry.Entry;
import dev.ordo.broadcast.entry.OrderState;
import dev.ordo.broadcast.entry.Payload;
import dev.ordo.broadcast.entry.SiteSet;
import dev.ordo.broadcast.link.Peers;
import dev.ordo.broadcast.log.ReplicatedLog;
import dev.ordo.broadcast.message.Role;
import dev.ordo.broadcast.payload.PayloadPool;
import dev.ordo.broadcast.rejoin.RollbackException;
import dev.ordo.broadcast.repair.SlowTransfers;
import dev.ordo.broadcast.site.LocalSite;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** The origin's side of ordering: it sends this site's payloads, and resubmits them until they are stable. */
public final class Submissions {
    /** The timeout grows by this much for each byte of the next payload, which allows for 10 MB/s. */
    private static final long TRANSFER_NANOS_PER_BYTE = 100;

    private static final int MAX_CHEAP_RESUBMISSION_BYTES = 16 << 10;
    private static final int MAX_BACKOFF_FACTOR = 3;

    private record SentPayload(Payload payload, long sentNanos) {}

    private final LocalSite site;
    private final Peers peers;
    private final Outbox outbox;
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

    private long resubmittedRouteNanos;

    private long orderedCounter;
    /** When a payload was last ordered or resubmitted, or none was waiting. */
    private long progressNanos;

    /** The timeouts since the last progress. */
    private int timeoutCount;

    public Submissions(
            LocalSite site, Peers peers, Outbox outbox, ReplicatedLog log, PayloadPool pool, Election election) {
        this.site = site;
        this.peers = peers;
        this.outbox = outbox;
        this.log = log;
        this.pool = pool;
        this.election = election;
    }

    public long getPendingBytes() {
        return unsentBytes + sentBytes;
    }

    public long submit(byte[] data) {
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

    /**
     * Throws {@link RollbackException} if {@code entry} has a payload of this incarnation that this process did not submit. Its
     * memory was then restored from a snapshot, and it would take that payload's outcome for a pending one's.
     */
    public void checkOwnPayload(Entry entry) {
        if (entry.body() instanceof Payload logged
                && logged.originSiteId() == site.id
                && logged.incarnation() == site.incarnation
                && (logged.counter() > lastCounter
                        || Stream.concat(sentPayloads.stream().map(SentPayload::payload), unsentPayloads.stream())
                                .takeWhile(pending -> pending.counter() <= logged.counter())
                                .anyMatch(pending -> pending.counter() == logged.counter()
                                        && !Arrays.equals(pending.data(), logged.data())))) {
            throw new RollbackException("this process did not submit its payload with counter=%d at seqno=%d"
                    .formatted(logged.counter(), entry.seqno()));
        }
    }

    public void endEpoch() {
        unsentPayloads.clear();
        sentPayloads.clear();
        unsentBytes = 0;
        sentBytes = 0;
        startsEpoch = true;
        pool.startEpoch(site.id, site.incarnation, lastCounter + 1);
    }

    /** Forgets the stable payloads, and sends those that fit the window. */
    public void flush() {
        OrderState stableState = log.getStableState();
        if (stableState.getIncarnation(site.id) != site.incarnation) {
            return;
        }
        long stableCounter = stableState.getCounter(site.id);
        while (!sentPayloads.isEmpty() && sentPayloads.getFirst().payload().counter() <= stableCounter) {
            SentPayload stable = sentPayloads.removeFirst();
            sentBytes -= Entry.estimateBytes(stable.payload());
            site.congestion.recordStablePayload(stable.sentNanos(), site.getNowNanos());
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

    /** Resubmits the unordered payloads to a new sequencer, on a new route, and to a sequencer that has ordered none of them for a while. */
    public void runTimers() {
        // Over several relays, a round trip to find the missing payloads costs more than sending them all.
        boolean isRouteLong =
                peers.getRouteAllowanceNanos() > site.timeouts.maxRoundTripNanos && !site.congestion.hasLinkQueues();
        if (!election.hasWorkingSequencer() || (log.getLastView() != election.getView() && !isRouteLong)) {
            return;
        }
        long routeChangedNanos =
                election.getRole() == Role.SEQUENCER ? 0 : peers.get(election.getSequencerId()).routeChangedNanos;
        boolean isSameView = resubmittedView == election.getView();
        boolean isNewRoute = !isSameView || resubmittedRouteNanos != routeChangedNanos;
        if (!isSameView) {
            site.congestion.resetBaseLatency(site.getNowNanos());
        }
        resubmittedRouteNanos = routeChangedNanos;
        resubmittedView = election.getView();
        long previousCounter = orderedCounter;
        // The log may lag behind the assignments, because it waits for another origin's payload.
        orderedCounter = Math.max(log.getLastState().getCounter(site.id), pool.getOrderedCounter(site.id));

        if (sentPayloads.isEmpty()
                || sentPayloads.getLast().payload().counter() <= orderedCounter
                || orderedCounter != previousCounter) {
            progressNanos = site.getNowNanos();
            timeoutCount = 0;
        }
        if (!isNewRoute && site.isRecent(progressNanos)) {
            return;
        }
        List<Payload> unorderedPayloads = sentPayloads.stream()
                .map(SentPayload::payload)
                .filter(payload -> payload.counter() > orderedCounter)
                .toList();
        if (isNewRoute || site.getNanosSince(progressNanos) >= computeTimeoutNanos(unorderedPayloads.getFirst())) {
            progressNanos = site.getNowNanos();
            timeoutCount = isNewRoute ? 0 : timeoutCount + 1;
            // The payloads may only be queued. If they are lost, the last one shows the sequencer a gap to fetch.
            boolean mayBeQueued = timeoutCount == 1
                    || (isSameView && !isRouteLong && timeoutCount == 0 && sentBytes > MAX_CHEAP_RESUBMISSION_BYTES)
                    || (timeoutCount < MAX_BACKOFF_FACTOR
                            && site.congestion.isCongested()
                            && sentBytes > MAX_CHEAP_RESUBMISSION_BYTES);
            List<Payload> payloads = mayBeQueued && !unorderedPayloads.isEmpty()
                    ? List.of(unorderedPayloads.getLast())
                    : unorderedPayloads;
            site.resubmittedPayloadCount += payloads.size();
            // The followers have lost them too, and would fetch them in several round trips over that route.
            long recipientSet = isRouteLong && !isSameView && !site.settings.relayPayloads()
                    ? log.getRecipientSet()
                    : SiteSet.of(election.getSequencerId());
            payloads.forEach(payload -> send(payload, recipientSet));
        }
    }

    private long computeTimeoutNanos(Payload payload) {
        long byteCount = payload.data().length;
        return site.timeouts.resubmissionNanos * Math.min(1 + timeoutCount, MAX_BACKOFF_FACTOR)
                + site.congestion.getQueueAllowanceNanos()
                + byteCount * TRANSFER_NANOS_PER_BYTE
                + Math.min(byteCount * SlowTransfers.NANOS_PER_BYTE, site.timeouts.maxSlowTransferNanos);
    }

    private void send(Payload payload, long recipientSet) {
        pool.add(payload, site.id);
        outbox.addPayload(payload, recipientSet);
    }
}
