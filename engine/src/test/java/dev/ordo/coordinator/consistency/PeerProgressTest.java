package dev.ordo.coordinator.consistency;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.ordo.coordinator.Cluster;
import dev.ordo.coordinator.Scheduler;
import dev.ordo.storage.MemoryStore;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PeerProgressTest {
    private static final int SITE_COUNT = 3;
    private static final long LOCAL_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
    private static final long PEER_DELAY_NANOS = TimeUnit.SECONDS.toNanos(4);

    private final ReportNetwork network = new ReportNetwork();
    private final PeerProgress progress = new PeerProgress(1, new MemoryStore(), network, network, () -> true);

    @Test
    void excludesSitesBeforeTheirFirstLeaseFromMajorityDelay() {
        reportDelays(false);
        assertEquals(0, progress.getMajorityDelayNanos(0));
    }

    @Test
    void includesSitesWithExpiredLeaseInMajorityDelay() {
        reportDelays(true);
        assertEquals(PEER_DELAY_NANOS, progress.getMajorityDelayNanos(0));
    }

    @Test
    void countsASilentSiteAsHavingNoDelay() {
        progress.setLocalDelay(LOCAL_DELAY_NANOS, 0);
        PeerProgress peer = new PeerProgress(2, new MemoryStore(), network, network, () -> true);
        peer.setLocalDelay(PEER_DELAY_NANOS, 0);
        peer.sendReport(1);
        progress.handleReport(2, network.lastMessage, 0);

        assertEquals(LOCAL_DELAY_NANOS, progress.getMajorityDelayNanos(0));
    }

    private void reportDelays(boolean havePeersHeldLease) {
        progress.setLocalDelay(LOCAL_DELAY_NANOS, 0);
        for (int siteId = 2; siteId <= SITE_COUNT; siteId++) {
            AtomicBoolean isLeaseCurrent = new AtomicBoolean(havePeersHeldLease);
            PeerProgress peer = new PeerProgress(siteId, new MemoryStore(), network, network, isLeaseCurrent::get);
            peer.setLocalDelay(0, 0);
            isLeaseCurrent.set(false);
            peer.setLocalDelay(PEER_DELAY_NANOS, 0);
            peer.sendReport(1);
            progress.handleReport(siteId, network.lastMessage, 0);
        }
    }

    /** Records the last message, at a constant time. */
    static final class ReportNetwork implements Cluster, Scheduler {
        private byte[] lastMessage = new byte[0];

        @Override
        public void sendToPeer(int siteId, byte[] message) {
            lastMessage = message;
        }

        @Override
        public List<Site> getSites() {
            return IntStream.rangeClosed(1, SITE_COUNT)
                    .mapToObj(id -> new Site(id, "site" + id, "active", id == 1))
                    .toList();
        }

        @Override
        public boolean hasMajority() {
            return true;
        }

        @Override
        public long getNanoTime() {
            return 0;
        }

        @Override
        public long getWallClockMicros() {
            return 0;
        }

        @Override
        public void submit(byte[] payload) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void endEpoch() {
            throw new UnsupportedOperationException();
        }

        @Override
        public void reportDivergence(long seqno) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void schedule(Runnable task, long delayNanos) {
            throw new UnsupportedOperationException();
        }
    }
}
