package dev.ordo.server;

import com.google.common.base.Throwables;
import com.google.common.io.Closer;
import dev.ordo.recovery.StoreDirectories;
import dev.ordo.server.config.DataDirectory;
import dev.ordo.server.config.SiteAddress;
import dev.ordo.server.config.SiteConfiguration;
import dev.ordo.server.status.AdminServer;
import dev.ordo.server.status.SiteMetrics;
import dev.ordo.server.status.SiteStatus;
import dev.ordo.session.HotRow;
import dev.ordo.storage.StorageException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one site in this process. It holds the data directory's lock and the admin port throughout, and restarts
 * everything else when recovery has replaced the site's state.
 */
public final class SiteServer implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(SiteServer.class);

    private final SiteConfiguration configuration;
    private final DataDirectory directory;
    private final SiteMetrics metrics = new SiteMetrics(this::getStatus);
    private final CompletableFuture<Throwable> failure = new CompletableFuture<>();
    private final SiteThreads threads = new SiteThreads(this::handleFailure);
    private final Closer serverCloser = Closer.create();
    private Closer siteCloser = Closer.create();
    private volatile @Nullable Site site;
    private boolean isClosed;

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
            server.startSite();
        } catch (IOException | RuntimeException exception) {
            server.close();
            throw exception;
        }
        return server;
    }

    private void startAdminServer() throws IOException {
        AdminServer adminServer = new AdminServer(
                configuration.getAdminListenAddress(),
                configuration.getSecurityFiles(),
                this::getStatus,
                this::getHotRows,
                this::isLive,
                metrics.getRegistry());
        serverCloser.register(adminServer::close);
    }

    private synchronized void startSite() throws IOException {
        AtomicBoolean isRestartRequested = new AtomicBoolean();
        Consumer<String> restartRequester = reason -> {
            if (!isRestartRequested.getAndSet(true)) {
                threads.createFactory("restart")
                        .newThread(() -> restartSite(reason))
                        .start();
            }
        };
        siteCloser = Closer.create();
        try {
            site = new Site(configuration, directory, metrics, threads, restartRequester, siteCloser);
        } catch (StorageException exception) {
            if (!discardCorruptStore(exception)) {
                throw exception;
            }
            stopSite();
            siteCloser = Closer.create();
            site = new Site(configuration, directory, metrics, threads, restartRequester, siteCloser);
        }
        LOGGER.info(
                "Site {} of cluster {} listens for clients on {}, for peers on {} and for HTTP on {}",
                configuration.getSiteId(),
                configuration.getClusterId(),
                configuration.getClientListenAddress(),
                configuration.getPeerListenAddress(),
                configuration.getAdminListenAddress());
    }

    private synchronized void restartSite(String reason) {
        if (isClosed) {
            return;
        }
        LOGGER.info("Restarting the site: {}", reason);
        try {
            stopSite();
            startSite();
        } catch (IOException exception) {
            failure.complete(exception);
        }
    }

    /** Fails the site with {@code cause}; see {@link #getFailure}. */
    public void handleFailure(Throwable cause) {
        try {
            discardCorruptStore(cause);
        } catch (IOException exception) {
            cause.addSuppressed(exception);
        }
        failure.complete(cause);
    }

    /** If {@code cause} is a damaged store, makes the next start copy the rows from another site, and returns true. */
    private boolean discardCorruptStore(Throwable cause) throws IOException {
        boolean isCorruption = Throwables.getCausalChain(cause).stream()
                .anyMatch(link -> link instanceof StorageException exception && exception.isCorruption());
        if (!isCorruption || configuration.getSites().size() == 1) {
            return false;
        }
        LOGGER.error("The store is damaged, and will be copied from another site: {}", cause.getMessage());
        new StoreDirectories(directory.getPath()).markStoreForDiscard();
        return true;
    }

    private void stopSite() throws IOException {
        site = null;
        siteCloser.close();
    }

    public SiteStatus getStatus() {
        Site current = site;
        SiteAddress address = configuration.getLocalSite();
        return current == null
                ? SiteStatus.createStarting(address.id(), address.name())
                : current.getMonitor().getStatus();
    }

    private List<HotRow> getHotRows() {
        Site current = site;
        return current == null ? List.of() : current.getHotRows();
    }

    private boolean isLive() {
        Site current = site;
        return !failure.isDone() && (current == null || current.isLive());
    }

    /**
     * Returns the future of the site's first failure: a broken invariant, a storage error or a JVM error. The site's
     * memory cannot be trusted after it, so the owner ends the process; a restart recovers from the log.
     */
    public CompletableFuture<Throwable> getFailure() {
        return failure;
    }

    /** Prepares {@link #close}: hands over the sequencer role, and waits up to {@code timeout} for open transactions. */
    public synchronized void drain(Duration timeout) {
        Site current = site;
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
