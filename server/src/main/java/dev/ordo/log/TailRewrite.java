package dev.ordo.log;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/**
 * Writes the recovered records beyond a segment's sync mark again. After a failed fsync, Linux keeps the pages in its cache
 * but marks them clean, so a later fsync writes them only if they are dirty again.
 *
 * <p>The records may be acknowledged, and a power loss can tear that write. So a {@link StateFile} holds them meanwhile, after
 * the segment's salt (32 bits) and their offset (64 bits).
 */
final class TailRewrite {
    private final Segment segment;
    private final Path copyFile;
    private final ByteArrayOutputStream copy = new ByteArrayOutputStream();

    TailRewrite(Segment segment) {
        this.segment = segment;
        this.copyFile = segment.file.resolveSibling("tail-copy");
    }

    /** Completes a rewrite of this segment that an earlier start has begun. */
    void resumeRewrite() throws IOException {
        try {
            applyCopy(StateFile.read(copyFile).bytes());
        } catch (CorruptionException | NoSuchFileException _) {
            // There is no usable copy, or no segment. Reading the segment shows any damage.
        }
    }

    /** Returns whether {@link #resumeRewrite} would write. */
    boolean isPending() throws IOException {
        try {
            return ByteBuffer.wrap(StateFile.read(copyFile).bytes()).getInt() == segment.salt;
        } catch (CorruptionException | NoSuchFileException _) {
            return false;
        }
    }

    /** Adds the record that follows those added so far. */
    void addRecord(long seqno, byte[] record, long offset) {
        if (copy.size() == 0) {
            copy.writeBytes(ByteBuffer.allocate(Integer.BYTES + Long.BYTES)
                    .putInt(segment.salt)
                    .putLong(offset)
                    .array());
        }
        copy.writeBytes(segment.encodeRecord(seqno, record).array());
    }

    /** Makes the added records durable. */
    void rewriteRecords() throws IOException {
        if (copy.size() > 0) {
            byte[] bytes = copy.toByteArray();
            StateFile.writePortable(copyFile, bytes);
            applyCopy(bytes);
        }
    }

    private void applyCopy(byte[] bytes) throws IOException {
        ByteBuffer content = ByteBuffer.wrap(bytes);
        if (content.getInt() != segment.salt) {
            return;
        }
        long offset = content.getLong();
        try (FileChannel channel = FileChannel.open(segment.file, StandardOpenOption.WRITE)) {
            StateFile.writeFully(channel, content, offset);
            channel.force(false);
        }
        Files.delete(copyFile);
    }
}
