package dev.ordo.broadcast.log;

import dev.ordo.broadcast.entry.Configuration;
import dev.ordo.broadcast.entry.Entry;
import dev.ordo.broadcast.entry.OrderState;
import dev.ordo.broadcast.entry.SiteSet;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a starting site found on its disk. Create it with one of the three factories, then {@link #add} the log's
 * entries, which must be durable: sync the log first, since a killed process leaves unsynced writes behind. It keeps only the unstable tail in memory; {@link dev.ordo.broadcast.Broadcast} reads the rest again when it delivers it.
 */
public final class RecoveredLog {
    final long baseSeqno;
    public final boolean hasBase;
    final boolean hasAppliedState;
    final OrderState stableState;
    final ArrayDeque<Entry> unstableEntries = new ArrayDeque<>();
    /** The seqno of the first entry on disk, or 0 if no entry on disk continues the base. */
    long firstSeqno;

    /** The site's recent incarnations, or null if the disk has no record of them. */
    public @Nullable Set<Long> pastIncarnations;

    public boolean hasUncertainTail;
    public RunRecord runRecord = RunRecord.UNAVAILABLE;
    public boolean knowsUnconfiguredSites;

    private final long baseView;
    private long lowestAddedSeqno;
    private boolean isSuperseded;

    private RecoveredLog(OrderState base, boolean hasBase, boolean hasAppliedState) {
        this.hasBase = hasBase;
        this.baseSeqno = base.getSeqno();
        this.baseView = base.getView();
        this.hasAppliedState = hasAppliedState;
        this.stableState = base.copy();
    }

    /** For a site whose applied state is at {@code appliedState}. Delivery starts at the seqno after it. */
    public static RecoveredLog create(OrderState appliedState) {
        return new RecoveredLog(appliedState, true, true);
    }

    /**
     * For a site that stopped during a state transfer, so that its applied state is missing or older than the base that
     * {@link LogStore#resetLog} stored. The broadcast will require a state transfer.
     */
    public static RecoveredLog createWithoutState(OrderState logBase) {
        return new RecoveredLog(logBase, true, false);
    }

    /**
     * For a site with neither an applied state nor a usable log. Its vote must be suspect. The configuration only names
     * sites to contact. The broadcast will require a state transfer.
     */
    public static RecoveredLog createEmpty(Configuration seedConfiguration) {
        return new RecoveredLog(OrderState.createFounding(seedConfiguration, 0), false, false);
    }

    /**
     * Names the recent incarnations that ran on this disk. Each must have been durable before it sent a message. If a peer's
     * log has a later one, the disk is suspect.
     */
    public void setPastIncarnations(Collection<Long> incarnations) {
        pastIncarnations = Set.copyOf(incarnations);
    }

    /** Reports that the log ends in an invalid record, which is either an interrupted write or a damaged, acked one. */
    public void markTailUncertain() {
        hasUncertainTail = true;
    }

    public void setRunRecord(RunRecord runRecord) {
        this.runRecord = runRecord;
    }

    public long getLastConfigurationVersion() {
        return getStableConfiguration().version()
                + unstableEntries.stream()
                        .filter(entry -> entry.body() instanceof Configuration)
                        .count();
    }

    /** Names the sites of the operator's settings. One that the log lacks may have been added after this disk's image. */
    public void setSeedConfiguration(Configuration seedConfiguration) {
        knowsUnconfiguredSites = (seedConfiguration.getSiteSet()
                        & ~stableState.getConfiguration().getSiteSet())
                != SiteSet.EMPTY;
    }

    /** Reports the first seqno on disk, after the last {@link #add}. It has no effect on a log that will be reset. */
    public void setFirstSeqno(long seqno) {
        if (firstSeqno != 0 && !isSuperseded) {
            firstSeqno = seqno;
        }
    }

    /** Marks the added entries up to {@code seqno}, inclusive, as stable. */
    public void markStable(long seqno) {
        while (stableState.getSeqno() < seqno) {
            stableState.apply(unstableEntries.removeFirst());
        }
    }

    /** Returns whether the entries on disk conflict with the applied state, so that they will be dropped. */
    public boolean isSuperseded() {
        return isSuperseded;
    }

    /** Returns whether the log on disk has to be reset, because none of its entries continues the base. */
    public boolean needsReset() {
        return hasBase && (firstSeqno == 0 || isSuperseded);
    }

    public long getStableSeqno() {
        return stableState.getSeqno();
    }

    public Configuration getStableConfiguration() {
        return stableState.getConfiguration();
    }

    public long getLastView() {
        return unstableEntries.isEmpty()
                ? stableState.getView()
                : unstableEntries.getLast().view();
    }

    public long getLastSeqno() {
        return stableState.getSeqno() + unstableEntries.size();
    }

    /**
     * Adds the log's next entry. Entries below the base seqno may be omitted; {@link #setFirstSeqno} then
     * reports where the log really starts. A log that ends before the base, or conflicts with it, is reset.
     */
    public void add(Entry entry) {
        if (lowestAddedSeqno == 0) {
            lowestAddedSeqno = entry.seqno();
        }
        isSuperseded |= (entry.seqno() == baseSeqno && entry.view() != baseView)
                || (entry.seqno() == baseSeqno + 1 && entry.getPreviousView() != baseView);
        if (isSuperseded || entry.seqno() < baseSeqno) {
            return;
        }
        firstSeqno = lowestAddedSeqno;
        if (entry.seqno() == baseSeqno) {
            return;
        }
        long expectedSeqno = getLastSeqno() + 1;
        if (entry.seqno() != expectedSeqno) {
            throw new IllegalArgumentException(
                    "gap in the log: seqno=%d, expectedSeqno=%d".formatted(entry.seqno(), expectedSeqno));
        }
        unstableEntries.addLast(entry);
        markStable(entry.stableSeqno());
    }
}
