package dev.ordo.archive;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.primitives.Bytes;
import dev.ordo.broadcast.entry.Entry;
import dev.ordo.broadcast.entry.Payload;
import dev.ordo.broadcast.log.RecoveredLog;
import dev.ordo.log.CorruptionException;
import dev.ordo.log.SegmentedLog;
import dev.ordo.log.StateFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the entries of an earlier run that the order replaces, in the archive's format. A restarted site cannot tell whether
 * it had acknowledged the last entries of its log. For the log's writer thread only.
 */
public final class DroppedEntries {
    private static final Logger LOGGER = LoggerFactory.getLogger(DroppedEntries.class);
    private static final int MAX_DIRECTORY_COUNT = 32;

    private final Path directory;
    private final UUID clusterId;
    private final SegmentedLog log;
    private final long stableSeqno;

    /** The seqno after the last entry of the earlier run that the log still holds. */
    private long endSeqno;

    public DroppedEntries(Path dataDirectory, UUID clusterId, SegmentedLog log, RecoveredLog recoveredLog) {
        this.directory = dataDirectory.resolve("dropped-entries");
        this.clusterId = clusterId;
        this.log = log;
        this.stableSeqno = recoveredLog.getStableSeqno();
        this.endSeqno = recoveredLog.getLastSeqno() + 1;
    }

    /** Must precede each write that removes the entries from {@code firstRemovedSeqno} on. */
    public void keepEntries(long firstRemovedSeqno) throws IOException {
        long firstSeqno = Math.max(firstRemovedSeqno, stableSeqno + 1);
        if (firstSeqno >= endSeqno) {
            return;
        }
        try {
            List<Entry> entries = log.readRecords(firstSeqno, endSeqno - 1, Long.MAX_VALUE).stream()
                    .map(Entry::decode)
                    .toList();
            if (entries.stream().anyMatch(entry -> entry.body() instanceof Payload)) {
                LOGGER.warn(
                        "The entries from seqno={} to seqno={} of this site's earlier run leave its log, and are kept in file={}."
                                + " They include lost commits only if another site's disk has lost writes, or after a forced reconfiguration",
                        firstSeqno,
                        endSeqno - 1,
                        writeFile(entries));
            }
        } catch (CorruptionException exception) {
            LOGGER.error(
                    "Cannot keep the entries from seqno={}, which leave the log: {}",
                    firstSeqno,
                    exception.getMessage());
        }
        endSeqno = firstSeqno;
    }

    private Path writeFile(List<Entry> entries) throws IOException {
        Entry last = entries.getLast();
        Path subdirectory = Files.createDirectories(
                directory.resolve("view-%012d-seqno-%018d".formatted(last.view(), last.seqno())));
        Path file = ArchiveSegment.resolveIn(subdirectory, entries.getFirst().seqno())
                .file();
        Files.write(file, Bytes.concat(ArchiveSegment.encodeHeader(clusterId), ArchiveSegment.encodeEntries(entries)));
        for (Path path : List.of(file, subdirectory, directory, directory.resolveSibling("."))) {
            StateFile.syncPath(path);
        }
        List<Path> others = MoreFiles.listFiles(directory).stream()
                .filter(path -> !path.equals(subdirectory))
                .sorted()
                .toList();
        for (Path outdated : others.subList(0, Math.max(0, others.size() + 1 - MAX_DIRECTORY_COUNT))) {
            MoreFiles.deleteRecursively(outdated, RecursiveDeleteOption.ALLOW_INSECURE);
        }
        return file;
    }
}
