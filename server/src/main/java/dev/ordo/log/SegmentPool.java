package dev.ordo.log;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The segment files that are not in use. Overwriting a file whose blocks exist changes no file system metadata, so
 * its fsync does not wait for the journal, and with it for other files' writes. Thread-safe.
 */
final class SegmentPool {
    private static final String FILE_PREFIX = "segment-";
    private static final int MIN_SPARE_COUNT = 2;
    private static final int MAX_SPARE_COUNT = 4;
    /** Small, because the kernel may cache one write as one unit, and write all of it when one byte changes. */
    private static final int ZERO_WRITE_BYTES = 16 << 10;
    /** Bounds the dirty data that a concurrent fsync of the log can wait for. */
    private static final int ZERO_SYNC_BYTES = 512 << 10;

    private final Path directory;
    private final int segmentBytes;
    private final Queue<Path> spareFiles = new ConcurrentLinkedQueue<>();
    private final AtomicLong lastFileId = new AtomicLong();

    SegmentPool(Path directory, int segmentBytes, List<Segment> usedSegments) throws IOException {
        this.directory = directory;
        this.segmentBytes = segmentBytes;
        List<Path> usedFiles =
                usedSegments.stream().map(segment -> segment.file).toList();
        usedFiles.forEach(file -> lastFileId.accumulateAndGet(getFileId(file), Math::max));
        try (DirectoryStream<Path> files = Files.newDirectoryStream(
                directory, file -> file.getFileName().toString().matches(FILE_PREFIX + "\\d{1,18}"))) {
            for (Path file : files) {
                lastFileId.accumulateAndGet(getFileId(file), Math::max);
                if (!usedFiles.contains(file)) {
                    spareFiles.add(file);
                }
            }
        }
    }

    static Path getFile(Path directory, long fileId) {
        return directory.resolve(FILE_PREFIX + fileId);
    }

    static long getFileId(Path file) {
        return Long.parseLong(file.getFileName().toString().substring(FILE_PREFIX.length()));
    }

    /** Returns a spare file, or else the name of a file to create. */
    Path takeFile() {
        Path spareFile = spareFiles.poll();
        return spareFile != null ? spareFile : getFile(directory, lastFileId.incrementAndGet());
    }

    void releaseFile(Path file) {
        spareFiles.add(file);
    }

    long getSpareBytes() {
        return (long) spareFiles.size() * segmentBytes;
    }

    /** Deletes excess spare files, or creates missing ones. A full disk keeps one, and creates none. */
    void adjustSpareFiles(boolean isDiskFull) throws IOException {
        while (spareFiles.size() > (isDiskFull ? 1 : MAX_SPARE_COUNT)) {
            Files.deleteIfExists(takeFile());
        }
        for (int count = spareFiles.size(); !isDiskFull && count < MIN_SPARE_COUNT; count++) {
            Path file = getFile(directory, lastFileId.incrementAndGet());
            try {
                fillWithZeros(file);
            } catch (IOException exception) {
                Files.deleteIfExists(file);
                throw exception;
            }
            spareFiles.add(file);
        }
    }

    private void fillWithZeros(Path file) throws IOException {
        ByteBuffer zeros = ByteBuffer.allocate(ZERO_WRITE_BYTES);
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
            for (long offset = 0; offset < segmentBytes; offset += ZERO_WRITE_BYTES) {
                StateFile.writeFully(channel, zeros.clear(), offset);
                if ((offset + ZERO_WRITE_BYTES) % ZERO_SYNC_BYTES == 0) {
                    channel.force(false);
                }
            }
            channel.force(false);
        }
    }
}
