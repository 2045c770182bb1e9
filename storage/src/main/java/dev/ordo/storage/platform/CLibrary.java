package dev.ordo.storage.platform;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import dev.ordo.storage.StorageException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.List;

/** Calls functions of the C library. It links each call, so it is only for rare ones. */
@SuppressWarnings("restricted") // The launcher enables native access.
public final class CLibrary {
    private CLibrary() {}

    public static Object callFunction(String name, FunctionDescriptor descriptor, Object... arguments) {
        return callWithOptions(name, descriptor, List.of(arguments));
    }

    private static Object callWithOptions(
            String name, FunctionDescriptor descriptor, List<Object> arguments, Linker.Option... options) {
        Linker linker = Linker.nativeLinker();
        try {
            return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor, options)
                    .invokeWithArguments(arguments);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call the C library's function=" + name, e);
        }
    }

    /** Opens an existing file, and returns its descriptor. */
    public static int openFile(Path path, int flags) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment errno = arena.allocate(Linker.Option.captureStateLayout());
            int descriptor = (int) callWithOptions(
                    "open",
                    FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT),
                    List.of(errno, arena.allocateFrom(path.toString()), flags),
                    Linker.Option.captureCallState("errno"),
                    Linker.Option.firstVariadicArg(2));
            if (descriptor < 0) {
                throw new StorageException("cannot open file=%s: %s".formatted(path, describeError(errno)));
            }
            return descriptor;
        }
    }

    public static String describeError(MemorySegment errno) {
        MemorySegment text = (MemorySegment)
                callFunction("strerror", FunctionDescriptor.of(ADDRESS, JAVA_INT), errno.get(JAVA_INT, 0));
        return text.reinterpret(Integer.MAX_VALUE).getString(0);
    }
}
