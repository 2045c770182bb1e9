package dev.ordo.storage.rocksdb;

import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import org.rocksdb.LiveFileMetaData;

/**
 * Removes table files from the MANIFEST of a closed store, for which RocksDB has no call.
 *
 * <p>That file consists of 32 KB blocks of records. A record has a masked CRC-32C, a length, a type and an edit of tagged varints.
 */
final class ManifestFile {
    private static final int BLOCK_BYTES = 32 << 10;
    private static final int HEADER_BYTES = 7;
    private static final byte FULL_RECORD_TYPE = 1;
    private static final int DELETED_FILE_TAG = 6;
    private static final int CHECKSUM_MASK = 0xa282ead8;

    private ManifestFile() {}

    /** Atomically records that files, which are of the default column family, are deleted. */
    static void appendDeletions(Path directory, List<LiveFileMetaData> files) throws IOException {
        Path manifest = directory.resolve(
                Files.readString(RocksFiles.getCurrentFile(directory)).strip());
        ByteArrayOutputStream content = new ByteArrayOutputStream();
        content.writeBytes(Files.readAllBytes(manifest));
        for (LiveFileMetaData file : files) {
            byte[] record = encodeDeletion(file);
            int remainingBytes = BLOCK_BYTES - content.size() % BLOCK_BYTES;
            // A reader skips the rest of a block from a zeroed header on.
            content.writeBytes(new byte[remainingBytes < record.length ? remainingBytes : 0]);
            content.writeBytes(record);
        }
        Path replacement = directory.resolve(RowWriter.TEMPORARY_PREFIX + "manifest");
        syncPath(Files.write(replacement, content.toByteArray()));
        Files.move(replacement, manifest, StandardCopyOption.ATOMIC_MOVE);
        syncPath(directory);
    }

    private static byte[] encodeDeletion(LiveFileMetaData file) {
        ByteArrayOutputStream body = new ByteArrayOutputStream();
        body.write(FULL_RECORD_TYPE);
        writeVarint(body, DELETED_FILE_TAG);
        writeVarint(body, file.level());
        writeVarint(body, Long.parseLong(MoreFiles.getNameWithoutExtension(Path.of(file.fileName()))));
        int editBytes = body.size() - 1;
        int checksum = Hashing.crc32c().hashBytes(body.toByteArray()).asInt();
        return ByteBuffer.allocate(HEADER_BYTES + editBytes)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putInt(Integer.rotateRight(checksum, 15) + CHECKSUM_MASK)
                .putShort((short) editBytes)
                .put(body.toByteArray())
                .array();
    }

    private static void writeVarint(ByteArrayOutputStream output, long value) {
        long remainder = value;
        for (; remainder >= 0x80; remainder >>>= 7) {
            output.write((int) (remainder & 0x7F) | 0x80);
        }
        output.write((int) remainder);
    }

    private static void syncPath(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path)) {
            channel.force(true);
        }
    }
}
