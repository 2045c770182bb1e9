package dev.ordo.simulation;

import dev.ordo.broadcast.entry.Configuration;
import dev.ordo.broadcast.entry.Entry;
import dev.ordo.broadcast.entry.OrderState;
import dev.ordo.broadcast.entry.Payload;
import dev.ordo.broadcast.entry.View;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Checks the invariant of docs/internals/invariant.md at every append, sync and delivery. It holds the abstract order, and sees
 * only the sites' effects. Each failure starts with the name of the violated property.
 */
final class OrderChecker {
    record EntryId(long view, long seqno) {
        static EntryId of(Entry entry) {
            return new EntryId(entry.view(), entry.seqno());
        }
    }

    private record PayloadId(int originSiteId, long incarnation, long counter) {}

    private record Origin(int siteId, long incarnation) {}

    /** An entry that some site has appended, and the sites that have ever synced it. */
    private static final class Creation {
        final Entry entry;
        final Set<Integer> durableSiteIds = new HashSet<>();

        Creation(Entry entry) {
            this.entry = entry;
        }
    }

    final Set<Integer> lossReporterIds = new HashSet<>();

    private final long foundingSeqno;
    private final List<Entry> order = new ArrayList<>();
    private final Map<EntryId, Creation> creations = new HashMap<>();
    /** The entry that started each view. */
    private final TreeMap<Long, Entry> viewStarts = new TreeMap<>();
    /** Every configuration that a log has held. */
    private final List<Configuration> proposedConfigurations = new ArrayList<>();

    private final Map<PayloadId, byte[]> submittedData = new HashMap<>();
    private final Map<Origin, Long> lastCounters = new HashMap<>();
    /** The entries that a forced reconfiguration dropped. The sites that hold them may deliver them again. */
    private final Set<EntryId> abandonedEntries = new HashSet<>();

    private Configuration configuration;
    /** The lowest view in which the whole order is known to have been stable. */
    private long stableView;

    /** Whether the sites use the quorums of cluster version 6 during a takeover. Set before any site starts. */
    boolean permitsTieBreakers = true;

    OrderChecker(OrderState foundingState) {
        foundingSeqno = foundingState.getSeqno();
        configuration = foundingState.getConfiguration();
    }

    List<Entry> getOrder() {
        return order;
    }

    long getLastSeqno() {
        return foundingSeqno + order.size();
    }

    Configuration getConfiguration() {
        return configuration;
    }

    /** Drops the entries after {@code lastSeqno}, as a forced reconfiguration may. */
    void acceptLossAfter(long lastSeqno) {
        List<Entry> keptEntries = List.copyOf(order.subList(0, (int) (lastSeqno - foundingSeqno)));
        order.subList(keptEntries.size(), order.size()).forEach(entry -> abandonedEntries.add(EntryId.of(entry)));
        order.clear();
        lastCounters.clear();
        keptEntries.forEach(this::extendOrder);
    }

    /** Records that the site has reported stable entries that the order lacks. */
    void recordLossReport(int siteId) {
        check(!abandonedEntries.isEmpty(), "NoFalseLossReport", siteId, order.getLast());
        lossReporterIds.add(siteId);
    }

    void recordSubmitted(int siteId, long incarnation, long counter, byte[] data) {
        submittedData.put(new PayloadId(siteId, incarnation, counter), data);
    }

    void recordAppended(int siteId, Entry entry) {
        Creation creation = creations.get(EntryId.of(entry));
        if (creation != null) {
            check(areEqual(creation.entry, entry), "LogMatching", siteId, entry);
            return;
        }
        creations.put(EntryId.of(entry), new Creation(entry));
        if (entry.body() instanceof Configuration proposed) {
            proposedConfigurations.add(proposed);
        }
        if (entry.body() instanceof View view && view.previousView() != entry.view()) {
            check(viewStarts.putIfAbsent(entry.view(), entry) == null, "OneSequencerPerView", siteId, entry);
            boolean isComplete = entry.view() <= stableView || entry.seqno() > getLastSeqno();
            check(isComplete, "SequencerCompleteness", siteId, entry);
        }
    }

    void recordDurable(int siteId, Entry entry) {
        creations.get(EntryId.of(entry)).durableSiteIds.add(siteId);
    }

    /** Records a uniform delivery at a site whose highest view is {@code view}. */
    void recordDelivered(int siteId, long view, Entry entry) {
        if (abandonedEntries.contains(EntryId.of(entry))) {
            return;
        }
        if (entry.seqno() <= getLastSeqno()) {
            check(areEqual(order.get((int) (entry.seqno() - foundingSeqno - 1)), entry), "PrefixOrder", siteId, entry);
            return;
        }
        check(entry.seqno() == getLastSeqno() + 1, "PrefixOrder", siteId, entry);
        Set<Integer> durableSiteIds = creations.get(EntryId.of(entry)).durableSiteIds;
        check(isQuorum(durableSiteIds), "DurableMajority", siteId, entry);
        stableView = Math.max(stableView, view);
        for (Entry viewStart : viewStarts.tailMap(stableView, false).values()) {
            check(viewStart.seqno() > entry.seqno(), "SequencerCompleteness", siteId, entry);
        }
        if (entry.body() instanceof Payload payload) {
            byte[] data =
                    submittedData.get(new PayloadId(payload.originSiteId(), payload.incarnation(), payload.counter()));
            check(Arrays.equals(data, payload.data()), "Integrity", siteId, entry);
            long lastCounter = lastCounters.getOrDefault(new Origin(payload.originSiteId(), payload.incarnation()), 0L);
            check(payload.counter() > lastCounter, "NoDuplicates", siteId, entry);
            check(payload.counter() == lastCounter + 1 || payload.startsEpoch(), "NoGapsInEpoch", siteId, entry);
        }
        extendOrder(entry);
    }

    private void extendOrder(Entry entry) {
        order.add(entry);
        if (entry.body() instanceof Configuration next) {
            configuration = next;
        } else if (entry.body() instanceof Payload payload) {
            lastCounters.put(new Origin(payload.originSiteId(), payload.incarnation()), payload.counter());
        }
    }

    /** A configuration counts from its append, so the one after the delivered one may already be in use. */
    private boolean isQuorum(Set<Integer> siteIds) {
        return isMajority(siteIds, configuration)
                || proposedConfigurations.stream()
                        .anyMatch(next -> next.version() == configuration.version() + 1 && isMajority(siteIds, next));
    }

    private boolean isMajority(Set<Integer> siteIds, Configuration configuration) {
        Configuration.Takeover takeover = configuration.takeover();
        return isMajorityWithout(0, siteIds, configuration)
                || (permitsTieBreakers
                        && takeover != null
                        && isMajorityWithout(takeover.predecessorId(), siteIds, configuration)
                        && isMajorityWithout(takeover.successorId(), siteIds, configuration));
    }

    private static boolean isMajorityWithout(int omittedId, Set<Integer> siteIds, Configuration configuration) {
        int balance = 0;
        for (Configuration.Site site : configuration.sites()) {
            balance += site.isVoter() && site.id() != omittedId ? (siteIds.contains(site.id()) ? 1 : -1) : 0;
        }
        return balance > 0;
    }

    private static boolean areEqual(Entry first, Entry second) {
        return Arrays.equals(first.encode(), second.encode());
    }

    private void check(boolean holds, String property, int siteId, Entry entry) {
        if (!holds) {
            throw new AssertionError(
                    "%s: siteId=%d, entry=%s, orderLength=%d".formatted(property, siteId, entry, getLastSeqno()));
        }
    }
}
