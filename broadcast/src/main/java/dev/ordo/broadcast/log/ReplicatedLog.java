package dev.ordo.broadcast.log;

import dev.ordo.broadcast.entry.Configuration;
import dev.ordo.broadcast.entry.Entry;
import dev.ordo.broadcast.entry.LogPosition;
import dev.ordo.broadcast.entry.OrderState;
import dev.ordo.broadcast.entry.SiteSet;
import dev.ordo.broadcast.entry.View;
import dev.ordo.broadcast.site.LocalSite;
import java.util.ArrayDeque;
import java.util.List;

/**
 * This site's log. Memory holds every entry that is unstable or not yet durable, and a cache of the entries before
 * them. The log is always a prefix of the log of the sequencer that created its last entry.
 */
public final class ReplicatedLog {
    /** The outcome of {@link #offer}. */
    public enum OfferResult {
        /** The log now holds the entry. */
        ACCEPTED,
        /** The entry before it is missing or different. */
        UNMATCHED,
        /** The offering log differs from the stable part of this one. */
        CONFLICTS_WITH_STABLE
    }

    private static final int RECENT_VIEW_COUNT = 32;

    private final LocalSite site;
    private final DiskQueue disk;
    private final ArrayDeque<Entry> recentViews = new ArrayDeque<>();
    private EntryBuffer entries;
    /** The view number of the entry before {@link #entries}. */
    private long viewBeforeEntries;

    private OrderState stableState;
    private OrderState lastState;
    private long voterSet;
    private long tieBreakerSet;
    private boolean areTieBreakersEnabled;
    private long siteSet;
    private long stableSiteSet;
    /** False at an empty site, whose log has no starting point until it knows a checkpoint. */
    private boolean hasBase;

    private long firstSeqno;
    private long stableBytes;
    private long unstableBytes;
    private long lowestReplacedSeqno = Long.MAX_VALUE;

    public ReplicatedLog(LocalSite site, DiskQueue disk, RecoveredLog recovered) {
        this.site = site;
        this.disk = disk;
        this.hasBase = recovered.hasBase;
        this.firstSeqno = recovered.firstSeqno == 0 ? recovered.baseSeqno + 1 : recovered.firstSeqno;
        this.stableState = recovered.stableState.copy();
        this.lastState = stableState.copy();
        this.entries = new EntryBuffer(stableState.getSeqno());
        this.viewBeforeEntries = stableState.getView();
        recovered.unstableEntries.forEach(this::addToMemory);
        updateSiteSets();
    }

    public boolean hasBase() {
        return hasBase;
    }

    /** Returns the first seqno on disk. */
    public long getFirstSeqno() {
        return firstSeqno;
    }

    public void setFirstSeqno(long firstSeqno) {
        this.firstSeqno = firstSeqno;
    }

    public long getFirstSeqnoInMemory() {
        return entries.getFirstSeqno();
    }

    public long getLastSeqno() {
        return lastState.getSeqno();
    }

    public long getLastView() {
        return lastState.getView();
    }

    public LogPosition getLastPosition() {
        return new LogPosition(lastState.getView(), lastState.getSeqno());
    }

    public long getStableSeqno() {
        return stableState.getSeqno();
    }

    public LogPosition getStablePosition() {
        return new LogPosition(stableState.getView(), stableState.getSeqno());
    }

    public OrderState getStableState() {
        return stableState;
    }

    public OrderState getLastState() {
        return lastState;
    }

    /** Returns the latest configuration, which takes effect when it is appended. */
    public Configuration getConfiguration() {
        return lastState.getConfiguration();
    }

    public long getVoterSet() {
        return voterSet;
    }

    /** Returns the sites that receive the live stream: those of the latest and of the stable configuration. */
    public long getRecipientSet() {
        return siteSet | stableSiteSet;
    }

    public void enableTieBreakers() {
        areTieBreakersEnabled = true;
        updateSiteSets();
    }

    /** Returns {@link Configuration#getTieBreakerSet} once that is enabled, and none before. */
    public long getTieBreakerSet() {
        return tieBreakerSet;
    }

    public boolean isMajority(long sites) {
        return SiteSet.isMajority(sites, voterSet)
                || 2 * Long.bitCount(sites & tieBreakerSet) >= Long.bitCount(voterSet);
    }

    /** Returns whether the buffers have room for a new entry. */
    public boolean hasCapacity() {
        return disk.hasCapacity() && unstableBytes < site.settings.getMaxLogBufferBytes();
    }

    public List<Entry> getRecentViews() {
        return List.copyOf(recentViews);
    }

    public boolean isInMemory(long seqno) {
        return entries.contains(seqno);
    }

    public Entry get(long seqno) {
        return entries.get(seqno);
    }

    /** Returns whether memory suffices to tell the view number of the entry at {@code seqno}. */
    public boolean knowsViewAt(long seqno) {
        return seqno >= entries.getFirstSeqno() - 1 && seqno <= entries.getLastSeqno();
    }

