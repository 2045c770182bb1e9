package dev.ordo.broadcast.log;

import dev.ordo.broadcast.entry.Entry;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A growing ring buffer of entries with consecutive seqnos. */
final class EntryBuffer {
    private @Nullable Entry[] slots = new Entry[64];
    private long firstSeqno;
    private long lastSeqno;

    EntryBuffer(long baseSeqno) {
        firstSeqno = baseSeqno + 1;
        lastSeqno = baseSeqno;
    }

    /** Returns the first seqno, which is {@code getLastSeqno() + 1} if the buffer is empty. */
    long getFirstSeqno() {
        return firstSeqno;
    }

    long getLastSeqno() {
        return lastSeqno;
    }

    boolean contains(long seqno) {
        return seqno >= firstSeqno && seqno <= lastSeqno;
    }

    Entry get(long seqno) {
        if (!contains(seqno)) {
            throw new AssertionError("entry is not in memory: seqno=%d, firstSeqno=%d, lastSeqno=%d"
                    .formatted(seqno, firstSeqno, lastSeqno));
        }
        return Objects.requireNonNull(slots[getIndex(seqno, slots.length)]);
    }

    void addLast(Entry entry) {
        if (lastSeqno - firstSeqno + 1 == slots.length) {
            @Nullable Entry[] largerSlots = new Entry[2 * slots.length];
            for (long seqno = firstSeqno; seqno <= lastSeqno; seqno++) {
                largerSlots[getIndex(seqno, largerSlots.length)] = get(seqno);
            }
            slots = largerSlots;
        }
        slots[getIndex(++lastSeqno, slots.length)] = entry;
    }

    Entry removeFirst() {
        Entry entry = get(firstSeqno);
        slots[getIndex(firstSeqno++, slots.length)] = null;
        return entry;
    }

    Entry removeLast() {
        Entry entry = get(lastSeqno);
        slots[getIndex(lastSeqno--, slots.length)] = null;
        return entry;
    }

    private static int getIndex(long seqno, int capacity) {
        return (int) (seqno & (capacity - 1));
    }
}
