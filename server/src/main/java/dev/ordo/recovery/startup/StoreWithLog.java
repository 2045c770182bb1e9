package dev.ordo.recovery.startup;

import dev.ordo.broadcast.entry.OrderState;
import dev.ordo.broadcast.log.Vote;
import dev.ordo.log.SegmentedLog;
import dev.ordo.log.StateFile;
import dev.ordo.recovery.backup.Backup;
import dev.ordo.recovery.evidence.VoterCountFile;
import dev.ordo.recovery.files.StoreDirectories;
import dev.ordo.recovery.files.StoredOrderState;
import dev.ordo.server.config.SiteConfiguration;
import dev.ordo.storage.StoreOptions;
import dev.ordo.storage.persistent.RocksStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces, quarantines and keeps the store of a stopped site or replica. A store's last commits are only in the log, so each
 * operation treats both together. Each can be repeated after a crash.
 */
public final class StoreWithLog {
    private static final Logger LOG = LoggerFactory.getLogger(StoreWithLog.class);

    private final StoreDirectories directories;
    private final QuarantinedLog savedLog;

    public StoreWithLog(Path dataDirectory) {
        directories = new StoreDirectories(dataDirectory);
        savedLog = new QuarantinedLog(directories);
    }

    /** Opens the store of {@link #prepareStore}. */
    public RocksStore openStore(SiteConfiguration configuration) throws IOException {
        return RocksStore.open(
                prepareStore(),
                StoreOptions.createDefault(configuration.getBlockCacheBytes()),
                VoterCountFile.isOnlyCopy(configuration));
    }

    /** Finishes all pending changes, and returns the directory of the store to open, which does not exist if the site has no usable state. */
    public Path prepareStore() throws IOException {
        directories.deleteTemporaryDirectories();
        executeSteps(StartupPlanner.planStoreSteps(StoreEvidence.readFrom(directories)));
        if (!directories.isQuarantined()) {
            return directories.getStore();
        }
        LOG.warn(
                "The store is in quarantine until another site's rows replace it, or `ordo site keep-store` is run: {}",
                Files.readString(directories.getQuarantineMarker()));
        return directories.getPlaceholder();
    }

    /** Quarantines a store of another history than the cluster's, and discards its log. After a crash before the marker is written, the site recognizes the fork again. */
    public void quarantineFork(Path voteFile, String reason) throws IOException {
        savedLog.saveEntries();
        savedLog.saveLogBeforeReset();
        StateFile.write(voteFile, Vote.LOST.encode());
        directories.markQuarantinePending(reason);
        finishPendingQuarantine();
    }

    /** Finishes an interrupted {@link #quarantineFork}. Call it before the log is opened. */
    void finishPendingQuarantine() throws IOException {
        executeSteps(StartupPlanner.planPendingQuarantine(StoreEvidence.readFrom(directories)));
    }

    /** Ends the quarantine, so that the site starts on its own rows, with the commits that it had only in its log. */
    void keepStore() throws IOException {
        finishPendingQuarantine();
        RocksStore.acceptForeignWrites(directories.getStore());
        restoreSavedEntries();
        if (Files.exists(directories.getReceived())) {
            StoreDirectories.moveDurably(directories.getReceived(), directories.getIncoming());
        }
        directories.deleteMarker(directories.getDiscardMarker());
        if (directories.isQuarantined()) {
            executeSteps(List.of(StoreStep.CLEAR_DELETION_MARKER, StoreStep.RELEASE_QUARANTINE));
        }
    }

    /** Undoes a state transfer's reset of the log. */
    void restoreSavedEntries() throws IOException {
        OrderState storedState = StoredOrderState.readState(directories.getStore());
        byte[] logBase;
        try (SegmentedLog log = SegmentedLog.open(directories.getLog(), 0)) {
            logBase = log.getBase();
        }
        if (logBase.length > 0 && LogScan.isLater(OrderState.decode(logBase), storedState)) {
            directories.discardLog(directories.getLog());
        }
        savedLog.restoreEntries();
    }

    private void executeSteps(List<StoreStep> steps) throws IOException {
        for (StoreStep step : steps) {
            switch (step) {
                case DISCARD_LOG -> directories.discardLog(directories.getLog());
                case BEGIN_QUARANTINE ->
                    StoreDirectories.moveDurably(
                            directories.getPendingQuarantineMarker(), directories.getQuarantineMarker());
                case RENAME_DISCARD_MARKER ->
                    StoreDirectories.moveDurably(directories.getDiscardMarker(), directories.getQuarantineMarker());
                case SAVE_TRIMMED_LOG -> savedLog.saveTrimmedLog();
                case BACK_UP_STORE -> backUpStore();
                case RELEASE_QUARANTINE -> directories.deleteMarker(directories.getQuarantineMarker());
                case DELETE_STORE -> StoreDirectories.deleteRecursively(directories.getStore());
                case CLEAR_DELETION_MARKER -> directories.deleteMarker(directories.getDeletionMarker());
                case INSTALL_RECEIVED_STORE ->
                    StoreDirectories.moveDurably(directories.getReceived(), directories.getStore());
                case DISCARD_SAVED_ENTRIES -> savedLog.discardEntries();
            }
        }
    }

    private void backUpStore() throws IOException {
        savedLog.applyEntries();
        Backup.deleteUnfinishedMoves(directories.getDiscarded());
        Path backupDirectory = directories.resolveNewDiscardedPath("");
        Backup.moveStoreInto(backupDirectory, directories.getStore());
        LOG.warn("The replaced rows are kept in directory={}; restore or delete them", backupDirectory);
    }
}
