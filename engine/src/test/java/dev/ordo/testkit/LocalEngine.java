package dev.ordo.testkit;

import com.google.common.reflect.Reflection;
import dev.ordo.broadcast.entry.Configuration;
import dev.ordo.broadcast.entry.Entry;
import dev.ordo.broadcast.entry.Payload;
import dev.ordo.coordinator.Cluster;
import dev.ordo.coordinator.Scheduler;
import dev.ordo.coordinator.Timeouts;
import dev.ordo.engine.Engine;
import dev.ordo.engine.EngineConfig;
import dev.ordo.memory.MemoryPool;
import dev.ordo.sql.SpillSpace;
import dev.ordo.sql.auth.ScramVerifier;
import dev.ordo.statemachine.message.DecodedEntry;
import dev.ordo.statemachine.message.Message;
import dev.ordo.statemachine.message.MessageCodec;
import dev.ordo.storage.MemoryStore;
import dev.ordo.storage.Snapshot;
import dev.ordo.storage.Store;
import java.lang.reflect.InvocationTargetException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;

/**
 * A single site without a log or a network, for tests of the layers above the engine. Its order is immediate, and
 * its one thread does all background work.
 */
public final class LocalEngine implements AutoCloseable {
    private static final int SITE_ID = 1;

    private final ScheduledThreadPoolExecutor executor = new ScheduledThreadPoolExecutor(
            1, Thread.ofPlatform().name("local-engine").daemon().factory(), new ThreadPoolExecutor.DiscardPolicy());

    private final Engine engine;
    private long lastSeqno = 1;
    private long lastCounter;
    private volatile boolean hasCaughtUp = true;
    private volatile boolean isCutOff;
    private volatile double writePressure;
    private volatile long pinnedBytes;
    private final AtomicInteger barrierCount = new AtomicInteger();
    public volatile long wallClockOffsetMicros;

    /** Emulates a partition that the site has not detected yet. */
    public volatile boolean dropsPayloads;

    /** Gets each message before it is applied. */
    public volatile Consumer<Message> messageListener = _ -> {};

    /** Null, or the holder of the exception that reads of the next snapshots throw. */
    private volatile AtomicReference<RuntimeException> snapshotFailure;

    private LocalEngine(String password, SpillSpace spillSpace) {
        MemoryStore memoryStore = new MemoryStore();
        Store store = Reflection.newProxy(Store.class, (_, method, arguments) -> {
            try {
                AtomicReference<RuntimeException> failure = snapshotFailure;
                if (failure != null && method.getName().equals("acquireSnapshot")) {
                    return wrapSnapshot(memoryStore.acquireSnapshot(), failure);
                }
                if (Set.of("getOverlayBytes", "getReclaimableBytes").contains(method.getName())) {
                    return (long) (writePressure * Runtime.getRuntime().maxMemory() / 2)
                            + (method.getName().equals("getOverlayBytes") ? pinnedBytes : 0);
                }
                return method.getName().endsWith("Pressure")
                        ? (Object) writePressure
                        : method.invoke(memoryStore, arguments);
            } catch (InvocationTargetException e) {
                throw e.getCause();
            }
        });
        executor.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
        Engine.createFoundingState(
                store,
                new Configuration(1, List.of(new Configuration.Site(SITE_ID, true, "local"))),
                ScramVerifier.create(password).format());
        EngineConfig config = new EngineConfig(
                SITE_ID,
                0,
                true,
                true,
                EngineConfig.DEFAULT_INITIAL_WINDOW_BYTES,
                EngineConfig.DEFAULT_HOLD_DELAY_NANOS,
                Timeouts.DEFAULT,
                spillSpace);
        engine = new Engine(
                config, store, new LoopbackCluster(), new ExecutorScheduler(), new SplittableRandom(), List.of());
    }

    /** Starts a site in memory, with the oracle on, whose user {@code ordo} has password. */
    public static LocalEngine start(String password) {
        return start(password, null);
    }

    /** Unless spillSpace is null, large transactions spill. */
    public static LocalEngine start(String password, SpillSpace spillSpace) {
        LocalEngine local = new LocalEngine(password, spillSpace);
        local.engine.start();
        return local;
    }

