package dev.ordo.checker;

import dev.ordo.bench.Endpoint;
import dev.ordo.bench.Parallel;
import dev.ordo.checker.Attempt.ReadMode;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/** Runs the list-append workload until it is closed, and writes each attempt to a file. */
public final class Recorder implements AutoCloseable {
    private static final int MAX_PAUSE_MILLIS = 40;
    private static final List<ReadMode> POLLING_MODES = List.of(ReadMode.SESSION, ReadMode.STALE);

    /**
     * What to run.
     *
     * @param endpoints one for each of {@code siteIds}, which may include replicas. None may fail over
     * @param clientCount the connections at each site that run random transactions
     * @param roamingClientCount the clients that move between sites. They need Ordo's own settings and functions
     */
    public record Settings(List<Endpoint> endpoints, List<Integer> siteIds, int clientCount, int roamingClientCount) {
        /** Numbers the sites from {@code firstSite}. */
        public Settings(List<Endpoint> endpoints, int firstSite, int clientCount, int roamingClientCount) {
            this(
                    endpoints,
                    IntStream.range(firstSite, firstSite + endpoints.size())
                            .boxed()
                            .toList(),
                    clientCount,
                    roamingClientCount);
        }

        public Settings {
            if (clientCount < 1 || roamingClientCount < 0) {
                throw new IllegalArgumentException(
                        "clientCount=%d must be positive, and roamingClientCount=%d not negative"
                                .formatted(clientCount, roamingClientCount));
            }
        }
    }

    private final Recording recording;
    private final List<CompletableFuture<Void>> workers = new ArrayList<>();
    private volatile boolean isStopped;

    private Recorder(Recording recording) {
        this.recording = recording;
    }

    /** Opens the connections of the clients that stay at one site, and then starts all clients. */
    public static Recorder start(Settings settings, HistoryDirectory directory)
            throws IOException, SQLException, InterruptedException {
        var recording = new Recording(directory);
        var workers = new ArrayList<Worker>();
        var connectTasks = new ArrayList<Callable<Connection>>();
        var siteIds = settings.siteIds().iterator();
        for (Endpoint endpoint : settings.endpoints()) {
            int site = siteIds.next();
            String client = "local-" + recording.createId();
            var lastCommittedKey = new AtomicLong();
            for (int index = 0; index < POLLING_MODES.size() + settings.clientCount(); index++) {
                var session = new RecordingSession(recording, endpoint, site, client);
                connectTasks.add(session::open);
                workers.add(
                        index < POLLING_MODES.size()
                                ? new PollingWorker(recording, session, POLLING_MODES.get(index), lastCommittedKey)
                                : new SiteWorker(recording, session, lastCommittedKey));
            }
            var checkoutSession = new RecordingSession(recording, endpoint, site, client);
            connectTasks.add(checkoutSession::open);
            workers.add(new CheckoutWorker(recording, checkoutSession));
            var lockingSession = new RecordingSession(recording, endpoint, site, client);
            connectTasks.add(lockingSession::open);
            workers.add(new LockingWorker(recording, lockingSession));
        }
        for (int index = 0; index < settings.roamingClientCount(); index++) {
            workers.add(new RoamingWorker(recording, settings.endpoints(), settings.siteIds()));
        }
        workers.add(new ResolvingWorker(recording, settings.endpoints(), settings.siteIds()));
        try {
            Parallel.callAll(settings.endpoints().size(), connectTasks);
        } catch (SQLException exception) {
            workers.forEach(Worker::close);
            recording.close();
            throw exception;
        }
        var recorder = new Recorder(recording);
        workers.forEach(recorder::startWorker);
        return recorder;
    }

    /** Waits for the attempts in progress, and completes the file. */
    @Override
    public void close() throws IOException {
        isStopped = true;
        try (recording) {
            CompletableFuture.allOf(workers.toArray(CompletableFuture<?>[]::new))
                    .join();
        }
    }

    private void startWorker(Worker worker) {
        workers.add(CompletableFuture.runAsync(
                () -> runWorker(worker), task -> Thread.ofPlatform().daemon().start(task)));
    }

    private void runWorker(Worker worker) {
        try (worker) {
            while (!isStopped) {
                worker.runRound();
                Thread.sleep(ThreadLocalRandom.current().nextInt(MAX_PAUSE_MILLIS));
            }
        } catch (InterruptedException exception) {
            throw new IllegalStateException(exception);
        }
    }
}
