package dev.ordo.log;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.zip.CRC32C;

/**
 * A small, checksummed file that is replaced atomically. It records its own birth time, so a restored copy of it can
 * be told from the original.
 *
 * <p>Layout: "ORDS", the format version (32 bits), the birth time in nanoseconds or 0 (64 bits), the content, and the
 * CRC-32C of all that. Later versions keep the first two fields and the last.
 */
public final class StateFile {
    static final int FORMAT_VERSION = 1;
    private static final int MAGIC = 0x4F524453;
    private static final int HEADER_BYTES = 16;
    private static final long NO_BIRTH_TIME = 0;

    /** The bytes of a file, and whether it is the one that {@link #write} created or a copy. Without a birth time it is neither. */
    public record Content(byte[] bytes, boolean isCopy, boolean isOriginal) {}

    private StateFile() {}

    /**
     * Reads {@code file}.
     *
     * @throws CorruptionException if it is missing or damaged
     * @throws IOException if it has an unknown format version, or cannot be read
     */
    public static Content read(Path file) throws IOException {
        byte[] bytes;
        try {
            bytes = Files.readAllBytes(file);
        } catch (NoSuchFileException _) {
            throw new CorruptionException(file + " is missing");
        }
        ByteBuffer buffer = ByteBuffer.wrap(bytes);
        int checksumOffset = bytes.length - Integer.BYTES;
        if (checksumOffset < HEADER_BYTES
                || buffer.getInt() != MAGIC
                || buffer.getInt(checksumOffset) != computeChecksum(bytes, checksumOffset)) {
            throw new CorruptionException(file + " fails its checksum");
        }
        int version = buffer.getInt();
        if (version != FORMAT_VERSION) {
            throw new IOException("%s has format version %d, but this release supports only version %d"
                    .formatted(file, version, FORMAT_VERSION));
        }
        long birthNanos = buffer.getLong();
        boolean isOriginal = birthNanos != NO_BIRTH_TIME && birthNanos == readBirthNanos(file);
        return new Content(
                Arrays.copyOfRange(bytes, HEADER_BYTES, checksumOffset),
                birthNanos != NO_BIRTH_TIME && !isOriginal,
                isOriginal);
    }

    /** Replaces {@code file} durably. */
    public static void write(Path file, byte[] content) throws IOException {
        replaceFile(file, content, true);
    }

    /** Replaces {@code file} durably by one that may be copied to another machine without being reported as a copy. */
    public static void writePortable(Path file, byte[] content) throws IOException {
        replaceFile(file, content, false);
    }

    /** Makes a file's content durable, or the creation, renaming and deletion of a directory's files. */
    public static void syncPath(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
            channel.force(true);
        }
    }

    private static void replaceFile(Path file, byte[] content, boolean recordsBirthTime) throws IOException {
        installReplacement(writeReplacement(file, content, recordsBirthTime), file);
    }

    /** Returns a durable temporary file with content, for {@link #installReplacement}. */
    static Path writeReplacement(Path file, byte[] content, boolean recordsBirthTime) throws IOException {
        Path temporaryFile = file.resolveSibling(file.getFileName() + ".new");
        Files.deleteIfExists(temporaryFile);
        try (FileChannel channel =
                FileChannel.open(temporaryFile, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
            // On a file system without birth times, the JDK reports the modification time: NO_BIRTH_TIME after this.
            Files.setLastModifiedTime(temporaryFile, FileTime.fromMillis(NO_BIRTH_TIME));
            ByteBuffer buffer = ByteBuffer.allocate(HEADER_BYTES + content.length + Integer.BYTES)
                    .putInt(MAGIC)
                    .putInt(FORMAT_VERSION)
                    .putLong(recordsBirthTime ? readBirthNanos(temporaryFile) : NO_BIRTH_TIME)
                    .put(content);
            buffer.putInt(computeChecksum(buffer.array(), buffer.position()));
            writeFully(channel, buffer.flip(), 0);
            channel.force(true);
        }
        return temporaryFile;
    }

    static void installReplacement(Path temporaryFile, Path file) throws IOException {
        Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
        syncPath(file.resolveSibling("."));
    }

    static void writeFully(FileChannel channel, ByteBuffer buffer, long offset) throws IOException {
        for (long position = offset; buffer.hasRemaining(); ) {
            position += channel.write(buffer, position);
        }
    }

    private static long readBirthNanos(Path file) throws IOException {
        return Files.readAttributes(file, BasicFileAttributes.class)
                .creationTime()
                .to(TimeUnit.NANOSECONDS);
    }

    private static int computeChecksum(byte[] bytes, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, 0, length);
        return (int) checksum.getValue();
    }
}
