package dev.ordo.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import dev.ordo.statemachine.certification.Write;
import dev.ordo.statemachine.message.Message;
import dev.ordo.statemachine.message.Step;
import dev.ordo.testkit.TestClient;
import dev.ordo.testkit.VirtualCluster;
import dev.ordo.transaction.client.ClientContext;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The chunks of all origins share a site's heap with its open transactions. */
class SiteMemoryTest {
    private static final ClientContext CANCELLED_CLIENT = Reflection.newProxy(ClientContext.class, (_, _, _) -> {
        throw new CancellationException();
    });

    private final VirtualCluster cluster = new VirtualCluster(1);
    private final TestClient client = cluster.connect(1);
    private final SiteMemory memory = cluster.getSite(1).engine.getMemory();

    @Test
    void growthWaitsForArrivingChunksButNotForAbandonedOnes() {
        client.run("SELECT 1");
        memory.heapBytes = 4 << 20;
        MemoryAccount account = new MemoryAccount(memory, CANCELLED_CLIENT, SiteMemory.Eviction.NEVER);
        Step chunk = new Step(null, List.of(), List.of(new Write(new byte[] {2}, new byte[1 << 20], null)));
        cluster.apply(new Message.Chunk(1, 0, chunk.encode()));

        assertThat(memory.awaitCapacity(512 << 10, account, CANCELLED_CLIENT)).isTrue();
        assertThatThrownBy(() -> memory.awaitCapacity(1536 << 10, account, CANCELLED_CLIENT))
                .isInstanceOf(CancellationException.class);
        cluster.runFor(Duration.ofSeconds(20));
        assertThat(memory.awaitCapacity(1536 << 10, account, CANCELLED_CLIENT)).isTrue();
    }

    @Test
    void sentChunksLeaveTheReservation() {
        client.run("CREATE TABLE notes (body text)");
        client.execute("INSERT INTO notes SELECT repeat('x', 10000) FROM generate_series(1, 200)");
        CompletableFuture<Long> commit = client.startCommit();
        assertThat(memory.transactions.getReservedBytes()).isPositive();

        cluster.runUntil(() -> memory.transactions.getReservedBytes() == 0);
        assertThat(commit).isNotDone();
    }
}
