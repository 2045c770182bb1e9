package dev.ordo.recovery.evidence;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.ordo.broadcast.entry.Entry;
import dev.ordo.broadcast.log.Vote;
import dev.ordo.log.CorruptionException;
import dev.ordo.log.StateFile;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadFactory;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the last durable and the last applied log position in the name of a file. A restore that overwrites files in place
 * leaves that name behind, and one that deletes it recreates an earlier name with another birth time.
 *
 * <p>The renames are asynchronous and not synced, so the name is a lower bound.
 */
public final class LogWatermark implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(LogWatermark.class);
    private static final Duration MIN_RENAME_INTERVAL = Duration.ofMillis(5);
    private static final Pattern FILE_NAME = Pattern.compile("v1-durable-(\\d+)-(\\d+)-applied-(\\d+)-(\\d+)");

    public record Position(long view, long seqno) {
        public static final Position NONE = new Position(0, 0);

        public static Position of(Entry entry) {
            return new Position(entry.view(), entry.seqno());
        }

        /** Returns whether a disk has lost this durable position. After a later view, its log may rightly have been truncated. */
        public boolean isMissingFrom(Vote vote, Position lastPosition) {
            return vote.view() <= view && isAfter(lastPosition);
        }

        public boolean isAfter(Position other) {
            return view != other.view ? view > other.view : seqno > other.seqno;
        }
    }

    /** What an earlier run left behind. */
    public record Mark(Position durable, Position applied, boolean isCopy) {}

    private final Semaphore changes = new Semaphore(0);
    private final Thread thread;
    private Path file;
    private volatile Position durable = Position.NONE;
    private volatile Position applied = Position.NONE;
    private volatile boolean isClosed;

    /** Replaces the marks in {@code directory}. The new one starts at {@code durablePosition}. Any suspicion that they caused must be durable. */
    public LogWatermark(Path directory, Position durablePosition, ThreadFactory threadFactory) throws IOException {
        durable = durablePosition;
        file = Files.createDirectories(directory).resolve(formatFileName());
        StateFile.write(file, new byte[0]);
        for (Path oldFile : listFiles(directory)) {
            if (!oldFile.equals(file)) {
                Files.delete(oldFile);
            }
        }
        StateFile.syncPath(directory);
        thread = threadFactory.newThread(this::renameOnChanges);
        thread.start();
    }

    public static List<Mark> readMarks(Path directory) throws IOException {
        List<Mark> marks = new ArrayList<>();
        for (Path file : listFiles(directory)) {
            Matcher name = FILE_NAME.matcher(file.getFileName().toString());
            if (name.matches()) {
                marks.add(new Mark(parsePosition(name, 1), parsePosition(name, 3), isCopy(file)));
            }
        }
        return marks;
    }

    public void recordDurable(Entry entry) {
        durable = Position.of(entry);
        changes.release();
    }

    public void recordApplied(Entry entry) {
        applied = Position.of(entry);
        changes.release();
    }

    private void renameOnChanges() {
        while (!isClosed) {
            changes.acquireUninterruptibly();
            changes.drainPermits();
            renameFile();
            Uninterruptibles.sleepUninterruptibly(MIN_RENAME_INTERVAL);
        }
        renameFile();
    }

    private void renameFile() {
        try {
            file = Files.move(file, file.resolveSibling(formatFileName()), StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException exception) {
            LOGGER.debug("Cannot advance the log watermark: {}", exception.toString());
        }
    }

    private String formatFileName() {
        return "v1-durable-" + formatPosition(durable) + "-applied-" + formatPosition(applied);
    }

    private static String formatPosition(Position position) {
        return position.view() + "-" + position.seqno();
    }

    private static Position parsePosition(Matcher name, int firstGroup) {
        return new Position(Long.parseLong(name.group(firstGroup)), Long.parseLong(name.group(firstGroup + 1)));
    }

    private static boolean isCopy(Path file) throws IOException {
        try {
            return StateFile.read(file).isCopy();
        } catch (CorruptionException _) {
            return true;
        }
    }

    private static List<Path> listFiles(Path directory) throws IOException {
        List<Path> files = new ArrayList<>();
        try (DirectoryStream<Path> stream = Files.newDirectoryStream(Files.createDirectories(directory))) {
            stream.forEach(files::add);
        }
        return files;
    }

    @Override
    public void close() {
        isClosed = true;
        changes.release();
        Uninterruptibles.joinUninterruptibly(thread);
    }
}
