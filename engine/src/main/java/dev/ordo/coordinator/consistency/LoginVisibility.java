package dev.ordo.coordinator.consistency;

import dev.ordo.coordinator.Cluster;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.Role;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Puts a change of a role in force for logins. A login attaches no client, so the commit waits for all sites and replicas. */
public final class LoginVisibility {
    private final int localSiteId;
    private final Cluster cluster;
    private final ReplicaRuns replicas;
    private final Attachments attachments;

    public LoginVisibility(int localSiteId, Cluster cluster, ReplicaRuns replicas, Attachments attachments) {
        this.localSiteId = localSiteId;
        this.cluster = cluster;
        this.replicas = replicas;
        this.attachments = attachments;
    }

    /** Returns whether a login can tell the two catalogs apart. */
    public static boolean affectsLogins(Catalog before, Catalog after) {
        return !listUsers(before).equals(listUsers(after));
    }

    /** As {@link Attachments#awaitVisibility}, for a client that is attached everywhere. Thread-safe. */
    public void awaitVisibility(long seqno, long deadlineNanos, Consumer<Boolean> listener) {
        Set<Integer> otherSites = new TreeSet<>(replicas.getRunningIds());
        cluster.getSites().forEach(site -> otherSites.add(site.id()));
        otherSites.remove(localSiteId);
        attachments.awaitVisibilityAt(otherSites, seqno, deadlineNanos, listener);
    }

    private static Set<Role> listUsers(Catalog catalog) {
        return catalog.getObjects(Role.class).stream().filter(Role::canLogin).collect(Collectors.toSet());
    }
}