    public boolean contains(long view, long seqno) {
        return knowsViewAt(seqno)
                && view == (entries.contains(seqno) ? entries.get(seqno).view() : viewBeforeEntries);
    }

    /** Returns whether the log reaches the checkpoint and agrees with it. */
    public boolean covers(OrderState checkpoint) {
        if (!hasBase || knowsViewAt(checkpoint.getSeqno())) {
            return hasBase && contains(checkpoint.getView(), checkpoint.getSeqno());
        }
        return checkpoint.getSeqno() < getStableSeqno() && checkpoint.getView() <= stableState.getView();
    }

    public void append(Entry entry) {
        addToMemory(entry);
        disk.append(entry);
        if (entry.body() instanceof Configuration) {
            updateSiteSets();
        }
        markStable(entry.stableSeqno());
    }

    /**
     * Takes an entry from a log whose last view number is at least this log's. Entries that conflict with it are
     * removed: a log that ends in a later view holds every entry that a majority acked in this one.
     */
    public OfferResult offer(Entry entry) {
        long seqno = entry.seqno();
        if (seqno <= getStableSeqno()) {
            boolean isDifferent = knowsViewAt(seqno) && !contains(entry.view(), seqno);
            return isDifferent ? OfferResult.CONFLICTS_WITH_STABLE : OfferResult.ACCEPTED;
        }
        if (!contains(entry.getPreviousView(), seqno - 1)) {
            return seqno - 1 == getStableSeqno() ? OfferResult.CONFLICTS_WITH_STABLE : OfferResult.UNMATCHED;
        }
        if (!contains(entry.view(), seqno)) {
            if (seqno <= getLastSeqno()) {
                truncate(seqno);
            }
            append(entry);
        }
        return OfferResult.ACCEPTED;
    }

    public void markStable(long seqno) {
        while (stableState.getSeqno() < seqno) {
            Entry entry = entries.get(stableState.getSeqno() + 1);
            stableState.apply(entry);
            unstableBytes -= entry.estimateBytes();
            stableBytes += entry.estimateBytes();
            if (entry.body() instanceof Configuration) {
                updateSiteSets();
            } else if (entry.body() instanceof View) {
                recordView(entry);
            }
        }
    }

    /** Replaces the log by an empty one that continues after {@code base}, which is stable. */
    public void reset(OrderState base) {
        hasBase = true;
        stableState = base.copy();
        lastState = base.copy();
        entries = new EntryBuffer(base.getSeqno());
        viewBeforeEntries = base.getView();
        firstSeqno = base.getSeqno() + 1;
        stableBytes = 0;
        unstableBytes = 0;
        updateSiteSets();
        disk.resetLog(base);
    }

    /** Returns the lowest seqno whose entry was removed since the last call, or {@code Long.MAX_VALUE}. */
    long takeLowestReplacedSeqno() {
        long seqno = lowestReplacedSeqno;
        lowestReplacedSeqno = Long.MAX_VALUE;
        return seqno;
    }

    /** Shrinks the cache. Entries after {@code deliveredSeqno} stay longer, since they would have to be read again. */
    void evict(long deliveredSeqno) {
        long evictableSeqno = Math.min(getStableSeqno(), disk.getDurableSeqno());
        while (entries.getFirstSeqno() <= evictableSeqno) {
            long limitBytes = entries.getFirstSeqno() <= deliveredSeqno
                    ? site.settings.maxInFlightBytes()
                    : site.settings.getMaxLogBufferBytes();
            if (stableBytes <= limitBytes) {
                return;
            }
            Entry entry = entries.removeFirst();
            stableBytes -= entry.estimateBytes();
            viewBeforeEntries = entry.view();
        }
    }

    private void addToMemory(Entry entry) {
        lastState.apply(entry);
        entries.addLast(entry);
        unstableBytes += entry.estimateBytes();
    }

    private void truncate(long firstRemovedSeqno) {
        while (entries.getLastSeqno() >= firstRemovedSeqno) {
            unstableBytes -= entries.removeLast().estimateBytes();
            site.discardedEntryCount++;
        }
        lastState = stableState.copy();
        for (long seqno = getStableSeqno() + 1; seqno < firstRemovedSeqno; seqno++) {
            lastState.apply(entries.get(seqno));
        }
        updateSiteSets();
        lowestReplacedSeqno = Math.min(lowestReplacedSeqno, firstRemovedSeqno);
        disk.invalidateFrom(firstRemovedSeqno);
    }

    private void recordView(Entry entry) {
        if (entry.view() != entry.getPreviousView()) {
            site.viewChangeCount++;
        }
        if (recentViews.size() == RECENT_VIEW_COUNT) {
            recentViews.removeFirst();
        }
        recentViews.addLast(entry);
    }

    private void updateSiteSets() {
        voterSet = getConfiguration().getVoterSet();
        tieBreakerSet = areTieBreakersEnabled ? getConfiguration().getTieBreakerSet() : SiteSet.EMPTY;
        siteSet = getConfiguration().getSiteSet();
        stableSiteSet = stableState.getConfiguration().getSiteSet();
    }
}
