package dev.ordo.broadcast.entry;

import java.util.List;

/**
 * The first entry of each view number, and the entry that reports a change of members under the same sequencer.
 *
 * @param previousView the view number of the entry before this one
 * @param memberSiteIds the sites in contact with the sequencer, itself included
 */
public record View(long previousView, int sequencerSiteId, List<Integer> memberSiteIds, Reason reason)
        implements Entry.Body {
    /** Why a view was installed. */
    public enum Reason {
        /** No sequencer was known since the elected site started. */
        STARTUP,
        /** A majority did not hear the sequencer. */
        SEQUENCER_TIMEOUT,
        /** The sequencer resigned because it did not hear a majority, or saw a higher view number. */
        SEQUENCER_RESIGNED,
        /** Handover to a site that gives lower commit latency. */
        PLACEMENT,
        /** Handover by a sequencer that shuts down. */
        SHUTDOWN,
        /** Handover by a sequencer whose disk is stalled or full. */
        DISK_STALLED,
        /** Handover by a sequencer that is removed from the configuration. */
        REMOVED,
        /** An operator's forced reconfiguration. */
        FORCED,
        /** A site came into contact or lost it. The view number and the sequencer are unchanged. */
        MEMBERS_CHANGED
    }

    public View {
        memberSiteIds = List.copyOf(memberSiteIds);
    }
}
