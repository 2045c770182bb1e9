package dev.ordo.archive;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.ordo.broadcast.entry.Configuration;
import dev.ordo.broadcast.entry.Entry;
import dev.ordo.broadcast.entry.OrderState;
import dev.ordo.broadcast.entry.SiteSet;
import dev.ordo.statemachine.message.DecodedEntry;
import dev.ordo.statemachine.message.Message;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rules out that a forced recovery, which the given archives lack, has discarded a recovered state. That is possible only at a site that
 * has never reached the state.
 */
final class HistoryCheck {
    private static final Logger LOGGER = LoggerFactory.getLogger(HistoryCheck.class);

    /** The archive of a running cluster grows within this time. */
    private static final Duration GROWTH_TIMEOUT = Duration.ofSeconds(2);

    /** The archive of a site that has crashed can lack this many of its leases. */
    private static final int MAX_UNARCHIVED_LEASE_COUNT = 20;

    private final List<Path> archiveDirectories;
    private final @Nullable UUID clusterId;
    private final OrderState state;

    /** The last archived entry, once {@link #listUnconfirmedSites} has returned a site. */
    private long lastSeqno;

    private long lastView;

    HistoryCheck(List<Path> archiveDirectories, @Nullable UUID clusterId, OrderState state) {
        this.archiveDirectories = archiveDirectories;
        this.clusterId = clusterId;
        this.state = state;
        this.lastSeqno = state.getSeqno();
        this.lastView = state.getView();
    }

    /** Throws if the state may be a discarded one, unless allowsUnconfirmed. */
    void checkHistory(boolean allowsUnconfirmed) throws IOException {
        Set<Integer> siteIds = listUnconfirmedSites();
        if (siteIds.isEmpty()) {
            return;
        }
        String message = "the archive does not show that the sites %s have reached seqno=%d"
                .formatted(siteIds, state.getSeqno());
        if (allowsUnconfirmed || hasOwnArchives(siteIds)) {
            LOGGER.warn(
                    "Note that {}. If recover-majority was run at one of them, this can be a history that the cluster has discarded:"
                            + " then add that site's current archive",
                    message);
        } else if (!isGrowing()) {
            throw new IOException(
                    message
                            + ", so recover-majority at one of them may have discarded this history. Add their archives, or choose an earlier target."
                            + " If recover-majority was not run, or to restore this history regardless, pass --allow-unconfirmed");
        }
    }

    /** Returns the sites whose leases do not show that their logs hold the state. A site applies entries also while its disk is stalled. */
    Set<Integer> listUnconfirmedSites() throws IOException {
        Set<Integer> siteIds =
                new TreeSet<>(SiteSet.toList(state.getConfiguration().getSiteSet()));
        scanEntries(state.getSeqno() + 1, entry -> {
            lastSeqno = entry.getSeqno();
            lastView = entry.getEntry().view();
            if (entry.getEntry().body() instanceof Configuration configuration) {
                siteIds.removeIf(id -> configuration.findSite(id).isEmpty());
            } else if (hasLease(entry, state.getSeqno())) {
                siteIds.remove(entry.getOriginId());
            }
            return !siteIds.isEmpty();
        });
        return siteIds;
    }

    /** A site that has archived until it stopped would also have archived its forced recovery. */
    private boolean hasOwnArchives(Set<Integer> siteIds) throws IOException {
        List<SegmentHead> heads;
        try (ArchiveReader archive = new ArchiveReader(archiveDirectories, state.getSeqno(), clusterId)) {
            heads = archive.listHeads();
        }
        for (int siteId : siteIds) {
            List<SegmentHead> siteHeads = new ArrayList<>(heads);
            siteHeads.removeIf(
                    head -> !head.segment().getDirectory().normalize().endsWith("site-" + siteId));
            if (siteHeads.isEmpty()) {
                return false;
            }
            Multiset<Integer> leaseSiteIds = HashMultiset.create();
            scanEntries(findLastSeqno(Collections.max(siteHeads, SegmentHead.WRITE_ORDER)) + 1, entry -> {
                leaseSiteIds.add(entry.getOriginId(), hasLease(entry, 0) ? 1 : 0);
                return leaseSiteIds.count(siteId) <= MAX_UNARCHIVED_LEASE_COUNT;
            });
            if (leaseSiteIds.count(siteId) > MAX_UNARCHIVED_LEASE_COUNT) {
                return false;
            }
        }
        return true;
    }

    private static long findLastSeqno(SegmentHead head) throws IOException {
        long seqno = head.seqno();
        try (var reader = new ArchiveSegment.EntryReader(head.segment())) {
            for (Entry entry = reader.readEntry(); entry != null; entry = reader.readEntry()) {
                seqno = entry.seqno();
            }
        }
        return seqno;
    }

    /** A history that a majority still extends is not discarded. */
    boolean isGrowing() throws IOException {
        Uninterruptibles.sleepUninterruptibly(GROWTH_TIMEOUT);
        List<Long> views = new ArrayList<>();
        scanEntries(lastSeqno + 1, entry -> {
            views.add(entry.getEntry().view());
            return false;
        });
        return !views.isEmpty() && Entry.getGeneration(views.getFirst()) == Entry.getGeneration(lastView);
    }

    /** Passes visitor the entries from firstSeqno on, until it returns false. After a gap, it continues with the next segment. */
    private void scanEntries(long firstSeqno, Predicate<DecodedEntry> visitor) throws IOException {
        try (ArchiveReader archive = new ArchiveReader(archiveDirectories, firstSeqno, clusterId)) {
            for (long seqno = firstSeqno; seqno != 0; ) {
                try {
                    seqno = visitor.test(new DecodedEntry(archive.readEntry(seqno))) ? seqno + 1 : 0;
                } catch (IOException _) {
                    seqno = archive.getNextSegmentSeqno();
                }
            }
        }
    }

    private static boolean hasLease(DecodedEntry entry, long minLoggedSeqno) {
        return entry.getMessages().stream()
                .anyMatch(message -> message instanceof Message.Lease lease
                        && lease.digestSeqno() - lease.unloggedCount() >= minLoggedSeqno);
    }
}
