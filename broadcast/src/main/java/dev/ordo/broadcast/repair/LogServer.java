package dev.ordo.broadcast.repair;

import dev.ordo.broadcast.election.Election;
import dev.ordo.broadcast.entry.Entry;
import dev.ordo.broadcast.entry.Payload;
import dev.ordo.broadcast.entry.SiteSet;
import dev.ordo.broadcast.link.Peer;
import dev.ordo.broadcast.link.Peers;
import dev.ordo.broadcast.log.DiskQueue;
import dev.ordo.broadcast.log.ReplicatedLog;
import dev.ordo.broadcast.message.Channel;
import dev.ordo.broadcast.message.Message.LogRequest;
import dev.ordo.broadcast.message.Message.LogResponse;
import dev.ordo.broadcast.message.Message.MissingPayload;
import dev.ordo.broadcast.message.Message.PayloadId;
import dev.ordo.broadcast.message.Message.PayloadRequest;
import dev.ordo.broadcast.message.Message.Submission;
import dev.ordo.broadcast.payload.PayloadPool;
import dev.ordo.broadcast.site.LocalSite;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Answers peers' requests for log entries and payloads. */
public final class LogServer {
    /** Requests beyond this many pending disk reads are refused, and the requester turns to another peer. */
    private static final int MAX_PENDING_READS = 128;

    private static final int MAX_SEARCHED_ENTRIES = 2048;

    private static final class PendingResponse {
        final long lastView;
        final long firstSeqno;

        /** Null until they are read. */
        @Nullable
        List<Entry> entries;

        PendingResponse(long lastView, long firstSeqno) {
            this.lastView = lastView;
            this.firstSeqno = firstSeqno;
        }
    }

    private final Map<Integer, Deque<PendingResponse>> responsesByPeerId = new HashMap<>();
    private final LocalSite site;
    private final Peers peers;
    private final ReplicatedLog log;
    private final DiskQueue disk;
    private final PayloadPool pool;
    private final Election election;

    public LogServer(
            LocalSite site, Peers peers, ReplicatedLog log, DiskQueue disk, PayloadPool pool, Election election) {
        this.site = site;
        this.peers = peers;
        this.log = log;
        this.disk = disk;
        this.pool = pool;
        this.election = election;
    }

    public void handleLogRequest(Peer peer, LogRequest request) {
        long firstSeqno = request.firstSeqno();
        long lastView = log.getLastView();
        Deque<PendingResponse> responses = responsesByPeerId.computeIfAbsent(peer.id, _ -> new ArrayDeque<>());
        if (responses.size() >= MAX_PENDING_READS) {
            responses.clear(); // A read is stuck, and the peer has given these requests up.
        }
        PendingResponse pending = new PendingResponse(lastView, firstSeqno);
        responses.addLast(pending);
        if (!SiteSet.contains(log.getRecipientSet(), peer.id)) {
            respond(peer, responses, pending, List.of());
        } else if (firstSeqno >= log.getFirstSeqno()
                && firstSeqno < log.getFirstSeqnoInMemory()
                && disk.getPendingReadCount() < MAX_PENDING_READS) {
            long lastSeqno = Math.min(request.lastSeqno(), log.getFirstSeqnoInMemory() - 1);
            disk.readEntries(
                    firstSeqno,
                    lastSeqno,
                    getMaxResponseBytes(request),
                    entries -> respond(peer, responses, pending, entries));
        } else {
            respond(peer, responses, pending, readFromMemory(request));
        }
    }

    public void handlePayloadRequest(Peer sender, Peer requester, PayloadRequest request) {
        List<MissingPayload> absentPayloads = new ArrayList<>();
        for (MissingPayload missing : request.payloads()) {
            Payload payload = pool.find(missing.id());
            if (payload == null) {
                payload = findInLog(missing);
            }
            if (payload != null) {
                // Not on the payload channel: if this site is the origin, that connection is the stalled one.
                peers.send(requester, Channel.CATCH_UP, new Submission(payload));
            } else {
                absentPayloads.add(missing);
            }
        }
        if (!absentPayloads.isEmpty() && sender.id == requester.id) {
            // The sequencer asks for unordered payloads of one origin, which only that origin must have.
            int holderId = requester.id == election.getSequencerId()
                    ? absentPayloads.getFirst().id().originSiteId()
                    : election.getSequencerId();
            peers.sendToAll(
                    SiteSet.of(holderId) & ~SiteSet.of(requester.id),
                    Channel.CONTROL,
                    new PayloadRequest(requester.id, absentPayloads));
        }
    }

    /** Under timestamp order a request names no seqno, and its payload may just have become stable. */
    private @Nullable Payload findInLog(MissingPayload missing) {
        PayloadId id = missing.id();
        boolean needsSearch =
                missing.seqno() == 0 && id.counter() <= log.getStableState().getCounter(id.originSiteId());
        long lastSeqno = needsSearch ? log.getStableSeqno() : missing.seqno();
        long firstSeqno = needsSearch ? lastSeqno - MAX_SEARCHED_ENTRIES : lastSeqno;
        for (long seqno = lastSeqno; seqno >= firstSeqno && log.isInMemory(seqno); seqno--) {
            if (log.get(seqno).body() instanceof Payload logged
                    && PayloadId.of(logged).equals(id)) {
                return logged;
            }
        }
        return null;
    }

    private List<Entry> readFromMemory(LogRequest request) {
        List<Entry> entries = new ArrayList<>();
        long byteCount = 0;
        for (long seqno = request.firstSeqno();
                seqno <= request.lastSeqno() && log.isInMemory(seqno) && byteCount < getMaxResponseBytes(request);
                seqno++) {
            Entry entry = log.get(seqno);
            entries.add(entry);
            byteCount += entry.estimateBytes();
        }
        return entries;
    }

    private int getMaxResponseBytes(LogRequest request) {
        return Math.clamp(request.maxBytes(), 1, site.settings.getMaxBatchBytes());
    }

    /** Responses leave in the order of their requests, because the peer takes an overtaken request for lost. */
    private void respond(Peer peer, Deque<PendingResponse> responses, PendingResponse completed, List<Entry> entries) {
        completed.entries = entries;
        for (PendingResponse next; (next = responses.peekFirst()) != null && next.entries != null; ) {
            peers.send(
                    peer,
                    Channel.CATCH_UP,
                    new LogResponse(election.getView(), next.lastView, next.firstSeqno, next.entries));
            responses.removeFirst();
        }
    }
}
