package dev.ordo.statemachine.chunk;

import dev.ordo.broadcast.entry.Configuration;
import dev.ordo.changestream.capture.CapturedTables;
import dev.ordo.changestream.capture.ChangeCapture;
import dev.ordo.changestream.log.StreamKeys;
import dev.ordo.statemachine.certification.Write;
import dev.ordo.statemachine.cluster.HeapSizeTable;
import dev.ordo.statemachine.message.DecodedEntry;
import dev.ordo.statemachine.message.Message;
import dev.ordo.statemachine.message.Step;
import dev.ordo.storage.StoreReader;
import java.util.Iterator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the entries that were admitted for a larger heap than this process has, as after a restart with a lower budget.
 * It changes no state, and its answers differ between sites. Apply thread only.
 */
public final class HeapShortageDetector {
    /** The commits of one entry were admitted for up to this part of the smallest declared heap. */
    private static final int HEAP_DIVISOR = 2;

    private final StoreReader state;
    private final ChunkTable chunks;
    private final ChangeCapture changes;

    /** 0 if it has to be read again. */
    private long smallestDeclaredBytes;

    public HeapShortageDetector(StoreReader state, ChunkTable chunks, ChangeCapture changes) {
        this.state = state;
        this.chunks = chunks;
        this.changes = changes;
    }

    /** Must get every entry before it is applied. Returns why entry does not fit into heapBytes, or null. */
    public @Nullable String findShortage(DecodedEntry entry, Configuration configuration, long heapBytes) {
        if (smallestDeclaredBytes == 0) {
            smallestDeclaredBytes =
                    HeapSizeTable.findSmallestHeap(state, configuration).byteCount();
        }
        long byteCount = 0;
        boolean changesHeaps = entry.getEntry().body() instanceof Configuration;
        for (Message message : entry.getMessages()) {
            changesHeaps |= message instanceof Message.DeclareHeap;
            // This process may have declared its heap while a commit's chunks were being sent.
            if (message instanceof Message.Commit commit
                    && (smallestDeclaredBytes > heapBytes
                            || 2 * chunks.estimateBytes(entry.getOriginId(), commit) > heapBytes / HEAP_DIVISOR)) {
                byteCount += estimateCommitBytes(entry.getOriginId(), commit);
            }
        }
        if (changesHeaps) {
            smallestDeclaredBytes = 0;
        }
        return byteCount <= heapBytes / HEAP_DIVISOR
                ? null
                : "the entry with seqno=%d needs heapBytes=%d, but this process has heapBytes=%d"
                        .formatted(entry.getSeqno(), byteCount * HEAP_DIVISOR, heapBytes);
    }

    private long estimateCommitBytes(int originId, Message.Commit commit) {
        // The last chunks can be in the same entry, and others can have been lost.
        Stream<Step> storedChunks = IntStream.range(0, commit.chunkCount())
                .takeWhile(index -> chunks.hasChunk(originId, commit, index))
                .mapToObj(index -> chunks.readChunk(originId, commit, index));
        CapturedTables tables = changes.getTables();
        long byteCount = 0;
        for (Iterator<Step> steps =
                        Stream.concat(commit.steps().stream(), storedChunks).iterator();
                steps.hasNext(); ) {
            for (Write write : steps.next().writes()) {
                if (StreamKeys.isFragmentKey(write.key())) {
                    tables = null; // A recorded commit's writes include its records.
                }
                byteCount += HeapSizeTable.KEY_OVERHEAD_BYTES
                        + write.getByteCount()
                        + (tables == null ? 0 : tables.estimateBytes(write, state));
            }
        }
        return byteCount;
    }
}
