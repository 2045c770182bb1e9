package dev.ordo.recovery.evidence;

import dev.ordo.broadcast.entry.Entry;
import dev.ordo.broadcast.entry.Rejoin;
import dev.ordo.log.CorruptionException;
import dev.ordo.log.StateFile;
import dev.ordo.recovery.evidence.LogWatermark.Position;
import dev.ordo.storage.StorageException;
import java.io.IOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps an upper bound of the positions that any run of the site has published, without a sync for each entry. Thread-safe.
 *
 * <p>The durable file is exact while it is sealed. A run unseals it before it publishes a later entry, and then keeps its
 * position in a volatile file, which survives the process but not a reboot. Without either, the bound is this run's
 * {@link Rejoin} entry, because a site publishes entries that its own log does not hold yet.
 *
 * <p>Layout of both files, 64 bits each: the view, the seqno, and a random token that pairs them, or 0 if sealed.
 */
public final class AppliedEntryFile {
    private static final Logger LOGGER = LoggerFactory.getLogger(AppliedEntryFile.class);
    private static final long SEALED = 0;

    /** No run has published an entry after position. A crash leaves the file unsealed. */
    public record Bound(Position position, boolean isSealed) {}

    public final Path file;
    private Position position = Position.NONE;
    private boolean isSealed = true;

    /** While this holds, the durable file stays as it is, so that the next run finds no bound either. */
    private boolean isBoundUnknown;

    private long incarnation;

    /** Null before {@link #startRun}, and at a replica, which never votes for a skip. */
    private @Nullable Path volatileFile;

    private @Nullable ByteBuffer volatileContent;

    public AppliedEntryFile(Path directory) {
        file = directory.resolve("applied-entry");
    }

    /**
     * Determines the bound for all earlier runs.
     *
     * @param marks the only record that release 0.2.0 leaves. This call must precede their replacement
     */
    public synchronized void startRun(Path volatileFile, List<LogWatermark.Mark> marks) throws IOException {
        this.volatileFile = volatileFile;
        marks.forEach(mark -> raisePosition(mark.applied()));
        Bound bound = readBound(volatileFile);
        isBoundUnknown = bound == null;
        if (bound != null) {
            raisePosition(bound.position());
        }
        if (!isBoundUnknown) {
            StateFile.writePortable(file, encodeContent(SEALED));
        }
    }

    public static Path resolveVolatileFile(Path volatileWatermarkFile) {
        return Path.of(volatileWatermarkFile + "-applied");
    }

    /** Returns what the earlier runs have recorded, or null if that is lost. It writes nothing. */
    public @Nullable Bound readBound(Path volatileFile) throws IOException {
        if (!Files.exists(file)) {
            return new Bound(Position.NONE, false);
        }
        ByteBuffer content;
        try {
            content = ByteBuffer.wrap(StateFile.read(file).bytes());
        } catch (CorruptionException _) {
            return null;
        }
        Position durablePosition = new Position(content.getLong(), content.getLong());
        long token = content.hasRemaining() ? content.getLong() : SEALED;
        Position lastPosition = token == SEALED ? durablePosition : readVolatilePosition(volatileFile, token);
        return lastPosition == null ? null : new Bound(lastPosition, token == SEALED);
    }

    public synchronized void setIncarnation(long incarnation) {
        this.incarnation = incarnation;
    }

    /** Must precede the publication of entry. */
    public synchronized void recordApplied(Entry entry) {
        if (entry.body() instanceof Rejoin rejoin && rejoin.incarnation() == incarnation) {
            isBoundUnknown = false;
        }
        if (volatileFile == null || containsEntry(entry)) {
            return;
        }
        position = Position.of(entry);
        if (isSealed) {
            unsealFile(volatileFile);
        } else if (volatileContent != null) {
            volatileContent.putLong(0, position.view()).putLong(Long.BYTES, position.seqno());
        }
    }

    /** Makes the durable file exact. Call it when the apply thread hangs, fails or stops. */
    public synchronized void sealFile() {
        if (isSealed || volatileFile == null) {
            return;
        }
        isSealed = true; // A write that fails may still have replaced the file.
        try {
            StateFile.writePortable(file, encodeContent(SEALED));
            var _ = volatileFile.toFile().delete();
        } catch (IOException exception) {
            LOGGER.warn("Cannot write file={}: {}", file, exception.toString());
        }
    }

    /** Returns whether this site may have published entry. */
    public synchronized boolean containsEntry(Entry entry) {
        return isBoundUnknown || !Position.of(entry).isAfter(position);
    }

    private void unsealFile(Path path) {
        long token = new SecureRandom().nextLong() | 1;
        byte[] content = encodeContent(token);
        volatileContent = mapVolatileFile(path, content);
        try {
            StateFile.writePortable(file, content);
        } catch (IOException exception) {
            throw new StorageException("cannot write file=" + file, exception);
        }
        isSealed = false;
    }

    private static @Nullable ByteBuffer mapVolatileFile(Path path, byte[] content) {
        var _ = path.toFile().delete();
        try (FileChannel channel = FileChannel.open(
                path,
                Set.of(StandardOpenOption.CREATE_NEW, StandardOpenOption.READ, StandardOpenOption.WRITE),
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")))) {
            channel.write(ByteBuffer.allocate(content.length)); // The token is written only once the file is mapped.
            return channel.map(FileChannel.MapMode.READ_WRITE, 0, content.length)
                    .put(content);
        } catch (IOException exception) {
            LOGGER.debug("Cannot create file={}: {}", path, exception.toString());
            return null;
        }
    }

    /** Returns null if path is unreadable, or lacks token. */
    private @Nullable Position readVolatilePosition(Path path, long token) {
        try {
            if (Files.getOwner(path, LinkOption.NOFOLLOW_LINKS).equals(Files.getOwner(file))) {
                ByteBuffer content = ByteBuffer.wrap(Files.readAllBytes(path));
                Position recordedPosition = new Position(content.getLong(), content.getLong());
                if (content.getLong() == token) {
                    return recordedPosition;
                }
            }
        } catch (IOException | BufferUnderflowException exception) {
            LOGGER.debug("Cannot read file={}: {}", path, exception.toString());
        }
        return null;
    }

    private void raisePosition(Position candidate) {
        if (candidate.isAfter(position)) {
            position = candidate;
        }
    }

    private byte[] encodeContent(long token) {
        return ByteBuffer.allocate(3 * Long.BYTES)
                .putLong(position.view())
                .putLong(position.seqno())
                .putLong(token)
                .array();
    }
}
