package dev.ordo.server;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.ordo.server.config.SiteConfiguration;
import dev.ordo.server.status.SiteStatus;
import dev.ordo.server.status.StatusJson;
import dev.ordo.sql.SiteObjects;
import dev.ordo.sql.engine.SqlEngine;
import dev.ordo.storage.persistent.StoreFiles;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;

/**
 * Initializes the large libraries on threads of their own, while the starting thread opens the site's files. Two threads can
 * deadlock in the class initializers of one library, so the starting thread waits before it uses one. Failures are discarded,
 * since they recur at that use. See journal/decisions/cold-start.md.
 */
final class LibraryPreloader {
    private final Thread storageThread = startThread(Executors.callable(StoreFiles::loadNativeCode));
    private final List<Thread> otherThreads = new ArrayList<>(List.of(
            startThread(() -> new SqlEngine(SiteObjects.NONE)),
            startThread(() -> StatusJson.encode(SiteStatus.createStarting(0, "")))));

    /** Must not overlap with the start of the admin port, which may use TLS. */
    void preloadTls(SiteConfiguration configuration) {
        otherThreads.add(startThread(configuration::loadPeerSecurity));
    }

    void awaitStorage() {
        Uninterruptibles.joinUninterruptibly(storageThread);
    }

    void awaitOtherLibraries() {
        otherThreads.forEach(Uninterruptibles::joinUninterruptibly);
    }

    private static Thread startThread(Callable<?> task) {
        return Thread.ofPlatform().name("ordo-preload").daemon().start(new FutureTask<>(task));
    }
}
