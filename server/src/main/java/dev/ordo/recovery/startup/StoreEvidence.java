package dev.ordo.recovery.startup;

import dev.ordo.recovery.files.StoreDirectories;
import java.nio.file.Files;

/** What the names in a data directory say about an unfinished change of its store. Each field is the existence of one file or directory. */
record StoreEvidence(
        boolean hasStore,
        boolean hasLog,
        boolean hasReceivedStore,
        boolean hasSavedEntries,
        boolean isQuarantined,
        boolean isQuarantinePending,
        boolean isMarkedForDeletion,
        boolean isMarkedForDiscard) {
    static StoreEvidence readFrom(StoreDirectories directories) {
        return new StoreEvidence(
                Files.exists(directories.getStore()),
                Files.exists(directories.getLog()),
                Files.exists(directories.getReceived()),
                Files.exists(directories.getQuarantinedLog()),
                directories.isQuarantined(),
                Files.exists(directories.getPendingQuarantineMarker()),
                Files.exists(directories.getDeletionMarker()),
                directories.isMarkedForDiscard());
    }
}
