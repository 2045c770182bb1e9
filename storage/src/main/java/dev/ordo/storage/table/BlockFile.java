package dev.ordo.storage.table;

import static dev.ordo.storage.table.SegmentReader.FIXED_INT;
import static dev.ordo.storage.table.SegmentReader.FIXED_LONG;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.StorageException;
import dev.ordo.storage.WouldBlockException;
import dev.ordo.storage.platform.CLibrary;
import dev.ordo.storage.platform.NativeFunctions;
import dev.ordo.storage.platform.NativeMemory;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.function.Function;

/**
 * Reads, verifies and decompresses the blocks of a file in RocksDB's block-based table format. Thread-safe.
 *
 * <p>A block is followed by its codec (1 byte) and a checksum (4 bytes) that also depends on the file and the offset.
 */
public final class BlockFile implements AutoCloseable {
    public static final int FORMAT_VERSION = 7;

    private static final int FOOTER_BYTES = 53;
    private static final int FOOTER_CHECKSUM_OFFSET = 5;
    private static final int CHECKSUM_BASE_OFFSET = 9;
    private static final int METAINDEX_SIZE_OFFSET = 13;
    private static final int FORMAT_VERSION_OFFSET = 41;
    private static final long MAGIC_NUMBER = 0x88E241B785F4CFF7L;
    private static final int TRAILER_BYTES = 5;
    private static final int LAST_BYTE_MULTIPLIER = 0x6B9083D9;
    private static final byte UNCOMPRESSED = 0;
    private static final byte LZ4 = 4;
    private static final byte LZ4_HIGH_COMPRESSION = 5;
    private static final byte ZSTD = 7;

    private static final int O_RDONLY_CLOEXEC = 0x80000;
    private static final int RWF_NOWAIT = 8;
    private static final int POSIX_FADV_RANDOM = 1;
    private static final int POSIX_FADV_WILLNEED = 3;
    private static final int EINTR = 4;
    /** Decompressing a larger block would hold up an event loop like a disk read. */
    private static final int MAX_NON_BLOCKING_BYTES = 256 << 10;

    /** The position of a block, without its trailer. */
    record Handle(long offset, long sizeBytes) {}

    private final Path path;
    private final int descriptor;
    private int checksumBase;
    private long dictionary;

    BlockFile(Path path) {
        this.path = path;
        this.descriptor = CLibrary.openFile(path, O_RDONLY_CLOEXEC);
        NativeFunctions.adviseFile(descriptor, 0, 0, POSIX_FADV_RANDOM);
    }

    /** Reads the footer, which must precede all other reads, and returns the block that lists the metadata blocks. */
    Handle readFooter(long fileBytes) {
        ReadBuffers buffers = ReadBuffers.getCurrent();
        MemorySegment footer = buffers.input.asSlice(0, FOOTER_BYTES);
        long offset = fileBytes - FOOTER_BYTES;
        readFully(offset, footer, BlockingMode.BLOCKING, buffers);
        checksumBase = footer.get(FIXED_INT, CHECKSUM_BASE_OFFSET);
        int checksum = footer.get(FIXED_INT, FOOTER_CHECKSUM_OFFSET);
        footer.set(FIXED_INT, FOOTER_CHECKSUM_OFFSET, 0);
        verifyChecksum(footer, FOOTER_BYTES - 1, offset, checksum);
        int version = footer.get(FIXED_INT, FORMAT_VERSION_OFFSET);
        if (version != FORMAT_VERSION || footer.get(FIXED_LONG, FOOTER_BYTES - Long.BYTES) != MAGIC_NUMBER) {
            throw createUnsupportedFailure("tableFormatVersion=" + version);
        }
        int sizeBytes = footer.get(FIXED_INT, METAINDEX_SIZE_OFFSET);
        return new Handle(offset - TRAILER_BYTES - sizeBytes, sizeBytes);
    }

    /** Makes later reads decompress with the dictionary in the block at {@code handle}. */
    void loadDictionary(Handle handle) {
        dictionary = readBlock(handle, BlockingMode.BLOCKING, NativeFunctions::createZstdDictionary);
    }

