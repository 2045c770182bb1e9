package dev.ordo.server;

import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.RateLimiter;
import dev.ordo.broadcast.Broadcast;
import dev.ordo.broadcast.entry.Configuration;
import dev.ordo.broadcast.link.Network;
import dev.ordo.broadcast.message.Channel;
import dev.ordo.broadcast.wire.WireFormatException;
import dev.ordo.coordinator.Timeouts;
import dev.ordo.server.config.Setting;
import dev.ordo.server.config.SiteAddress;
import dev.ordo.server.config.SiteConfiguration;
import dev.ordo.storage.Store;
import dev.ordo.storage.platform.ThreadPriority;
import dev.ordo.transport.ConnectionClass;
import dev.ordo.transport.Transport;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Shares the transport among the broadcast, the engine and the status reports, and keeps the peers' addresses. */
final class PeerNetwork implements Network, AutoCloseable {
    static final int RELAYED_REPORT_TOPIC = 20;
    static final int ENGINE_TOPIC = 1;
    static final int REPORT_TOPIC = 2;
    static final int DISK_SHORTAGE_TOPIC = 11;
    static final int SKIP_TOPIC = 9;
    static final int REPLICA_TOPIC = 16;
    private static final int BROADCAST_TOPIC = 0;
    private static final int ADDRESS_TOPIC = 10;
    private static final Logger LOGGER = LoggerFactory.getLogger(PeerNetwork.class);

    /** Handles the messages of one topic, without blocking. */
    interface TopicHandler {
        void handleMessage(int peerId, byte[] message);
    }

    private final SiteConfiguration configuration;
    private final ProtocolThread protocolThread;
    private final Transport transport;
    private final KeyRevocation revocation;
    private final Map<Integer, TopicHandler> topicHandlers = new ConcurrentHashMap<>();
    /** By site id, the address that each peer has announced for itself. Protocol thread only. */
    private final Map<Integer, SiteAddress> announcedAddresses = new HashMap<>();

    private @Nullable Configuration currentMembers;
    private final RateLimiter warningLimiter = RateLimiter.create(0.1);

    PeerNetwork(SiteConfiguration configuration, ProtocolThread protocolThread, Store store, SiteThreads threads)
            throws IOException {
        this.configuration = configuration;
        this.protocolThread = protocolThread;
        transport = new Transport(
                configuration.getSiteId(),
                configuration.getPeerListenAddress(),
                configuration.loadPeerSecurity(),
                protocolThread.getEventLoop(),
                this::receiveMessage);
        revocation = new KeyRevocation(configuration.getDataDirectory(), false, store, transport, threads);
        transport.setSilenceTimeout(Duration.ofNanos(
                Timeouts.deriveFrom(configuration.get(Setting.FAILURE_TIMEOUT).toNanos())
                        .connectionSilenceNanos()));
        try {
            if (configuration.get(Setting.PEER_DATAGRAMS)) {
                transport.enableDatagrams(configuration.get(Setting.PEER_PROXY).isPresent());
            }
        } catch (IOException exception) {
            transport.close();
            throw exception;
        }
    }

    Transport getTransport() {
        return transport;
    }

    void setTopicHandler(int topic, TopicHandler handler) {
        topicHandlers.put(topic, handler);
    }

    /** Starts to accept connections. The protocol thread must have started. */
    void start(BooleanSupplier hasLease) {
        revocation.start(hasLease);
        transport.setDisconnectListener(peerId -> protocolThread.post(core -> core.handleDisconnect(peerId)));
        setTopicHandler(ADDRESS_TOPIC, this::handleAddress);
        transport.setCongestionListener(
                peerId -> protocolThread.handleEvent(broadcast -> broadcast.handleCongestion(peerId)));
        // After any lost frame, commits wait for the catch-up lane.
        transport.executeOnCatchUpThreads(ThreadPriority::raisePriority);
        transport.start();
        byte[] address = configuration.getLocalSite().format().getBytes(StandardCharsets.UTF_8);
        var _ = protocolThread
                .getEventLoop()
                .scheduleWithFixedDelay(() -> announceAddress(address), 1, 1, TimeUnit.SECONDS);
    }

