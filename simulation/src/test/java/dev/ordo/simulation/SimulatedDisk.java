package dev.ordo.simulation;

import dev.ordo.broadcast.entry.Configuration;
import dev.ordo.broadcast.entry.Entry;
import dev.ordo.broadcast.entry.OrderState;
import dev.ordo.broadcast.log.RecoveredLog;
import dev.ordo.broadcast.log.RunRecord;
import dev.ordo.broadcast.log.Vote;
import java.util.ArrayList;
import java.util.List;

/** The durable contents of one site's disk. Unsynced writes are in {@link SiteProcess}. */
final class SimulatedDisk {
    Vote vote = Vote.LOST;
    final List<Long> incarnations = new ArrayList<>();
    boolean hasInvalidTail;

    /** What the records outside this disk say about it. */
    RunRecord runRecord = RunRecord.UNAVAILABLE;

    /** The flushed applied state, or null. */
    Application.Checkpoint checkpoint;

    /** What the last reset of the log stored, or null. */
    private OrderState logBase;

    private List<Entry> entries = new ArrayList<>();
    private long firstSeqno;

    static SimulatedDisk createFounding(Application.Checkpoint checkpoint) {
        SimulatedDisk disk = new SimulatedDisk();
        disk.vote = Vote.FOUNDING;
        disk.checkpoint = checkpoint;
        disk.reset(checkpoint.getOrderState());
        return disk;
    }

    SimulatedDisk copy() {
        SimulatedDisk copy = new SimulatedDisk();
        copy.vote = vote;
        copy.incarnations.addAll(incarnations);
        copy.checkpoint = checkpoint;
        copy.logBase = logBase;
        copy.entries = new ArrayList<>(entries);
        copy.firstSeqno = firstSeqno;
        return copy;
    }

    /** Returns whether the applied state and the log leave no gap. */
    boolean hasUsableCheckpoint() {
        return checkpoint != null
                && checkpoint.getOrderState().getSeqno() + 1 >= firstSeqno
                && (logBase == null
                        || logBase.getView() <= checkpoint.getOrderState().getView());
    }

    long getFirstSeqno() {
        return firstSeqno;
    }

    long getLastSeqno() {
        return firstSeqno + entries.size() - 1;
    }

    RecoveredLog recover(Configuration seedConfiguration) {
        if (!hasUsableCheckpoint() && logBase == null) {
            return RecoveredLog.createEmpty(seedConfiguration);
        }
        RecoveredLog log = hasUsableCheckpoint()
                ? RecoveredLog.create(checkpoint.getOrderState())
                : RecoveredLog.createWithoutState(logBase);
        entries.forEach(log::add);
        log.setPastIncarnations(incarnations);
        log.setRunRecord(runRecord);
        if (hasInvalidTail) {
            log.markTailUncertain();
        }
        return log;
    }

    void reset(OrderState base) {
        logBase = OrderState.decode(base.encode());
        entries.clear();
        firstSeqno = base.getSeqno() + 1;
    }

    /** Removes the entries from {@code seqno} on. */
    void truncate(long seqno) {
        if (seqno < firstSeqno || seqno > firstSeqno + entries.size()) {
            throw new AssertionError("write outside the log: seqno=%d, firstSeqno=%d, entryCount=%d"
                    .formatted(seqno, firstSeqno, entries.size()));
        }
        entries.subList((int) (seqno - firstSeqno), entries.size()).clear();
    }

    void append(Entry entry) {
        truncate(entry.seqno());
        entries.add(entry);
    }

    /** Loses the end of the log, as a failed checksum does. */
    void damageTail(int entryCount) {
        vote = vote.markSuspect();
        truncate(firstSeqno + Math.max(0, entries.size() - entryCount));
    }

    /** Drops the entries below {@code seqno}. */
    void trim(long seqno) {
        int count = Math.clamp(seqno - firstSeqno, 0, entries.size());
        entries.subList(0, count).clear();
        firstSeqno += count;
    }

    List<Entry> read(long fromSeqno, long toSeqno, int maxBytes) {
        List<Entry> result = new ArrayList<>();
        long byteCount = 0;
        for (long seqno = fromSeqno; seqno >= firstSeqno && seqno <= toSeqno && byteCount < maxBytes; seqno++) {
            Entry entry = Entry.decode(entries.get((int) (seqno - firstSeqno)).encode());
            result.add(entry);
            byteCount += entry.estimateBytes();
        }
        return result;
    }
}
