package dev.ordo.changestream.capture;

import dev.ordo.changestream.log.StreamLog;
import dev.ordo.changestream.log.StreamRecord;
import dev.ordo.sql.codec.ByteWriter;
import dev.ordo.statemachine.certification.Write;
import dev.ordo.storage.HeapPadding;
import dev.ordo.storage.StoreReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The stream's records of a large transaction, prepared as its chunks arrive. They hold until another writes one of its rows. */
public final class StagedCapture {
    private static final int HEAP_BYTES_PER_KEY = 48;

    private final StoreReader state;
    private final CapturedTables tables;
    private final RowChangeBuilder rowChanges = new RowChangeBuilder();
    private final Map<byte[], Write> lastWritesByKey = new TreeMap<>(Arrays::compareUnsigned);

    /** The records, divided as the {@link dev.ordo.changestream.log.StreamLog} stores them. */
    final List<ByteWriter> parts = new ArrayList<>();

    private long heapBytes;

    public StagedCapture(StoreReader state, CapturedTables tables) {
        this.state = state;
        this.tables = tables;
    }

    public void addWrite(Write write) {
        CapturedTables.Entry entry = tables.findEntry(write);
        if (entry == null) {
            return;
        }
        Write earlierWrite = lastWritesByKey.put(write.key(), write);
        StreamRecord change = rowChanges.addWrite(
                entry,
                write,
                earlierWrite != null
                        ? entry.selectOldValue(earlierWrite.value())
                        : entry.readOldValue(state, write.key()));
        heapBytes += HEAP_BYTES_PER_KEY;
        if (change != null) {
            if (parts.isEmpty() || StreamLog.isPartFull(parts.getLast())) {
                parts.add(new ByteWriter());
            }
            ByteWriter part = parts.getLast();
            heapBytes -= estimateHeapBytes(part);
            change.encode(part);
            heapBytes += estimateHeapBytes(part);
        }
    }

    private static long estimateHeapBytes(ByteWriter part) {
        return (long) part.array().length + HeapPadding.estimateBytes(part.array().length);
    }

    boolean hasTables(@Nullable CapturedTables currentTables) {
        return tables.equals(currentTables);
    }

    public boolean sharesRow(List<Write> writes) {
        return writes.stream().anyMatch(write -> lastWritesByKey.containsKey(write.key()));
    }

    public long getHeapBytes() {
        return heapBytes;
    }
}
