package dev.ordo.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.io.Closer;
import dev.ordo.broadcast.entry.LogPosition;
import dev.ordo.broadcast.message.Message;
import dev.ordo.broadcast.message.MessageCodec;
import dev.ordo.broadcast.wire.WireWriter;
import dev.ordo.server.config.ClusterInitializer;
import dev.ordo.server.config.SiteAddress;
import dev.ordo.server.config.SiteConfiguration;
import dev.ordo.server.status.SiteState;
import dev.ordo.transport.ConnectionClass;
import dev.ordo.transport.Transport;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Site 2 and replica 65 are removed. Site 1 and replica 64 have restarted since, and so have not seen that in their runs. */
class KeyRevocationTest {
    @TempDir
    static Path directory;

    private static TestSites sites;
    private final Closer closer = Closer.create();
    private final EventLoopGroup loops = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    private final EventLoop loop = loops.next();
    private final AtomicLong reportedView = new AtomicLong(-1);

    @BeforeAll
    static void removeSiteAndReplica() throws Exception {
        sites = new TestSites(directory, 2, Map.of());
        Instant revocableTime = Instant.now().plusMillis(3100);
        sites.startAll();
        sites.addSite(64);
        sites.startAll();
        sites.addSite(65);
        sites.execute(1, "SELECT ordo_remove_replica(65)");
        sites.execute(1, "SELECT ordo_remove_site(2)");
        sites.stopSite(2);
        for (int id : List.of(64, 1)) {
            Path file = sites.getConfiguration(id).getDataDirectory().resolve(KeyRevocation.FILE_NAME);
            await().atMost(TestSites.TIMEOUT)
                    .until(() -> Files.exists(file)
                            && Files.getLastModifiedTime(file).toInstant().isAfter(revocableTime));
            sites.stopSite(id);
        }
        sites.startSite(1);
        sites.startSite(64);
        sites.waitForState(1, SiteState.ACTIVE);
    }

    @AfterAll
    static void stopSites() throws IOException {
        sites.close();
    }

    @AfterEach
    void stopTransports() throws IOException {
        closer.close();
        loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }

    @Test
    void siteIgnoresTheViewOfARemovedSite() throws IOException {
        long view = sites.getServer(1).getStatus().view() + 100;

        assertThat(announceView(sites.getConfiguration(2), view)).isLessThan(view);
    }

    @Test
    void siteBelievesAnUnknownSiteWithALaterKey() throws IOException {
        SiteAddress address = new SiteAddress(
                3, "site3", "127.0.0.1", TestSites.findFreePort(), TestSites.findFreePort(), TestSites.findFreePort());
        SiteConfiguration added = ClusterInitializer.initializeJoiningSite(
                new ClusterInitializer.Site(address, directory.resolve("site-3")),
                sites.getConfiguration(1),
                directory.resolve("authority"),
                Map.of());
        long view = sites.getServer(1).getStatus().view() + 100;

        assertThat(announceView(added, view)).isGreaterThanOrEqualTo(view);
    }

    @Test
    void replicaFollowsNoRemovedSiteOrReplica() throws IOException {
        Transport transport = sites.getServer(64).site.getTransport();
        for (int removedId : List.of(2, 65)) {
            startTransport(sites.getConfiguration(removedId));
            transport.putBulkPeer(removedId, listAddresses(removedId));

            assertThatThrownBy(() -> transport.openChannel(removedId, TestSites.TIMEOUT))
                    .hasMessageContaining("has been removed");
        }
    }

    /** Sends acks of view with the key of sender, and returns the view in the heartbeat that answers them. */
    private long announceView(SiteConfiguration sender, long view) throws IOException {
        Transport transport = startTransport(sender);
        transport.putPeer(1, listAddresses(1));
        byte[] frame = MessageCodec.encode(new Message.Ack(new LogPosition(view, 1)), new WireWriter(64));
        await().atMost(TestSites.TIMEOUT).pollInterval(Duration.ofMillis(20)).until(() -> {
            loop.execute(() -> {
                transport.send(1, ConnectionClass.CONTROL, 0, frame);
                transport.flush();
            });
            return reportedView.get() >= 0;
        });
        return reportedView.get();
    }

    private Transport startTransport(SiteConfiguration configuration) throws IOException {
        Transport transport = closer.register(new Transport(
                configuration.getSiteId(),
                configuration.getPeerListenAddress(),
                configuration.loadPeerSecurity(),
                loop,
                (_, topic, frame) -> {
                    if (topic == 0 && MessageCodec.decode(frame) instanceof Message.Heartbeat heartbeat) {
                        reportedView.set(heartbeat.report().standing().view());
                    }
                }));
        transport.start();
        return transport;
    }

    private static List<InetSocketAddress> listAddresses(int id) {
        return List.of(InetSocketAddress.createUnresolved(
                "127.0.0.1", sites.getConfiguration(id).getLocalSite().peerPort()));
    }
}
