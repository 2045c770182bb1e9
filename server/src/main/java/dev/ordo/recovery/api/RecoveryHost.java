package dev.ordo.recovery.api;

import dev.ordo.broadcast.entry.Configuration;
import dev.ordo.broadcast.entry.OrderState;
import dev.ordo.broadcast.site.BroadcastStatus;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** What recovery needs from the running site. Any thread may call these methods, and none of them blocks. */
public interface RecoveryHost {
    /** Returns a recent status. */
    BroadcastStatus getBroadcastStatus();

    /** Returns the median of this site's commit latency since the last call, or 0 if nothing committed. */
    long takeCommitLatencyNanos();

    /** Calls {@link dev.ordo.broadcast.Broadcast#protectStableEntries} on the broadcast's thread, and then completes. */
    CompletableFuture<Void> protectStableEntries(long checkpointSeqno, Predicate<OrderState> mayLackEntries);

    /** Calls {@link dev.ordo.broadcast.Broadcast#beginStateTransfer} on the broadcast's thread. */
    void beginStateTransfer(OrderState checkpoint);

    /** Calls {@link dev.ordo.broadcast.Broadcast#proposeConfiguration} on the broadcast's thread. */
    void proposeConfiguration(Configuration configuration);

    /** Calls {@link dev.ordo.broadcast.Broadcast#forceConfiguration} on the broadcast's thread. */
    void forceConfiguration(Set<Integer> survivorSiteIds);

    /**
     * Closes the whole site on another thread, and starts it again from its data directory in the same process. The
     * start calls {@link dev.ordo.recovery.startup.StoreWithLog#prepareStore()}, which installs a copied checkpoint or discards a wrong state.
     */
    void requestRestart(String reason);
}
