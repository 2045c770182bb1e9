package dev.ordo.server;

import com.google.common.annotations.VisibleForTesting;
import com.google.common.base.Throwables;
import com.google.common.io.Closer;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.ordo.broadcast.rejoin.ForkException;
import dev.ordo.broadcast.rejoin.RollbackException;
import dev.ordo.coordinator.contention.HotRow;
import dev.ordo.log.StateFile;
import dev.ordo.recovery.evidence.StoredVote;
import dev.ordo.recovery.evidence.VoterCountFile;
import dev.ordo.recovery.files.PendingMarker;
import dev.ordo.recovery.files.StoreDirectories;
import dev.ordo.recovery.startup.StoreWithLog;
import dev.ordo.recovery.startup.UnreadableStore;
import dev.ordo.server.config.ConfigurationException;
import dev.ordo.server.config.DataDirectory;
import dev.ordo.server.config.SiteAddress;
import dev.ordo.server.config.SiteConfiguration;
import dev.ordo.server.status.AdminServer;
import dev.ordo.server.status.FileMetrics;
import dev.ordo.server.status.SiteMetrics;
import dev.ordo.server.status.SiteStatus;
import dev.ordo.storage.StorageException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one site in this process. It holds the data directory's lock and the admin port throughout, and restarts
 * everything else when recovery has replaced the site's state or the store has failed.
 */
