package dev.ordo.archive;

import com.google.common.primitives.Longs;
import dev.ordo.log.StateFile;
import dev.ordo.server.config.PrivateFiles;
import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.codec.ByteWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects that a site's archive directory is not the one that it has written to before, as below the mount point of an
 * absent volume. The site's data directory records the last segment that it has started, and its last gap.
 * The archive records that gap too, because the data disk can be full, or be replaced.
 */
final class ArchiveContinuity {
    private static final Logger LOGGER = LoggerFactory.getLogger(ArchiveContinuity.class);

    private final Path directory;
    private final Path stateFile;
    private final Path markerFile;
    private final Path gapFile;
    private volatile long lastMissingSeqno;
    private @Nullable ArchiveSegment lastSegment;

    /** @param directory the site's own directory in the archive */
    ArchiveContinuity(Path directory, Path dataDirectory) {
        this.directory = directory;
        this.stateFile = dataDirectory.resolve("archive-segment");
        this.markerFile = directory.resolve("INCOMPLETE");
        this.gapFile = directory.resolve("LAST-GAP");
        try {
            ByteReader in = new ByteReader(StateFile.read(stateFile).bytes());
            lastSegment = new ArchiveSegment(Path.of(in.readString()), in.readLong());
            lastMissingSeqno = in.hasRemaining() ? in.readLong() : 0;
        } catch (IOException exception) {
            LOGGER.debug("No archive segment is recorded: {}", exception.getMessage());
        }
    }

    @Nullable
    ArchiveSegment getLastSegment() {
        return lastSegment;
    }

    long getLastMissingSeqno() {
        return lastMissingSeqno;
    }

    /** Records the end of a gap. Must precede the segment that follows it. */
    void recordGap(long lastSeqno) throws IOException {
        lastMissingSeqno = lastSeqno;
        StateFile.writePortable(gapFile, Longs.toByteArray(lastSeqno));
    }

    /** A full data disk does not stop the archive. */
    void recordSegment(ArchiveSegment segment) {
        lastSegment = segment;
        try {
            StateFile.writePortable(
                    stateFile,
                    new ByteWriter()
                            .writeString(segment.file().toString())
                            .writeLong(segment.firstSeqno())
                            .writeLong(lastMissingSeqno)
                            .toByteArray());
        } catch (IOException exception) {
            LOGGER.warn("Cannot write file={}: {}", stateFile, exception.toString());
        }
    }

    /** Creates the directory if it is missing, and marks it as incomplete if the site has archived to its path before. */
    void createDirectory() throws IOException {
        boolean isLost =
                lastSegment != null && lastSegment.file().startsWith(directory) && !Files.isDirectory(directory);
        PrivateFiles.createDirectories(directory);
        if (isLost) {
            Files.write(markerFile, new byte[0]);
        }
        readGap();
        if (isIncomplete()) {
            LOGGER.error(
                    "The archive in directory={} lacks this site's earlier files. Mount its volume. If they are lost, take a new backup and delete file={}",
                    directory,
                    markerFile);
        }
    }

    private void readGap() {
        try {
            lastMissingSeqno = Math.max(
                    lastMissingSeqno,
                    Longs.fromByteArray(StateFile.read(gapFile).bytes()));
        } catch (IOException exception) {
            LOGGER.debug("No gap is recorded in the archive: {}", exception.getMessage());
        }
    }

    boolean isIncomplete() {
        return Files.exists(markerFile);
    }
}
