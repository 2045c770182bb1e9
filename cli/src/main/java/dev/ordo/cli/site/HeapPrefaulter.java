package dev.ordo.cli.site;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.ordo.storage.platform.CLibrary;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Allocates the working heap's pages in parallel, while the site recovers.
 *
 * <p>A first touch takes up to 5 s per GB on a virtual machine, and ZGC commits memory on one thread: before {@code
 * main} for {@code -Xms}, and otherwise inside an allocation, which delays safepoints. On Linux its heap is a memory
 * file that it uses from offset 0. Reading a page of that file allocates it and changes no byte, so ZGC later finds its
 * pages present. Huge pages then replace them, which a memory file does not get by default. See journal/decisions/cold-start.md.
 */
public final class HeapPrefaulter {
    private static final Logger LOGGER = LoggerFactory.getLogger(HeapPrefaulter.class);
    private static final Path DESCRIPTOR_DIRECTORY = Path.of("/proc/self/fd");
    private static final long SLICE_BYTES = 32 << 20;
    private static final long HUGE_PAGE_BYTES = 2 << 20;
    private static final int PROT_NONE = 0;
    private static final int PROT_READ = 1;
    private static final int MAP_SHARED_FIXED = 0x11;
    private static final int MAP_PRIVATE_ANONYMOUS = 0x22;
    private static final long MAP_FAILED = -1;
    private static final int MADV_COLLAPSE = 25;

    private HeapPrefaulter() {}

    /** Starts {@code threadCount} threads that allocate the first {@code sizeBytes}, if the heap is a memory file. */
    public static Thread[] startThreads(long sizeBytes, int threadCount) throws IOException {
        return findHeapFile().stream()
                .flatMap(file -> IntStream.range(0, threadCount)
                        .mapToObj(index -> Thread.ofPlatform()
                                .name("ordo-prefault")
                                .daemon()
                                .start(() -> loadSlices(file, index * SLICE_BYTES, sizeBytes, threadCount))))
                .toArray(Thread[]::new);
    }

    /** Allocates a further range on the calling thread. Moving pages that are in use would stall the threads that touch them. */
    static void allocatePages(long startOffset, long endOffset) {
        long alignedOffset = Math.ceilDiv(startOffset, HUGE_PAGE_BYTES) * HUGE_PAGE_BYTES;
        try {
            findHeapFile().ifPresent(file -> loadSlices(file, alignedOffset, endOffset, 1));
        } catch (IOException exception) {
            logFailure(exception);
        }
    }

    static Optional<Path> findHeapFile() throws IOException {
        if (!Files.isDirectory(DESCRIPTOR_DIRECTORY)) {
            return Optional.empty();
        }
        try (DirectoryStream<Path> descriptors = Files.newDirectoryStream(DESCRIPTOR_DIRECTORY)) {
            for (Path descriptor : descriptors) {
                try {
                    if (Files.readSymbolicLink(descriptor).toString().startsWith("/memfd:java_heap")) {
                        return Optional.of(descriptor);
                    }
                } catch (NoSuchFileException _) {
                    // Another thread has closed this descriptor since the listing.
                }
            }
        }
        return Optional.empty();
    }

    private static void loadSlices(Path heapFile, long firstOffset, long endOffset, int strideSlices) {
        try (FileChannel channel = FileChannel.open(heapFile)) {
            long limitOffset = Math.min(endOffset, channel.size());
            for (long offset = firstOffset; offset < limitOffset; offset += strideSlices * SLICE_BYTES) {
                try (Arena arena = Arena.ofConfined()) {
                    MemorySegment slice = channel.map(
                            FileChannel.MapMode.READ_ONLY, offset, Math.min(SLICE_BYTES, limitOffset - offset), arena);
                    // A collapse needs one present page, and fills the holes at a fraction of the cost of their faults.
                    for (long pageOffset = 0; pageOffset < slice.byteSize(); pageOffset += HUGE_PAGE_BYTES) {
                        slice.asSlice(pageOffset, 1).load();
                    }
                    collapsePages(Integer.parseInt(heapFile.getFileName().toString()), offset, slice.byteSize());
                    slice.load();
                }
            }
        } catch (IOException exception) {
            logFailure(exception);
        }
    }

    private static void logFailure(IOException exception) {
        LOGGER.warn("Cannot allocate the heap in advance, so it grows under load: {}", exception.toString());
    }

    /** Moves a range of the file to huge pages. It has no effect before Linux 6.1, if they are denied, or if none is free. */
    private static void collapsePages(int descriptor, long offset, long byteCount) {
        // The kernel needs a mapping that is aligned like the file, which FileChannel cannot create.
        long reservedBytes = byteCount + HUGE_PAGE_BYTES;
        long reservation = mapMemory(0, reservedBytes, PROT_NONE, MAP_PRIVATE_ANONYMOUS, -1, 0);
        if (reservation == MAP_FAILED) {
            return;
        }
        long address = Math.ceilDiv(reservation, HUGE_PAGE_BYTES) * HUGE_PAGE_BYTES;
        if (mapMemory(address, byteCount, PROT_READ, MAP_SHARED_FIXED, descriptor, offset) != MAP_FAILED) {
            CLibrary.callFunction(
                    "madvise",
                    FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT),
                    address,
                    byteCount,
                    MADV_COLLAPSE);
        }
        CLibrary.callFunction(
                "munmap", FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG), reservation, reservedBytes);
    }

    private static long mapMemory(
            long address, long byteCount, int protection, int flags, int descriptor, long offset) {
        return (long) CLibrary.callFunction(
                "mmap",
                FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG),
                address,
                byteCount,
                protection,
                flags,
                descriptor,
                offset);
    }
}
