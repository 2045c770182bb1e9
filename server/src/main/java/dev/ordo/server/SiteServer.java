package dev.ordo.server;

import com.google.common.base.Throwables;
import com.google.common.io.Closer;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.ordo.broadcast.RollbackException;
import dev.ordo.coordinator.contention.HotRow;
import dev.ordo.recovery.StoreDirectories;
import dev.ordo.server.config.DataDirectory;
import dev.ordo.server.config.SiteAddress;
import dev.ordo.server.config.SiteConfiguration;
import dev.ordo.server.status.AdminServer;
import dev.ordo.server.status.FileMetrics;
import dev.ordo.server.status.SiteMetrics;
import dev.ordo.server.status.SiteStatus;
import dev.ordo.storage.StorageException;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one site in this process. It holds the data directory's lock and the admin port throughout, and restarts
 * everything else when recovery has replaced the site's state or the store has failed.
 */
public final class SiteServer implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(SiteServer.class);
    private static final long MIN_FREE_BYTES = 128 << 20;
    private static final Duration STORE_RETRY_DELAY = Duration.ofSeconds(2);

    private final LibraryPreloader preloader = new LibraryPreloader();
    private final SiteConfiguration configuration;
    private final DataDirectory directory;
    private final SiteMetrics metrics = new SiteMetrics(this::getStatus);
    private final CompletableFuture<Throwable> failure = new CompletableFuture<>();
    private final SiteThreads threads = new SiteThreads(this::handleFailure);
    private final Closer serverCloser = Closer.create();
    private final AtomicBoolean isRestartRequested = new AtomicBoolean();
    private Closer siteCloser = Closer.create();
    private volatile @Nullable Node site;
    private volatile boolean isClosed;

    private SiteServer(SiteConfiguration configuration) throws IOException {
        this.configuration = configuration;
        configuration.getSecurityFiles().checkPermissions();
        directory = serverCloser.register(DataDirectory.open(configuration));
    }

    /**
     * Starts the site of {@code configuration}, and returns once its ports are open. It serves clients when its status
     * is active.
     */
    public static SiteServer start(SiteConfiguration configuration) throws IOException {
        SiteServer server = new SiteServer(configuration);
        try {
            server.startAdminServer();
            server.preloader.preloadTls(configuration);
            server.directory.syncSiteFiles(configuration);
            server.preloader.awaitStorage();
            server.startSite();
        } catch (IOException | RuntimeException exception) {
            server.close();
            throw exception;
        }
        return server;
    }

    private void startAdminServer() throws IOException {
        FileMetrics.registerMetrics(
                metrics.getRegistry(),
                directory.getPath().toFile(),
                new StoreDirectories(directory.getPath()).getDiscarded().toFile(),
                configuration.getSecurityFiles().readExpiry());
        AdminServer adminServer = new AdminServer(
                configuration.getAdminListenAddress(),
                configuration.getSecurityFiles(),
                this::getStatus,
                this::getHotRows,
                this::findStall,
                metrics.getRegistry());
        serverCloser.register(adminServer::close);
    }

    private synchronized void startSite() throws IOException {
        isRestartRequested.set(false);
        siteCloser = Closer.create();
        try {
            site = createNode();
        } catch (StorageException exception) {
            if (!quarantineCorruptStore(exception)) {
                throw exception;
            }
            stopSite();
            siteCloser = Closer.create();
            site = createNode();
        }
        LOGGER.info(
                "Site {} of cluster {} listens for clients on {}, for peers on {} and for HTTP on {}",
                configuration.getSiteId(),
                configuration.getClusterId(),
                configuration.getClientListenAddress(),
                configuration.getPeerListenAddress(),
                configuration.getAdminListenAddress());
    }

    private Node createNode() throws IOException {
        if (configuration.getLocalSite().isReplica()) {
            preloader.awaitOtherLibraries();
            return new Replica(configuration, directory, metrics, threads, this::requestRestart, siteCloser);
        }
        return new Site(configuration, directory, preloader, metrics, threads, this::requestRestart, siteCloser);
    }

    private void requestRestart(String reason) {
        scheduleRestart(() -> restartSite(reason));
    }

    private void scheduleRestart(Runnable restart) {
        if (!isRestartRequested.getAndSet(true)) {
            threads.createFactory("restart").newThread(restart).start();
        }
    }

    private synchronized void restartSite(String reason) {
        if (isClosed) {
            return;
        }
        LOGGER.info("Restarting the site: {}", reason);
        try {
            stopSite();
            startSite();
        } catch (IOException | RuntimeException exception) {
            failure.complete(exception);
        }
    }

    /**
     * Handles an exception that escaped from a thread. After an error of the store, the site keeps reporting the cause
     * to its peers, and restarts once that can help. Anything else completes {@link #getFailure}.
     */
    public void handleFailure(Throwable cause) {
        StorageException storeFailure = Throwables.getCausalChain(cause).stream()
                .filter(StorageException.class::isInstance)
                .map(StorageException.class::cast)
                .findFirst()
                .orElse(null);
        Node current = site;
        if (cause instanceof RollbackException) {
            scheduleRestart(() -> recoverFromRollback(cause));
        } else if (storeFailure == null || (current == null && !isRestartRequested.get())) {
            failure.complete(cause);
        } else if (current != null) {
            current.markStoreFailed(
                    String.valueOf(Throwables.getRootCause(storeFailure).getMessage()));
            scheduleRestart(() -> recoverFromStoreFailure(storeFailure));
        }
    }

    private synchronized void recoverFromRollback(Throwable cause) {
        if (isClosed) {
            return;
        }
        LOGGER.error("This site's disk or memory was rolled back: {}", cause.getMessage());
        try {
            stopSite();
            LogRecovery.markSuspect(directory.getVoteFile());
            startSite();
        } catch (IOException | RuntimeException exception) {
            failure.complete(exception);
        }
    }

    private void recoverFromStoreFailure(StorageException cause) {
        LOGGER.error(
                "The store has failed. The site restarts once its disk has {} MB free", MIN_FREE_BYTES >> 20, cause);
        try {
            do {
                Uninterruptibles.sleepUninterruptibly(STORE_RETRY_DELAY);
            } while (!isClosed && Files.getFileStore(directory.getPath()).getUsableSpace() < MIN_FREE_BYTES);
            if (cause.isCorruption() && !quarantineCorruptStore(cause)) {
                failure.complete(cause);
                return;
            }
            restartSite("the store has failed");
        } catch (IOException exception) {
            failure.complete(exception);
        }
    }

    /** If {@code cause} is a damaged store, makes the next start copy the rows from another site, and returns true. */
    private boolean quarantineCorruptStore(StorageException cause) throws IOException {
        if (!cause.isCorruption() || configuration.getSites().size() == 1) {
            return false;
        }
        LOGGER.error("The store is damaged, and will be copied from another site: {}", cause.getMessage());
        new StoreDirectories(directory.getPath()).quarantineStore(String.valueOf(cause.getMessage()));
        return true;
    }

    private void stopSite() throws IOException {
        site = null;
        siteCloser.close();
    }

    public SiteStatus getStatus() {
        Node current = site;
        SiteAddress address = configuration.getLocalSite();
        return current == null ? SiteStatus.createStarting(address.id(), address.name()) : current.getStatus();
    }

    private List<HotRow> getHotRows() {
        Node current = site;
        return current == null ? List.of() : current.getHotRows();
    }

    private @Nullable String findStall(Duration timeout) {
        if (failure.isDone()) {
            return "the site has failed";
        }
        Node current = site;
        return current == null ? null : current.findStall(timeout);
    }

    /**
     * Returns the future of the site's first failure: a broken invariant, a JVM error or a failed restart. The site's
     * memory cannot be trusted after it, so the owner ends the process; a restart recovers from the log.
     */
    public CompletableFuture<Throwable> getFailure() {
        return failure;
    }

    /** Prepares {@link #close}: hands over the sequencer role, and waits up to {@code timeout} for open transactions. */
    public synchronized void drain(Duration timeout) {
        Node current = site;
        if (current != null) {
            current.drain(timeout);
        }
    }

    @Override
    public synchronized void close() throws IOException {
        isClosed = true;
        try (serverCloser) {
            stopSite();
        }
    }
}
