package dev.ordo.coordinator.consistency;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import com.google.common.collect.Table;
import com.google.common.collect.TreeMultiset;
import dev.ordo.statemachine.cluster.ReplicaTable;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;

/**
 * The sites at which each client is attached, as of the last publication. A client is an identity without its address, so an
 * attachment from before cluster version 5 keeps counting after the upgrade. Methods run on the scheduler unless they say otherwise.
 */
public final class ClientSites {
    /** A client, and how many of its commits at this site have waited for its other sites, and for how long in all. */
    public record Client(String identity, Set<Integer> siteIds, long waitCount, long waitNanos) {}

    private final class SiteSet {
        final Multiset<Integer> attachments = TreeMultiset.create();

        // Immutable, and sorted so that a simulation is reproducible.
        volatile Set<Integer> siteIds = Set.of();
        volatile Set<Integer> otherSiteIds = Set.of();

        final AtomicLong waitCount = new AtomicLong();
        final AtomicLong waitNanos = new AtomicLong();

        void changeCount(int siteId, int difference) {
            attachments.setCount(siteId, attachments.count(siteId) + difference);
            siteIds = ImmutableSortedSet.copyOf(attachments.elementSet());
            otherSiteIds = ImmutableSortedSet.copyOf(Sets.difference(siteIds, Set.of(localSiteId)));
        }
    }

    private final int localSiteId;
    private final BooleanSupplier ignoresAddresses;

    /** By site and identity: the seqno of the attach. */
    private final Table<Integer, String, Long> attachSeqnos = HashBasedTable.create();

    /** By client, and also by each identity that has an address. */
    private final Map<String, SiteSet> sitesByIdentity = new ConcurrentHashMap<>();

    private final Set<String> sharedClients = ConcurrentHashMap.newKeySet();

    /** By site: the number of clients that are attached both there and here. */
    private final int[] sharedClientCountBySite = new int[ReplicaTable.MAX_REPLICA_ID + 1];

    /** ignoresAddresses tells whether the published cluster version identifies clients without their addresses. */
    public ClientSites(int localSiteId, BooleanSupplier ignoresAddresses) {
        this.localSiteId = localSiteId;
        this.ignoresAddresses = ignoresAddresses;
    }

    /** Returns the clients that are attached at several sites. Thread-safe. */
    public List<Client> listMultiSiteClients() {
        return sitesByIdentity.entrySet().stream()
                .map(entry -> new Client(
                        entry.getKey(),
                        entry.getValue().siteIds,
                        entry.getValue().waitCount.get(),
                        entry.getValue().waitNanos.get()))
                .filter(client -> client.siteIds().size() > 1
                        && client.identity().equals(ClientIdentities.removeAddress(client.identity())))
                .sorted(Comparator.comparing(Client::identity))
                .toList();
    }

    int getLocalSiteId() {
        return localSiteId;
    }

    void addAttachment(String identity, int siteId, long seqno) {
        if (attachSeqnos.put(siteId, identity, seqno) == null) {
            changeCounts(identity, siteId, 1);
        }
    }

    void removeAttachment(String identity, int siteId) {
        if (attachSeqnos.remove(siteId, identity) != null) {
            changeCounts(identity, siteId, -1);
        }
    }

    /** Returns the seqno of each attach at the site, by identity. */
    Map<String, Long> listAttachments(int siteId) {
        return ImmutableMap.copyOf(attachSeqnos.row(siteId));
    }

    /** Returns the other sites that must show a commit of identity before it is acknowledged. Thread-safe. */
    Set<Integer> getOtherSites(String identity) {
        SiteSet sites = sitesByIdentity.get(
                ignoresAddresses.getAsBoolean() ? ClientIdentities.removeAddress(identity) : identity);
        return sites == null ? Set.of() : sites.otherSiteIds;
    }

    /** Returns whether client, an identity without an address, is attached here and at another site. Thread-safe. */
    boolean isShared(String client) {
        return !sharedClients.isEmpty() && sharedClients.contains(client);
    }

    /** Returns the seqno of the attach of identity at this site, or the highest value if it has none. */
    long getLocalAttachSeqno(String identity) {
        return Objects.requireNonNullElse(attachSeqnos.get(localSiteId, identity), Long.MAX_VALUE);
    }

    boolean sharesClientWith(int siteId) {
        return sharedClientCountBySite[siteId] > 0;
    }

    void recordWait(String identity, long durationNanos) {
        SiteSet sites = sitesByIdentity.get(ClientIdentities.removeAddress(identity));
        if (sites != null) {
            sites.waitCount.incrementAndGet();
            sites.waitNanos.addAndGet(durationNanos);
        }
    }

    private void changeCounts(String identity, int siteId, int difference) {
        String client = ClientIdentities.removeAddress(identity);
        addToSharedCounts(client, -1);
        for (String key : ImmutableSet.of(client, identity)) {
            SiteSet sites = sitesByIdentity.computeIfAbsent(key, _ -> new SiteSet());
            sites.changeCount(siteId, difference);
            if (sites.siteIds.isEmpty()) {
                sitesByIdentity.remove(key);
            }
        }
        addToSharedCounts(client, 1);
        SiteSet remaining = sitesByIdentity.get(client);
        if (remaining != null && remaining.siteIds.size() > 1 && remaining.siteIds.contains(localSiteId)) {
            sharedClients.add(client);
        } else {
            sharedClients.remove(client);
        }
    }

    private void addToSharedCounts(String client, int difference) {
        SiteSet sites = sitesByIdentity.get(client);
        if (sites != null && sites.siteIds.contains(localSiteId)) {
            sites.otherSiteIds.forEach(siteId -> sharedClientCountBySite[siteId] += difference);
        }
    }
}
