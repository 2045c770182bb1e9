package dev.ordo.cli.site;

import java.io.IOException;
import java.lang.foreign.Arena;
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
 * pages present. See journal/decisions/cold-start.md.
 */
final class HeapPrefaulter {
    private static final Logger LOGGER = LoggerFactory.getLogger(HeapPrefaulter.class);
    private static final Path DESCRIPTOR_DIRECTORY = Path.of("/proc/self/fd");
    private static final long SLICE_BYTES = 32 << 20;

    private HeapPrefaulter() {}

    /** Starts {@code threadCount} threads that allocate the first {@code sizeBytes}, if the heap is a memory file. */
    static Thread[] startThreads(long sizeBytes, int threadCount) throws IOException {
        return findHeapFile().stream()
                .flatMap(file -> IntStream.range(0, threadCount)
                        .mapToObj(index -> Thread.ofPlatform()
                                .name("ordo-prefault")
                                .daemon()
                                .start(() -> loadSlices(file, index * SLICE_BYTES, sizeBytes, threadCount))))
                .toArray(Thread[]::new);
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
                    channel.map(
                                    FileChannel.MapMode.READ_ONLY,
                                    offset,
                                    Math.min(SLICE_BYTES, limitOffset - offset),
                                    arena)
                            .load();
                }
            }
        } catch (IOException exception) {
            LOGGER.warn("Cannot allocate the heap in advance, so it grows under load: {}", exception.toString());
        }
    }
}
