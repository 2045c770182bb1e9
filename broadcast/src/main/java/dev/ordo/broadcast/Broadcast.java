package dev.ordo.broadcast;

import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/**
 * One site's total order broadcast. One thread owns it: the driver passes all events that are ready, calls
 * {@link #flush}, and waits for the next event or the returned delay.
 *
 * <p>An {@link AssertionError} from any method means a broken invariant, and must halt the site.
 */
@SuppressWarnings("DoNotCallSuggester")
public final class Broadcast {
    /**
     * Creates a site's broadcast. It has no effect before the first event or {@link #flush}.
     *
     * @param vote the vote on disk, marked suspect if the disk may have lost writes
     * @param nanoClock a monotonic clock
     * @param random must not repeat its values across restarts, since it draws the incarnation
     */
    public Broadcast(
            int siteId,
            BroadcastSettings settings,
            Vote vote,
            RecoveredLog recoveredLog,
            Network network,
            LogStore logStore,
            DeliveryListener listener,
            LongSupplier nanoClock,
            RandomGenerator random) {}

    /** Returns the nonzero number that identifies this run of the site in its payloads. Any thread may call it. */
    public long getIncarnation() {
        throw new UnsupportedOperationException();
    }

    /**
     * Submits a payload and returns its counter: 1, 2, 3 and so on. It is resubmitted until it is stable or
     * {@link #endSubmissionEpoch} is called. The caller bounds what it has pending, and never modifies the array.
     */
    public long submit(byte[] data) {
        throw new UnsupportedOperationException();
    }

    /**
     * Stops resubmitting the pending payloads and configuration change. Each of those payloads is ordered either before
     * the next submitted one, or never.
     */
    public void endSubmissionEpoch() {}

    /**
     * Proposes the result of {@link Configuration#putSite} or {@link Configuration#removeSite}. It is retried until a
     * configuration with that version is stable; compare the delivered entry to learn whether this proposal won.
     */
    public void proposeConfiguration(Configuration configuration) {}

    /**
     * Recovers from a majority that is lost for good: this site becomes the only voter and its log becomes the order.
     * Commits that this site lacks are lost. The other survivors stay in the configuration and are promoted again.
     */
    public void forceConfiguration(Set<Integer> survivorSiteIds) {}

    /** Handles a frame that the authenticated site sent. Throws {@link WireFormatException} if it is malformed. */
    public void handleFrame(int sourceSiteId, byte[] frame) {}

    /** Reports that all writes up to {@code writeId}, inclusive, are durable. */
    public void handleWritesSynced(long writeId) {}

    /** Answers {@link LogStore#readEntries}. */
    public void handleEntriesRead(long readId, List<Entry> entries) {}

    /** Reports the first seqno that the log retains. Only applied entries may be trimmed. */
    public void handleLogTrimmed(long firstSeqno) {}

    /** Reports that the entries up to {@code seqno}, inclusive, are applied. Once per batch is enough. */
    public void handleApplied(long seqno) {}

    /**
     * Starts replacing the applied state by a peer's checkpoint, whose stored state is {@code checkpoint}. Delivery
     * stops, and entries that were delivered only optimistically are discarded. The log is reset unless it covers the
     * checkpoint, and follows the live stream meanwhile. It may be called again with another checkpoint.
     */
    public void beginStateTransfer(OrderState checkpoint) {}

    /** Reports that the checkpoint is installed. Delivery continues at the seqno after it. */
    public void completeStateTransfer() {}

    /** Hands the sequencer role over and declines it from now on. Keep driving until the status shows the change. */
    public void prepareShutdown() {}

    /** Runs timers and emits coalesced effects. Returns the nanoseconds after which it must be called again. */
    public long flush() {
        throw new UnsupportedOperationException();
    }

    /** Builds a status report, in a few microseconds. */
    public BroadcastStatus getStatus() {
        throw new UnsupportedOperationException();
    }
}
