package dev.ordo.storage.lsm;

import static dev.ordo.storage.versionmap.EntryLog.NO_ENTRY;

import dev.ordo.storage.RowBuffer;
import dev.ordo.storage.table.Visibility;
import dev.ordo.storage.versionmap.EntryLog;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** Iterates over the versions that the nodes of an {@link EntryLog} have at one seqno. */
public final class LogCursor implements SortedRun.EntryCursor {
    private final EntryLog log;
    private final IntSupplier nodes;
    private final long seqno;
    private final long maxReportedSeqno;
    private final RowBuffer row = new RowBuffer();
    private int entry;
    private boolean isStarted;

    private LogCursor(EntryLog log, IntSupplier nodes, long seqno, long maxReportedSeqno, int firstEntry) {
        this.log = log;
        this.nodes = nodes;
        this.seqno = seqno;
        this.maxReportedSeqno = maxReportedSeqno;
        this.entry = firstEntry;
    }

    /**
     * Returns null if no node has a version at {@code seqno}.
     *
     * @param nodes the nodes in the cursor's order, and then {@link EntryLog#NO_ENTRY}
     * @param maxReportedSeqno later entries get the sequence number of this seqno. If it exceeds {@code seqno}, a key that has
     *     only later versions is not skipped, so that the caller can bound the work of one step
     */
    public static @Nullable LogCursor open(EntryLog log, IntSupplier nodes, long seqno, long maxReportedSeqno) {
        int firstEntry = findNextEntry(log, nodes, seqno, maxReportedSeqno);
        return firstEntry == NO_ENTRY ? null : new LogCursor(log, nodes, seqno, maxReportedSeqno, firstEntry);
    }

    private static int findNextEntry(EntryLog log, IntSupplier nodes, long seqno, long maxReportedSeqno) {
        for (int node; (node = nodes.getAsInt()) != NO_ENTRY; ) {
            int version = log.findVersion(node, seqno);
            if (version != NO_ENTRY) {
                return version;
            } else if (maxReportedSeqno > seqno) {
                return node;
            }
        }
        return NO_ENTRY;
    }

    @Override
    public boolean next() {
        if (isStarted && (entry = findNextEntry(log, nodes, seqno, maxReportedSeqno)) == NO_ENTRY) {
            return false;
        }
        isStarted = true;
        log.readKey(entry, row);
        return true;
    }

    @Override
    public byte[] getKeyBuffer() {
        return row.getKeyBuffer();
    }

    @Override
    public int getKeyLength() {
        return row.getKeyLength();
    }

    @Override
    public long readSequenceNumber() {
        return Visibility.toSequenceNumber(Math.min(log.readSeqno(entry), maxReportedSeqno));
    }

    @Override
    public boolean needsAssembly() {
        return log.isFragment(entry);
    }

    @Override
    public boolean readValue(RowBuffer target) {
        return log.readValue(entry, target);
    }
}
