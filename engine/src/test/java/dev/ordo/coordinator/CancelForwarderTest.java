package dev.ordo.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.ordo.testkit.VirtualCluster;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cancel request that arrives at another site than its session's. */
class CancelForwarderTest {
    private final VirtualCluster cluster = new VirtualCluster(3);

    @Test
    void requestReachesTheSiteOfItsSession() {
        List<List<Integer>> requests = new ArrayList<>();
        getForwarder(2).setLocalHandler((processId, secretKey) -> requests.add(List.of(processId, secretKey)));

        assertThat(cluster.await(getForwarder(1).forwardRequest(2, 2_000_007, -42, () -> true)))
                .isTrue();
        assertThat(requests).containsExactly(List.of(2_000_007, -42));
    }

    @Test
    void requestWhoseConnectionHasClosedCancelsNothing() {
        List<Integer> processIds = new ArrayList<>();
        getForwarder(2).setLocalHandler((processId, _) -> processIds.add(processId));
        AtomicBoolean isConnectionOpen = new AtomicBoolean(true);
        CompletableFuture<Boolean> result = getForwarder(1).forwardRequest(2, 2_000_007, -42, isConnectionOpen::get);
        isConnectionOpen.set(false);

        assertThat(cluster.await(result)).isFalse();
        cluster.runFor(Duration.ofSeconds(3));
        assertThat(processIds).isEmpty();
    }

    @Test
    void requestForAnUnknownSiteIsDropped() {
        assertThat(getForwarder(1).forwardRequest(-9, -9_000_007, 42, () -> true))
                .isCompletedWithValue(false);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3})
    void delayedMessageCancelsNothingAfterTheRequestHasEnded(int delayedMessageIndex) {
        for (int delayMillis = 100; delayMillis < 5000; delayMillis += 200) {
            Queue<byte[]> messages = new ArrayDeque<>();
            List<CancelForwarder> forwarders = List.of(createForwarder(messages), createForwarder(messages));
            CompletableFuture<Boolean> result = forwarders.get(0).forwardRequest(2, 2_000_007, -42, () -> true);
            forwarders.get(1).setLocalHandler((_, _) -> assertThat(result).isNotDone());

            for (int index = 0; !messages.isEmpty(); index++) {
                cluster.runFor(Duration.ofMillis(index == delayedMessageIndex ? delayMillis : 0));
                forwarders.get(1 - index % 2).handlePeerMessage(1 + index % 2, messages.remove());
            }
            assertThat(cluster.await(result) || delayMillis > 1000).isTrue();
        }
    }

    @Test
    void responseToAnEndedRequestDoesNotAffectTheNext() {
        Queue<byte[]> requests = new ArrayDeque<>();
        Queue<byte[]> responses = new ArrayDeque<>();
        CancelForwarder sender = createForwarder(requests);
        assertThat(cluster.await(sender.forwardRequest(2, 2_000_007, -42, () -> true)))
                .isFalse();
        createForwarder(responses).handlePeerMessage(1, requests.remove());

        CompletableFuture<Boolean> nextResult = sender.forwardRequest(2, 2_000_007, -42, () -> true);
        sender.handlePeerMessage(2, responses.remove());
        assertThat(nextResult).isNotDone();
        assertThat(requests).hasSize(1);
    }

    private CancelForwarder createForwarder(Queue<byte[]> sentMessages) {
        Cluster peers = Reflection.newProxy(
                Cluster.class,
                (_, method, arguments) -> method.getName().equals("sendToPeer")
                        ? sentMessages.add((byte[]) arguments[1])
                        : method.invoke(cluster.getSite(1), arguments));
        return new CancelForwarder(peers, cluster.getSite(1));
    }

    private CancelForwarder getForwarder(int siteId) {
        return cluster.getSite(siteId).engine.getCancelForwarder();
    }
}
