package dev.ordo.statemachine;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import dev.ordo.sql.codec.ByteReader;
import dev.ordo.statemachine.certification.Read;
import dev.ordo.statemachine.certification.TableWatches;
import dev.ordo.statemachine.message.DecodedEntry;
import dev.ordo.statemachine.message.Message;
import dev.ordo.statemachine.message.RowChecksum;
import dev.ordo.statemachine.message.Step;
import dev.ordo.statemachine.message.StepTrace;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Snapshot;
import dev.ordo.storage.SnapshotExpiredException;
import dev.ordo.storage.Store;
import dev.ordo.storage.StoreReader;
import dev.ordo.storage.StoreWriter;
import dev.ordo.storage.WouldBlockException;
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

    /** Returns whether {@link #verifyAhead} has work left for entry. */
    public static boolean hasUnverifiedRows(DecodedEntry entry) {
        List<Message> messages = entry.getMessages();
        for (int index = entry.verifiedMessageCount; index < messages.size(); index++) {
            if (hasChecksum(messages.get(index))) {
                return true;
            }
        }
        return false;
    }

    private static boolean hasChecksum(Message message) {
        if (message instanceof Message.Commit commit) {
            for (Step step : commit.steps()) {
                if (step.checksum() != null || step.trace() != null) {
                    return true;
                }
            }
        }
        return message instanceof Message.Chunk chunk && Step.hasChecksum(chunk.step());
    }

    /**
     * Compares the rows of entry on the latest snapshot, which also loads them. If mode stops it, a later call continues. Thread-safe.
     */
    public static void verifyAhead(DecodedEntry entry, Store store, BlockingMode mode) {
        List<Message> messages = entry.getMessages();
        try (Snapshot latest = store.acquireSnapshot()) {
            for (; entry.verifiedMessageCount < messages.size(); entry.verifiedMessageCount++) {
                Message message = messages.get(entry.verifiedMessageCount);
                if (message instanceof Message.Commit commit && latest.getSeqno() >= commit.snapshotSeqno()) {
                    verifyCommit(commit, latest, mode);
                } else if (hasChecksum(message) && mode == BlockingMode.NON_BLOCKING) {
                    return;
                } else if (message instanceof Message.Commit commit) {
                    loadRows(commit, latest);
                } else if (message instanceof Message.Chunk chunk && hasChecksum(chunk)) {
                    var _ = findDifferentRead(chunk, latest);
                }
            }
        } catch (WouldBlockException | SnapshotExpiredException _) {
            // A later call or the apply thread compares the rest.
        }
    }

    private static void verifyCommit(Message.Commit commit, Snapshot latest, BlockingMode mode) {
        for (Step step : commit.steps()) {
            RowChecksum checksum = step.checksum();
            if (checksum != null
                    && checksum.compareRows(step, commit.steps(), latest, commit.snapshotSeqno(), mode)
                            == RowChecksum.Verdict.EQUAL) {
                checksum.setVerifiedSeqno(latest.getSeqno());
            }
            if (step.trace() != null) {
                step.trace().verifyRows(step, latest, commit.snapshotSeqno(), mode);
            }
        }
    }

    /** A site that has not reached the snapshot of commit can compare nothing yet. */
    private static void loadRows(Message.Commit commit, Snapshot latest) {
        for (Step step : commit.steps()) {
            var _ = RowChecksum.compute(
                    new Step(null, step.reads(), step.writes()),
                    commit.steps(),
                    false,
                    latest,
                    0,
                    BlockingMode.BLOCKING);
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
            if ((changedRows == null || !changedRows.get(row))
                    && !trace.isRowEqual(step, row, state, snapshotSeqno, BlockingMode.BLOCKING)) {
                return countMismatch(trace.getRead(step, row));
            }
        }
        RowChecksum checksum = step.checksum();
        return checksum == null
                        || checksum.getVerifiedSeqno() >= snapshotSeqno
                        || checksum.compareRows(step, commit.steps(), state, snapshotSeqno, BlockingMode.BLOCKING)
                                == RowChecksum.Verdict.EQUAL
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
        return requireNonNull(step.checksum()).compareRows(step, List.of(), state, in.readLong(), BlockingMode.BLOCKING)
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
