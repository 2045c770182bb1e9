package dev.ordo.storage.platform;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/** LZ4 blocks in byte arrays, by the reference implementation that RocksDB's library contains. */
public final class Lz4 {
    private static final MethodHandle COMPRESS = linkCodec("LZ4_compress_default");
    private static final MethodHandle DECOMPRESS = linkCodec("LZ4_decompress_safe");

    private Lz4() {}

    private static MethodHandle linkCodec(String name) {
        return NativeFunctions.link(
                name,
                FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS, JAVA_INT, JAVA_INT),
                Linker.Option.critical(true));
    }

    /** Compresses the first {@code length} bytes of {@code input}. Returns the block's length, or 0 if it does not fit {@code output}. */
    public static int compressBlock(byte[] input, int length, byte[] output) {
        try {
            return (int) COMPRESS.invokeExact(
                    MemorySegment.ofArray(input).asSlice(0, length),
                    MemorySegment.ofArray(output),
                    length,
                    output.length);
        } catch (Throwable e) {
            throw NativeFunctions.propagate(e);
        }
    }

    /** Returns the content of the block from {@code offset} to the end of {@code input}, which must have {@code expectedLength}. */
    public static byte[] decompressBlock(byte[] input, int offset, int expectedLength) {
        byte[] output = new byte[expectedLength];
        int length;
        try {
            length = (int) DECOMPRESS.invokeExact(
                    MemorySegment.ofArray(input).asSlice(offset),
                    MemorySegment.ofArray(output),
                    input.length - offset,
                    expectedLength);
        } catch (Throwable e) {
            throw NativeFunctions.propagate(e);
        }
        if (length != expectedLength) {
            throw new IllegalArgumentException(
                    "malformed LZ4 block: length=%d, expectedLength=%d".formatted(length, expectedLength));
        }
        return output;
    }
}
