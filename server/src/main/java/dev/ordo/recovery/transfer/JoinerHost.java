package dev.ordo.recovery.transfer;

import dev.ordo.broadcast.entry.OrderState;
import dev.ordo.recovery.files.ViewHistory;
import java.io.IOException;
import java.util.Optional;

/** The site or replica for which a {@link Joiner} copies a checkpoint. The joiner's thread calls it. */
interface JoinerHost {
    /** Waits until {@link #selectDonor} can make a good choice. */
    default void awaitDonors() throws InterruptedException {}

    Optional<Integer> selectDonor();

    void recordFailure(int donorId);

    /** Returns whether the outdated rows may be deleted: those of a replica, or of a site beside an active majority. */
    boolean isStoreDispensable();

    /** Quarantines the store if it may hold commits that checkpoint lacks. Called before the store can be deleted. */
    void protectLostCommits(OrderState checkpoint, ViewHistory views) throws IOException, InterruptedException;

    /** Announces the checkpoint whose copy begins. */
    default void beginStateTransfer(OrderState checkpoint) {}

    /** See {@link dev.ordo.recovery.api.RecoveryHost#requestRestart}. */
    void requestRestart(String reason);
}
