package dev.ordo.coordinator;

import dev.ordo.broadcast.entry.Configuration;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** What an {@link Engine} needs from the other sites. All methods are thread-safe and return without blocking. */
public interface Cluster {
    /**
     * A site, as the local site sees it.
     *
     * @param state for {@code ordo_sites}, such as {@code active} or {@code unreachable}
     * @param isStandby a replica does not learn it
     */
    public record Site(int id, String name, String state, boolean isSequencer, boolean isStandby) {
        public Site(int id, String name, String state, boolean isSequencer) {
            this(id, name, state, isSequencer, false);
        }
    }

    /** Submits payload to the total order. Within an epoch, payloads are delivered once and in submission order. */
    void submit(byte[] payload);

    /** Stops resubmitting the payloads submitted so far. Each of them may or may not be delivered. */
    void endEpoch();

    /** Sends a small message to {@link Engine#handlePeerMessage} at siteId. It may be lost, duplicated or reordered. */
    void sendToPeer(int siteId, byte[] message);

    /** Returns the sites of the configuration, this one included, in id order. */
    List<Site> getSites();

    /** Returns the ids of the sites that vote. A standby does not, and an added site only once it has caught up. */
    default List<Integer> listVoterIds() {
        return getSites().stream()
                .filter(site -> !site.isStandby())
                .map(Site::id)
                .toList();
    }

    static List<Integer> listVoterIds(Configuration configuration) {
        return configuration.sites().stream()
                .filter(Configuration.Site::isVoter)
                .map(Configuration.Site::id)
                .toList();
    }

    /** Returns whether a majority of the voters has an id that satisfies condition. */
    default boolean isTrueForMajority(IntPredicate condition) {
        List<Integer> voterIds = listVoterIds();
        return 2 * voterIds.stream().filter(condition::test).count() > voterIds.size();
    }

    /** Returns whether this site exchanges messages with a majority, even if the order is stalled. */
    boolean hasMajority();

    /** Returns whether the links to every majority have a standing queue, whatever their distance. */
    default boolean hasSaturatedLinks() {
        return false;
    }

    /** Returns whether a link has just failed over to a relay, so that the latency of payloads says nothing about the load. */
    default boolean isRerouting() {
        return false;
    }

    /** Returns false from this site's start until it keeps pace with the order. */
    default boolean hasCaughtUp() {
        return true;
    }

    /** Returns whether new clients should choose this site, provided that it has its lease. */
    default boolean isReady() {
        return hasCaughtUp();
    }

    /** Returns whether this site has lacked a majority for so long that its clients should stop waiting, and use another site. */
    default boolean isIsolated() {
        return false;
    }

    /** Returns why the rows must not grow, or null if the disks have space. */
    default @Nullable String findDiskShortage() {
        return null;
    }

    /** As {@link #findDiskShortage}, for the replicas that follow this site, to which its disk is one among all voters'. */
    default @Nullable String findMajorityDiskShortage() {
        return findDiskShortage();
    }

    /** Reports that this site's state digest at seqno differs from a majority's. The engine has stopped serving. */
    void reportDivergence(long seqno);
}
