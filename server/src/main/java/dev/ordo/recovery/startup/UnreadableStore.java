package dev.ordo.recovery.startup;

import dev.ordo.broadcast.entry.OrderState;
import dev.ordo.broadcast.log.Vote;
import dev.ordo.log.SegmentedLog;
import dev.ordo.log.StateFile;
import dev.ordo.recovery.files.StoreDirectories;
import dev.ordo.server.config.DataDirectory;
import dev.ordo.storage.StorageException;
import dev.ordo.storage.rocksdb.RocksFiles;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The quarantine of a store after read errors, which is undone if they end before a copy is complete. */
public final class UnreadableStore {
    private static final Logger LOG = LoggerFactory.getLogger(UnreadableStore.class);
    private static final String REASON_PREFIX = "the store is unreadable: ";

    private final StoreDirectories directories;
    private final Path voteFile;
    private final Path manifestFile;
    private final QuarantinedLog savedLog;

    /** Prevents a restart loop, which would also interrupt every copy. */
    private boolean hasRestoreFailed;

    public UnreadableStore(DataDirectory directory) {
        directories = new StoreDirectories(directory.getPath());
        voteFile = directory.getVoteFile();
        manifestFile = SegmentedLog.getManifestFile(directory.getLogDirectory());
        savedLog = new QuarantinedLog(directories);
    }

    /** Also saves the vote, because a start without the store makes it suspect if the log is trimmed. */
    public void beginQuarantine(String reason) throws IOException {
        if (directories.isQuarantined()) {
            return;
        }
        for (Path file : new Path[] {voteFile, manifestFile}) {
            Files.deleteIfExists(getSavedFile(file));
            if (Files.exists(file)) {
                Files.createLink(getSavedFile(file), file);
            }
        }
        directories.quarantineStore(REASON_PREFIX + reason);
    }

    /** Returns whether the store is in this quarantine, all of it can be read, and a return to it loses no entry. */
    public boolean canEndQuarantine() {
        try {
            if (!directories.isQuarantined()
                    || !Files.readString(directories.getQuarantineMarker()).startsWith(REASON_PREFIX)
                    || mustKeepQuarantine()) {
                return false;
            }
            for (Path file : RocksFiles.listStoreFiles(directories.getStore())) {
                Files.copy(file, OutputStream.nullOutputStream());
            }
            return true;
        } catch (IOException e) {
            LOG.debug("The store is still unreadable: {}", e.toString());
            return false;
        }
    }

    /** The site must be stopped. With a trimmed and unwritten log it was suspect throughout, so it has neither voted nor acked. */
    public void endQuarantine() throws IOException {
        if (mustKeepQuarantine()) {
            return;
        }
        if (needsSavedEntries()) {
            restoreSavedEntries();
        } else if (Files.exists(getSavedFile(voteFile)) && isManifestUnchanged() && isLogTrimmed()) {
            StoreDirectories.moveDurably(getSavedFile(voteFile), voteFile);
        }
        directories.deleteMarker(directories.getQuarantineMarker());
    }

    /**
     * Without the quarantine, a complete copy would replace the store without a backup. Restoring the saved entries
     * discards the site's log, which a readmitted site needs for the entries that it has acked since.
     */
    private boolean mustKeepQuarantine() throws IOException {
        return hasRestoreFailed
                || Files.exists(directories.getReceived())
                || (needsSavedEntries()
                        && !Vote.decode(StateFile.read(voteFile).bytes()).isSuspect());
    }

    /** Returns whether a state transfer may have reset the log since its entries were saved. */
    private boolean needsSavedEntries() throws IOException {
        return savedLog.hasSavedEntries() && !isManifestUnchanged();
    }

    private void restoreSavedEntries() throws IOException {
        try {
            new StoreWithLog(directories.dataDirectory()).restoreSavedEntries();
        } catch (IOException | UncheckedIOException | StorageException e) {
            hasRestoreFailed = true;
            throw new IOException(
                    "cannot restore the saved entries, so the site needs a copy or `ordo site keep-store`: "
                            + e.getMessage(),
                    e);
        }
    }

    private boolean isManifestUnchanged() throws IOException {
        return Files.exists(manifestFile)
                && Files.exists(getSavedFile(manifestFile))
                && Files.isSameFile(manifestFile, getSavedFile(manifestFile));
    }

    private boolean isLogTrimmed() throws IOException {
        try (SegmentedLog log = SegmentedLog.open(manifestFile.resolveSibling("."), 0)) {
            return log.getBase().length > 0
                    && log.getFirstSeqno() > OrderState.decode(log.getBase()).getSeqno() + 1;
        }
    }

    private static Path getSavedFile(Path file) {
        return file.resolveSibling(file.getFileName() + ".before-quarantine");
    }
}
