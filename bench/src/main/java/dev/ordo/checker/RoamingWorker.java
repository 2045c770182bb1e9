package dev.ordo.checker;

import dev.ordo.bench.Endpoint;
import dev.ordo.checker.Attempt.Outcome;
import dev.ordo.checker.Attempt.ReadMode;
import dev.ordo.checker.Attempt.Style;
import dev.ordo.checker.Step.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Commits at one site and at once looks for the commit at another, under each promise that spans sites. */
final class RoamingWorker implements Worker {
    private static final int KEY_COUNT = 512;
    /** New client names make the sites attach a client for the first time. */
    private static final int ROUNDS_PER_NAME = 25;

    private final Recording recording;
    private final List<Endpoint> endpoints;
    private final List<Integer> siteIds;
    /** One client at all sites. */
    private final List<RecordingSession> sharedSessions = new ArrayList<>();
    /** A client for each site, so that their commits wait for no other site. */
    private final List<RecordingSession> localSessions = new ArrayList<>();

    private long roundCount;

    RoamingWorker(Recording recording, List<Endpoint> endpoints, List<Integer> siteIds) {
        this.recording = recording;
        this.endpoints = endpoints;
        this.siteIds = siteIds;
    }

    @Override
    public void runRound() throws InterruptedException {
        if (roundCount++ % ROUNDS_PER_NAME == 0) {
            renameClients();
        }
        var random = ThreadLocalRandom.current();
        int source = random.nextInt(endpoints.size());
        int target = random.nextInt(endpoints.size());
        long key = Recording.chooseKey(KEY_COUNT);
        switch (random.nextInt(6)) {
            case 0, 1 -> {
                append(sharedSessions.get(source), key);
                read(sharedSessions.get(target), key, random.nextInt(4) == 0 ? ReadMode.STALE : ReadMode.SESSION);
            }
            case 2 -> {
                append(localSessions.get(source), key);
                read(localSessions.get(target), key, ReadMode.STRICT);
            }
            case 3 -> handOverSeqno(localSessions.get(source), localSessions.get(target), key);
            default -> submitRequestTwice(source, target, key);
        }
    }

    @Override
    public void close() {
        sharedSessions.forEach(RecordingSession::close);
        localSessions.forEach(RecordingSession::close);
    }

    private void renameClients() {
        close();
        sharedSessions.clear();
        localSessions.clear();
        String name = "roaming-" + recording.createId();
        IntStream.range(0, endpoints.size()).forEach(index -> {
            int site = siteIds.get(index);
            sharedSessions.add(new RecordingSession(recording, endpoints.get(index), site, name));
            localSessions.add(new RecordingSession(recording, endpoints.get(index), site, name + "-" + site));
        });
    }

    private void handOverSeqno(RecordingSession source, RecordingSession target, long key) {
        Attempt predecessor = ThreadLocalRandom.current().nextInt(4) == 0
                ? read(source, Recording.chooseKey(1), ReadMode.SESSION)
                : append(source, key);
        long seqno = predecessor.outcome == Outcome.COMMITTED ? source.readSeqno() : 0;
        if (seqno > 0) {
            Attempt attempt = recording.createAttempt(Style.AUTOCOMMIT);
            attempt.predecessorId = predecessor.id;
            long readKey = predecessor.operations.getFirst().key();
            target.execute(attempt, List.of(new Step(Kind.READ, readKey, 0)), seqno);
        }
    }

    /** Uses one request id at two sites: a duplicate or a resolution, during or after the first attempt. */
    private void submitRequestTwice(int source, int target, long key) throws InterruptedException {
        var random = ThreadLocalRandom.current();
        String requestId = "request-" + recording.createId();
        Thread first = Thread.ofVirtual().start(() -> submitRequest(localSessions.get(source), requestId, key));
        if (source == target || random.nextBoolean()) {
            first.join();
        }
        if (random.nextBoolean()) {
            submitRequest(localSessions.get(target), requestId, Recording.chooseKey(KEY_COUNT));
        } else {
            localSessions.get(target).resolveRequest(requestId);
        }
        first.join();
        localSessions.get(random.nextInt(endpoints.size())).resolveRequest(requestId);
    }

    private void submitRequest(RecordingSession session, String requestId, long key) {
        Attempt attempt = recording.createAttempt(
                ThreadLocalRandom.current().nextBoolean() ? Style.AUTOCOMMIT : Style.INTERACTIVE);
        attempt.requestId = requestId;
        session.execute(attempt, List.of(recording.createAppend(Kind.APPEND, key)));
    }

    private Attempt append(RecordingSession session, long key) {
        return session.execute(
                recording.createAttempt(Style.AUTOCOMMIT), List.of(recording.createAppend(Kind.APPEND, key)));
    }

    private Attempt read(RecordingSession session, long key, ReadMode readMode) {
        Attempt attempt = recording.createAttempt(Style.AUTOCOMMIT);
        attempt.readMode = readMode;
        return session.execute(attempt, List.of(new Step(Kind.READ, key, 0)));
    }
}
