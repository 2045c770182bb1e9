package dev.ordo.broadcast.log;

import dev.ordo.broadcast.entry.Entry;
import dev.ordo.broadcast.entry.OrderState;
import java.util.List;

/**
 * The durable log and vote. No method may block or call back into {@link dev.ordo.broadcast.Broadcast}.
 *
 * <p>Writes have increasing ids and must become durable in that order, across all three write methods. Report them
 * with {@link dev.ordo.broadcast.Broadcast#handleWritesSynced}. On a stalled or full disk, keep retrying and report nothing: the
 * broadcast notices, and bounds the queued bytes.
 */
public interface LogStore {
    /** Replaces the vote atomically. */
    void writeVote(long writeId, Vote vote);

    /**
     * Appends entries with consecutive seqnos. If the log already holds the first seqno, that entry and all later ones
     * are removed first. After a crash, no removed entry may follow a new one.
     */
    void appendEntries(long writeId, List<Entry> entries);

    /**
     * Atomically replaces the log by an empty one that continues at {@code base.getSeqno() + 1}, and stores
     * {@code base} with it for {@link RecoveredLog#createWithoutState}.
     */
    void resetLog(long writeId, OrderState base);

    /**
     * Reads stable, durable entries from {@code firstSeqno} to at most {@code lastSeqno}, inclusive, and stops once they
     * reach {@code maxBytes}. Every call is answered with {@link dev.ordo.broadcast.Broadcast#handleEntriesRead}, in any order, with an
     * empty list if {@code firstSeqno} is no longer retained or cannot be read.
     */
    void readEntries(long readId, long firstSeqno, long lastSeqno, int maxBytes);

    /** Returns whether writes are failing, as opposed to slow. */
    default boolean hasWriteFailure() {
        return false;
    }
}
