package dev.ordo.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.io.Closer;
import dev.ordo.server.TestSites;
import dev.ordo.server.config.SecurityFiles;
import dev.ordo.server.config.SiteConfiguration;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TransportTest {
    private static final Duration TIMEOUT = TestSites.TIMEOUT;
    private static TestSites cluster;
    private static TestSites foreignCluster;

    private final Closer closer = Closer.create();

    private record Message(int peerId, int topic, byte[] bytes) {}

    private record Node(Transport transport, EventLoop eventLoop, int port, List<Message> messages) {
        /** The first address is out of date. */
        List<InetSocketAddress> listAddresses() {
            return List.of(
                    InetSocketAddress.createUnresolved("127.0.0.1", TestSites.findFreePort()),
                    InetSocketAddress.createUnresolved("127.0.0.1", port));
        }

        void send(int peerId, ConnectionClass lane, int topic, byte[] message) {
            eventLoop.execute(() -> {
                transport.send(peerId, lane, topic, message);
                transport.flush();
            });
        }
    }

    @BeforeAll
    static void createCertificates(@TempDir Path directory) throws IOException {
        cluster = new TestSites(directory.resolve("own"), 3, Map.of());
        foreignCluster = new TestSites(directory.resolve("foreign"), 2, Map.of());
    }

    @AfterEach
    void stopNodes() throws IOException {
        closer.close();
    }

    @Test
    void deliversMessagesOfAllSizesOnEachLane() throws IOException {
        Node first = startNode(1, cluster.getConfiguration(1));
        Node second = startNode(2, cluster.getConfiguration(2));
        connectNodes(first, second);
        Random random = new Random(1);
        for (ConnectionClass lane : ConnectionClass.values()) {
            List<byte[]> sent = new ArrayList<>();
            for (int length : new int[] {0, 1, 70_000, 5, 3 << 20, 16_384}) {
                byte[] message = new byte[length];
                random.nextBytes(message);
                sent.add(message);
                first.send(2, lane, 200, message);
            }
            await().atMost(TIMEOUT).until(() -> second.messages().size() == sent.size());
            assertThat(second.messages()).allMatch(message -> message.peerId() == 1 && message.topic() == 200);
            assertThat(second.messages()).extracting(Message::bytes).containsExactlyInAnyOrderElementsOf(sent);
            second.messages().clear();
        }
    }

    @Test
    void boundsQueueToSilentPeerAndReconnects() throws IOException {
        Node first = startNode(1, cluster.getConfiguration(1));
        Node second = startNode(2, cluster.getConfiguration(2));
        connectNodes(first, second);
        CompletableFuture<Boolean> resumption = new CompletableFuture<>();
        first.eventLoop().execute(resumption::join);
        try {
            byte[] message = new byte[1 << 20];
            for (int count = 0; count < 100; count++) {
                second.send(1, ConnectionClass.PAYLOAD, 0, message);
            }
            await().atMost(TIMEOUT).until(() -> !second.transport().isConnected(1));
            assertThat(second.transport().getCounters().getDroppedMessageCount())
                    .isGreaterThan(40);
        } finally {
            resumption.complete(true);
        }
        await().atMost(TIMEOUT).until(() -> {
            second.send(1, ConnectionClass.CONTROL, 7, new byte[1]);
            return first.messages().stream().anyMatch(message -> message.topic() == 7);
        });
    }

    @Test
    void refusesCertificateOfAnotherClusterOrSite() throws IOException {
        Node first = startNode(1, cluster.getConfiguration(1));
        first.transport().setBulkHandler(channel -> channel.send(new byte[1], TIMEOUT));
        SecurityFiles ownFiles = cluster.getConfiguration(2).getSecurityFiles();
        SecurityFiles foreignFiles = foreignCluster.getConfiguration(2).getSecurityFiles();
        PeerSecurity trustingForeigner = new PeerSecurity(
                cluster.getConfiguration(1).getClusterId(),
                ownFiles.getAuthorityCertificate(),
                foreignFiles.getSiteCertificate(),
                foreignFiles.getSiteKey());
        for (PeerSecurity security : List.of(
                foreignCluster.getConfiguration(2).loadPeerSecurity(),
                trustingForeigner,
                cluster.getConfiguration(3).loadPeerSecurity())) {
            Node impostor = startNode(2, security);
            long refusedCount = first.transport().getCounters().getRefusedConnectionCount();
            impostor.transport().putPeer(1, first.listAddresses().subList(1, 2));
            assertThatThrownBy(
                            () -> impostor.transport().openChannel(1, TIMEOUT).receive(TIMEOUT))
                    .isInstanceOf(IOException.class);
            await().atMost(TIMEOUT)
                    .until(() -> first.transport().getCounters().getRefusedConnectionCount() >= refusedCount + 4);
            impostor.transport().close();
        }
        assertThat(first.transport().getCounters().getConnectionCount()).isZero();
    }

    @Test
    void survivesRandomBytesAndAnswersUnknownVersion() throws IOException {
        Node first = startNode(1, cluster.getConfiguration(1));
        Random random = new Random(2);
        for (int trial = 0; trial < 100; trial++) {
            try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), first.port())) {
                if (random.nextBoolean()) {
                    new Preamble(1, random.nextInt(80), 1, random.nextInt(18), 0).writeTo(socket);
                }
                byte[] bytes = new byte[random.nextInt(300)];
                random.nextBytes(bytes);
                socket.getOutputStream().write(bytes);
            }
        }
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), first.port())) {
            new Preamble(99, 2, 1, 0, 0).writeTo(socket);
            assertThat(Preamble.readFrom(socket).version()).isEqualTo(Preamble.VERSION);
            assertThat(socket.getInputStream().read()).isEqualTo(-1);
        }
        await().atMost(TIMEOUT).until(() -> first.transport().getCounters().getRefusedConnectionCount() == 101);
        connectNodes(first, startNode(2, cluster.getConfiguration(2)));
        assertThat(first.messages()).isEmpty();
    }

    @Test
    void bulkChannelAppliesBackpressureAndDeliversBeforeClosing() throws IOException {
        Node first = startNode(1, cluster.getConfiguration(1));
        Node second = startNode(2, cluster.getConfiguration(2));
        connectNodes(first, second);
        CompletableFuture<Integer> sentCount = new CompletableFuture<>();
        second.transport().setBulkHandler(channel -> {
            int count = 0;
            try {
                for (; count < 200; count++) {
                    channel.send(new byte[1 << 20], Duration.ofSeconds(1));
                }
            } catch (SocketTimeoutException _) {
                sentCount.complete(count);
            }
        });
        try (BulkChannel channel = first.transport().openChannel(2, TIMEOUT)) {
            for (int count = sentCount.orTimeout(60, TimeUnit.SECONDS).join(); count > 0; count--) {
                assertThat(channel.receive(TIMEOUT)).hasSize(1 << 20);
            }
            assertThatThrownBy(() -> channel.receive(TIMEOUT)).hasMessageContaining("closed");
        }
    }

    @Test
    void refusesSecondProcessWithSameSiteIdUntilFirstStops() throws IOException {
        Node first = startNode(1, cluster.getConfiguration(1));
        Node original = startNode(2, cluster.getConfiguration(2));
        Node clone = startNode(2, cluster.getConfiguration(2));
        connectNodes(first, original);

        clone.transport().putPeer(1, first.listAddresses());

        await().atMost(TIMEOUT).until(() -> first.transport().getCounters().getRefusedConnectionCount() >= 3);
        assertThat(clone.transport().getCounters().getConnectionCount()).isZero();
        original.transport().close();
        await().atMost(TIMEOUT).until(() -> clone.transport().isConnected(1));
    }

    @Test
    void lowerIdDialsSiteThatHasOutdatedAddress() throws IOException {
        Node first = startNode(1, cluster.getConfiguration(1));
        Node second = startNode(2, cluster.getConfiguration(2));

        second.transport().putPeer(1, first.listAddresses().subList(0, 1));
        first.transport().putPeer(2, second.listAddresses());

        await().atMost(TIMEOUT).until(() -> second.transport().isConnected(1));
    }

    @Test
    void removedPeerGetsNoBulkChannel() throws IOException {
        Node first = startNode(1, cluster.getConfiguration(1));
        Node second = startNode(2, cluster.getConfiguration(2));
        connectNodes(first, second);
        first.transport().setBulkHandler(channel -> channel.send(new byte[1], TIMEOUT));
        assertThat(second.transport().openChannel(1, TIMEOUT).receive(TIMEOUT)).hasSize(1);
        first.transport().retainPeers(Set.of(1));
        assertThatThrownBy(() -> second.transport().openChannel(1, TIMEOUT).receive(TIMEOUT))
                .isInstanceOf(IOException.class);
    }

    @Test
    void carriesMessagesInDatagramsOnceBothEndsAnswer() throws IOException {
        Node first = startNode(1, cluster.getConfiguration(1));
        Node second = startNode(2, cluster.getConfiguration(2));
        assumeTrue(
                first.transport().enableDatagrams(false) && second.transport().enableDatagrams(false));
        connectNodes(first, second);
        byte[] message = new byte[5_000];
        new Random(1).nextBytes(message);
        TransportCounters counters = first.transport().getCounters();
        await().atMost(TIMEOUT).pollInterval(Duration.ofMillis(10)).until(() -> {
            long datagramCount = counters.getSentDatagramCount();
            second.send(1, ConnectionClass.CONTROL, 0, new byte[1]);
            first.send(2, ConnectionClass.PAYLOAD, 0, message);
            first.eventLoop().submit(() -> {}).sync();
            return counters.getSentDatagramCount() - datagramCount >= 4;
        });
        first.send(2, ConnectionClass.PAYLOAD, 9, message);
        await().atMost(TIMEOUT).until(() -> second.messages().stream().anyMatch(received -> received.topic() == 9));
        assertThat(second.messages())
                .allSatisfy(received -> assertThat(received.bytes()).isEqualTo(message));
    }

    private static void connectNodes(Node first, Node second) {
        first.transport().putPeer(2, second.listAddresses());
        second.transport().putPeer(1, first.listAddresses());
        await().atMost(TIMEOUT)
                .until(() ->
                        first.transport().isConnected(2) && second.transport().isConnected(1));
    }

    private Node startNode(int siteId, SiteConfiguration credentials) throws IOException {
        return startNode(siteId, credentials.loadPeerSecurity());
    }

    private Node startNode(int siteId, PeerSecurity security) throws IOException {
        EventLoopGroup group = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
        closer.register(() -> group.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly());
        int port = TestSites.findFreePort();
        List<Message> messages = new CopyOnWriteArrayList<>();
        Transport transport = closer.register(new Transport(
                siteId,
                new InetSocketAddress(InetAddress.getLoopbackAddress(), port),
                security,
                group.next(),
                (peerId, topic, bytes) -> messages.add(new Message(peerId, topic, bytes))));
        transport.start();
        return new Node(transport, group.next(), port, messages);
    }
}
