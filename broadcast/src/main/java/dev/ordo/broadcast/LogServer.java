package dev.ordo.broadcast;

import dev.ordo.broadcast.Message.LogRequest;
import dev.ordo.broadcast.Message.LogResponse;
import dev.ordo.broadcast.Message.MissingPayload;
import dev.ordo.broadcast.Message.PayloadId;
import dev.ordo.broadcast.Message.PayloadRequest;
import dev.ordo.broadcast.Message.Submission;
import java.util.ArrayList;
import java.util.List;

/** Answers peers' requests for log entries and payloads. */
final class LogServer {
    /** Requests beyond this many pending disk reads are refused, and the requester turns to another peer. */
    private static final int MAX_PENDING_READS = 128;

    private final LocalSite site;
    private final Peers peers;
    private final ReplicatedLog log;
    private final DiskQueue disk;
    private final PayloadPool pool;
    private final Election election;

    LogServer(LocalSite site, Peers peers, ReplicatedLog log, DiskQueue disk, PayloadPool pool, Election election) {
        this.site = site;
        this.peers = peers;
        this.log = log;
        this.disk = disk;
        this.pool = pool;
        this.election = election;
    }

    void handleLogRequest(Peer peer, LogRequest request) {
        long firstSeqno = request.firstSeqno();
        long lastView = log.getLastView();
        if (!SiteSet.contains(log.getRecipientSet(), peer.id)) {
            respond(peer, lastView, firstSeqno, List.of());
        } else if (firstSeqno >= log.getFirstSeqno()
                && firstSeqno < log.getFirstSeqnoInMemory()
                && disk.getPendingReadCount() < MAX_PENDING_READS) {
            long lastSeqno = Math.min(request.lastSeqno(), log.getFirstSeqnoInMemory() - 1);
            disk.readEntries(
                    firstSeqno,
                    lastSeqno,
                    getMaxResponseBytes(request),
                    entries -> respond(peer, lastView, firstSeqno, entries));
        } else {
            respond(peer, lastView, firstSeqno, readFromMemory(request));
        }
    }

    void handlePayloadRequest(Peer sender, Peer requester, PayloadRequest request) {
        List<MissingPayload> absentPayloads = new ArrayList<>();
        for (MissingPayload missing : request.payloads()) {
            Payload payload = pool.find(missing.id());
            if (payload == null
                    && log.isInMemory(missing.seqno())
                    && log.get(missing.seqno()).body() instanceof Payload logged
                    && PayloadId.of(logged).equals(missing.id())) {
                payload = logged;
            }
            if (payload != null) {
                // Not on the payload channel: if this site is the origin, that connection is the stalled one.
                peers.send(requester, Channel.CATCH_UP, new Submission(payload));
            } else {
                absentPayloads.add(missing);
            }
        }
        if (!absentPayloads.isEmpty() && sender.id == requester.id && requester.id != election.getSequencerId()) {
            peers.sendToAll(
                    SiteSet.of(election.getSequencerId()),
                    Channel.CONTROL,
                    new PayloadRequest(requester.id, absentPayloads));
        }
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

    private void respond(Peer peer, long lastView, long firstSeqno, List<Entry> entries) {
        peers.send(peer, Channel.CATCH_UP, new LogResponse(election.getView(), lastView, firstSeqno, entries));
    }
}
