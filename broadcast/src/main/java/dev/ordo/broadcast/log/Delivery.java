package dev.ordo.broadcast.log;

import dev.ordo.broadcast.entry.Entry;
import dev.ordo.broadcast.site.LocalSite;
import java.util.ArrayDeque;
import java.util.List;

/** Passes the log to the {@link DeliveryListener} at its pace, until a state transfer begins. */
public final class Delivery {
    private static final int MAX_READ_BYTES = 4 << 20;

    private final LocalSite site;
    private final ReplicatedLog log;
    private final DiskQueue disk;
    private final DeliveryListener listener;
    /** The entries after {@link #appliedSeqno} that were delivered optimistically. */
    private final ArrayDeque<Entry> unappliedEntries = new ArrayDeque<>();

    private long unappliedBytes;
    private long optimisticSeqno;
    private long uniformSeqno;
    private long durableSeqno;
    private long appliedSeqno;
    private boolean isReading;
    private boolean hasAppliedState;
    private boolean isTransferRequired;
    private boolean isTransferRunning;
    private boolean hasReportedLoss;

    public Delivery(
            LocalSite site, ReplicatedLog log, DiskQueue disk, DeliveryListener listener, RecoveredLog recovered) {
        this.site = site;
        this.log = log;
        this.disk = disk;
        this.listener = listener;
        this.hasAppliedState = recovered.hasAppliedState;
        this.optimisticSeqno = recovered.baseSeqno;
        this.uniformSeqno = recovered.baseSeqno;
        this.durableSeqno = recovered.baseSeqno;
        this.appliedSeqno = recovered.baseSeqno;
    }

    public long getAppliedSeqno() {
        return appliedSeqno;
    }

    /** Returns whether all stable entries are applied and in the local log, so that a quarantine would keep them. */
    public boolean hasStoredStableEntries() {
        return Math.min(appliedSeqno, durableSeqno) == log.getStableSeqno();
    }

    /** Returns whether the site needs a checkpoint, or is copying one. */
    public boolean awaitsState() {
        return !hasAppliedState || isTransferRequired;
    }

    public void requireStateTransfer(String reason) {
        requireStateTransfer(reason, false);
    }

    public void requireStateTransfer(String reason, boolean hasLostEntries) {
        if (!isTransferRequired) {
            isTransferRequired = true;
            hasReportedLoss |= hasLostEntries;
            listener.requireStateTransfer(reason, hasLostEntries);
        }
    }

    /** Has the applied state kept, although a transfer was already required for another reason. */
    public void reportLostEntries(String reason) {
        if (hasAppliedState && !hasReportedLoss) {
            isTransferRequired = false;
            requireStateTransfer(reason, true);
        }
    }

    public void beginStateTransfer() {
        discardFrom(uniformSeqno + 1);
        hasAppliedState = false;
        isTransferRequired = false;
        isTransferRunning = true;
    }

    public void handleApplied(long seqno) {
        while (appliedSeqno < Math.min(seqno, uniformSeqno)) {
            unappliedBytes -= unappliedEntries.removeFirst().estimateBytes();
            appliedSeqno++;
        }
    }

    public void flush() {
        discardFrom(log.takeLowestReplacedSeqno());
        if (hasAppliedState) {
            deliverOptimistically();
            deliverUniformly();
        } else if (!isTransferRunning) {
            requireStateTransfer("the site has no applied state");
        }
        log.evict(hasAppliedState ? optimisticSeqno : Long.MAX_VALUE);
    }

    private void discardFrom(long firstSeqno) {
        if (firstSeqno > optimisticSeqno || !hasAppliedState) {
            return;
        }
        if (firstSeqno <= uniformSeqno) {
            throw new AssertionError("a uniformly delivered entry was replaced: seqno=%d, uniformSeqno=%d"
                    .formatted(firstSeqno, uniformSeqno));
        }
        for (; optimisticSeqno >= firstSeqno; optimisticSeqno--) {
            unappliedBytes -= unappliedEntries.removeLast().estimateBytes();
        }
        listener.discardOptimistic(firstSeqno);
    }

    private void deliverOptimistically() {
        while (optimisticSeqno < log.getLastSeqno() && unappliedBytes < site.settings.maxUnappliedBytes()) {
            if (!log.isInMemory(optimisticSeqno + 1)) {
                readNextEntries();
                return;
            }
            deliverEntry(log.get(optimisticSeqno + 1));
        }
    }

    private void deliverEntry(Entry entry) {
        if (entry.seqno() != optimisticSeqno + 1) {
            throw new AssertionError(
                    "gap in delivery: seqno=%d, optimisticSeqno=%d".formatted(entry.seqno(), optimisticSeqno));
        }
        optimisticSeqno++;
        unappliedEntries.addLast(entry);
        unappliedBytes += entry.estimateBytes();
        listener.deliverOptimistic(entry);
    }

    private void deliverUniformly() {
        long finalSeqno = Math.min(optimisticSeqno, log.getStableSeqno());
        if (finalSeqno > uniformSeqno) {
            uniformSeqno = finalSeqno;
            listener.deliverUniform(finalSeqno);
        }
        long syncedSeqno = Math.min(uniformSeqno, disk.getDurableSeqno());
        if (syncedSeqno > durableSeqno) {
            durableSeqno = syncedSeqno;
            listener.reportDurable(syncedSeqno);
        }
    }

    private void readNextEntries() {
        if (isReading || isTransferRequired) {
            return;
        }
        isReading = true;
        int maxBytes = Math.clamp(
                site.settings.maxUnappliedBytes() - unappliedBytes, site.settings.getMaxBatchBytes(), MAX_READ_BYTES);
        disk.readEntries(optimisticSeqno + 1, log.getFirstSeqnoInMemory() - 1, maxBytes, entries -> {
            isReading = false;
            if (hasAppliedState) {
                handleEntriesRead(entries);
            }
        });
    }

    private void handleEntriesRead(List<Entry> entries) {
        if (entries.isEmpty()) {
            log.setFirstSeqno(Math.max(log.getFirstSeqno(), optimisticSeqno + 2));
            requireStateTransfer("the local log cannot be read at seqno=" + (optimisticSeqno + 1));
        }
        entries.forEach(this::deliverEntry);
    }
}
