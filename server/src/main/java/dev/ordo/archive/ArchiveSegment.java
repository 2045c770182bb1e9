package dev.ordo.archive;

import com.google.common.base.Strings;
import dev.ordo.broadcast.entry.Entry;
import dev.ordo.broadcast.entry.Payload;
import dev.ordo.sql.codec.ByteWriter;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.FileVisitOption;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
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

    /** More than a segment holds of the smallest entries. */
    private static final int MAX_ENTRY_COUNT = 8 << 20;

    static ArchiveSegment resolveIn(Path directory, long firstSeqno) {
        return new ArchiveSegment(
                directory.resolve(Strings.padStart(Long.toString(firstSeqno), SEQNO_DIGITS, '0') + ".order"),
                firstSeqno);
    }

    /** Returns the segments in directory and below it, by first seqno. Only root may read a mount point's lost+found. */
    static List<ArchiveSegment> listSegments(Path directory) throws IOException {
        List<ArchiveSegment> segments = new ArrayList<>();
        Files.walkFileTree(
                directory, Set.of(FileVisitOption.FOLLOW_LINKS), Integer.MAX_VALUE, new SimpleFileVisitor<>() {
                    @Override
                    public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
                        String name = file.getFileName().toString();
                        if (name.matches("\\d{" + SEQNO_DIGITS + "}\\.order")) {
                            segments.add(new ArchiveSegment(file, Long.parseLong(name.substring(0, SEQNO_DIGITS))));
                        }
                        return FileVisitResult.CONTINUE;
                    }

                    @Override
                    public FileVisitResult visitFileFailed(Path file, IOException failure) throws IOException {
                        return file.endsWith("lost+found")
                                ? FileVisitResult.CONTINUE
                                : super.visitFileFailed(file, failure);
                    }
                });
        segments.sort(Comparator.comparingLong(ArchiveSegment::firstSeqno));
        return segments;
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

    Path getDirectory() {
        return file.resolveSibling(".");
    }

    /** Reads the intact entries of a segment. It passes over torn and damaged ones, so its seqnos can have gaps. */
    static final class EntryReader implements Closeable {
        private static final Pattern SITE_DIRECTORY =
                Pattern.compile(".*/(\\p{XDigit}{8}(?:-\\p{XDigit}{4}){3}-\\p{XDigit}{12})/site-\\d+");

        private final Path file;
        private final long firstSeqno;
        private final DataInputStream in;
        private @Nullable UUID clusterId;

        EntryReader(ArchiveSegment segment) throws IOException {
            file = segment.file();
            firstSeqno = segment.firstSeqno();
            in = new DataInputStream(new BufferedInputStream(Files.newInputStream(file)));
        }

        /** Valid once an entry has been read. The header has no checksum, so the directory's name takes precedence. */
        UUID getClusterId() {
            Matcher directory =
                    SITE_DIRECTORY.matcher(String.valueOf(file.toAbsolutePath().getParent()));
            return directory.matches() ? UUID.fromString(directory.group(1)) : Objects.requireNonNull(clusterId);
        }

        /** Returns null after the last intact entry. */
        @Nullable
        Entry readEntry() throws IOException {
            try {
                if (clusterId == null) {
                    readHeader();
                }
                while (true) {
                    in.mark(2 * Integer.BYTES + MAX_ENTRY_BYTES);
                    int length = in.readInt();
                    int checksum = in.readInt();
                    if (length > 0 && length <= MAX_ENTRY_BYTES) {
                        byte[] encoding = in.readNBytes(length);
                        if (encoding.length == length && computeChecksum(encoding) == checksum) {
                            return Entry.decode(encoding);
                        }
                    }
                    in.reset();
                    skipToPossibleEntry();
                }
            } catch (EOFException _) {
                return null;
            }
        }

        private void readHeader() throws IOException {
            int version = in.readInt();
            // After a power loss, the file's first block can be unwritten.
            if (version != FORMAT_VERSION && version != 0) {
                throw new IOException("%s has formatVersion=%d, but this release reads formatVersion=%d"
                        .formatted(file, version, FORMAT_VERSION));
            }
            clusterId = new UUID(in.readLong(), in.readLong());
        }

        /** Advances by at least a byte, to where a length, a checksum and the start of an entry of this segment may follow. */
        private void skipToPossibleEntry() throws IOException {
            byte[] prefix = new byte[Entry.PREFIX_BYTES];
            long seqno;
            do {
                in.skipNBytes(1);
                in.mark(2 * Integer.BYTES + prefix.length + 1);
                in.readLong();
                in.readNBytes(prefix, 0, prefix.length);
                in.reset();
                seqno = Entry.peekSeqno(prefix);
            } while (seqno < firstSeqno || seqno - firstSeqno > MAX_ENTRY_COUNT);
        }

        @Override
        public void close() throws IOException {
            in.close();
        }
    }
}
