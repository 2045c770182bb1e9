package dev.ordo.checker;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.ordo.bench.Endpoint;
import dev.ordo.bench.Parallel;
import dev.ordo.checker.Attempt.Outcome;
import dev.ordo.checker.Attempt.Style;
import dev.ordo.checker.Step.Kind;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Many connections to one site that each send one recorded append at the same moment. */
public final class Burst implements AutoCloseable {
    private static final int THREAD_COUNT = 64;
    private static final int MAX_ATTEMPT_COUNT = 300;
    private static final Duration RETRY_PAUSE = Duration.ofMillis(300);
    private static final int KEY_COUNT = 20_000;
    /** One append in this many carries a request id, which is resolved if its outcome is unknown. */
    private static final int REQUEST_ID_INTERVAL = 10;

    private final Recording recording;
    private final List<RecordingSession> sessions;
    private final CountDownLatch startSignal = new CountDownLatch(1);
    private final List<Thread> senders = new ArrayList<>();
    private final ConcurrentLinkedQueue<String> unresolvedRequestIds = new ConcurrentLinkedQueue<>();

    public Burst(Endpoint endpoint, int site, int connectionCount, HistoryDirectory directory) throws IOException {
        recording = new Recording(directory);
        String client = "burst-" + recording.createId();
        sessions = IntStream.range(0, connectionCount)
                .mapToObj(_ -> new RecordingSession(recording, endpoint, site, client))
                .toList();
    }

    /** Opens each connection, and then commits an append on it. */
    public void prepare() throws SQLException, InterruptedException {
        // Deriving the SCRAM keys takes this process seconds of CPU time, which is no response time of the site.
        Parallel.callAll(
                Runtime.getRuntime().availableProcessors(),
                sessions.stream()
                        .<Callable<Connection>>map(session -> session::open)
                        .toList());
        Parallel.callAll(
                THREAD_COUNT,
                sessions.stream()
                        .<Callable<Attempt>>map(session -> () -> warmUp(session))
                        .toList());
        for (RecordingSession session : sessions) {
            senders.add(Thread.ofVirtual().start(() -> sendOnSignal(session)));
        }
    }

    /** Sends an append on each connection, and returns when all have ended. */
    public void send() throws InterruptedException {
        startSignal.countDown();
        for (Thread sender : senders) {
            sender.join();
        }
    }

    /** Resolves the request ids of unknown outcomes, at whichever of the sites answer. */
    public void resolveRequests(List<Endpoint> endpoints) throws SQLException, InterruptedException {
        Parallel.callAll(THREAD_COUNT, Collections.<Callable<Boolean>>nCopies(THREAD_COUNT, () -> {
            for (int attemptCount = 0; attemptCount < MAX_ATTEMPT_COUNT; attemptCount++) {
                int site = ThreadLocalRandom.current().nextInt(endpoints.size()) + 1;
                if (resolveRequestsAt(endpoints.get(site - 1), site)) {
                    return true;
                }
                Thread.sleep(RETRY_PAUSE);
            }
            throw new SQLException("no site resolves the burst's request ids");
        }));
    }

    @Override
    public void close() throws IOException {
        sessions.forEach(RecordingSession::close);
        recording.close();
    }

    /** Returns false at the first request id that gets no answer. */
    private boolean resolveRequestsAt(Endpoint endpoint, int site) {
        try (var session = new RecordingSession(recording, endpoint, site, "resolver-" + site)) {
            for (String requestId; (requestId = unresolvedRequestIds.poll()) != null; ) {
                if (!session.resolveRequest(requestId)) {
                    unresolvedRequestIds.add(requestId);
                    return false;
                }
            }
            return true;
        }
    }

    private Attempt warmUp(RecordingSession session) throws SQLException, InterruptedException {
        for (int attemptCount = 1; ; attemptCount++) {
            Attempt attempt = append(session, recording.createAttempt(Style.AUTOCOMMIT));
            if (attempt.outcome == Outcome.COMMITTED) {
                return attempt;
            }
            if (attemptCount == MAX_ATTEMPT_COUNT || !SqlStates.isNormal(attempt)) {
                throw new SQLException("the burst's warm-up failed: " + attempt);
            }
            Thread.sleep(RETRY_PAUSE);
        }
    }

    private void sendOnSignal(RecordingSession session) {
        Attempt attempt = recording.createAttempt(Style.AUTOCOMMIT);
        if (ThreadLocalRandom.current().nextInt(REQUEST_ID_INTERVAL) == 0) {
            attempt.requestId = "request-" + attempt.id;
        }
        Uninterruptibles.awaitUninterruptibly(startSignal);
        if (append(session, attempt).outcome == Outcome.UNKNOWN && attempt.requestId != null) {
            unresolvedRequestIds.add(attempt.requestId);
        }
    }

    private Attempt append(RecordingSession session, Attempt attempt) {
        return session.execute(attempt, List.of(recording.createAppend(Kind.APPEND, Recording.chooseKey(KEY_COUNT))));
    }
}