    /** A peer that has missed this site's addition or replacement needs the new address to copy a checkpoint from it. */
    private void announceAddress(byte[] address) {
        if (currentMembers != null) {
            currentMembers.sites().stream()
                    .filter(member -> transport.isConnected(member.id()))
                    .forEach(member -> sendMessage(member.id(), ADDRESS_TOPIC, address));
        }
    }

    private void handleAddress(int peerId, byte[] message) {
        SiteAddress address = SiteAddress.parse(peerId, new String(message, StandardCharsets.UTF_8));
        if (!address.equals(announcedAddresses.put(peerId, address)) && currentMembers != null) {
            updateConfiguration(currentMembers);
        }
    }

    @Override
    public void send(int destinationSiteId, Channel channel, byte[] frame) {
        ConnectionClass lane = switch (channel) {
            case CONTROL -> ConnectionClass.CONTROL;
            case PAYLOAD -> ConnectionClass.PAYLOAD;
            case CATCH_UP -> ConnectionClass.CATCH_UP;
        };
        transport.send(destinationSiteId, lane, BROADCAST_TOPIC, frame);
    }

    @Override
    public boolean isConnected(int siteId) {
        return transport.isConnected(siteId);
    }

    @Override
    public boolean hasRevokedKey(int siteId) {
        return revocation.hasRevokedKey(siteId);
    }

    /** Sends a small message from any thread. */
    void sendMessage(int peerId, int topic, byte[] message) {
        protocolThread.post(_ -> transport.send(peerId, ConnectionClass.CONTROL, topic, message));
    }

    @Override
    public void updateConfiguration(Configuration members) {
        currentMembers = members;
        revocation.setMembers(members);
        members.sites().forEach(member -> transport.putPeer(member.id(), listAddresses(member)));
        // A site that was added while this one was absent may be the only donor.
        announcedAddresses.forEach((peerId, address) -> {
            if (members.findSite(peerId).isEmpty()) {
                transport.putBulkPeer(peerId, listAddresses(new Configuration.Site(peerId, false, address.format())));
            }
        });
        transport.retainPeers(
                members.sites().stream().map(Configuration.Site::id).collect(Collectors.toSet()));
    }

    /** Any address may be the current one: a site is replaced through the order, but moved by editing files. */
    private List<InetSocketAddress> listAddresses(Configuration.Site member) {
        Optional<HostAndPort> proxy = configuration.get(Setting.PEER_PROXY);
        if (proxy.isPresent()) {
            return List.of(InetSocketAddress.createUnresolved(
                    proxy.get().getHost(), proxy.get().getPort()));
        }
        return Stream.concat(
                        Stream.of(SiteAddress.parse(member.id(), member.descriptor())),
                        Stream.concat(configuration.getSites().stream(), announcedAddresses.values().stream())
                                .filter(site -> site.id() == member.id()))
                .map(site -> InetSocketAddress.createUnresolved(site.host(), site.peerPort()))
                .distinct()
                .toList();
    }

    private void receiveMessage(int peerId, int topic, byte[] message) {
        if (topic != BROADCAST_TOPIC) {
            TopicHandler handler = topicHandlers.get(topic);
            if (handler != null && !hasRevokedKey(peerId)) {
                handler.handleMessage(peerId, message);
            }
        } else if (protocolThread.isCurrentThread()) {
            protocolThread.handleEvent(core -> handleFrame(core, peerId, message));
        } else {
            protocolThread.post(core -> handleFrame(core, peerId, message));
        }
    }

    private void handleFrame(Broadcast core, int peerId, byte[] frame) {
        try {
            core.handleFrame(peerId, frame);
        } catch (WireFormatException exception) {
            if (warningLimiter.tryAcquire()) {
                LOGGER.warn("Ignored a malformed message from site {}: {}", peerId, exception.getMessage());
            }
        }
    }

    @Override
    public void close() throws IOException {
        revocation.close();
        transport.close();
    }
}
