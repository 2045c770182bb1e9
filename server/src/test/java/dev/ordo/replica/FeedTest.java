package dev.ordo.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import dev.ordo.broadcast.entry.Configuration;
import dev.ordo.broadcast.entry.Payload;
import dev.ordo.coordinator.Cluster;
import dev.ordo.coordinator.Scheduler;
import dev.ordo.engine.Engine;
import dev.ordo.engine.EngineConfig;
import dev.ordo.statemachine.message.ReplicaHeader;
import dev.ordo.storage.MemoryStore;
import dev.ordo.transport.BulkChannel;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class FeedTest {
    /** The broadcast throws for such a payload on its own thread, which would end the site. */
    @Test
    void endsTheChannelOfAReplicaThatSubmitsAnOversizedPayload() {
        List<Integer> submittedLengths = new ArrayList<>();
        Cluster cluster = Reflection.newProxy(Cluster.class, (_, method, arguments) -> {
            if (method.getName().equals("submit")) {
                submittedLengths.add(((byte[]) arguments[0]).length);
            }
            return null;
        });
        byte[] header = new ReplicaHeader(64, 1, 1).prependTo(new byte[0]);
        Iterator<Integer> lengths =
                List.of(Payload.MAX_DATA_BYTES, Payload.MAX_DATA_BYTES + 1).iterator();
        FeedChannel channel = new FeedChannel(Reflection.newProxy(
                BulkChannel.class,
                (_, _, _) -> FeedCodec.encodeMessage(new FeedMessage.Submit(Arrays.copyOf(header, lengths.next())))));

        assertThatThrownBy(() -> createFeed(cluster).receiveMessages(channel))
                .hasMessageContaining("a payload is too large");
        assertThat(submittedLengths).containsExactly(Payload.MAX_DATA_BYTES);
    }

    @Test
    void sendsNoPartOfACheckpointToARemovedReplica() {
        Feed feed = createFeed(Reflection.newProxy(Cluster.class, (_, _, _) -> null));
        List<byte[]> frames = new ArrayList<>();

        assertThatThrownBy(() -> feed.serveTransfer(createIdleChannel(frames))).hasMessageContaining("removed");
        assertThat(frames).isEmpty();
    }

    @Test
    void stopsTakingThePayloadsOfARemovedReplica() {
        Feed feed = createFeed(Reflection.newProxy(Cluster.class, (_, _, _) -> null));
        byte[] frame =
                FeedCodec.encodeMessage(new FeedMessage.Submit(new ReplicaHeader(65, 1, 1).prependTo(new byte[0])));
        long deadlineNanos = System.nanoTime() + Duration.ofSeconds(10).toNanos();
        FeedChannel channel = new FeedChannel(Reflection.newProxy(BulkChannel.class, (_, method, _) -> {
            assertThat(System.nanoTime() - deadlineNanos).isNegative();
            return method.getName().equals("getPeerId") ? (Object) 64 : frame;
        }));

        assertThatThrownBy(() -> feed.receiveMessages(channel)).hasMessage("replica 64 has been removed");
    }

    @Test
    void endsTheFeedOfAReplicaWhoseMessagesDoNotArrive() throws IOException {
        Feed feed = createFeed(Reflection.newProxy(Cluster.class, (_, _, _) -> null));
        List<byte[]> frames = new ArrayList<>();

        feed.sendEntries(new FeedChannel(createIdleChannel(frames)), new FeedMessage.Subscribe(2, null));

        assertThat(((FeedMessage.Refusal) FeedCodec.decodeMessage(frames.getLast())).reason())
                .contains("received nothing");
    }

    private static BulkChannel createIdleChannel(List<byte[]> sentFrames) {
        return Reflection.newProxy(BulkChannel.class, (_, method, arguments) -> switch (method.getName()) {
            case "getPeerId" -> 64;
            case "getReadIdleTime" -> Duration.ofSeconds(3);
            case "send" -> sentFrames.add((byte[]) arguments[0]);
            default -> null;
        });
    }

    private static Feed createFeed(Cluster cluster) {
        MemoryStore store = new MemoryStore();
        Engine.createFoundingState(store, new Configuration(1, List.of(new Configuration.Site(1, true, ""))), "");
        Scheduler scheduler = Reflection.newProxy(Scheduler.class, (_, _, _) -> 0L);
        Engine engine = new Engine(
                EngineConfig.createDefault(1), store, cluster, scheduler, new SplittableRandom(1), List.of());
        return new Feed(
                engine,
                store,
                cluster,
                AppliedLog.createInMemory(1, 1),
                new ReportRouter(1, (_, _) -> {}, (_, _) -> {}),
                channel -> channel.send(new byte[1], Duration.ZERO),
                Duration.ofSeconds(1));
    }
}
