package dev.ordo.transaction.statement;

import dev.ordo.coordinator.RowIds;
import dev.ordo.coordinator.Scheduler;
import dev.ordo.coordinator.build.BuildCoordinator;
import dev.ordo.coordinator.commit.CatalogIdBlocks;
import dev.ordo.memory.SiteMemory;
import dev.ordo.sql.SpillSpace;
import dev.ordo.transaction.lock.LockManager;
import dev.ordo.transaction.sequence.SiteSequences;
import dev.ordo.transaction.snapshot.LocalDatabase;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The sources of everything that a statement's result depends on besides its transaction and its session.
 *
 * @param random thread-safe
 * @param spillSpace null if sorts and aggregates must fit in memory
 */
public record StatementEnvironment(
        LocalDatabase database,
        Scheduler scheduler,
        RandomGenerator random,
        RowIds rowIds,
        CatalogIdBlocks catalogIds,
        BuildCoordinator builds,
        SiteSequences sequences,
        LockManager locks,
        SiteMemory memory,
        @Nullable SpillSpace spillSpace,
        boolean hasTinyThresholds,
        SiteCalls siteCalls) {}
