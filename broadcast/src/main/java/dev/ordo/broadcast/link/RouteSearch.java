package dev.ordo.broadcast.link;

import dev.ordo.broadcast.entry.SiteSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/**
 * Finds a route through several relays, by a breadth-first search over the links that the peers report. Neighbors forward
 * the reports of distant sites.
 */
final class RouteSearch {
    private RouteSearch() {}

    /**
     * Returns the relays of a shortest route to {@code destination}, nearest first, or none.
     *
     * @param neighborSet the {@link SiteSet} of the possible first relays
     * @param reportingSet the {@link SiteSet} of the configured sites whose reports are current
     * @param knownSet the {@link SiteSet} of the configured sites whose links are known, if only from a forwarded report
     */
    static List<Integer> findRelayIds(
            Peers peers, Peer destination, long neighborSet, long reportingSet, long knownSet) {
        Queue<List<Integer>> routes = new ArrayDeque<>();
        SiteSet.toList(neighborSet & ~SiteSet.of(destination.id)).forEach(siteId -> routes.add(List.of(siteId)));
        long unvisitedSet = (reportingSet | knownSet) & ~neighborSet & ~SiteSet.of(destination.id);
        while (!routes.isEmpty()) {
            List<Integer> route = routes.remove();
            Peer last = peers.get(route.getLast());
            if (SiteSet.contains(reportingSet, destination.id)
                    ? destination.report.hears(last.id)
                    : SiteSet.contains(last.linkedSites, destination.id)) {
                return route;
            }
            for (int siteId : SiteSet.toList(unvisitedSet)) {
                Peer next = peers.get(siteId);
                // A forwarded report may precede a link's failure, so the nearer end must confirm it.
                if (SiteSet.contains(reportingSet, siteId)
                        ? next.report.hears(last.id)
                        : SiteSet.contains(next.linkedSites, last.id) && SiteSet.contains(last.linkedSites, siteId)) {
                    unvisitedSet &= ~SiteSet.of(siteId);
                    List<Integer> longerRoute = new ArrayList<>(route);
                    longerRoute.add(siteId);
                    routes.add(longerRoute);
                }
            }
        }
        return List.of();
    }
}
