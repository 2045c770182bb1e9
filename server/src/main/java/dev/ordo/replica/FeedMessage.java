package dev.ordo.replica;

import dev.ordo.broadcast.entry.Entry;
import dev.ordo.coordinator.Cluster;
import dev.ordo.server.config.SiteAddress;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a replica and its upstream exchange. */
sealed interface FeedMessage {
    /** A replica's first message, which hands the channel over to the state transfer. */
    record StartTransfer() implements FeedMessage {}

    /**
     * A replica's first message, which asks for the order from firstSeqno on. {@link Sites} accepts it.
     *
     * @param address the replica's own; null if it only bridges a failure, and so may be far from the other followers
     */
    record Subscribe(long firstSeqno, @Nullable SiteAddress address) implements FeedMessage {}

    /** Asks the replica to follow another of the upstream's followers. The feed continues until it does. */
    record Redirect(SiteAddress address) implements FeedMessage {}

    /**
     * The upstream's last message.
     *
     * @param lacksEntries whether the cause is that it does not retain the next entry
     */
    record Refusal(boolean lacksEntries, String reason) implements FeedMessage {}

    /** The sites and {@link Cluster#findMajorityDiskShortage}, as the site at the top of the chain sees them. */
    record Sites(List<Cluster.Site> sites, @Nullable String diskShortage) implements FeedMessage {}

    /**
     * The next applied entries, or none as a heartbeat.
     *
     * @param isCurrent whether the upstream holds a lease and reaches a majority
     */
    record Entries(boolean isCurrent, List<Entry> entries) implements FeedMessage {}

    /** A payload for the order, with its {@link dev.ordo.statemachine.message.ReplicaHeader}. */
    record Submit(byte[] payload) implements FeedMessage {}

    /** A message of {@link Cluster#sendToPeer} from or to a replica. */
    record Report(int sourceId, int destinationId, byte[] message) implements FeedMessage {}
}
