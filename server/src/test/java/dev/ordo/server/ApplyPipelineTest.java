package dev.ordo.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.primitives.Longs;
import com.google.common.reflect.Reflection;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.ordo.broadcast.entry.Configuration;
import dev.ordo.broadcast.entry.Entry;
import dev.ordo.broadcast.entry.Payload;
import dev.ordo.broadcast.entry.Rejoin;
import dev.ordo.coordinator.Cluster;
import dev.ordo.engine.Engine;
import dev.ordo.engine.EngineConfig;
import dev.ordo.recovery.evidence.AppliedEntryFile;
import dev.ordo.recovery.evidence.LogWatermark;
import dev.ordo.replica.AppliedLog;
import dev.ordo.sql.ExpectedFailure;
import dev.ordo.statemachine.certification.Read;
import dev.ordo.statemachine.message.DecodedEntry;
import dev.ordo.statemachine.message.Invocation;
import dev.ordo.statemachine.message.Message;
import dev.ordo.statemachine.message.MessageCodec;
import dev.ordo.statemachine.message.Step;
import dev.ordo.statemachine.version.ClusterVersion;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Cursor;
import dev.ordo.storage.MemoryStore;
import dev.ordo.storage.StorageException;
import dev.ordo.storage.Store;
import dev.ordo.storage.StoreWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ref.WeakReference;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Each entry here fills the limit of decoded bytes, so the next is decoded only after its publication. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ApplyPipelineTest {
    private static final int ENTRY_BYTES = 5 << 20;
    private static final byte[] CLUSTER_RECORD_KEY = {0, 0x56};
    private static final long SKIPPED_SEQNO = 13;
    private static final byte[] BARRIER_PAYLOAD =
            MessageCodec.encodeBatch(1, MessageCodec.encodeMessage(new Message.Barrier()));

    private final List<Throwable> failures = new CopyOnWriteArrayList<>();
    private final SiteThreads threads = new SiteThreads(failures::add);
    private final SystemScheduler scheduler = new SystemScheduler("test", threads);
    private final List<String> transferReasons = new CopyOnWriteArrayList<>();
    private volatile long donorSeqno;
    private volatile Duration publicationDelay = Duration.ZERO;
    private volatile boolean hasStoreFailed;
    private volatile Runnable entryStartHook = () -> {};
    private Engine engine;
    private int clusterVersion = ClusterVersion.SUPPORTED;
    private MemoryStore store;
    private ApplyPipeline pipeline;
    private byte[] payload;
    private EntrySkip skip;

    @TempDir
    private Path directory;

    @BeforeEach
    void startPipeline() {
        startPipeline(SKIPPED_SEQNO);
    }

    /** Starts from the founding state, like a site that has crashed before its first flush. */
    private void startPipeline(long skippedSeqno) {
        store = new MemoryStore();
        skip = new EntrySkip(directory, skippedSeqno, List.of(4), () -> List.of(2, 3, 4));
        try {
            skip.appliedEntry.startRun(directory.resolve("volatile"), List.of());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        Engine.createFoundingState(store, new Configuration(1, List.of(new Configuration.Site(1, true, ""))), "");
        MemoryStore foundingStore = store;
        store = new MemoryStore();
        store.getWriter().beginEntry(1);
        try (Cursor rows = foundingStore.getWriter().scan(new byte[0], null, false, BlockingMode.BLOCKING)) {
            while (rows.next()) {
                byte[] value = rows.getValue().clone();
                if (Arrays.equals(rows.getKey(), CLUSTER_RECORD_KEY)) {
                    value[1] = (byte) clusterVersion;
                }
                store.getWriter().put(rows.getKey(), value);
            }
        }
        store.getWriter().publish();
        SplittableRandom random = new SplittableRandom(1);
        byte[] command = new byte[ENTRY_BYTES];
        random.nextBytes(command);
        payload = MessageCodec.encodeBatch(1, MessageCodec.encodeMessage(new Message.Command(command)));
        Cluster cluster = Reflection.newProxy(Cluster.class, (_, _, _) -> null);
        StoreWriter writer = store.getWriter();
        StoreWriter hookedWriter = Reflection.newProxy(StoreWriter.class, (_, method, arguments) -> {
            Object result = method.invoke(writer, arguments);
            if (method.getName().equals("beginEntry")) {
                entryStartHook.run();
            }
            return result;
        });
        Store hookedStore = Reflection.newProxy(
                Store.class,
                (_, method, arguments) ->
                        method.getName().equals("getWriter") ? hookedWriter : method.invoke(store, arguments));
        engine = new Engine(new EngineConfig(1, 0, true, false), hookedStore, cluster, scheduler, random, List.of());
        Store failingStore = Reflection.newProxy(Store.class, (_, method, arguments) -> {
            if (hasStoreFailed && method.getName().equals("getWriter")) {
                throw new StorageException("the store has failed");
            }
            return method.invoke(store, arguments);
        });
        pipeline = new ApplyPipeline(
                engine,
                failingStore,
                new DurablePrefix(store, 1),
                skip,
                _ -> Uninterruptibles.sleepUninterruptibly(publicationDelay),
                (reason, _) -> transferReasons.add(reason),
                () -> donorSeqno,
                1,
                threads);
        pipeline.deliverOptimistic(new Entry(2, 0, 0, new Rejoin(1, 1)));
    }

    @AfterEach
    void closeScheduler() {
        scheduler.close();
        assertThat(failures).isEmpty();
    }

    @Test
    void appliesBacklogBeyondDecodedLimitAfterDiscard() {
        deliverPayloads(3, 6);
        flushFor(Duration.ofMillis(50));
        pipeline.discardOptimistic(3);
        deliverPayloads(3, 12);
        // The apply thread now finishes each decoded entry well before its next publication is due.
        for (long seqno = 2; seqno <= 10; seqno += 2) {
            flushFor(Duration.ofMillis(100));
            pipeline.deliverUniform(seqno + 2);
            waitForPublication(seqno + 2);
        }
        pipeline.close();
    }

    @Test
    void copiesRowsPastAnEntryOfAnEarlierReleaseOnlyIfADonorHasAppliedIt() {
        clusterVersion = 1;
        pipeline.close();
        donorSeqno = 2;
        applyConflictingCommit();
        assertThat(failures.removeFirst()).hasMessageContaining("clusterVersion=1");
        donorSeqno = 3;
        applyConflictingCommit();
        assertThat(transferReasons).containsExactly("only an earlier release can decide the entry with seqno=3");
        assertThat(store.getPublishedSeqno()).isEqualTo(2);
    }

    private void applyConflictingCommit() {
        startPipeline(0);
        Step conflictingStep = new Step(
                new Invocation(1, null, new byte[0], new long[0], null, false, false, null),
                List.of(Read.ofKey(Read.Kind.VALUE, CLUSTER_RECORD_KEY)),
                List.of());
        payload = MessageCodec.encodeBatch(
                1, MessageCodec.encodeMessage(new Message.Commit(1, 0, null, List.of(conflictingStep), 0, 0)));
        pipeline.deliverUniform(2);
        waitForPublication(2);
        deliverPayloads(3, 3);
        pipeline.deliverUniform(3);
        await().pollInSameThread().until(() -> {
            pipeline.flush();
            return failures.size() + transferReasons.size() > 0;
        });
        pipeline.close();
    }

    private void waitForPublication(long seqno) {
        await().pollInSameThread().pollInterval(Duration.ofMillis(10)).until(() -> {
            pipeline.flush();
            return store.getPublishedSeqno() == seqno;
        });
    }

    @Test
    void appliesPayloadsBeyondTheLogButNoConfiguration() {
        payload = BARRIER_PAYLOAD;
        deliverPayloads(3, 3);
        pipeline.deliverOptimistic(
                new Entry(4, 0, 0, new Configuration(2, List.of(new Configuration.Site(1, true, "")))));
        pipeline.deliverUniform(4);
        waitForPublication(3);
        flushFor(Duration.ofMillis(100));
        assertThat(store.getPublishedSeqno()).isEqualTo(3);
        assertThat(store.getFlushedSeqno()).isEqualTo(1);

        pipeline.reportDurable(4);
        waitForPublication(4);
        assertThat(store.getFlushedSeqno()).isEqualTo(4);
        pipeline.close();
    }

    @Test
    void appliesTheStepsOfATakeoverBeyondTheLog() {
        Configuration.Site voter = new Configuration.Site(1, true, "", "north", false);
        Configuration.Site standby = new Configuration.Site(2, false, "", "north", true);
        Configuration initial = new Configuration(2, List.of(voter, standby));
        Configuration begun = initial.beginTakeover(1, 2);
        Configuration promoted = begun.replaceSite(standby.asVoter());
        Configuration ended = promoted.endTakeover(voter.asStandby());
        Configuration begunAgain = ended.beginTakeover(2, 1);
        long seqno = 2;
        for (Configuration next : List.of(initial, begun, promoted, ended, begunAgain, begunAgain.removeSite(1))) {
            pipeline.deliverOptimistic(new Entry(++seqno, 0, 0, next));
        }
        pipeline.deliverUniform(8);
        pipeline.reportDurable(3);

        waitForPublication(7);
        flushFor(Duration.ofMillis(100));
        assertThat(store.getPublishedSeqno()).as("before the removal").isEqualTo(7);
        assertThat(store.getFlushedSeqno()).isEqualTo(3);
        pipeline.close();
    }

    @Test
    void appliesTheAdditionAndPromotionOfASiteBeyondTheLog() {
        Configuration added = new Configuration(1, List.of(new Configuration.Site(1, true, ""))).putSite(2, "");
        Configuration promoted = added.replaceSite(new Configuration.Site(2, true, ""));
        long seqno = 2;
        for (Configuration next : List.of(added, promoted, promoted.removeSite(2))) {
            pipeline.deliverOptimistic(new Entry(++seqno, 0, 0, next));
        }
        pipeline.deliverUniform(5);

        waitForPublication(4);
        flushFor(Duration.ofMillis(100));
        assertThat(store.getPublishedSeqno()).as("before the removal").isEqualTo(4);
        assertThat(store.getFlushedSeqno()).isEqualTo(1);
        pipeline.close();
    }

    /** The wait for a slow disk can end the site's lease. */
    @Test
    void appliesTheRemovalOfASiteBeyondTheLog() {
        Configuration added = new Configuration(1, List.of(new Configuration.Site(1, true, ""))).putSite(2, "");
        pipeline.deliverOptimistic(new Entry(3, 0, 0, added));
        pipeline.deliverOptimistic(new Entry(4, 0, 0, added.removeSite(2)));
        pipeline.deliverUniform(4);

        waitForPublication(3);
        flushFor(Duration.ofMillis(100));
        ExpectedFailure.assertStillFails(
                "seqno of the removal",
                () -> assertThat(store.getPublishedSeqno())
                        .as("seqno of the removal")
                        .isEqualTo(4));
        pipeline.close();
    }

    /** A store that has failed on a full disk stops the log, so only a restart ends this wait. */
    @Test
    void reportsStoreFailureWhileWaitingForTheLog() {
        payload = BARRIER_PAYLOAD;
        deliverPayloads(3, 3);
        pipeline.deliverOptimistic(
                new Entry(4, 0, 0, new Configuration(2, List.of(new Configuration.Site(1, true, "")))));
        pipeline.deliverUniform(4);
        waitForPublication(3);

        hasStoreFailed = true;
        await().until(() -> !failures.isEmpty());
        assertThat(failures.removeFirst()).isInstanceOf(StorageException.class);
        assertThat(store.getPublishedSeqno()).isEqualTo(3);
        pipeline.close();
    }

    @Test
    void abandonsAnEntryThatTheShutdownCancels() {
        failEntry(true, new CancellationException());
        assertThat(failures).isEmpty();
        assertThat(transferReasons).isEmpty();
    }

    @Test
    void reportsACancellationWithoutAShutdown() {
        failEntry(false, new CancellationException());
        assertThat(failures.removeFirst()).isInstanceOf(CancellationException.class);
        assertThat(skip.failedEntry.getSeqno()).isEqualTo(3);
    }

    @Test
    void reportsAnotherFailureDuringAShutdown() {
        failEntry(true, new IllegalStateException());
        assertThat(failures.removeFirst()).isInstanceOf(IllegalStateException.class);
        assertThat(skip.failedEntry.getSeqno()).isEqualTo(3);
    }

    /** Throws failure within the entry with seqno 3, and checks that neither it nor its successor is published. */
    private void failEntry(boolean closesEngine, RuntimeException failure) {
        pipeline.deliverUniform(2);
        waitForPublication(2);
        CompletableFuture<Boolean> entryStarted = new CompletableFuture<>();
        entryStartHook = () -> {
            entryStartHook = () -> {};
            if (closesEngine) {
                engine.close();
                scheduler.close(); // Runs the task that cancels the builds.
            }
            entryStarted.complete(true);
            throw failure;
        };
        payload = BARRIER_PAYLOAD;
        deliverPayloads(3, 4);
        pipeline.deliverUniform(4);
        pipeline.flush();
        entryStarted.join();
        flushFor(Duration.ofMillis(100));
        pipeline.close();
        assertThat(store.getPublishedSeqno()).isEqualTo(2);
    }

    @Test
    void closesWhileApplyThreadWaitsForUndecodedEntry() {
        deliverPayloads(3, 6);
        pipeline.deliverUniform(6);
        pipeline.flush();
        await().until(() -> store.getPublishedSeqno() == 3);

        pipeline.close();
        assertThat(store.getPublishedSeqno()).isBetween(3L, 4L);
    }

    @Test
    void skipsAnUndecodableEntryOnceAllSitesHaveVoted() {
        pipeline.close();
        startPipeline(0);
        deliverThroughSkippedSeqno(new byte[] {99});
        applyUntilFailure();

        startPipeline(SKIPPED_SEQNO);
        deliverThroughSkippedSeqno(new byte[] {99});
        pipeline.deliverUniform(SKIPPED_SEQNO - 1);
        waitForPublication(SKIPPED_SEQNO - 1);
        List<Integer> informedSiteIds = new ArrayList<>();
        skip.sendVote((siteId, _) -> informedSiteIds.add(siteId));
        assertThat(informedSiteIds).isEmpty();
        await().until(() -> pipeline.findStall(Duration.ZERO) == null);

        skip.handleVote(2, Longs.toByteArray(SKIPPED_SEQNO));
        skip.handleVote(3, Longs.toByteArray(SKIPPED_SEQNO + 1));
        pipeline.deliverUniform(SKIPPED_SEQNO + 1);
        pipeline.flush();
        await().untilAsserted(() -> assertThat(pipeline.findStall(Duration.ofMillis(200)))
                .isEqualTo("the apply thread is stuck at seqno=13, and needs the votes of the sites [3] to skip it"));
        assertThat(store.getPublishedSeqno()).isEqualTo(SKIPPED_SEQNO - 1);

        skip.handleVote(3, Longs.toByteArray(SKIPPED_SEQNO));
        waitForPublication(SKIPPED_SEQNO + 1);
        skip.sendVote((siteId, _) -> informedSiteIds.add(siteId));
        assertThat(informedSiteIds).containsExactly(2, 3, 4);
        pipeline.close();
    }

    @Test
    void keepsSkippingAnEntryAfterTheSettingNamesAnother() {
        pipeline.close();
        new FailedEntryFile(directory).recordFailure(SKIPPED_SEQNO);
        for (long configuredSeqno : List.of(SKIPPED_SEQNO, SKIPPED_SEQNO + 5)) {
            startPipeline(configuredSeqno);
            skip.handleVote(2, Longs.toByteArray(configuredSeqno));
            skip.handleVote(3, Longs.toByteArray(configuredSeqno));
            deliverThroughSkippedSeqno(new byte[] {99});
            pipeline.deliverUniform(SKIPPED_SEQNO + 1);
            waitForPublication(SKIPPED_SEQNO + 1);
            pipeline.close();
        }
    }

    @Test
    void archiveReadsASkippedEntryFromTheLogWithoutItsMessages() {
        Entry entry = new Entry(SKIPPED_SEQNO, 0, 0, new Payload(1, 1, 1, false, BARRIER_PAYLOAD));
        AppliedLog.DiskLog log = skip.withholdVotedEntries((_, _, _) -> List.of(entry));
        assertThat(log.readEntries(SKIPPED_SEQNO, SKIPPED_SEQNO, 1000)).isEmpty();

        skip.skippedEntries.addEntry(entry);
        assertThat(log.readEntries(SKIPPED_SEQNO, SKIPPED_SEQNO, 1000))
                .singleElement()
                .satisfies(archived ->
                        assertThat(new DecodedEntry(archived).getMessages()).isEmpty());
    }

    @Test
    void refusesToSkipAnEntryThatAnEarlierRunHasApplied() throws IOException {
        pipeline.close();
        for (long appliedSeqno : List.of(SKIPPED_SEQNO, SKIPPED_SEQNO - 1)) {
            LogWatermark.Position position = new LogWatermark.Position(0, appliedSeqno);
            new AppliedEntryFile(directory)
                    .startRun(directory.resolve("volatile"), List.of(new LogWatermark.Mark(position, position, false)));
        }
        new FailedEntryFile(directory).recordFailure(SKIPPED_SEQNO);
        startPipeline(SKIPPED_SEQNO);
        deliverThroughSkippedSeqno(BARRIER_PAYLOAD);
        skip.handleVote(2, Longs.toByteArray(SKIPPED_SEQNO));
        skip.handleVote(3, Longs.toByteArray(SKIPPED_SEQNO));

        assertThat(applyUntilFailure()).hasMessageContaining("an earlier run has applied engine.skip_seqno=13");
    }

    @Test
    void refusesToSkipAPublishedEntryThatTheWatermarkLacks() {
        pipeline.close();
        startPipeline(0);
        deliverThroughSkippedSeqno(BARRIER_PAYLOAD);
        pipeline.deliverUniform(SKIPPED_SEQNO);
        waitForPublication(SKIPPED_SEQNO);
        pipeline.close();
        new FailedEntryFile(directory).recordFailure(SKIPPED_SEQNO);
        startPipeline(SKIPPED_SEQNO);
        deliverThroughSkippedSeqno(BARRIER_PAYLOAD);
        skip.handleVote(2, Longs.toByteArray(SKIPPED_SEQNO));
        skip.handleVote(3, Longs.toByteArray(SKIPPED_SEQNO));

        assertThat(applyUntilFailure()).hasMessageContaining("an earlier run has applied engine.skip_seqno=13");
    }

    @Test
    void refusesToSkipAnEntryThatHasNotFailed() {
        deliverThroughSkippedSeqno(BARRIER_PAYLOAD);
        skip.handleVote(2, Longs.toByteArray(SKIPPED_SEQNO));
        skip.handleVote(3, Longs.toByteArray(SKIPPED_SEQNO));

        assertThat(applyUntilFailure()).hasMessageContaining("has not failed at engine.skip_seqno=13");
        assertThat(store.getPublishedSeqno()).isLessThan(SKIPPED_SEQNO);
        List<Integer> informedSiteIds = new ArrayList<>();
        skip.sendVote((siteId, _) -> informedSiteIds.add(siteId));
        assertThat(informedSiteIds).isEmpty();
    }

    /** Sealing the file would make the next entry wait for four fsyncs, which on a slow disk would seal it again. */
    @Test
    void takesSlowWritesAfterAnEntryForNoStall() throws IOException {
        publicationDelay = Duration.ofSeconds(3);
        pipeline.deliverUniform(2);
        waitForPublication(2);
        Uninterruptibles.sleepUninterruptibly(publicationDelay);

        assertThat(skip.appliedEntry.readBound(directory.resolve("volatile")).isSealed())
                .isFalse();
        pipeline.close();
    }

    @Test
    void recordsAStalledEntryUntilItIsApplied() {
        deliverPayloads(3, 4);
        pipeline.deliverUniform(4);
        pipeline.flush(); // Entry 4 is decoded only at a later flush.
        await().until(() -> new FailedEntryFile(directory).getSeqno() == 4);

        waitForPublication(4);
        assertThat(new FailedEntryFile(directory).getSeqno()).isZero();
        pipeline.close();
    }

    @Test
    void limitsDecodedEntriesByTheirUncompressedSize() {
        payload = MessageCodec.encodeBatch(1, MessageCodec.encodeMessage(new Message.Command(new byte[ENTRY_BYTES])));
        deliverPayloads(3, 4);
        pipeline.deliverUniform(4);
        pipeline.flush();

        await().atMost(Duration.ofSeconds(50))
                .until(() -> new FailedEntryFile(directory).getSeqno() == 4 || store.getPublishedSeqno() == 4);
        assertThat(store.getPublishedSeqno()).isLessThan(4);
        pipeline.close();
    }

    @Test
    void releasesAppliedEntriesBeforeTheirBatchEnds() {
        WeakReference<byte[]> firstPayload = new WeakReference<>(payload);
        deliverPayloads(3, 3);
        payload = payload.clone();
        deliverPayloads(4, 10);
        pipeline.deliverUniform(10);
        await().atMost(Duration.ofSeconds(50)).pollInSameThread().until(() -> {
            pipeline.flush();
            return store.getPublishedSeqno() >= 5;
        });

        await().atMost(Duration.ofSeconds(50)).until(() -> {
            System.gc();
            return firstPayload.refersTo(null);
        });
        pipeline.close();
    }

    @Test
    void keepsTheFailedEntryWhenAnEarlierOneStallsAfterARestart() {
        pipeline.close();
        new FailedEntryFile(directory).recordFailure(9);
        FailedEntryFile restarted = new FailedEntryFile(directory);
        restarted.recordFailure(5);
        restarted.recordApplied(5);
        assertThat(new FailedEntryFile(directory).getSeqno()).isEqualTo(9);
    }

    private Throwable applyUntilFailure() {
        pipeline.deliverUniform(SKIPPED_SEQNO + 1);
        pipeline.flush();
        await().until(() -> !failures.isEmpty() || store.getPublishedSeqno() > SKIPPED_SEQNO);
        pipeline.close();
        assertThat(failures).hasSize(1);
        return failures.removeFirst();
    }

    /** Delivers the entry after it too. */
    private void deliverThroughSkippedSeqno(byte[] skippedPayload) {
        for (long seqno = 3; seqno <= SKIPPED_SEQNO + 1; seqno++) {
            payload = seqno == SKIPPED_SEQNO ? skippedPayload : BARRIER_PAYLOAD;
            deliverPayloads(seqno, seqno);
        }
    }

    private void deliverPayloads(long firstSeqno, long lastSeqno) {
        for (long seqno = firstSeqno; seqno <= lastSeqno; seqno++) {
            pipeline.deliverOptimistic(new Entry(seqno, 0, 0, new Payload(1, 1, seqno - 2, seqno == 3, payload)));
        }
    }

    private void flushFor(Duration duration) {
        await().pollInSameThread().during(duration).until(() -> {
            pipeline.flush();
            return true;
        });
    }
}
