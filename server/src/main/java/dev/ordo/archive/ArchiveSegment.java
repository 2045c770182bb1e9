package dev.ordo.archive;

import com.google.common.base.Strings;
import dev.ordo.broadcast.Entry;
import dev.ordo.broadcast.Payload;
import dev.ordo.sql.codec.ByteWriter;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * One file of an archive, named after its first seqno. It starts with the format version (32 bits) and the cluster id.
 * Each entry follows as its length, its CRC-32C (32 bits each) and its encoding.
 */
record ArchiveSegment(Path file, long firstSeqno) {
    private static final int FORMAT_VERSION = 1;
    private static final int SEQNO_DIGITS = 18;
    private static final int MAX_ENTRY_BYTES = 2 * Payload.MAX_DATA_BYTES;

    static ArchiveSegment resolveIn(Path directory, long firstSeqno) {
        return new ArchiveSegment(
                directory.resolve(Strings.padStart(Long.toString(firstSeqno), SEQNO_DIGITS, '0') + ".order"),
                firstSeqno);
    }

    /** Returns the segments in directory and below it, by first seqno. */
    static List<ArchiveSegment> listSegments(Path directory) throws IOException {
        try (Stream<Path> files = Files.walk(directory, FileVisitOption.FOLLOW_LINKS)) {
            return files.filter(file -> file.getFileName().toString().matches("\\d{" + SEQNO_DIGITS + "}\\.order"))
                    .map(file -> new ArchiveSegment(
                            file, Long.parseLong(file.getFileName().toString().substring(0, SEQNO_DIGITS))))
                    .sorted(Comparator.comparingLong(ArchiveSegment::firstSeqno))
                    .toList();
        } catch (UncheckedIOException exception) {
            throw new IOException(exception.getMessage(), exception);
        }
    }

    static byte[] encodeHeader(UUID clusterId) {
        return new ByteWriter()
                .writeInt(FORMAT_VERSION)
                .writeLong(clusterId.getMostSignificantBits())
                .writeLong(clusterId.getLeastSignificantBits())
                .toByteArray();
    }

    static byte[] encodeEntries(List<Entry> entries) {
        ByteWriter out = new ByteWriter();
        for (Entry entry : entries) {
            byte[] encoding = entry.encode();
            out.writeInt(encoding.length).writeInt(computeChecksum(encoding)).writeBytes(encoding);
        }
        return out.toByteArray();
    }

    private static int computeChecksum(byte[] bytes) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes);
        return (int) checksum.getValue();
    }

    /** Reads a segment up to its first torn or damaged entry. */
    static final class EntryReader implements Closeable {
        private final Path file;
        private final DataInputStream in;
        private @Nullable UUID clusterId;

        EntryReader(ArchiveSegment segment) throws IOException {
            file = segment.file();
            in = new DataInputStream(new BufferedInputStream(Files.newInputStream(file)));
        }

        /** Valid once an entry has been read. */
        UUID getClusterId() {
            return Objects.requireNonNull(clusterId);
        }

        /** Returns null after the last intact entry. */
        @Nullable
        Entry readEntry() throws IOException {
            try {
                if (clusterId == null) {
                    int version = in.readInt();
                    if (version == 0) {
                        return null; // A power loss has left the file's first block unwritten.
                    }
                    if (version != FORMAT_VERSION) {
                        throw new IOException("%s has formatVersion=%d, but this release reads formatVersion=%d"
                                .formatted(file, version, FORMAT_VERSION));
                    }
                    clusterId = new UUID(in.readLong(), in.readLong());
                }
                int length = in.readInt();
                int checksum = in.readInt();
                if (length <= 0 || length > MAX_ENTRY_BYTES) {
                    return null;
                }
                byte[] encoding = new byte[length];
                in.readFully(encoding);
                return computeChecksum(encoding) == checksum ? Entry.decode(encoding) : null;
            } catch (EOFException _) {
                return null;
            }
        }

        @Override
        public void close() throws IOException {
            in.close();
        }
    }
}
