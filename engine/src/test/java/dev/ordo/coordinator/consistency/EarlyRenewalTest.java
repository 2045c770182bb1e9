package dev.ordo.coordinator.consistency;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.broadcast.entry.Entry;
import dev.ordo.statemachine.message.DecodedEntry;
import dev.ordo.statemachine.message.Message;
import dev.ordo.testkit.VirtualCluster;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EarlyRenewalTest {
    @ParameterizedTest
    @ValueSource(longs = {100, 300, 3_600_000})
    void leasesProveTheLeadOfAClockExceptForTheCommitLatency(long leadMillis) {
        VirtualCluster cluster = new VirtualCluster(3);
        cluster.getSite(3).wallClockOffsetMicros = leadMillis * 1000;
        cluster.runFor(Duration.ofSeconds(4));

        Map<Long, Long> fastMillisBySeqno = new HashMap<>();
        long provenLeadMillis = Long.MIN_VALUE;
        long lastFastMillis = 0;
        int leaseCount = 0;
        for (Entry entry : cluster.listEntries()) {
            DecodedEntry decoded = new DecodedEntry(entry);
            for (Message message : decoded.getMessages()) {
                if (message instanceof Message.Lease lease) {
                    lastFastMillis = decoded.getOriginId() == 3 ? lease.wallClockMillis() : lastFastMillis;
                    fastMillisBySeqno.put(entry.seqno(), lastFastMillis);
                    if (decoded.getOriginId() == 2) {
                        leaseCount++;
                        provenLeadMillis = Math.max(
                                provenLeadMillis,
                                fastMillisBySeqno.getOrDefault(lease.digestSeqno(), 0L) - lease.wallClockMillis());
                    }
                }
            }
        }

        long latencyMillis =
                Duration.ofNanos(3 * VirtualCluster.LINK_DELAY_NANOS).toMillis();
        assertThat(provenLeadMillis).isBetween(leadMillis - latencyMillis - 1, leadMillis);
        assertThat(leaseCount).isLessThanOrEqualTo(25);
    }
}