public final class SiteServer implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(SiteServer.class);
    private static final int MAX_START_ATTEMPTS = 3;
    private static final long MIN_FREE_BYTES = 128 << 20;
    private static final Duration CERTIFICATE_CHECK_INTERVAL = Duration.ofSeconds(1);
    private static final Duration STORE_RETRY_DELAY = Duration.ofSeconds(2);

    /** A site that has just started, or is in a view change, knows no sequencer although a majority works. */
    private static final int MIN_CHECKS_WITHOUT_SEQUENCER = 3;

    private final LibraryPreloader preloader = new LibraryPreloader();
    private final SiteConfiguration configuration;
    private final DataDirectory directory;
    private final SiteMetrics metrics = new SiteMetrics(this::getStatus);
    private final CompletableFuture<Throwable> failure = new CompletableFuture<>();
    private final SiteThreads threads = new SiteThreads(this::handleFailure);
    private final Closer serverCloser = Closer.create();
    private final AtomicBoolean isRestartRequested = new AtomicBoolean();
    private final PendingMarker pendingMarker = new PendingMarker();
    private Closer siteCloser = Closer.create();

    @VisibleForTesting
    volatile @Nullable Node site;

    private volatile boolean isClosed;
    private final AtomicInteger startCount = new AtomicInteger();
    private boolean hasReadFailed;
    private volatile Instant certificateExpiry;
    private final Closer adminCloser = Closer.create();

    private SiteServer(SiteConfiguration configuration) throws IOException {
        this.configuration = configuration;
        configuration.getSecurityFiles().checkPermissions();
        certificateExpiry = configuration.getSecurityFiles().readExpiry();
        directory = serverCloser.register(DataDirectory.open(configuration));
    }

    /**
     * Starts the site of {@code configuration}, and returns once its ports are open. It serves clients when its status
     * is active.
     */
    public static SiteServer start(SiteConfiguration configuration) throws IOException {
        SiteServer server = new SiteServer(configuration);
        try {
            CertificateReloader reloader = new CertificateReloader(configuration);
            server.registerFileMetrics();
            server.startAdminServer();
            server.preloader.preloadTls(configuration);
            server.directory.syncSiteFiles(configuration);
            server.preloader.awaitStorage();
            server.startSite();
            server.threads
                    .createFactory("quarantine-check")
                    .newThread(server::watchUnreadableStore)
                    .start();
            server.threads
                    .createFactory("certificate-check")
                    .newThread(() -> server.watchCertificates(reloader))
                    .start();
        } catch (IOException | RuntimeException exception) {
            server.close();
            throw exception;
        }
        return server;
    }

    private void registerFileMetrics() {
        FileMetrics.registerMetrics(
                metrics.getRegistry(),
                directory.getPath().toFile(),
                new StoreDirectories(directory.getPath()).getDiscarded().toFile(),
                () -> certificateExpiry);
    }

    private void startAdminServer() throws IOException {
        AdminServer adminServer = new AdminServer(
                configuration.getAdminListenAddress(),
                configuration.getSecurityFiles(),
                this::getStatus,
                this::getHotRows,
                this::findStall,
                metrics.getRegistry());
        adminCloser.register(adminServer::close);
    }

    /** Closes one untrusted connection in each interval, so that the site keeps its contact with a majority. */
    private void watchCertificates(CertificateReloader reloader) {
        while (!isClosed) {
            CertificateReloader.Certificates certificates = reloader.loadChangedCertificates();
            if (certificates != null) {
                replaceCertificates(certificates);
            }
            Node current = site;
            if (current != null) {
                current.getTransport().closeUntrustedConnection();
            }
            Uninterruptibles.sleepUninterruptibly(CERTIFICATE_CHECK_INTERVAL);
        }
    }

    /** A site that is not running reads the files at its next start. */
    private synchronized void replaceCertificates(CertificateReloader.Certificates certificates) {
        Node current = site;
        if (current != null) {
            current.getTransport().replaceSecurity(certificates.peerSecurity());
            current.getClientListener().replaceTlsContext(certificates.serverContext());
        }
        certificateExpiry = certificates.expiry();
        if (!isClosed && !configuration.getAdminListenAddress().getAddress().isLoopbackAddress()) {
            // The JDK's HTTPS server keeps the context with which it has started.
            try {
                adminCloser.close();
                startAdminServer();
            } catch (IOException | ConfigurationException exception) {
                LOGGER.error("Cannot reopen the HTTP port; restart the site: {}", exception.toString());
            }
        }
        LOGGER.info("Reloaded the certificates, which are valid until {}", certificateExpiry);
    }

    /** Starts the site. It repeats the start after a damaged store's quarantine, and once after a read error. */
    private synchronized void startSite() throws IOException {
        pendingMarker.flushMarker();
        for (int attempt = 1; site == null; attempt++) {
            startCount.incrementAndGet();
            isRestartRequested.set(false);
            siteCloser = Closer.create();
            try {
                site = createNode();
            } catch (RuntimeException exception) {
                StorageException cause = findStoreFailure(exception);
                if (cause == null
                        || attempt == MAX_START_ATTEMPTS
                        || !(quarantineCorruptStore(cause) || cause.isReadError())) {
                    throw exception;
                }
                stopSite();
            }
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
            return new Replica(
                    configuration, directory, pendingMarker, metrics, threads, this::requestRestart, siteCloser);
        }
        return new Site(
                configuration, directory, pendingMarker, preloader, metrics, threads, this::requestRestart, siteCloser);
    }

    private void requestRestart(String reason) {
        scheduleRestart(() -> restartSite(reason));
    }

    private void scheduleRestart(Runnable restart) {
        if (!isRestartRequested.getAndSet(true)) {
            threads.createApplyingFactory("restart").newThread(restart).start();
        }
    }

    /** Restarts the site, and repeats that for as long as an I/O error prevents it. */
    private void restartSite(String reason) {
        LOGGER.info("Restarting the site: {}", reason);
        while (!tryRestart()) {
            awaitWritableDisk();
        }
    }

    /** Returns false if the restart should be repeated. */
    private synchronized boolean tryRestart() {
        try {
            if (!isClosed) {
                stopSite();
                startSite();
            }
        } catch (IOException | RuntimeException exception) {
            StorageException cause = findStoreFailure(exception);
            if (cause != null
                    ? !cause.isCorruption()
                    : exception instanceof IOException || exception instanceof UncheckedIOException) {
                LOGGER.error("Cannot restart the site, and will try again: {}", exception.toString());
                stopPartialSite();
                return false;
            }
            failure.complete(exception);
        }
        return true;
    }

    private void stopPartialSite() {
        try {
            stopSite();
        } catch (IOException | RuntimeException exception) {
            LOGGER.warn("Cannot close the partly started site: {}", exception.toString());
        }
    }

    /**
     * Handles an exception that escaped from a thread. After an error of the store, the site keeps reporting the cause
     * to its peers, and restarts once that can help. Anything else completes {@link #getFailure}.
     */
    public void handleFailure(Throwable cause) {
        StorageException storeFailure = findStoreFailure(cause);
        Node current = site;
        int failedStartCount = startCount.get();
        if (cause instanceof RollbackException || cause instanceof ForkException) {
            scheduleRestart(() -> recoverFromRollback(cause));
        } else if (storeFailure == null) {
            failure.complete(cause);
        } else {
            if (current != null) {
                markStoreFailed(current, storeFailure);
            }
            scheduleRestart(() -> recoverFromStoreFailure(storeFailure, failedStartCount));
        }
    }

    private static void markStoreFailed(Node node, StorageException cause) {
        node.markStoreFailed(String.valueOf(Throwables.getRootCause(cause).getMessage()));
    }

    private static @Nullable StorageException findStoreFailure(Throwable cause) {
        return Throwables.getCausalChain(cause).stream()
                .filter(StorageException.class::isInstance)
                .map(StorageException.class::cast)
                .findFirst()
                .orElse(null);
    }

    private synchronized void recoverFromRollback(Throwable cause) {
        if (isClosed) {
            return;
        }
        LOGGER.error(
                "{}: {}",
                cause instanceof ForkException
                        ? "This site's history is not the cluster's, because a disk was rolled back"
                        : "This site's disk or memory was rolled back",
                cause.getMessage());
        try {
            stopSite();
            if (cause instanceof ForkException) {
                new StoreWithLog(directory.getPath())
                        .quarantineFork(
                                directory.getVoteFile(),
                                "acknowledged commits that only this site holds are lost: " + cause.getMessage());
            } else {
                StoredVote.markSuspect(directory.getVoteFile());
            }
            startSite();
        } catch (IOException | RuntimeException exception) {
            failure.complete(exception);
        }
    }

    /** Quarantines nothing if the site has started again since {@code failedStartCount}, because its store may then be another. */
    private void recoverFromStoreFailure(StorageException cause, int failedStartCount) {
        LOGGER.error(
                "The store has failed. The site restarts once its disk is writable and has {} MB free",
                MIN_FREE_BYTES >> 20,
                cause);
        awaitWritableDisk();
        synchronized (this) {
            boolean isSameStart = startCount.get() == failedStartCount;
            if (isClosed || (!isSameStart && !isRestartRequested.get())) {
                return;
            }
            try {
                if (isSameStart && !quarantineCorruptStore(cause) && cause.isCorruption()) {
                    failure.complete(cause);
                    return;
                }
            } catch (IOException exception) {
                failure.complete(exception);
                return;
            }
        }
        restartSite("the store has failed");
    }

    private void awaitWritableDisk() {
        do {
            Uninterruptibles.sleepUninterruptibly(STORE_RETRY_DELAY);
        } while (!isClosed && !isDiskWritable());
    }

    private boolean isDiskWritable() {
        Path probeFile = directory.getPath().resolve("write-probe");
        try {
            StateFile.writePortable(probeFile, new byte[0]);
            Files.delete(probeFile);
            return Files.getFileStore(directory.getPath()).getUsableSpace() >= MIN_FREE_BYTES;
        } catch (IOException _) {
            return false;
        }
    }

    /** If {@code cause} is a damaged store, makes the next start copy the rows from another site, and returns true. */
    private boolean quarantineCorruptStore(StorageException cause) throws IOException {
        // A read error may be transient. One that follows a restart for the same reason is an unreadable sector.
        boolean isUnreadable = cause.isReadError() && hasReadFailed;
        hasReadFailed = cause.isReadError() && !isUnreadable;
        if (!(cause.isCorruption() || isUnreadable) || VoterCountFile.isOnlyCopy(configuration)) {
            return false;
        }
        LOGGER.error("The store is damaged, and will be copied from another site: {}", cause.getMessage());
        StoreDirectories directories = new StoreDirectories(directory.getPath());
        if (cause.isCorruption()) {
            directories.quarantineStore(String.valueOf(cause.getMessage()));
        } else {
            new UnreadableStore(directory).beginQuarantine(String.valueOf(cause.getMessage()));
        }
        return true;
    }

    /** Read errors of shared storage can quarantine a majority, which then has no donor. */
    private void watchUnreadableStore() {
        UnreadableStore store = new UnreadableStore(directory);
        Node previousSite = null;
        int checkCount = 0;
        while (!isClosed) {
            Node current = site;
            if (current == null || current.getStatus().sequencerId() != 0) {
                checkCount = 0;
            } else {
                checkCount = current.equals(previousSite) ? checkCount + 1 : 1;
            }
            previousSite = current;
            if (checkCount >= MIN_CHECKS_WITHOUT_SEQUENCER && store.canEndQuarantine()) {
                endQuarantine(store);
                restartSite("the store is readable again");
            }
            Uninterruptibles.sleepUninterruptibly(STORE_RETRY_DELAY);
        }
    }

    private synchronized void endQuarantine(UnreadableStore store) {
        try {
            if (!isClosed) {
                stopSite();
                store.endQuarantine();
            }
        } catch (IOException exception) {
            LOGGER.warn("Cannot end the store's quarantine: {}", exception.toString());
        }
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
        try (serverCloser;
                adminCloser) {
            stopSite();
            try {
                pendingMarker.flushMarker();
            } catch (IOException exception) {
                LOGGER.error(
                        "Cannot mark the store as wrong, so the next start serves its rows: {}", exception.toString());
            }
        }
    }
}