    /** Returns what {@code decoder} makes of the block's content, which is valid only during that call. */
    <T> T readBlock(Handle handle, BlockingMode mode, Function<MemorySegment, T> decoder) {
        ReadBuffers buffers = ReadBuffers.getCurrent();
        long sizeBytes = handle.sizeBytes();
        MemorySegment stored = selectBuffer(buffers.input, sizeBytes + TRAILER_BYTES, mode);
        MemorySegment output = buffers.output;
        try {
            readFully(handle.offset(), stored, mode, buffers);
            verifyChecksum(stored, sizeBytes, handle.offset(), stored.get(FIXED_INT, sizeBytes + 1));
            byte codec = stored.get(JAVA_BYTE, sizeBytes);
            if (codec == UNCOMPRESSED) {
                return decoder.apply(stored.asSlice(0, sizeBytes));
            }
            SegmentReader header = new SegmentReader(stored, 0);
            output = selectBuffer(buffers.output, header.readVarLong(), mode);
            MemorySegment input = stored.asSlice(header.getOffset(), sizeBytes - header.getOffset());
            long outputBytes = switch (codec) {
                case LZ4, LZ4_HIGH_COMPRESSION -> NativeFunctions.decompressLz4(input, output);
                case ZSTD -> NativeFunctions.decompressZstd(buffers.zstdContext, input, output, dictionary);
                default -> throw createUnsupportedFailure("codec=" + codec);
            };
            if (outputBytes != output.byteSize()) {
                throw createCorruption("decompression failure", handle.offset());
            }
            return decoder.apply(output);
        } finally {
            freeIfLarge(stored);
            freeIfLarge(output);
        }
    }

    private static MemorySegment selectBuffer(MemorySegment reusable, long sizeBytes, BlockingMode mode) {
        if (sizeBytes > MAX_NON_BLOCKING_BYTES && mode == BlockingMode.NON_BLOCKING) {
            throw WouldBlockException.INSTANCE;
        }
        return sizeBytes <= ReadBuffers.BUFFER_BYTES
                ? reusable.asSlice(0, sizeBytes)
                : NativeMemory.allocate(sizeBytes);
    }

    private static void freeIfLarge(MemorySegment buffer) {
        if (buffer.byteSize() > ReadBuffers.BUFFER_BYTES) {
            NativeFunctions.freeMemory(buffer);
        }
    }

    /** In non-blocking mode the kernel returns only what is in the page cache, and starts to read the rest. */
    private void readFully(long offset, MemorySegment target, BlockingMode mode, ReadBuffers buffers) {
        int flags = mode == BlockingMode.NON_BLOCKING ? RWF_NOWAIT : 0;
        for (long readBytes = 0; readBytes < target.byteSize(); ) {
            buffers.vector.setAtIndex(JAVA_LONG, 0, target.address() + readBytes);
            buffers.vector.setAtIndex(JAVA_LONG, 1, target.byteSize() - readBytes);
            long result =
                    NativeFunctions.readFile(buffers.errno, descriptor, buffers.vector, offset + readBytes, flags);
            if (mode == BlockingMode.NON_BLOCKING && result != target.byteSize()) {
                throw WouldBlockException.INSTANCE;
            } else if (result > 0) {
                readBytes += result;
            } else if (result == 0) {
                throw createCorruption("unexpected end of file", offset + readBytes);
            } else if (buffers.errno.get(JAVA_INT, 0) != EINTR) {
                throw StorageException.createReadError(path, offset, CLibrary.describeError(buffers.errno));
            }
        }
    }

    /** Starts to read a range into the page cache. */
    void startReadahead(long offset, long length) {
        NativeFunctions.adviseFile(descriptor, offset, length, POSIX_FADV_WILLNEED);
    }

    private void verifyChecksum(MemorySegment data, long lastIndex, long offset, int storedChecksum) {
        int checksum = (int) NativeFunctions.computeXxh3(data.address(), lastIndex)
                ^ (Byte.toUnsignedInt(data.get(JAVA_BYTE, lastIndex)) * LAST_BYTE_MULTIPLIER);
        if (checksum + (checksumBase ^ ((int) offset + (int) (offset >>> Integer.SIZE))) != storedChecksum) {
            throw createCorruption("block checksum mismatch", offset);
        }
    }

    private StorageException createCorruption(String problem, long offset) {
        return StorageException.createCorruption(path, "%s at offset=%d".formatted(problem, offset));
    }

    private StorageException createUnsupportedFailure(String feature) {
        return new StorageException("file=%s has %s, which this release cannot read".formatted(path, feature));
    }

    @Override
    public void close() {
        NativeFunctions.freeZstdDictionary(dictionary);
        CLibrary.callFunction("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT), descriptor);
    }
}
