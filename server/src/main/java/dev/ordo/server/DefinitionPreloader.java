package dev.ordo.server;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.ordo.engine.Engine;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.legacy.TextDefinitions;
import dev.ordo.statemachine.version.ClusterVersion;
import dev.ordo.storage.SnapshotExpiredException;
import dev.ordo.storage.StorageException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Until an upgrade from 0.3.0 is finalized, keeps the definitions bound. Otherwise the finalization would bind them on the apply thread. */
final class DefinitionPreloader implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(DefinitionPreloader.class);
    private static final long MIN_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Each DDL statement discards the trees, so this bounds the share of a core. */
    private static final int PAUSE_FACTOR = 4;

    private final CountDownLatch closed = new CountDownLatch(1);
    private final Thread thread;

    DefinitionPreloader(Engine engine, SiteThreads threads) {
        // With the apply thread's stack, a deep definition has the same result on both.
        thread = threads.createApplyingFactory("definitions").newThread(() -> bindUntilFinalization(engine));
        thread.start();
    }

    private void bindUntilFinalization(Engine engine) {
        long pauseNanos = 0;
        while (!Uninterruptibles.awaitUninterruptibly(closed, pauseNanos, TimeUnit.NANOSECONDS)
                && engine.getClusterVersion() < ClusterVersion.BOUND_DEFINITIONS) {
            long startNanos = System.nanoTime();
            try {
                TextDefinitions.bindAll(engine.getCatalog(), () -> closed.getCount() == 0);
            } catch (SqlException | StorageException | SnapshotExpiredException exception) {
                LOGGER.debug("Cannot bind the definitions: {}", exception.toString());
            }
            pauseNanos = Math.max(MIN_PAUSE_NANOS, PAUSE_FACTOR * (System.nanoTime() - startNanos));
        }
    }

    @Override
    public void close() {
        closed.countDown();
        Uninterruptibles.joinUninterruptibly(thread);
    }
}
