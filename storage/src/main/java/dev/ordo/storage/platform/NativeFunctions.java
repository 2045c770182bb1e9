package dev.ordo.storage.platform;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.google.common.base.Throwables;
import dev.ordo.storage.StorageException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;

/**
 * The native calls of the read path: the C library's, and the codecs and hashes that RocksDB's library contains.
 * Pointers are passed as addresses, so the caller keeps their memory allocated.
 */
@SuppressWarnings("restricted") // The launcher enables native access.
public final class NativeFunctions {
    static {
        RocksLibrary.loadLibrary();
    }

    private static final MethodHandle PREADV2 = link(
            "preadv2",
            FunctionDescriptor.of(JAVA_LONG, JAVA_INT, JAVA_LONG, JAVA_INT, JAVA_LONG, JAVA_INT),
            Linker.Option.captureCallState("errno"));
    private static final MethodHandle FADVISE =
            link("posix_fadvise", FunctionDescriptor.ofVoid(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
    private static final MethodHandle ALIGNED_ALLOC =
            link("aligned_alloc", FunctionDescriptor.of(ADDRESS, JAVA_LONG, JAVA_LONG));
    private static final MethodHandle FREE = link("free", FunctionDescriptor.ofVoid(JAVA_LONG));
    private static final MethodHandle MEMSET =
            link("memset", FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_INT, JAVA_LONG));
    private static final MethodHandle XXH3 =
            link("ROCKSDB_XXH3_64bits", FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG));
    /** {@code rocksdb::Hash64(const char*, size_t)}. */
    private static final MethodHandle FILTER_HASH = link(
            "_ZN7rocksdb6Hash64EPKcm",
            FunctionDescriptor.of(JAVA_LONG, ADDRESS, JAVA_LONG),
            Linker.Option.critical(true));

    private static final MethodHandle LZ4 =
            link("LZ4_decompress_safe", FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_INT));
    private static final MethodHandle COMPRESS_LZ4 =
            link("LZ4_compress_default", FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_INT));
    private static final MethodHandle ZSTD = link(
            "ZSTD_decompress_usingDDict",
            FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG));
    private static final MethodHandle CREATE_CONTEXT = link("ZSTD_createDCtx", FunctionDescriptor.of(JAVA_LONG));
    private static final MethodHandle FREE_CONTEXT = link("ZSTD_freeDCtx", FunctionDescriptor.ofVoid(JAVA_LONG));
    private static final MethodHandle CREATE_DICTIONARY =
            link("ZSTD_createDDict", FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG));
    private static final MethodHandle FREE_DICTIONARY = link("ZSTD_freeDDict", FunctionDescriptor.ofVoid(JAVA_LONG));

    private NativeFunctions() {}

    public static MethodHandle link(String name, FunctionDescriptor descriptor, Linker.Option... options) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(
                linker.defaultLookup().or(SymbolLookup.loaderLookup()).findOrThrow(name), descriptor, options);
    }

    /** Reads into the one buffer that {@code vector} describes. Returns the byte count, or -1 and sets {@code errno}. */
    public static long readFile(MemorySegment errno, int descriptor, MemorySegment vector, long offset, int flags) {
        try {
            return (long) PREADV2.invokeExact(errno, descriptor, vector.address(), 1, offset, flags);
        } catch (Throwable e) {
            throw propagate(e);
        }
    }

    public static void adviseFile(int descriptor, long offset, long length, int advice) {
        try {
            FADVISE.invokeExact(descriptor, offset, length, advice);
        } catch (Throwable e) {
            throw propagate(e);
        }
    }

    static MemorySegment allocateMemory(long alignment, long sizeBytes) {
        try {
            MemorySegment memory = (MemorySegment) ALIGNED_ALLOC.invokeExact(alignment, sizeBytes);
            checkAllocated(memory.address());
            return memory.reinterpret(sizeBytes);
        } catch (Throwable e) {
            throw propagate(e);
        }
    }

    public static void freeMemory(MemorySegment memory) {
        try {
            FREE.invokeExact(memory.address());
        } catch (Throwable e) {
            throw propagate(e);
        }
    }

    /** Unlike {@link MemorySegment#fill}, this takes its page faults without delaying a safepoint. */
    public static void clearMemory(MemorySegment memory) {
        try {
            MEMSET.invokeExact(memory.address(), 0, memory.byteSize());
        } catch (Throwable e) {
            throw propagate(e);
        }
    }

    public static long computeXxh3(long address, long sizeBytes) {
        try {
            return (long) XXH3.invokeExact(address, sizeBytes);
        } catch (Throwable e) {
            throw propagate(e);
        }
    }

    public static long computeFilterHash(byte[] key) {
        try {
            return (long) FILTER_HASH.invokeExact(MemorySegment.ofArray(key), (long) key.length);
        } catch (Throwable e) {
            throw propagate(e);
        }
    }

    /** Returns the output's length, or a negative error code. */
    public static int decompressLz4(MemorySegment input, MemorySegment output) {
        try {
            return (int)
                    LZ4.invokeExact(input.address(), output.address(), (int) input.byteSize(), (int) output.byteSize());
        } catch (Throwable e) {
            throw propagate(e);
        }
    }

    /** Returns the output's length, or 0 if it does not fit. */
    public static int compressLz4(MemorySegment input, MemorySegment output) {
        try {
            return (int) COMPRESS_LZ4.invokeExact(
                    input.address(), output.address(), (int) input.byteSize(), (int) output.byteSize());
        } catch (Throwable e) {
            throw propagate(e);
        }
    }

    /** Returns the output's length, or a negative error code. {@code dictionary} is 0 for none. */
    public static long decompressZstd(long context, MemorySegment input, MemorySegment output, long dictionary) {
        try {
            return (long) ZSTD.invokeExact(
                    context, output.address(), output.byteSize(), input.address(), input.byteSize(), dictionary);
        } catch (Throwable e) {
            throw propagate(e);
        }
    }

    public static long createZstdContext() {
        try {
            return checkAllocated((long) CREATE_CONTEXT.invokeExact());
        } catch (Throwable e) {
            throw propagate(e);
        }
    }

    public static void freeZstdContext(long context) {
        try {
            FREE_CONTEXT.invokeExact(context);
        } catch (Throwable e) {
            throw propagate(e);
        }
    }

    /** Copies {@code content}, and builds its decoding tables. */
    public static long createZstdDictionary(MemorySegment content) {
        try {
            return checkAllocated((long) CREATE_DICTIONARY.invokeExact(content.address(), content.byteSize()));
        } catch (Throwable e) {
            throw propagate(e);
        }
    }

    public static void freeZstdDictionary(long dictionary) {
        try {
            FREE_DICTIONARY.invokeExact(dictionary);
        } catch (Throwable e) {
            throw propagate(e);
        }
    }

    private static long checkAllocated(long address) {
        if (address == 0) {
            throw new StorageException("cannot allocate native memory; lower memory.block_cache");
        }
        return address;
    }

    public static AssertionError propagate(Throwable failure) {
        Throwables.throwIfUnchecked(failure);
        return new AssertionError("a native call threw a checked exception", failure);
    }
}
