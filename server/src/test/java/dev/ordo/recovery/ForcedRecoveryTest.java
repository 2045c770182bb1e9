package dev.ordo.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ordo.broadcast.entry.Configuration;
import dev.ordo.broadcast.entry.OrderState;
import dev.ordo.broadcast.site.BroadcastStatus;
import dev.ordo.broadcast.site.BroadcastStatus.Participation;
import dev.ordo.broadcast.site.BroadcastStatus.PeerStatus;
import dev.ordo.recovery.api.RecoveryHost;
import dev.ordo.recovery.transfer.RecoveryConsent;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The checks of {@code recover-majority} at site 1 of five. The test plays the broadcast. */
class ForcedRecoveryTest implements RecoveryHost {
    private final TestNetwork network = new TestNetwork();
    private Configuration configuration = new Configuration(
            1,
            IntStream.rangeClosed(1, 5)
                    .mapToObj(id -> new Configuration.Site(id, true, ""))
                    .toList());
    private final MembershipAdministration membership = new MembershipAdministration(
            this, network.getTransport(1), new RecoveryConsent(), () -> 0, () -> configuration);
    private List<PeerStatus> peers = List.of();
    private int statusCountWithoutMajority = Integer.MAX_VALUE;

    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void refusesOnceWorkingMajorityIsHeard(int statusCount) {
        statusCountWithoutMajority = statusCount;
        assertThatThrownBy(() -> membership.recoverMajority(true)).hasMessageContaining("would split the cluster");
        assertThat(configuration.version()).isEqualTo(1);
    }

    @Test
    void needsNoConsentOfEarlierRelease() throws InterruptedException {
        network.getTransport(2).setBulkHandler(_ -> {});
        peers = List.of(new PeerStatus(2, true, 0, 0, Participation.ACTIVE, false, false, 1, 1, 1, false, true));
        assertThat(membership.recoverMajority(true)).startsWith("Recovered. Sites [1, 2] continue");
    }

    @Override
    public BroadcastStatus getBroadcastStatus() {
        boolean hearsWorkingMajority = statusCountWithoutMajority-- <= 0;
        return new BroadcastStatus(
                1,
                Participation.ACTIVE,
                1,
                0,
                false,
                hearsWorkingMajority,
                false,
                false,
                false,
                false,
                configuration,
                1,
                1,
                1,
                1,
                1,
                0,
                peers,
                List.of(),
                null);
    }

    @Override
    public void forceConfiguration(Set<Integer> survivorSiteIds) {
        configuration = new Configuration(
                2,
                configuration.sites().stream()
                        .filter(site -> survivorSiteIds.contains(site.id()))
                        .toList());
    }

    @Override
    public long takeCommitLatencyNanos() {
        return 0;
    }

    @Override
    public CompletableFuture<Void> protectStableEntries(long checkpointSeqno, Predicate<OrderState> mayLackEntries) {
        return CompletableFuture.completedFuture(null);
    }

    @Override
    public void beginStateTransfer(OrderState checkpoint) {
        throw new AssertionError("unexpected state transfer");
    }

    @Override
    public void proposeConfiguration(Configuration proposal) {
        throw new AssertionError("unexpected proposal");
    }

    @Override
    public void requestRestart(String reason) {
        throw new AssertionError("unexpected restart: " + reason);
    }
}
