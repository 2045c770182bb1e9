package dev.ordo.checker;

import dev.ordo.bench.Endpoint;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/** Resolves the generated request ids of unknown outcomes, each at a random site. */
final class ResolvingWorker implements Worker {
    private final Recording recording;
    private final List<RecordingSession> sessions = new ArrayList<>();

    ResolvingWorker(Recording recording, List<Endpoint> endpoints, List<Integer> siteIds) {
        this.recording = recording;
        for (int index = 0; index < endpoints.size(); index++) {
            sessions.add(new RecordingSession(
                    recording, endpoints.get(index), siteIds.get(index), "resolver-" + recording.createId()));
        }
    }

    @Override
    public void runRound() {
        String requestId = recording.generatedRequestIds.poll();
        if (requestId != null
                && !sessions.get(ThreadLocalRandom.current().nextInt(sessions.size()))
                        .resolveRequest(requestId)) {
            recording.generatedRequestIds.add(requestId);
        }
    }

    @Override
    public void close() {
        sessions.forEach(RecordingSession::close);
    }
}
