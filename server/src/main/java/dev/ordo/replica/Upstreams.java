package dev.ordo.replica;

import dev.ordo.broadcast.entry.Configuration;
import dev.ordo.server.config.Setting;
import dev.ordo.server.config.SiteAddress;
import dev.ordo.server.config.SiteConfiguration;
import dev.ordo.statemachine.cluster.ReplicaTable;
import dev.ordo.transport.BulkChannel;
import dev.ordo.transport.BulkTransport;
import dev.ordo.transport.Transport;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The sites and the preferred upstream that a replica can dial. As a {@link BulkTransport}, it reaches their donors. */
public final class Upstreams implements BulkTransport {
    /** An upstream has sent a {@link FeedMessage.Refusal}. */
    static final class RefusedException extends IOException {
        final boolean lacksEntries;

        RefusedException(FeedMessage.Refusal refusal) {
            super(refusal.reason());
            lacksEntries = refusal.lacksEntries();
        }
    }

    private final SiteConfiguration configuration;
    private final Transport transport;
    private final UpstreamLink link;
    private volatile List<Integer> candidateIds = List.of();

    public Upstreams(SiteConfiguration configuration, Transport transport, UpstreamLink link, Configuration members) {
        this.configuration = configuration;
        this.transport = transport;
        this.link = link;
        updateMembers(members);
    }

    /** A site is replaced through the order, but moved by editing files, so both of its addresses are tried. */
    void updateMembers(Configuration members) {
        Map<Integer, List<InetSocketAddress>> addressesById = new LinkedHashMap<>();
        Stream.of(
                        configuration.findAddress(configuration.get(Setting.REPLICA_UPSTREAM)).stream(),
                        members.sites().stream().map(site -> SiteAddress.parse(site.id(), site.descriptor())),
                        configuration.getSites().stream())
                .flatMap(addresses -> addresses)
                .distinct()
                .forEach(address -> addressesById
                        .computeIfAbsent(address.id(), _ -> new ArrayList<>())
                        .add(InetSocketAddress.createUnresolved(address.host(), address.peerPort())));
        addressesById.forEach(transport::putBulkPeer);
        candidateIds = List.copyOf(addressesById.keySet());
    }

    /** Returns the preferred upstream's id, and then the sites'. */
    List<Integer> getCandidateIds() {
        return candidateIds;
    }

    /** Returns the candidates that serve checkpoints. */
    public List<Integer> getDonorIds() {
        return candidateIds.stream().filter(id -> !ReplicaTable.isReplicaId(id)).toList();
    }

    FeedChannel subscribe(int peerId, long firstSeqno, Duration timeout) throws IOException {
        SiteAddress address = link.isNearby(peerId) ? configuration.getLocalSite() : null;
        return openFeed(peerId, new FeedMessage.Subscribe(firstSeqno, address), timeout);
    }

    /** Returns a channel on which peerId has accepted request. */
    private FeedChannel openFeed(int peerId, FeedMessage request, Duration timeout) throws IOException {
        FeedChannel channel = new FeedChannel(transport.openChannel(peerId, timeout));
        try {
            channel.send(request, timeout);
            handleControlMessage(channel.receive(timeout));
            return channel;
        } catch (IOException exception) {
            channel.close();
            throw exception;
        }
    }

    void handleControlMessage(FeedMessage message) throws IOException {
        switch (message) {
            case FeedMessage.Sites sites -> link.setSites(sites);
            case FeedMessage.Redirect(SiteAddress address) -> {
                transport.putBulkPeer(
                        address.id(), List.of(InetSocketAddress.createUnresolved(address.host(), address.peerPort())));
                link.setRedirectId(address.id());
            }
            case FeedMessage.Refusal refusal -> throw new RefusedException(refusal);
            default -> throw new IOException("unexpected " + message.getClass().getSimpleName());
        }
    }

    @Override
    public BulkChannel openChannel(int peerId, Duration timeout) throws IOException {
        return openFeed(peerId, new FeedMessage.StartTransfer(), timeout).channel();
    }

    @Override
    public void setBulkHandler(Handler handler) {
        transport.setBulkHandler(handler);
    }
}
