package dev.ordo.server;

import com.google.common.collect.Sets;
import com.google.common.primitives.Longs;
import dev.ordo.broadcast.Entry;
import dev.ordo.log.StateFile;
import dev.ordo.recovery.SkippedEntries;
import dev.ordo.replica.AppliedLog;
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

    private final AppliedEntryFile appliedEntry;
    private final Path voteFile;
    private final long configuredSeqno;
    private final Set<Integer> agreeingSiteIds = ConcurrentHashMap.newKeySet();
    private final Supplier<List<Integer>> peerIdSupplier;
    private volatile boolean hasVoted;

    /**
     * @param directory holds a file for each vote of this site
     * @param configuredSeqno the entry to skip, or 0
     * @param absentSiteIds the sites for which the operator vouches that they have not applied the entry
     */
    EntrySkip(
            Path directory, long configuredSeqno, List<Integer> absentSiteIds, Supplier<List<Integer>> peerIdSupplier) {
        this.configuredSeqno = configuredSeqno;
        this.peerIdSupplier = peerIdSupplier;
        voteFile = directory.resolve("skip-" + configuredSeqno);
        failedEntry = new FailedEntryFile(directory);
        appliedEntry = new AppliedEntryFile(directory);
        skippedEntries = new SkippedEntries(directory);
        hasVoted = Files.exists(voteFile);
        agreeingSiteIds.addAll(absentSiteIds);
    }

    /** Returns log as replicas and the archive may read it. Release 0.2.0 did not record its skips, so a replica copies a checkpoint to pass one. */
    AppliedLog.DiskLog withholdVotedEntries(Path directory, AppliedLog.DiskLog log) throws IOException {
        Set<Long> votedSeqnos = new HashSet<>(Set.of(configuredSeqno));
        try (var files = Files.newDirectoryStream(
                directory, file -> file.getFileName().toString().matches("skip-\\d{1,18}"))) {
            files.forEach(file ->
                    votedSeqnos.add(Long.parseLong(file.getFileName().toString().substring("skip-".length()))));
        }
        return (firstSeqno, lastSeqno, maxBytes) -> log.readEntries(firstSeqno, lastSeqno, maxBytes).stream()
                .takeWhile(entry -> !votedSeqnos.contains(entry.seqno()) || skippedEntries.containsEntry(entry))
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
                        "an earlier run has applied engine.skip_seqno=%d, so that entry may hold acknowledged commits; remove the setting, or delete file=%s to give them up"
                                .formatted(configuredSeqno, appliedEntry.file));
            }
            StateFile.writePortable(voteFile, Longs.toByteArray(configuredSeqno));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        hasVoted = true;
        LOGGER.warn("Skipping the entry with seqno={} once all sites have voted for that", configuredSeqno);
    }

    /** Sends this site's votes to each peer, which may still wait at an entry that this site has skipped. */
    void sendVote(BiConsumer<Integer, byte[]> sender) {
        for (long seqno : Sets.union(skippedEntries.getSeqnos(), hasVoted ? Set.of(configuredSeqno) : Set.<Long>of())) {
            peerIdSupplier.get().forEach(peerId -> sender.accept(peerId, Longs.toByteArray(seqno)));
        }
    }

    void handleVote(int siteId, byte[] vote) {
        if (Longs.fromByteArray(vote) == configuredSeqno) {
            agreeingSiteIds.add(siteId);
        }
    }

    List<Integer> listAwaitedSiteIds() {
        return peerIdSupplier.get().stream()
                .filter(siteId -> !agreeingSiteIds.contains(siteId))
                .toList();
    }
}
