package dev.ordo.server;

import com.google.common.collect.Sets;
import com.google.common.primitives.Longs;
import dev.ordo.broadcast.entry.Entry;
import dev.ordo.log.StateFile;
import dev.ordo.recovery.evidence.AppliedEntryFile;
import dev.ordo.recovery.files.SkippedEntries;
import dev.ordo.replica.AppliedLog;
import dev.ordo.storage.StorageException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An operator's way past an entry that no site can apply. A site votes to skip it once it has stopped directly before
 * it, and skips it when all others have voted too. It votes only for an entry on which it has failed: after a crash it
 * passes again through entries that it has acknowledged.
 */
final class EntrySkip {
    private static final Logger LOGGER = LoggerFactory.getLogger(EntrySkip.class);

    final FailedEntryFile failedEntry;
    final SkippedEntries skippedEntries;

    final AppliedEntryFile appliedEntry;
    private final Path directory;
    private final long configuredSeqno;
    private final Set<Integer> agreeingSiteIds = ConcurrentHashMap.newKeySet();
    private final Supplier<List<Integer>> peerIdSupplier;
    private volatile boolean hasVoted;

    /** The entries for which an earlier run has voted, until they are applied without a skip. */
    private final Set<Long> votedSeqnos = ConcurrentHashMap.newKeySet();

    /** The votes of earlier runs that have led to no skip, and that the setting no longer names. */
    private final Set<Long> withdrawnSeqnos;

    /**
     * @param directory holds a file for each vote of this site
     * @param configuredSeqno the entry to skip, or 0
     * @param absentSiteIds the sites for which the operator vouches that they have not applied the entry
     */
    EntrySkip(
            Path directory, long configuredSeqno, List<Integer> absentSiteIds, Supplier<List<Integer>> peerIdSupplier) {
        this.configuredSeqno = configuredSeqno;
        this.peerIdSupplier = peerIdSupplier;
        this.directory = directory;
        failedEntry = new FailedEntryFile(directory);
        appliedEntry = new AppliedEntryFile(directory);
        skippedEntries = new SkippedEntries(directory);
        try (var files = Files.newDirectoryStream(
                directory, file -> file.getFileName().toString().matches("skip-\\d{1,18}"))) {
            files.forEach(file ->
                    votedSeqnos.add(Long.parseLong(file.getFileName().toString().substring("skip-".length()))));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        hasVoted = votedSeqnos.contains(configuredSeqno);
        withdrawnSeqnos = new HashSet<>(Sets.difference(votedSeqnos, skippedEntries.getSeqnos()));
        withdrawnSeqnos.remove(configuredSeqno);
        agreeingSiteIds.addAll(absentSiteIds);
    }

    /** Returns log as replicas and the archive may read it. Release 0.2.0 did not record its skips, so a replica copies a checkpoint to pass one. */
    AppliedLog.DiskLog withholdVotedEntries(AppliedLog.DiskLog log) {
        return (firstSeqno, lastSeqno, maxBytes) -> log.readEntries(firstSeqno, lastSeqno, maxBytes).stream()
                .takeWhile(entry -> (entry.seqno() != configuredSeqno && !votedSeqnos.contains(entry.seqno()))
                        || skippedEntries.containsEntry(entry))
                .map(this::filterEntry)
                .toList();
    }

    boolean isSkipped(Entry entry) {
        return entry.seqno() == configuredSeqno || skippedEntries.containsEntry(entry);
    }

    /** Returns whether entry is to be skipped, and the sites have not yet agreed on that. */
    boolean needsVotes(Entry entry) {
        return entry.seqno() == configuredSeqno && !skippedEntries.containsEntry(entry);
    }

    /** Returns entry, without its messages if it is to be skipped. */
    Entry filterEntry(Entry entry) {
        return isSkipped(entry) ? SkippedEntries.removeMessages(entry) : entry;
    }

    /** Records that the apply thread has crashed or hangs at seqno. */
    void recordFailure(long seqno) {
        appliedEntry.sealFile();
        failedEntry.recordFailure(seqno);
    }

    /** Must precede the publication of entry. */
    void recordApplied(Entry entry) {
        appliedEntry.recordApplied(entry);
        failedEntry.recordApplied(entry.seqno());
        if (!withdrawnSeqnos.isEmpty() && withdrawnSeqnos.contains(entry.seqno())) {
            Path voteFile = resolveVoteFile(entry.seqno());
            try {
                Files.deleteIfExists(voteFile);
                StateFile.syncPath(directory);
            } catch (IOException e) {
                throw new StorageException("cannot delete file=" + voteFile, e);
            }
            votedSeqnos.remove(entry.seqno());
        }
    }

    private Path resolveVoteFile(long seqno) {
        return directory.resolve("skip-" + seqno);
    }

    /** Records durably that this site has applied everything before entry, and not entry. */
    void castVote(Entry entry) {
        if (!hasVoted && failedEntry.getSeqno() != configuredSeqno) {
            throw new IllegalStateException(
                    "this site has not failed at engine.skip_seqno=%d (failedSeqno=%d), so that entry may hold acknowledged commits; correct or remove the setting"
                            .formatted(configuredSeqno, failedEntry.getSeqno()));
        }
        try {
            if (!hasVoted && appliedEntry.containsEntry(entry)) {
                throw new IllegalStateException(
                        "an earlier run has applied engine.skip_seqno=%d, or had it in its log when the machine crashed, so that entry may hold acknowledged commits; remove the setting, or delete file=%s to give them up"
                                .formatted(configuredSeqno, appliedEntry.file));
            }
            StateFile.writePortable(resolveVoteFile(configuredSeqno), Longs.toByteArray(configuredSeqno));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        hasVoted = true;
        LOGGER.warn("Skipping the entry with seqno={} once all sites have voted for that", configuredSeqno);
    }

    /** Sends this site's votes to each peer, which may still wait at an entry that this site has skipped. A negated seqno withdraws a vote. */
    void sendVote(BiConsumer<Integer, byte[]> sender) {
        for (long seqno : Sets.union(skippedEntries.getSeqnos(), hasVoted ? Set.of(configuredSeqno) : Set.<Long>of())) {
            peerIdSupplier.get().forEach(peerId -> sender.accept(peerId, Longs.toByteArray(seqno)));
        }
        for (long seqno : withdrawnSeqnos) {
            peerIdSupplier.get().forEach(peerId -> sender.accept(peerId, Longs.toByteArray(-seqno)));
        }
    }

    void handleVote(int siteId, byte[] vote) {
        if (Longs.fromByteArray(vote) == configuredSeqno) {
            agreeingSiteIds.add(siteId);
        } else if (Longs.fromByteArray(vote) == -configuredSeqno) {
            agreeingSiteIds.remove(siteId);
        }
    }

    List<Integer> listAwaitedSiteIds() {
        return peerIdSupplier.get().stream()
                .filter(siteId -> !agreeingSiteIds.contains(siteId))
                .toList();
    }
}
