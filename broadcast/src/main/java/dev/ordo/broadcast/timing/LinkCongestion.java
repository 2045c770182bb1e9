package dev.ordo.broadcast.timing;

import dev.ordo.broadcast.entry.SiteSet;
import dev.ordo.broadcast.link.Peers;
import dev.ordo.broadcast.site.LocalSite;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * The congestion that this site's links to every majority have. One slow peer thus lengthens no timeout at the others.
 *
 * @param delayNanos as {@link LinkQueue#getDelayNanos}
 */
public record LinkCongestion(long delayNanos, boolean isSaturated, boolean awaitsRetransmissions) {
    public static final LinkCongestion NONE = new LinkCongestion(0, false, false);

    /** A link that was silent for this many failure timeouts has failed, and is not counted. */
    private static final int SILENCE_TIMEOUTS = 5;

    public static LinkCongestion measureLinks(LocalSite site, Peers peers, long voterSet) {
        List<LinkQueue> queues = peers.getAll().stream()
                .filter(peer -> SiteSet.contains(voterSet, peer.id)
                        && site.getNanosSince(peer.heardDirectlyNanos) < SILENCE_TIMEOUTS * site.failureTimeoutNanos)
                .map(peer -> peer.queue)
                .toList();
        int rank = Math.max(1, Long.bitCount(voterSet) / 2);
        return new LinkCongestion(
                selectByRank(queues, rank, LinkQueue::getDelayNanos),
                selectByRank(queues, rank, queue -> queue.isSaturated() ? 1 : 0) > 0,
                selectByRank(queues, rank, queue -> queue.awaitsRetransmissions() ? 1 : 0) > 0);
    }

    /** Returns the value at rank, where 1 is the lowest, or 0 if there are fewer. */
    private static long selectByRank(List<LinkQueue> queues, int rank, ToLongFunction<LinkQueue> property) {
        return queues.stream()
                .mapToLong(property)
                .sorted()
                .skip(rank - 1)
                .findFirst()
                .orElse(0);
    }
}
