package dev.ordo.storage.rocksdb;

import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import dev.ordo.storage.BulkLoad;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The seqnos at which bulk loads were ingested. A load's files are written earlier, so its rows with {@link
 * BulkLoad#ENTRY_SEQNO} store a placeholder, which readers resolve here. Thread-safe.
 */
public final class LoadSeqnos {
    /** Above every seqno. */
    private static final long FIRST_PLACEHOLDER = 1L << 55;

    private final Map<Long, Long> seqnosByPlaceholder = new ConcurrentHashMap<>();
    private final AtomicLong nextPlaceholder = new AtomicLong(FIRST_PLACEHOLDER);

    public long createPlaceholder() {
        return nextPlaceholder.getAndIncrement();
    }

    public void assignSeqno(long placeholder, long seqno) {
        seqnosByPlaceholder.put(placeholder, seqno);
        nextPlaceholder.accumulateAndGet(placeholder + 1, Math::max);
    }

    /** Returns the seqno of a row that stores {@code storedSeqno}. */
    public long resolveSeqno(long storedSeqno) {
        return storedSeqno < FIRST_PLACEHOLDER
                ? storedSeqno
                : seqnosByPlaceholder.getOrDefault(storedSeqno, BulkLoad.ENTRY_SEQNO);
    }

    int getCount() {
        return seqnosByPlaceholder.size();
    }

    byte[] serialize() {
        ByteArrayDataOutput output = ByteStreams.newDataOutput();
        seqnosByPlaceholder.forEach((placeholder, seqno) -> {
            output.writeLong(placeholder);
            output.writeLong(seqno);
        });
        return output.toByteArray();
    }

    void addSerialized(byte[] serialized) {
        for (ByteBuffer input = ByteBuffer.wrap(serialized); input.hasRemaining(); ) {
            assignSeqno(input.getLong(), input.getLong());
        }
    }
}
