package dev.ordo.server;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.ordo.server.config.SiteConfiguration;
import dev.ordo.server.status.SiteStatus;
import dev.ordo.server.status.StatusJson;
import dev.ordo.sql.SiteObjects;
import dev.ordo.sql.engine.SqlEngine;
import dev.ordo.storage.StoreFiles;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;

/**
 * Initializes the large libraries on threads of their own, while the starting thread syncs the site's files. Two threads
 * can deadlock in the class initializers of one library, so the starting thread waits before it uses one. See
 * journal/cold-start.md.
 */
final class LibraryPreloader {
    private final List<Thread> threads;

    /** Starts the threads. They discard failures, which recur when the site uses the library. */
    LibraryPreloader(SiteConfiguration configuration) {
        threads = Stream.<Callable<?>>of(
                        configuration::loadPeerSecurity,
                        Executors.callable(StoreFiles::loadNativeCode),
                        () -> new SqlEngine(SiteObjects.NONE),
                        () -> StatusJson.encode(SiteStatus.createStarting(configuration.getSiteId(), "")))
                .map(task -> Thread.ofPlatform().name("ordo-preload").daemon().start(new FutureTask<>(task)))
                .toList();
    }

    void awaitLibraries() {
        threads.forEach(Uninterruptibles::joinUninterruptibly);
    }
}
