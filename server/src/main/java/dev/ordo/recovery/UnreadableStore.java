package dev.ordo.recovery;

import dev.ordo.broadcast.OrderState;
import dev.ordo.log.SegmentedLog;
import dev.ordo.server.config.DataDirectory;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The quarantine of a store after read errors, which is undone if they end before a copy begins. */
public final class UnreadableStore {
    private static final Logger LOG = LoggerFactory.getLogger(UnreadableStore.class);
    private static final String REASON_PREFIX = "the store is unreadable: ";

    private final StoreDirectories directories;
    private final Path voteFile;
    private final Path manifestFile;

    public UnreadableStore(DataDirectory directory) {
        directories = new StoreDirectories(directory.getPath());
        voteFile = directory.getVoteFile();
        manifestFile = SegmentedLog.getManifestFile(directory.getLogDirectory());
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

    /** Returns whether the store is in this quarantine, and all of it can be read. */
    public boolean canEndQuarantine() {
        try {
            if (!directories.isQuarantined()
                    || !Files.readString(directories.getQuarantineMarker()).startsWith(REASON_PREFIX)) {
                return false;
            }
            for (Path file : CheckpointFile.listDirectory(directories.getStore())) {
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
        if (Files.exists(getSavedFile(voteFile))
                && Files.exists(getSavedFile(manifestFile))
                && Files.isSameFile(manifestFile, getSavedFile(manifestFile))
                && isLogTrimmed()) {
            StoreDirectories.moveDurably(getSavedFile(voteFile), voteFile);
        }
        directories.releaseQuarantine();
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
