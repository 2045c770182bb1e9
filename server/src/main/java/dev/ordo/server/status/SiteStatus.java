package dev.ordo.server.status;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The answer to {@code /status}: one site, and the cluster as that site sees it.
 *
 * @param isReady whether a load balancer should use the site. It stays true while all sites lack their leases
 * @param sequencerId 0 if no working sequencer is known
 * @param inFlightCount this site's submitted transactions without an outcome
 * @param recentViews oldest first
 * @param warnings the problems in this site's {@link ProtectionStatus}
 */
public record SiteStatus(
        int id,
        String name,
        SiteState state,
        @JsonProperty("is_ready") boolean isReady,
        @JsonProperty("is_sequencer") boolean isSequencer,
        int sequencerId,
        long view,
        long appliedSeqno,
        long durableSeqno,
        long inFlightCount,
        List<Member> sites,
        List<ViewChange> recentViews,
        List<String> warnings) {
    public SiteStatus {
        // Release 0.3.0 sends none.
        warnings = Objects.requireNonNullElse(warnings, List.of());
    }

    /**
     * A site of the configuration.
     *
     * @param region null if it has none
     * @param lag how many entries its last reported applied seqno is behind the most advanced site's
     * @param roundTripMillis from the reporting site; 0 for that site itself, or if unknown
     * @param relayId the site that forwards messages to it because the direct link is down, or 0
     * @param report its own latest report, or null if that is more than a few seconds old
     */
    public record Member(
            int id,
            String name,
            String address,
            SiteState state,
            @JsonProperty("is_sequencer") boolean isSequencer,
            @JsonProperty("is_voter") boolean isVoter,
            @JsonProperty("is_standby") boolean isStandby,
            @Nullable String region,
            long appliedSeqno,
            long lag,
            double roundTripMillis,
            int relayId,
            @Nullable SiteReport report) {}

    /** A view entry of the order, and the explanation that the log gives for it. */
    public record ViewChange(long seqno, long view, String description) {}

    /** Returns the status of a site that has not opened its files yet. */
    public static SiteStatus createStarting(int id, String name) {
        return new SiteStatus(
                id, name, SiteState.STARTING, false, false, 0, 0, 0, 0, 0, List.of(), List.of(), List.of());
    }

    /** Returns each warning of this site and of the others, with the ids of the sites that report it. */
    public Map<String, Set<Integer>> collectWarnings() {
        Map<String, Set<Integer>> siteIdsByWarning = new TreeMap<>();
        warnings.forEach(warning -> siteIdsByWarning.put(warning, new TreeSet<>(Set.of(id))));
        for (Member site : sites) {
            if (site.id() != id && site.report() != null && site.report().warnings() != null) {
                site.report()
                        .warnings()
                        .forEach(warning -> siteIdsByWarning
                                .computeIfAbsent(warning, _ -> new TreeSet<>())
                                .add(site.id()));
            }
        }
        return siteIdsByWarning;
    }
}
