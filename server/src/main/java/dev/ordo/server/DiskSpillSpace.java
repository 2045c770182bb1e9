package dev.ordo.server;

import dev.ordo.sql.SpillSpace;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import java.io.EOFException;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The temporary files of a site's sorts and aggregates. Each is unlinked when it is opened, so a crash leaves none behind.
 * Together they take at most half of the disk's spare space, so that they never cause updates to be refused.
 */
final class DiskSpillSpace implements SpillSpace {
    private static final Logger LOGGER = LoggerFactory.getLogger(DiskSpillSpace.class);
    private static final long MAX_TOTAL_BYTES = 16L << 30;
    private static final long THRESHOLD_BYTES = 32 << 20;

    private final Path directory;
    private final LongSupplier spareBytes;
    private final AtomicLong usedBytes = new AtomicLong();

    /** @param spareBytes supplies the free space beyond the disk's reserve */
    DiskSpillSpace(Path directory, LongSupplier spareBytes) {
        this.directory = directory;
        this.spareBytes = spareBytes;
    }

    static DiskSpillSpace create(Path directory) {
        File disk = directory.toFile();
        return new DiskSpillSpace(directory, () -> computeSpareBytes(disk.getUsableSpace(), disk.getTotalSpace()));
    }

    /** Once updates are refused anyway, the upper half of the reserve is spare, so that a large DELETE can free space. */
    static long computeSpareBytes(long freeBytes, long totalBytes) {
        long reserveBytes = DiskSpaceMonitor.computeReserveBytes(totalBytes);
        return freeBytes - (freeBytes < reserveBytes ? reserveBytes / 2 : reserveBytes);
    }

    @Override
    public long getThresholdBytes() {
        return THRESHOLD_BYTES;
    }

    @Override
    public SpillFile createFile() {
        try {
            return new TemporaryFile(FileChannel.open(
                    Files.createTempFile(directory, "spill", null),
                    StandardOpenOption.READ,
                    StandardOpenOption.WRITE,
                    StandardOpenOption.DELETE_ON_CLOSE));
        } catch (IOException e) {
            throw createIoError(e);
        }
    }

    private void reserveSpace(int byteCount) {
        long limitBytes = Math.clamp((spareBytes.getAsLong() + usedBytes.get()) / 2, 0, MAX_TOTAL_BYTES);
        if (usedBytes.addAndGet(byteCount) > limitBytes) {
            usedBytes.addAndGet(-byteCount);
            throw new SqlException(
                            SqlState.CONFIGURATION_LIMIT_EXCEEDED,
                            "the temporary files of this site's sorts and aggregates exceed limitBytes=" + limitBytes)
                    .withDetail("The limit is half of the free disk space beyond the reserve, and at most "
                            + MAX_TOTAL_BYTES + ".")
                    .withHint("Add an index for the order or the grouping, or process fewer rows at once.");
        }
    }

    private static SqlException createIoError(IOException cause) {
        return new SqlException(SqlState.IO_ERROR, "could not access a temporary file: " + cause, cause);
    }

    private final class TemporaryFile implements SpillFile {
        /** The JDK keeps, for each thread, a direct buffer as large as its largest transfer. */
        private static final int MAX_TRANSFER_BYTES = 128 << 10;

        private final FileChannel channel;
        private long reservedByteCount;

        TemporaryFile(FileChannel channel) {
            this.channel = channel;
        }

        @Override
        public void append(byte[] bytes, int length) {
            reserveSpace(length);
            reservedByteCount += length;
            try {
                for (int offset = 0; offset < length; ) {
                    offset += channel.write(
                            ByteBuffer.wrap(bytes, offset, Math.min(length - offset, MAX_TRANSFER_BYTES)));
                }
            } catch (IOException e) {
                throw createIoError(e);
            }
        }

        @Override
        public byte[] read(long position, int length) {
            byte[] bytes = new byte[length];
            try {
                for (int offset = 0; offset < length; ) {
                    int byteCount = channel.read(
                            ByteBuffer.wrap(bytes, offset, Math.min(length - offset, MAX_TRANSFER_BYTES)),
                            position + offset);
                    if (byteCount < 0) {
                        throw new EOFException("the file ends before position=" + (position + length));
                    }
                    offset += byteCount;
                }
            } catch (IOException e) {
                throw createIoError(e);
            }
            return bytes;
        }

        @Override
        public void close() {
            usedBytes.addAndGet(-reservedByteCount);
            // Freeing the blocks of a large file takes long, and the caller may be an event loop.
            Thread.startVirtualThread(() -> {
                try {
                    channel.close();
                } catch (IOException e) {
                    LOGGER.warn("Cannot close a temporary file in {}", directory, e);
                }
            });
        }
    }
}
