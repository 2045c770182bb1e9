package dev.ordo.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import dev.ordo.engine.Engine;
import dev.ordo.storage.MemoryStore;
import dev.ordo.storage.Store;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** Of a heap of 64 MiB, two transactions hold 10 MiB each, and their snapshots pin 16 MiB of rows. */
class MemoryWaitTest {
    private static final long PINNED_BYTES = 16 << 20;

    private final Store store = Reflection.newProxy(
            Store.class, (_, method, _) -> method.getName().equals("getOverlayBytes") ? PINNED_BYTES : 0L);
    private final SiteMemory memory =
            new SiteMemory(store, Engine.createOfflineStateMachine(new MemoryStore(), List.of()));
    private final AtomicBoolean isCancelled = new AtomicBoolean();

    /** Each could grow if the other one ended. */
    @Test
    void refusesOneOfTwoTransactionsThatWaitForEachOther() {
        memory.heapBytes = 64 << 20;
        MemoryAccount first = createAccount();
        MemoryAccount second = createAccount();

        try (ExecutorService executor = Executors.newCachedThreadPool()) {
            CompletableFuture<Object> answer = CompletableFuture.anyOf(
                    CompletableFuture.supplyAsync(() -> first.tryGrow(6 << 20, true), executor),
                    CompletableFuture.supplyAsync(() -> second.tryGrow(6 << 20, true), executor));
            try {
                assertThat(answer).succeedsWithin(Duration.ofSeconds(3)).isEqualTo(false);
            } finally {
                isCancelled.set(true);
            }
        }
        first.release();
        assertThat(second.tryGrow(6 << 20, true)).isTrue();
    }

    /** The other one may be about to commit. */
    @Test
    void keepsWaitingForATransactionThatDoesNotWait() {
        memory.heapBytes = 64 << 20;
        MemoryAccount first = createAccount();
        MemoryAccount second = createAccount();

        CompletableFuture<Boolean> answer = CompletableFuture.supplyAsync(() -> first.tryGrow(6 << 20, true));
        assertThatThrownBy(() -> answer.get(2, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);
        second.release();

        assertThat(answer.join()).isTrue();
    }

    private MemoryAccount createAccount() {
        MemoryOwner owner = () -> {
            if (isCancelled.get()) {
                throw new CancellationException();
            }
        };
        MemoryAccount account = new MemoryAccount(memory, owner, SiteMemory.Eviction.AT_LIMIT);
        assertThat(account.tryGrow(10 << 20, true)).isTrue();
        return account;
    }
}
