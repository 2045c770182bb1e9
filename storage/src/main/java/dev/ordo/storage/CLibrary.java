package dev.ordo.storage;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.util.List;

/** Calls functions of the C library. It links each call, so it is only for rare ones. */
@SuppressWarnings("restricted") // The launcher enables native access.
public final class CLibrary {
    private CLibrary() {}

    public static Object callFunction(String name, FunctionDescriptor descriptor, Object... arguments) {
        Linker linker = Linker.nativeLinker();
        try {
            return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor)
                    .invokeWithArguments(List.of(arguments));
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call the C library's function=" + name, e);
        }
    }
}
