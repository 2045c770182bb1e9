package dev.ordo.recovery.transfer;

import dev.ordo.broadcast.entry.Configuration;
import dev.ordo.broadcast.entry.OrderState;
import dev.ordo.broadcast.site.BroadcastStatus;
import dev.ordo.recovery.api.RecoveryHost;
import dev.ordo.recovery.files.ViewHistory;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Chooses a site's donors by the broadcast's status, and lets the broadcast collect the log during the copy. */
final class SiteJoinerHost implements JoinerHost {
    private final RecoveryHost host;
    private final TransferSettings settings;
    private final DonorSelector selector;

    SiteJoinerHost(RecoveryHost host, TransferSettings settings) {
        this.host = host;
        this.settings = settings;
        this.selector = new DonorSelector(settings.retryDelay().toNanos());
    }

    /** A starting site hears its peers one by one. Choosing before it knows the sequencer might choose that site. */
    @Override
    public void awaitDonors() throws InterruptedException {
        long deadlineNanos = System.nanoTime() + settings.timeout().toNanos() / 2;
        while (host.getBroadcastStatus().sequencerSiteId() == 0 && System.nanoTime() - deadlineNanos < 0) {
            Thread.sleep(Joiner.DONOR_POLL_INTERVAL);
        }
        // The peers that connected together with the sequencer report their state within a heartbeat or two.
        Thread.sleep(settings.retryDelay().dividedBy(4));
    }

    @Override
    public Optional<Integer> selectDonor() {
        return selector.selectDonor(host.getBroadcastStatus(), System.nanoTime());
    }

    @Override
    public void recordFailure(int donorId) {
        selector.recordFailure(donorId, System.nanoTime());
    }

    @Override
    public void protectLostCommits(OrderState checkpoint, ViewHistory views) throws IOException, InterruptedException {
        try {
            host.protectStableEntries(checkpoint.getSeqno(), stable -> views.mayLackEntries(checkpoint, stable))
                    .get(settings.timeout().toNanos(), TimeUnit.NANOSECONDS);
        } catch (ExecutionException | TimeoutException e) {
            throw new IOException("the checkpoint is not compared with this site's entries yet", e);
        }
    }

    @Override
    public void beginStateTransfer(OrderState checkpoint) {
        host.beginStateTransfer(checkpoint);
    }

    @Override
    public void requestRestart(String reason) {
        host.requestRestart(reason);
    }

    @Override
    public boolean isStoreDispensable() {
        BroadcastStatus status = host.getBroadcastStatus();
        List<Integer> voterIds = status.configuration().sites().stream()
                .filter(Configuration.Site::isVoter)
                .map(Configuration.Site::id)
                .toList();
        long activeCount = status.peers().stream()
                .filter(peer -> voterIds.contains(peer.siteId())
                        && peer.isConnected()
                        && peer.participation() == BroadcastStatus.Participation.ACTIVE)
                .count();
        return 2 * activeCount > voterIds.size();
    }
}
