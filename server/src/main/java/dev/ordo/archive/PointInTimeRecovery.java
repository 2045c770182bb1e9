package dev.ordo.archive;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import dev.ordo.broadcast.entry.OrderState;
import dev.ordo.recovery.backup.Backup;
import dev.ordo.recovery.files.StoredOrderState;
import dev.ordo.recovery.files.VerifiedReplay;
import dev.ordo.statemachine.message.DecodedEntry;
import dev.ordo.statemachine.message.Message;
import dev.ordo.storage.StoreOptions;
import dev.ordo.storage.persistent.RocksStore;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Applies archived entries to a copy of a backup, and checks the result against the state digests in the sites' leases. */
public final class PointInTimeRecovery {
    private static final long CACHE_BYTES = 256 << 20;

    private final ArchiveReader archive;

    private PointInTimeRecovery(ArchiveReader archive) {
        this.archive = archive;
    }

    public static Backup recoverBackup(
            Backup base, List<Path> archiveDirectories, RecoveryTarget target, Path outputDirectory)
            throws IOException {
        return recoverBackup(base, archiveDirectories, target, false, outputDirectory);
    }

    /**
     * Creates a backup of the state at target in the new outputDirectory, on the file system of base. Leaves nothing behind if that fails.
     *
     * @param allowsUnconfirmed whether to accept a state that a forced recovery may have discarded
     */
    public static Backup recoverBackup(
            Backup base, List<Path> directories, RecoveryTarget target, boolean allowsUnconfirmed, Path outputDirectory)
            throws IOException {
        if (target.precedesBackup(base.getSummary())) {
            throw new IOException("the target precedes %s; use an earlier backup"
                    .formatted(base.getSummary().format()));
        }
        UUID clusterId = ArchiveReader.findClusterId(directories, base.readOrderState());
        List<Path> archiveDirectories = ArchiveReader.selectHistory(directories, clusterId, base.readOrderState());
        if (target instanceof RecoveryTarget.AtTime(Instant time)) {
            checkBackupTime(
                    base,
                    time,
                    listRunningSites(archiveDirectories, base.getSummary().seqno() + 1, clusterId));
        }
        long lastSeqno = switch (target) {
            case RecoveryTarget.AtSeqno(long seqno) -> seqno;
            case RecoveryTarget.AtTime(Instant time) ->
                findFirstSeqnoAfter(time, archiveDirectories, base.readOrderState(), clusterId) - 1;
        };
        try (ArchiveReader archive =
                new ArchiveReader(archiveDirectories, base.getSummary().seqno() + 1, clusterId)) {
            return Backup.create(outputDirectory, Runtime.getRuntime().availableProcessors(), storeDirectory -> {
                base.copyStore(storeDirectory, true);
                PointInTimeRecovery recovery = new PointInTimeRecovery(archive);
                recovery.applyThrough(storeDirectory, lastSeqno);
                OrderState state = recovery.verifyStore(storeDirectory);
                new HistoryCheck(archiveDirectories, clusterId, state).checkHistory(allowsUnconfirmed);
            });
        }
    }

    /** Throws if the clocks of most sites, or of most running ones, had passed targetTime in base. A stopped site's clock seems slow. */
    private static void checkBackupTime(Backup base, Instant targetTime, Set<Integer> runningSiteIds)
            throws IOException {
        Map<Integer, Long> clocks = base.readSiteClockMillis();
        for (Map<Integer, Long> sites : List.of(clocks, Maps.filterKeys(clocks, runningSiteIds::contains))) {
            long laterCount = sites.values().stream()
                    .filter(millis -> millis > targetTime.toEpochMilli())
                    .count();
            if (2 * laterCount > sites.size()) {
                throw new IOException(
                        "the target precedes %s. Its site's clock was slow, and the others had reached %s; use an earlier backup"
                                .formatted(
                                        base.getSummary().format(),
                                        Instant.ofEpochMilli(Collections.max(sites.values()))));
            }
        }
    }

    /** Returns the origins of the first leases from firstSeqno on. */
    private static Set<Integer> listRunningSites(
            List<Path> archiveDirectories, long firstSeqno, @Nullable UUID clusterId) throws IOException {
        Multiset<Integer> originIds = HashMultiset.create();
        try (ArchiveReader archive = new ArchiveReader(archiveDirectories, firstSeqno, clusterId)) {
            for (long seqno = firstSeqno; ; seqno++) {
                DecodedEntry entry = new DecodedEntry(archive.readEntry(seqno));
                if (entry.getMessages().stream().anyMatch(Message.Lease.class::isInstance)
                        && originIds.add(entry.getOriginId(), 1) + 1 >= TimeSearch.SAMPLED_LEASE_COUNT) {
                    return originIds.elementSet();
                }
            }
        }
    }

    private static long findFirstSeqnoAfter(
            Instant time, List<Path> archiveDirectories, OrderState baseState, @Nullable UUID clusterId)
            throws IOException {
        TimeSearch search = new TimeSearch(time);
        search.setSiteCount(baseState.getConfiguration().sites().size());
        long firstSeqno = baseState.getSeqno() + 1;
        long foundSeqno = 0;
        try (ArchiveReader archive = new ArchiveReader(archiveDirectories, firstSeqno, clusterId)) {
            for (long seqno = firstSeqno; foundSeqno == 0; seqno++) {
                foundSeqno = search.addEntry(new DecodedEntry(archive.readEntry(seqno)));
            }
        } catch (IOException e) {
            if (search.getDisputedSeqno() == 0) {
                throw e;
            }
        }
        long disputedSeqno = search.getDisputedSeqno();
        if (disputedSeqno != 0 && (foundSeqno == 0 || disputedSeqno < foundSeqno)) {
            throw new IOException(
                    "the clocks of the running sites disagree, and neither half is a majority of all sites. The target is at seqno=%d by the faster half, and %s by the slower half; choose with --to-seqno"
                            .formatted(
                                    disputedSeqno - 1,
                                    foundSeqno == 0 ? "past the archive's end" : "at seqno=" + (foundSeqno - 1)));
        }
        return foundSeqno;
    }

    private void applyThrough(Path storeDirectory, long lastSeqno) throws IOException {
        try (RocksStore store = RocksStore.openOffline(storeDirectory, StoreOptions.createDefault(CACHE_BYTES))) {
            VerifiedReplay replay = new VerifiedReplay(store);
            for (long seqno = store.getPublishedSeqno() + 1; seqno <= lastSeqno; seqno++) {
                applyEntry(replay, readEntry(seqno));
                replay.storeEntries();
            }
        }
    }

    /** Applies further entries, which are never published, until a digest that covers the stored state is confirmed. Returns that state. */
    private OrderState verifyStore(Path storeDirectory) throws IOException {
        try (RocksStore store = RocksStore.open(storeDirectory, StoreOptions.createDefault(CACHE_BYTES))) {
            VerifiedReplay replay = new VerifiedReplay(store);
            for (long seqno = store.getPublishedSeqno() + 1;
                    replay.getVerifiedSeqno() < store.getPublishedSeqno();
                    seqno++) {
                applyEntry(replay, readEntry(seqno));
            }
            return Objects.requireNonNull(StoredOrderState.findPublishedState(store));
        }
    }

    private DecodedEntry readEntry(long seqno) throws IOException {
        return new DecodedEntry(archive.readEntry(seqno));
    }

    private static void applyEntry(VerifiedReplay replay, DecodedEntry entry) throws IOException {
        try {
            replay.applyEntry(entry);
        } catch (AssertionError error) {
            throw new IOException("the archive does not continue this backup: " + error.getMessage(), error);
        }
    }
}
