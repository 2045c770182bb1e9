package dev.ordo.broadcast.link;

import dev.ordo.broadcast.entry.SiteSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/**
 * Finds a route through several relays, by a breadth-first search over the links that the peers report. A site gets the
 * reports of all sites that it has a route to, so each route reveals the links for the next longer one.
 */
final class RouteSearch {
    private RouteSearch() {}

    /**
     * Returns the relays of a shortest route to {@code destination}, nearest first, or none.
     *
     * @param neighborSet the {@link SiteSet} of the possible first relays
     * @param reportingSet the {@link SiteSet} of the configured sites whose reports are current
     */
    static List<Integer> findRelayIds(Peers peers, Peer destination, long neighborSet, long reportingSet) {
        Queue<List<Integer>> routes = new ArrayDeque<>();
        SiteSet.toList(neighborSet & ~SiteSet.of(destination.id)).forEach(siteId -> routes.add(List.of(siteId)));
        long unvisitedSet = reportingSet & ~neighborSet & ~SiteSet.of(destination.id);
        while (!routes.isEmpty()) {
            List<Integer> route = routes.remove();
            Peer last = peers.get(route.getLast());
            if (SiteSet.contains(reportingSet, destination.id)
                    ? destination.report.hears(last.id)
                    : last.report.hears(destination.id)) {
                return route;
            }
            for (int siteId : SiteSet.toList(unvisitedSet)) {
                if (peers.get(siteId).report.hears(last.id)) {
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
