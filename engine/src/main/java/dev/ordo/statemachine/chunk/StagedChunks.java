package dev.ordo.statemachine.chunk;

import dev.ordo.changestream.capture.CapturedTables;
import dev.ordo.changestream.capture.StagedCapture;
import dev.ordo.changestream.log.StreamKeys;
import dev.ordo.sql.codec.ByteReader;
import dev.ordo.statemachine.certification.Write;
import dev.ordo.statemachine.message.Message;
import dev.ordo.statemachine.message.Step;
import dev.ordo.storage.HeapPadding;
import dev.ordo.storage.StagedWrites;
import dev.ordo.storage.StoreWriter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The first chunks of a large transaction, decoded and staged as they arrive, so that its commit has little left to do. */
public final class StagedChunks {
    private static final int HEAP_BYTES_PER_READ = 80;
    private static final int HEAP_BYTES_PER_WRITE = 200;

    public final List<Step> steps = new ArrayList<>();
    public final StagedWrites writes;

    /** Null if no slot retains changes, or if another transaction has written one of its rows. */
    public @Nullable StagedCapture capture;

    private boolean hasStructuralWrite;
    private long heapBytes;

    StagedChunks(StoreWriter writer, @Nullable CapturedTables tables) {
        this.capture = tables == null ? null : new StagedCapture(writer, tables);
        this.writes = writer.createStagedWrites();
    }

    void addChunk(Message.Chunk chunk) {
        Step step = Step.decode(new ByteReader(chunk.step()));
        steps.add(step);
        heapBytes += chunk.step().length
                + HeapPadding.estimateBytes(chunk.step().length)
                + (long) HEAP_BYTES_PER_READ * step.reads().size()
                + (long) HEAP_BYTES_PER_WRITE * step.writes().size();
        for (Write write : step.writes()) {
            hasStructuralWrite |= write.isStructural() || StreamKeys.isFragmentKey(write.key());
            if (!hasStructuralWrite) {
                writes.addWrite(write.key(), write.value());
                if (capture != null) {
                    capture.addWrite(write);
                }
            }
        }
    }

    void recordOtherWrites(List<Write> otherWrites) {
        if (capture != null && capture.sharesRow(otherWrites)) {
            capture = null;
        }
    }

    /** Returns whether {@link #writes} has every write of {@link #steps}. */
    public boolean hasStagedAllWrites() {
        return !hasStructuralWrite;
    }

    long getHeapBytes() {
        return heapBytes + (capture == null ? 0 : capture.getHeapBytes());
    }
}
