package dev.ordo.statemachine;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import dev.ordo.sql.codec.ByteReader;
import dev.ordo.statemachine.certification.Read;
import dev.ordo.statemachine.certification.TableWatches;
import dev.ordo.statemachine.message.Message;
import dev.ordo.statemachine.message.RowChecksum;
import dev.ordo.statemachine.message.Step;
import dev.ordo.statemachine.message.StepTrace;
import dev.ordo.storage.Snapshot;
import dev.ordo.storage.SnapshotExpiredException;
import dev.ordo.storage.Store;
import dev.ordo.storage.StoreReader;
import dev.ordo.storage.StoreWriter;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Compares this site's rows with each {@link RowChecksum}, if possible before the entry reaches the apply thread. */
public final class RowVerifier {
    private static final Logger LOGGER = LoggerFactory.getLogger(RowVerifier.class);

    private final StoreWriter state;
    private long mismatchCount;

    public RowVerifier(StoreWriter state) {
        this.state = state;
    }

    /** Returns whether {@link #verifyAhead} has work for message. */
    public static boolean hasChecksum(Message message) {
        if (message instanceof Message.Commit commit) {
            for (Step step : commit.steps()) {
                if (step.checksum() != null || step.trace() != null) {
                    return true;
                }
            }
        }
        return message instanceof Message.Chunk chunk && Step.hasChecksum(chunk.step());
    }

    /** Compares the rows on the latest snapshot, which also loads them. Thread-safe, and may read the disk. */
    public static void verifyAhead(Message message, Store store) {
        if (!hasChecksum(message)) {
            return;
        }
        try (Snapshot latest = store.acquireSnapshot()) {
            if (message instanceof Message.Chunk chunk) {
                var _ = findDifferentRead(chunk, latest);
            } else if (message instanceof Message.Commit commit) {
                for (Step step : commit.steps()) {
                    RowChecksum checksum = step.checksum();
                    if (checksum != null
                            && checksum.compareRows(step, commit.steps(), latest, commit.snapshotSeqno())
                                    == RowChecksum.Verdict.EQUAL) {
                        checksum.setVerifiedSeqno(latest.getSeqno());
                    }
                    if (step.trace() != null && latest.getSeqno() >= commit.snapshotSeqno()) {
                        step.trace().verifyRows(step, latest, commit.snapshotSeqno());
                    }
                }
            }
        } catch (SnapshotExpiredException _) {
            // The apply thread compares the rest.
        }
    }

    /** Returns how many steps and chunks have differed since this site started. */
    public long getMismatchCount() {
        return mismatchCount;
    }

    /** Returns null unless the origin of step holds other rows than this site. Only changedRows of its trace, if any, may have changed. */
    public @Nullable Read findMismatch(Message.Commit commit, Step step, @Nullable BitSet changedRows) {
        long snapshotSeqno = commit.snapshotSeqno();
        StepTrace trace = step.trace();
        for (int row = 0; trace != null && row < trace.getRowCount(); row++) {
            if ((changedRows == null || !changedRows.get(row)) && !trace.isRowEqual(step, row, state, snapshotSeqno)) {
                return countMismatch(trace.getRead(step, row));
            }
        }
        RowChecksum checksum = step.checksum();
        return checksum == null
                        || checksum.getVerifiedSeqno() >= snapshotSeqno
                        || checksum.compareRows(step, commit.steps(), state, snapshotSeqno) == RowChecksum.Verdict.EQUAL
                ? null
                : countMismatch(RowChecksum.getFirstCoveredRead(step));
    }

    /** As {@link #findMismatch}. A chunk whose rows have changed passes, because its commit fails certification. */
    public boolean hasMismatch(Message.Chunk chunk) {
        return Step.hasChecksum(chunk.step()) && countMismatch(findDifferentRead(chunk, state)) != null;
    }

    /** Returns the content of a chunk. A step with a checksum is followed by snapshotSeqno, since its commit comes later. */
    public static byte[] encodeChunk(Step step, long snapshotSeqno) {
        return step.checksum() == null ? step.encode() : Bytes.concat(step.encode(), Longs.toByteArray(snapshotSeqno));
    }

    private static @Nullable Read findDifferentRead(Message.Chunk chunk, StoreReader state) {
        ByteReader in = new ByteReader(chunk.step());
        Step step = Step.decode(in);
        return requireNonNull(step.checksum()).compareRows(step, List.of(), state, in.readLong())
                        == RowChecksum.Verdict.DIFFERENT
                ? RowChecksum.getFirstCoveredRead(step)
                : null;
    }

    private @Nullable Read countMismatch(@Nullable Read read) {
        if (read != null) {
            mismatchCount++;
            LOGGER.error(
                    "a transaction has read rows that differ between its origin and this site, so one of the two has a corrupt row: storageId={}",
                    TableWatches.getStorageId(read.key()));
        }
        return read;
    }
}
