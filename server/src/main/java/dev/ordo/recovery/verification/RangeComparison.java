package dev.ordo.recovery.verification;

import dev.ordo.coordinator.admission.CpuPacer;
import dev.ordo.recovery.files.StoredOrderState;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Cursor;
import dev.ordo.storage.Snapshot;
import dev.ordo.storage.StorageException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedTransferQueue;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One site's part in a {@link Command.CompareRange}. The apply thread creates it and adds reports, without a lock; one other thread runs it. */
final class RangeComparison {
    private static final Logger LOG = LoggerFactory.getLogger(RangeComparison.class);

    final long seqno;
    final byte[] firstKey;
    final VerificationRound round;

    private final int siteId;
    private final long maxBytes;
    private final Cursor cursor;
    private final BlockingQueue<Report> reports = new LinkedTransferQueue<>();

    /** The first key of the next range. It is empty if this range is the last, or is unreadable. */
    private byte[] nextKey = {};

    private long byteCount;

    private record Report(int originId, Command command) {}

    RangeComparison(int siteId, Command.CompareRange range, Snapshot snapshot) {
        this.siteId = siteId;
        seqno = snapshot.getSeqno();
        firstKey = range.firstKey();
        maxBytes = range.maxBytes();
        round = new VerificationRound(
                seqno, StoredOrderState.readState(snapshot).getConfiguration(), List.of(), 0);
        // An open cursor stays readable after its snapshot is closed. Without an upper bound, it fills no cache.
        cursor = snapshot.scan(firstKey, null, false, BlockingMode.BLOCKING);
    }

    void addReport(int originId, Command report) {
        // A report of this site's id in the log may describe a replaced state.
        if (originId != siteId) {
            reports.add(new Report(originId, report));
        }
    }

    /** Scans the range, and returns this site's report on it. */
    Command.ReportRange scanRange(int lineageSiteId) {
        Command report;
        try (cursor) {
            StateChecksum checksum = StateChecksum.compute(cursor, maxBytes, _ -> CpuPacer.paceCurrentTask());
            byteCount = checksum.byteCount();
            if (checksum.exhaustsBudget(maxBytes)) {
                byte[] lastKey = cursor.getKey();
                if (cursor.next()) {
                    nextKey = Arrays.copyOf(cursor.getKey(), Arrays.mismatch(lastKey, cursor.getKey()) + 1);
                }
            }
            report = new Command.ReportChecksum(seqno, checksum, lineageSiteId);
        } catch (StorageException exception) {
            LOG.error("The rows at seqno={} cannot be read: {}", seqno, exception.getMessage());
            report = new Command.ReportDamage(seqno);
        }
        recordReport(new Report(siteId, report));
        return new Command.ReportRange(report);
    }

    /** Waits until this site is outvoted, or is confirmed and {@code awaitedSiteIds} have reported, or {@link Command#TIMEOUT} has passed. */
    void awaitReports(List<Integer> awaitedSiteIds) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + Command.TIMEOUT.toNanos();
        while (!round.requiresReplacement(siteId)
                && !(round.isConfirmed(siteId) && awaitedSiteIds.stream().allMatch(round::hasResult))
                && !round.isComplete()) {
            Report report = reports.poll(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
            if (report == null) {
                return;
            }
            recordReport(report);
        }
    }

    private void recordReport(Report report) {
        switch (report.command()) {
            case Command.ReportChecksum result
            when result.seqno() == seqno ->
                round.recordChecksum(report.originId(), result.checksum(), result.lineageSiteId());
            case Command.ReportDamage damage when damage.seqno() == seqno -> round.recordDamage(report.originId());
            default -> {}
        }
    }

    byte[] getNextKey() {
        return nextKey;
    }

    long getByteCount() {
        return byteCount;
    }

    /** Releases the rows of a comparison that is not run. */
    void cancel() {
        cursor.close();
    }
}
