package dev.ordo.recovery.verification;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.ordo.broadcast.entry.Configuration;
import dev.ordo.recovery.verification.VerificationReport.SiteResult;
import dev.ordo.recovery.verification.VerificationReport.Verdict;
import dev.ordo.storage.MemoryStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class VerifierTest {
    private final List<Verifier> verifiers = new CopyOnWriteArrayList<>();
    private final Set<Integer> divergedSiteIds = ConcurrentHashMap.newKeySet();

    private final Map<Integer, Integer> lineageSiteIds = new ConcurrentHashMap<>();

    private final class TestHost implements VerifiedSite {
        private final int siteId;

        TestHost(int siteId) {
            this.siteId = siteId;
        }

        @Override
        public CompletableFuture<Long> submitCommand(Command command) {
            return deliverCommand(siteId, command);
        }

        @Override
        public int getLineageSiteId() {
            return lineageSiteIds.getOrDefault(siteId, siteId);
        }

        @Override
        public void confirmStore() {
            lineageSiteIds.remove(siteId);
        }

        @Override
        public void discardCaches(String reason) {
            throw new AssertionError(reason);
        }

        @Override
        public void replaceStore(String reason) {
            divergedSiteIds.add(siteId);
        }
    }

    @AfterEach
    void closeVerifiers() {
        verifiers.forEach(Verifier::close);
    }

    @Test
    void equalSitesMatch() throws InterruptedException {
        assertThat(verifySites(3, 7, 7, 7)).containsExactly(Verdict.MATCH, Verdict.MATCH, Verdict.MATCH);
        assertThat(divergedSiteIds).isEmpty();
    }

    @Test
    void onlyTheSiteThatDiffersFromAMajorityResynchronizes() throws InterruptedException {
        assertThat(verifySites(3, 7, 7, 8)).containsExactly(Verdict.MATCH, Verdict.MATCH, Verdict.DIFFERS);
        await().untilAsserted(() -> assertThat(divergedSiteIds).containsExactly(3));
    }

    @Test
    void noSiteResynchronizesWithoutAMajorityOfTheConfiguration() throws InterruptedException {
        assertThat(verifySites(5, 7, 7, 8))
                .containsExactly(
                        Verdict.NO_MAJORITY,
                        Verdict.NO_MAJORITY,
                        Verdict.NO_MAJORITY,
                        Verdict.NO_ANSWER,
                        Verdict.NO_ANSWER);
        assertThat(divergedSiteIds).isEmpty();
    }

    @Test
    void copyAndItsDonorDoNotOutvoteThirdSite() throws InterruptedException {
        lineageSiteIds.put(3, 2);

        assertThat(verifySites(3, 7, 8, 8)).containsOnly(Verdict.NO_MAJORITY);
        closeVerifiers();
        assertThat(divergedSiteIds).isEmpty();
        assertThat(lineageSiteIds).containsEntry(3, 2);
    }

    @Test
    void copiesBecomeIndependentWhenAllVotersMatch() throws InterruptedException {
        lineageSiteIds.putAll(Map.of(1, 2, 3, 2));

        assertThat(verifySites(3, 7, 7, 7)).containsOnly(Verdict.MATCH);
        await().until(lineageSiteIds::isEmpty);
    }

    @Test
    void judgesReplicasWithoutCountingThem() {
        var round = new VerificationRound(1, createConfiguration(3), List.of(64, 65, 66), 0);
        Map.of(1, "right", 64, "right", 65, "wrong", 66, "wrong")
                .forEach((id, checksum) -> round.recordChecksum(id, new StateChecksum(1, 1, checksum), 0));
        assertThat(round.getVerdict(1)).isEqualTo(Verdict.NO_MAJORITY);
        assertThat(round.requiresReplacement(65)).isFalse();
        round.recordChecksum(2, new StateChecksum(1, 1, "right"), 0);
        assertThat(round.createReport().sites())
                .extracting(SiteResult::verdict)
                .containsExactly(
                        Verdict.MATCH,
                        Verdict.MATCH,
                        Verdict.NO_ANSWER,
                        Verdict.MATCH,
                        Verdict.DIFFERS,
                        Verdict.DIFFERS);
    }

    private static Configuration createConfiguration(int siteCount) {
        return new Configuration(
                1,
                IntStream.rangeClosed(1, siteCount)
                        .mapToObj(id -> new Configuration.Site(id, true, ""))
                        .toList());
    }

    /** Runs one site for each of {@code values}, which is the value of its only row, and returns site 1's verdicts. */
    private List<Verdict> verifySites(int configuredSiteCount, int... values) throws InterruptedException {
        Configuration configuration = createConfiguration(configuredSiteCount);
        List<MemoryStore> stores = new ArrayList<>();
        for (int value : values) {
            MemoryStore store = new MemoryStore();
            store.getWriter().beginEntry(1);
            store.getWriter().put(new byte[] {1}, new byte[] {(byte) value});
            store.getWriter().publish();
            stores.add(store);
            int siteId = stores.size();
            verifiers.add(new Verifier(siteId, Duration.ofSeconds(3), new TestHost(siteId)));
        }
        synchronized (this) {
            for (int index = 0; index < values.length; index++) {
                verifiers.get(index).startRound(stores.get(index).acquireSnapshot(), configuration);
            }
        }
        return verifiers.getFirst().awaitReport(1).sites().stream()
                .map(SiteResult::verdict)
                .toList();
    }

    private synchronized CompletableFuture<Long> deliverCommand(int originSiteId, Command command) {
        verifiers.forEach(verifier -> verifier.handleReport(originSiteId, Command.decode(command.encode())));
        return CompletableFuture.completedFuture(2L);
    }
}
