package dev.ordo.server.status;

import dev.ordo.broadcast.entry.Configuration;
import dev.ordo.broadcast.entry.View;
import dev.ordo.server.config.SiteAddress;
import java.util.List;
import java.util.stream.Collectors;

/** Explains view changes to operators. */
public final class ViewDescriptions {
    private ViewDescriptions() {}

    /** Says which site is the sequencer, why the view was installed, and which sites are out of contact. */
    public static String describeView(View view, Configuration configuration) {
        String cause = switch (view.reason()) {
            case STARTUP -> "it was elected at start-up";
            case SEQUENCER_TIMEOUT -> "a majority stopped hearing from the previous sequencer";
            case SEQUENCER_RESIGNED -> "the previous sequencer lost its majority or saw a newer view";
            case PLACEMENT -> "its round trips give a lower commit latency";
            case SHUTDOWN -> "the previous sequencer handed over to shut down";
            case DISK_STALLED -> "the previous sequencer's disk is stalled or full";
            case REMOVED -> "the previous sequencer was removed, or gave its vote to a standby";
            case FORCED -> "an operator forced a new configuration";
            case MEMBERS_CHANGED -> "";
        };
        String sequencer = getSiteName(view.sequencerSiteId(), configuration);
        List<Configuration.Site> absentSites = configuration.sites().stream()
                .filter(site -> !view.memberSiteIds().contains(site.id()))
                .toList();
        String contact = absentSites.isEmpty()
                ? "All sites are in contact."
                : absentSites.stream()
                        .map(site -> getSiteName(site.id(), configuration))
                        .collect(Collectors.joining(", ", "Out of contact: ", "."));
        return view.reason() == View.Reason.MEMBERS_CHANGED
                ? "The members changed; %s stays the sequencer. %s".formatted(sequencer, contact)
                : "The sequencer is %s, because %s. %s".formatted(sequencer, cause, contact);
    }

    private static String getSiteName(int siteId, Configuration configuration) {
        return configuration
                .findSite(siteId)
                .map(site -> "%s (%d)"
                        .formatted(SiteAddress.parse(siteId, site.descriptor()).name(), siteId))
                .orElse("site " + siteId);
    }
}
