package dev.ordo.changestream.slot;

import dev.ordo.coordinator.Scheduler;
import dev.ordo.coordinator.commit.Submitter;
import dev.ordo.coordinator.consistency.LeaseKeeper;
import dev.ordo.transaction.request.AdministrativeChanges;
import dev.ordo.transaction.snapshot.LocalDatabase;
import dev.ordo.transaction.snapshot.StateConfirmation;
import java.util.random.RandomGenerator;

/**
 * What the replication slots use of their site.
 *
 * @param random thread-safe
 */
public record SlotServices(
        LocalDatabase database,
        StateConfirmation confirmation,
        Scheduler scheduler,
        Submitter submitter,
        AdministrativeChanges changes,
        LeaseKeeper lease,
        RandomGenerator random) {}
