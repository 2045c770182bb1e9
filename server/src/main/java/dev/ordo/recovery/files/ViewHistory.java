package dev.ordo.recovery.files;

import dev.ordo.broadcast.entry.Entry;
import dev.ordo.broadcast.entry.OrderState;
import dev.ordo.broadcast.wire.WireReader;
import dev.ordo.broadcast.wire.WireWriter;
import dev.ordo.log.SegmentedLog;
import dev.ordo.log.StateFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The seqnos at which the recent views of a store's order have ended, as far as they are known. They show a joiner whether a
 * checkpoint has all of its entries, also after the logs are trimmed. The file travels with the store. Thread-safe.
 */
public final class ViewHistory {
    private static final Logger LOG = LoggerFactory.getLogger(ViewHistory.class);
    private static final String FILE_NAME = "VIEWS";
    private static final int FORMAT_VERSION = 1;
    private static final int MAX_VIEW_COUNT = 4096;

    /** Each takes a binary search of the log, which delays the start. */
    private static final int MAX_RECOVERED_VIEW_COUNT = 16;

    /** A restored cluster numbers its views anew. */
    private final String clusterId;

    private final NavigableMap<Long, Long> lastSeqnosByView = new TreeMap<>();
    private volatile byte[] encodedContent;
    private byte[] savedContent;

    private ViewHistory(byte[] content, String emptyClusterId) {
        WireReader reader = new WireReader(content);
        boolean isReadable = reader.hasRemaining() && reader.readByte() == FORMAT_VERSION;
        clusterId = isReadable ? reader.readString() : emptyClusterId;
        while (isReadable && reader.hasRemaining()) {
            lastSeqnosByView.put(reader.readVarLong(), reader.readVarLong());
        }
        encodedContent = encodeViews();
        savedContent = encodedContent;
    }

    /** Returns an empty history if the store has no readable one of this cluster. */
    public static ViewHistory readFrom(Path storeDirectory, UUID clusterId) {
        try {
            ViewHistory history = new ViewHistory(readBytes(storeDirectory), clusterId.toString());
            if (history.clusterId.equals(clusterId.toString())) {
                return history;
            }
        } catch (IOException e) {
            LOG.warn("Cannot read the history of views in directory={}: {}", storeDirectory, e.toString());
        }
        return new ViewHistory(new byte[0], clusterId.toString());
    }

    /** Returns the content that {@link #decode} accepts. */
    public static byte[] readBytes(Path storeDirectory) throws IOException {
        Path file = storeDirectory.resolve(FILE_NAME);
        return Files.exists(file) ? StateFile.read(file).bytes() : new byte[0];
    }

    public static ViewHistory decode(byte[] content) {
        return new ViewHistory(content, "");
    }

    /** Adds the views that have ended under an earlier release, or just before a crash, from the entries of log up to storedState. */
    public void recoverFromLog(SegmentedLog log, OrderState storedState) {
        if (log.getFirstSeqno() > storedState.getSeqno() || log.getNextSeqno() <= storedState.getSeqno()) {
            return;
        }
        try {
            Entry first = readEntry(log, log.getFirstSeqno());
            Entry last = readEntry(log, storedState.getSeqno());
            if (last.view() != storedState.getView()) {
                return;
            }
            List<Entry> viewStarts = new ArrayList<>();
            while (last.view() > first.view()
                    && viewStarts.size() < MAX_RECOVERED_VIEW_COUNT
                    && !hasViewStart(log, last)) {
                viewStarts.add(findViewStart(log, first.seqno(), last));
                last = readEntry(log, viewStarts.getLast().seqno() - 1);
            }
            if (last.view() == first.view()) {
                viewStarts.add(first);
            }
            recordApplied(viewStarts.reversed());
        } catch (IOException e) {
            LOG.warn("Cannot read the history of views from the log: {}", e.toString());
        }
    }

    /** Returns whether this history has the end of the view before that of entry, and log confirms it. */
    private synchronized boolean hasViewStart(SegmentedLog log, Entry entry) throws IOException {
        Map.Entry<Long, Long> end = lastSeqnosByView.lowerEntry(entry.view());
        if (end == null || end.getValue() < log.getFirstSeqno() || end.getValue() >= entry.seqno()) {
            return false;
        }
        Entry start = readEntry(log, end.getValue() + 1);
        return start.view() == entry.view() && start.getPreviousView() == end.getKey();
    }

    /** Returns the first entry of the view of entry. The one at earlierSeqno is of an earlier view. */
    private static Entry findViewStart(SegmentedLog log, long earlierSeqno, Entry entry) throws IOException {
        long lowSeqno = earlierSeqno;
        Entry start = entry;
        while (start.seqno() - lowSeqno > 1) {
            Entry middle = readEntry(log, (lowSeqno + start.seqno()) >>> 1);
            if (middle.view() == start.view()) {
                start = middle;
            } else {
                lowSeqno = middle.seqno();
            }
        }
        return start;
    }

    private static Entry readEntry(SegmentedLog log, long seqno) throws IOException {
        List<byte[]> records = log.readRecords(seqno, seqno, Long.MAX_VALUE);
        if (records.isEmpty()) {
            throw new IOException("the log lacks seqno=" + seqno);
        }
        return Entry.decode(records.getFirst());
    }

    /** Does no I/O. */
    public void recordApplied(List<Entry> entries) {
        for (Entry entry : entries) {
            if (entry.view() != entry.getPreviousView()) {
                recordViewEnd(entry.getPreviousView(), entry.seqno() - 1);
            }
        }
    }

    private synchronized void recordViewEnd(long view, long lastSeqno) {
        // The file can be ahead of a store that has crashed, with views that the cluster has lost since.
        lastSeqnosByView.tailMap(view).clear();
        lastSeqnosByView.put(view, lastSeqno);
        if (lastSeqnosByView.size() > MAX_VIEW_COUNT) {
            lastSeqnosByView.pollFirstEntry();
        }
        encodedContent = encodeViews();
    }

    private byte[] encodeViews() {
        WireWriter writer = new WireWriter(1024).writeByte(FORMAT_VERSION).writeString(clusterId);
        lastSeqnosByView.forEach((view, seqno) -> writer.writeVarLong(view).writeVarLong(seqno));
        return writer.toByteArray();
    }

    public void writeTo(Path storeDirectory) throws IOException {
        StateFile.writePortable(storeDirectory.resolve(FILE_NAME), encodedContent);
    }

    /** For one thread at a time. After a failure, the next call tries again. */
    public void saveChanges(Path storeDirectory) {
        byte[] content = encodedContent;
        try {
            if (!Arrays.equals(content, savedContent)) {
                writeTo(storeDirectory);
                savedContent = content;
            }
        } catch (IOException e) {
            LOG.debug("Cannot write the history of views in directory={}: {}", storeDirectory, e.toString());
        }
    }

    /** Returns false only if the order that leads to checkpoint, whose history this is, provably has the entries up to earlier. */
    public synchronized boolean mayLackEntries(OrderState checkpoint, OrderState earlier) {
        if (earlier.getView() == 0 || checkpoint.getView() <= earlier.getView()) {
            return false;
        }
        Long lastSeqno = lastSeqnosByView.get(earlier.getView());
        // A site's payload counter restarts with each incarnation.
        return !checkpoint.mayExtend(earlier)
                || (lastSeqno == null ? !checkpoint.hasSameIncarnations(earlier) : lastSeqno < earlier.getSeqno());
    }
}