    private static Snapshot wrapSnapshot(Snapshot snapshot, AtomicReference<RuntimeException> failure) {
        return Reflection.newProxy(Snapshot.class, (_, method, arguments) -> {
            if (failure.get() != null && Set.of("get", "scan").contains(method.getName())) {
                throw failure.get();
            }
            try {
                return method.invoke(snapshot, arguments);
            } catch (InvocationTargetException e) {
                throw e.getCause();
            }
        });
    }

    /** Makes later snapshots subject to {@link #failTrackedSnapshots}. */
    public void trackSnapshots() {
        snapshotFailure = new AtomicReference<>();
    }

    /** Makes each read throw failure in the snapshots that were acquired since {@link #trackSnapshots}. */
    public void failTrackedSnapshots(RuntimeException failure) {
        snapshotFailure.set(failure);
        snapshotFailure = null;
    }

    public void setCaughtUp(boolean hasCaughtUp) {
        this.hasCaughtUp = hasCaughtUp;
    }

    public void applyMessage(Message message) {
        byte[] payload = MessageCodec.encodeBatch(0, MessageCodec.encodeMessage(message));
        CompletableFuture.runAsync(() -> new LoopbackCluster().submit(payload), executor)
                .join();
    }

    public void setWritePressure(double writePressure) {
        this.writePressure = writePressure;
    }

    /** Sets the heap that the store reports for old snapshots. */
    public void setPinnedBytes(long pinnedBytes) {
        this.pinnedBytes = pinnedBytes;
    }

    /** Reserves all but byteCount of the site's budget for transactions. */
    public void limitMemory(long byteCount) {
        MemoryPool memory = engine.getMemory().transactions;
        MemoryBudgets.reserveAll(memory);
        memory.release(byteCount);
    }

    /** Makes the site's shared heap budget assume heapBytes. */
    public void setHeapBytes(long heapBytes) {
        engine.getMemory().heapBytes = heapBytes;
    }

    /** Makes the site lose its majority, and so its lease. */
    public void cutOff() {
        isCutOff = true;
    }

    /** Returns the number of barriers that have been ordered. */
    public int getBarrierCount() {
        return barrierCount.get();
    }

    public Engine getEngine() {
        return engine;
    }

    @Override
    public void close() {
        engine.close();
        CompletableFuture.runAsync(executor::shutdown, executor).join();
        executor.close();
    }

    private final class ExecutorScheduler implements Scheduler {
        @Override
        public long getNanoTime() {
            return System.nanoTime();
        }

        @Override
        public long getWallClockMicros() {
            return wallClockOffsetMicros + ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
        }

        @Override
        @SuppressWarnings("FutureReturnValueIgnored") // A failure goes to the thread's handler instead.
        public void schedule(Runnable task, long delayNanos) {
            executor.schedule(
                    () -> {
                        try {
                            task.run();
                        } catch (RuntimeException | Error e) {
                            Thread thread = Thread.currentThread();
                            thread.getUncaughtExceptionHandler().uncaughtException(thread, e);
                        }
                    },
                    delayNanos,
                    TimeUnit.NANOSECONDS);
        }
    }

    private final class LoopbackCluster implements Cluster {
        @Override
        public void submit(byte[] payload) {
            if (isCutOff || dropsPayloads) {
                return;
            }
            Entry entry = new Entry(++lastSeqno, 0, 0, new Payload(SITE_ID, 0, ++lastCounter, false, payload));
            DecodedEntry decoded = engine.decodeEntry(entry);
            barrierCount.addAndGet((int) decoded.getMessages().stream()
                    .filter(Message.Barrier.class::isInstance)
                    .count());
            decoded.getMessages().forEach(messageListener);
            engine.prefetch(decoded);
            engine.awaitAdmission(decoded);
            engine.applyEntry(decoded);
            engine.publish(0);
        }

        @Override
        public void endEpoch() {}

        @Override
        public void sendToPeer(int siteId, byte[] message) {}

        @Override
        public List<Site> getSites() {
            return List.of(new Site(SITE_ID, "local", "active", true));
        }

        @Override
        public boolean hasMajority() {
            return !isCutOff;
        }

        @Override
        public boolean hasCaughtUp() {
            return hasCaughtUp;
        }

        @Override
        public void reportDivergence(long seqno) {
            throw new AssertionError("a single site cannot diverge: seqno=" + seqno);
        }
    }
}
