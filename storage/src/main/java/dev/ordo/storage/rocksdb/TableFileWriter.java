package dev.ordo.storage.rocksdb;

import static dev.ordo.storage.platform.NativeFunctions.link;
import static dev.ordo.storage.platform.NativeFunctions.propagate;
import static java.lang.foreign.FunctionDescriptor.ofVoid;
import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BOOLEAN;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.ordo.storage.platform.NativeFunctions;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import org.rocksdb.EnvOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/**
 * RocksDB's {@code SstFileWriter}, for one thread. Its Java and C constructors make it evict the file from the page cache and
 * ignore the rate limit, so this class calls the C++ constructor, and then the C API.
 */
@SuppressWarnings("restricted") // The launcher enables native access.
final class TableFileWriter implements AutoCloseable {
    static final int LOW_IO_PRIORITY = 0;
    static final int HIGH_IO_PRIORITY = 2;

    /** An {@code SstFileWriter} is one pointer. */
    private static final long OBJECT_BYTES = 64;

    /** The writer, two byte strings as addresses and lengths, and the address of an error message. */
    private static final FunctionDescriptor WRITE_DESCRIPTOR =
            ofVoid(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG);

    private static final MethodHandle CONSTRUCTOR = link(
            "_ZN7rocksdb13SstFileWriterC1ERKNS_10EnvOptionsERKNS_7OptionsEPKNS_10ComparatorEPNS_18ColumnFamilyHandleEbNS_3Env10IOPriorityE",
            ofVoid(ADDRESS, JAVA_LONG, JAVA_LONG, ADDRESS, ADDRESS, JAVA_BOOLEAN, JAVA_INT));
    private static final MethodHandle DESTRUCTOR = link("_ZN7rocksdb13SstFileWriterD1Ev", ofVoid(ADDRESS));
    private static final MethodHandle GET_COMPARATOR =
            link("_ZN7rocksdb18BytewiseComparatorEv", FunctionDescriptor.of(ADDRESS));
    private static final MethodHandle OPEN = link("rocksdb_sstfilewriter_open", ofVoid(ADDRESS, ADDRESS, ADDRESS));
    private static final MethodHandle PUT = link("rocksdb_sstfilewriter_put", WRITE_DESCRIPTOR);
    private static final MethodHandle MERGE = link("rocksdb_sstfilewriter_merge", WRITE_DESCRIPTOR);
    private static final MethodHandle DELETE =
            link("rocksdb_sstfilewriter_delete", ofVoid(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG));
    private static final MethodHandle DELETE_RANGE = link("rocksdb_sstfilewriter_delete_range", WRITE_DESCRIPTOR);
    private static final MethodHandle FINISH = link("rocksdb_sstfilewriter_finish", ofVoid(ADDRESS, ADDRESS));

    private final Arena arena = Arena.ofAuto();
    private final MemorySegment object = arena.allocate(OBJECT_BYTES, Long.BYTES);

    /** A {@code rocksdb_sstfilewriter_t}. */
    private final MemorySegment writer = arena.allocateFrom(ADDRESS, object);

    private final MemorySegment error = arena.allocate(ADDRESS);
    private MemorySegment buffer = arena.allocate(4096);

    TableFileWriter(EnvOptions environment, Options options, int ioPriority) {
        try {
            CONSTRUCTOR.invokeExact(
                    object,
                    environment.getNativeHandle(),
                    options.getNativeHandle(),
                    (MemorySegment) GET_COMPARATOR.invokeExact(),
                    MemorySegment.NULL,
                    false,
                    ioPriority);
        } catch (Throwable e) {
            throw propagate(e);
        }
    }

    void open(Path file) throws RocksDBException {
        try {
            OPEN.invokeExact(writer, arena.allocateFrom(file.toString()), error);
        } catch (Throwable e) {
            throw propagate(e);
        }
        checkError();
    }

    /** Keys are put and deleted in ascending order. */
    void put(byte[] key, byte[] value) throws RocksDBException {
        callWrite(PUT, key, value);
    }

    void merge(byte[] key, byte[] operand) throws RocksDBException {
        callWrite(MERGE, key, operand);
    }

    private void callWrite(MethodHandle function, byte[] first, byte[] second) throws RocksDBException {
        long address = copyToBuffer(first, second);
        try {
            function.invokeExact(
                    writer.address(),
                    address,
                    (long) first.length,
                    address + first.length,
                    (long) second.length,
                    error.address());
        } catch (Throwable e) {
            throw propagate(e);
        }
        checkError();
    }

    void delete(byte[] key) throws RocksDBException {
        long address = copyToBuffer(key, new byte[0]);
        try {
            DELETE.invokeExact(writer.address(), address, (long) key.length, error.address());
        } catch (Throwable e) {
            throw propagate(e);
        }
        checkError();
    }

    void deleteRange(byte[] from, byte[] to) throws RocksDBException {
        callWrite(DELETE_RANGE, from, to);
    }

    /** Completes and syncs the file. */
    void finish() throws RocksDBException {
        try {
            FINISH.invokeExact(writer, error);
        } catch (Throwable e) {
            throw propagate(e);
        }
        checkError();
    }

    private long copyToBuffer(byte[] first, byte[] second) {
        long sizeBytes = (long) first.length + second.length;
        if (sizeBytes > buffer.byteSize()) {
            buffer = arena.allocate(Math.max(sizeBytes, 2 * buffer.byteSize()));
        }
        MemorySegment.copy(first, 0, buffer, JAVA_BYTE, 0, first.length);
        MemorySegment.copy(second, 0, buffer, JAVA_BYTE, first.length, second.length);
        return buffer.address();
    }

    private void checkError() throws RocksDBException {
        if (error.get(JAVA_LONG, 0) == 0) {
            return;
        }
        MemorySegment text = error.get(ADDRESS, 0);
        String message = text.reinterpret(Integer.MAX_VALUE).getString(0);
        NativeFunctions.freeMemory(text);
        error.set(JAVA_LONG, 0, 0);
        // The C API reports a status only as its text.
        Status.Code code = message.startsWith("IO error") ? Status.Code.IOError : Status.Code.Undefined;
        Status.SubCode subCode =
                message.startsWith("IO error: No space left on device") ? Status.SubCode.NoSpace : Status.SubCode.None;
        throw new RocksDBException(message, new Status(code, subCode, message));
    }

    @Override
    public void close() {
        try {
            DESTRUCTOR.invokeExact(object);
        } catch (Throwable e) {
            throw propagate(e);
        }
    }
}
