package dev.ordo.recovery.evidence;

import dev.ordo.broadcast.log.RunRecord;
import dev.ordo.broadcast.log.Vote;
import dev.ordo.recovery.evidence.LogWatermark.Position;
import dev.ordo.server.config.SiteConfiguration;
import java.io.Closeable;
import java.io.IOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a voting site's durable vote and log position in a file in memory, which outlives the process but is part of no disk
 * image. It is updated before a write is reported as durable, so the next start in the same boot knows whether the disk has
 * lost a promise. Thread-safe.
 *
 * <p>Layout, 64 bits each: the incarnation, the vote's view and candidate, and the position's view and seqno. A further
 * byte records a proven loss, because a later view on the disk would hide it from the next start.
 */
public final class VolatileWatermark implements Closeable {
    private static final Logger LOGGER = LoggerFactory.getLogger(VolatileWatermark.class);
    private static final Path DIRECTORY = Path.of("/dev/shm");
    private static final String FILE_PREFIX = "ordo-watermark-v1-";

    /** An older file does not vouch for the disk, which may have run on another machine meanwhile. */
    private static final Duration MAX_TRUSTED_AGE = Duration.ofMinutes(5);

    /** Older files of any site are deleted. */
    private static final Duration RETENTION = Duration.ofDays(1);

    private final Path file;
    private final ByteBuffer buffer = ByteBuffer.allocate(5 * Long.BYTES);
    private long incarnation;
    private Vote vote;
    private Position position;
    private final RunRecord runRecord;
    private @Nullable FileChannel channel;
    private volatile boolean hasStartedRecording;

    /** What an earlier run has recorded. Only a recent record vouches for the disk. */
    public record LastWrite(long incarnation, Vote vote, Position position, boolean isLossRecorded, boolean isRecent) {}

    /** {@code vote} and {@code position} are those of the recovered disk, and {@code runRecord} is what the existing file says about it. */
    public VolatileWatermark(Path file, Vote vote, Position position, RunRecord runRecord) {
        this.file = file;
        this.runRecord = runRecord;
        this.vote = vote;
        this.position = position;
    }

    public static Path resolveFile(SiteConfiguration configuration) {
        return DIRECTORY.resolve(FILE_PREFIX + configuration.getClusterId() + "-" + configuration.getSiteId());
    }

    /** Returns null unless {@code file} is readable and has the owner of {@code voteFile}, since any user can write to its directory. */
    public static @Nullable LastWrite readLastWrite(Path file, Path voteFile) {
        try {
            if (!Files.getOwner(file, LinkOption.NOFOLLOW_LINKS).equals(Files.getOwner(voteFile))) {
                return null;
            }
            ByteBuffer content = ByteBuffer.wrap(Files.readAllBytes(file));
            return new LastWrite(
                    content.getLong(),
                    new Vote(content.getLong(), (int) content.getLong(), false),
                    new Position(content.getLong(), content.getLong()),
                    content.hasRemaining(),
                    isYoungerThan(file, MAX_TRUSTED_AGE));
        } catch (IOException | BufferUnderflowException exception) {
            LOGGER.debug("Cannot read file={}: {}", file, exception.toString());
            return null;
        }
    }

    /** Continues the record of a complete disk. Evidence of lost writes stays until {@link #startRecording}. */
    public synchronized void recordStart(long currentIncarnation) {
        incarnation = currentIncarnation;
        if (runRecord == RunRecord.COMPLETE) {
            startRecording();
        } else if (runRecord == RunRecord.UNAVAILABLE) {
            var _ = file.toFile().delete();
        } else {
            recordLoss();
        }
    }

    private void recordLoss() {
        try {
            if (Files.size(file) == buffer.capacity()) {
                Files.write(file, new byte[] {1}, StandardOpenOption.APPEND);
            }
        } catch (IOException exception) {
            LOGGER.debug("Cannot write file={}: {}", file, exception.toString());
        }
    }

    /** Call it once the site votes. Later calls have no effect. */
    public void startRecording() {
        if (!hasStartedRecording) {
            hasStartedRecording = true;
            createFile();
        }
    }

    public synchronized void recordVote(Vote durableVote) throws IOException {
        vote = durableVote;
        if (vote.isSuspect()) {
            deleteOwnFile();
            if (runRecord == RunRecord.LATER_WRITE) {
                Files.deleteIfExists(file); // The vote is the evidence now.
            }
        }
        writeFile();
    }

    public synchronized void recordPosition(Position durablePosition) throws IOException {
        position = durablePosition;
        writeFile();
    }

    private synchronized void createFile() {
        Path directory = file.resolveSibling(".");
        try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, FILE_PREFIX + "*")) {
            for (Path otherFile : files) {
                if (!isYoungerThan(otherFile, RETENTION)) {
                    var _ = otherFile.toFile().delete();
                }
            }
            Files.deleteIfExists(file);
            if (Files.getFileStore(directory).type().equals("tmpfs")) {
                channel = FileChannel.open(
                        file,
                        Set.of(StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE),
                        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
                writeFile();
            }
        } catch (IOException exception) {
            LOGGER.info(
                    "Cannot create file={}, so the next start may wait for absent voters: {}",
                    file,
                    exception.toString());
        }
    }

    /** Throws only if an outdated file remains. */
    private void writeFile() throws IOException {
        if (channel == null) {
            return;
        }
        buffer.clear().putLong(incarnation).putLong(vote.view()).putLong(vote.candidateSiteId());
        buffer.putLong(position.view()).putLong(position.seqno()).flip();
        try {
            channel.write(buffer, 0);
        } catch (IOException exception) {
            LOGGER.debug("Cannot write file={}: {}", file, exception.toString());
        }
        if (buffer.hasRemaining()) {
            deleteOwnFile();
        }
    }

    private void deleteOwnFile() throws IOException {
        if (channel != null) {
            Files.deleteIfExists(file);
            channel.close();
            channel = null;
        }
    }

    /** Keeps the file. A later write deletes it. */
    @Override
    public synchronized void close() throws IOException {
        if (channel != null) {
            channel.close();
        }
    }

    private static boolean isYoungerThan(Path file, Duration maxAge) {
        return Math.abs(System.currentTimeMillis() - file.toFile().lastModified()) < maxAge.toMillis();
    }
}
