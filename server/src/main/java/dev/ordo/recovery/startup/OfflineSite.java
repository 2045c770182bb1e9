package dev.ordo.recovery.startup;

import dev.ordo.log.StateFile;
import dev.ordo.recovery.backup.Backup;
import dev.ordo.recovery.files.Lineage;
import dev.ordo.recovery.files.LogReplay;
import dev.ordo.recovery.files.StoreDirectories;
import dev.ordo.recovery.files.StoredOrderState;
import dev.ordo.server.config.DataDirectory;
import dev.ordo.server.config.SiteConfiguration;
import dev.ordo.storage.persistent.RocksStore;
import dev.ordo.storage.persistent.StoreFiles;
import dev.ordo.storage.rocksdb.RocksFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Operations on the store of a stopped site. Each holds the data directory's lock. */
public final class OfflineSite {
    private static final Logger LOG = LoggerFactory.getLogger(OfflineSite.class);

    private OfflineSite() {}

    /** Ends the store's quarantine, so that the site starts on its own rows. */
    public static void keepStore(SiteConfiguration configuration) throws IOException {
        findStore(configuration);
        try (DataDirectory directory = DataDirectory.open(configuration)) {
            KeptStoreProof proof = new KeptStoreProof(directory);
            long committedSeqno = proof.findCommittedSeqno(configuration);
            new StoreWithLog(directory.getPath()).keepStore();
            proof.recordStore(committedSeqno);
        }
    }

    /** Writes a backup of all commits that the site holds to the new {@code outputDirectory}. */
    public static Backup createBackup(SiteConfiguration configuration, Path outputDirectory) throws IOException {
        return createBackup(configuration, outputDirectory, false);
    }

    /** With isStale, it takes the provable commits even if others may be missing. It writes nothing to the store's disk. */
    public static Backup createBackup(SiteConfiguration configuration, Path outputDirectory, boolean isStale)
            throws IOException {
        Path store = findStore(configuration).getStore();
        try (DataDirectory directory = DataDirectory.open(configuration)) {
            if (!isStale && Files.exists(directory.getUnflushedMarker())) {
                throw new IOException(
                        "the replica has crashed or could not flush its rows, and has no log of its last commits. Back up a site, or use --stale for the stored rows alone");
            }
            return Backup.create(outputDirectory, Runtime.getRuntime().availableProcessors(), copy -> {
                copyStore(store, copy);
                try {
                    if (!configuration.getLocalSite().isReplica()) {
                        applyLog(configuration, directory, copy, isStale);
                    }
                } catch (IOException e) {
                    if (!isStale) {
                        throw new IOException(
                                e.getMessage()
                                        + ". Back up a running site, or use --stale for a backup that may lack the last commits",
                                e);
                    }
                    LOG.warn("The backup has the stored rows alone: {}", e.getMessage());
                    StoreDirectories.deleteRecursively(copy);
                    copyStore(store, copy);
                }
                StateFile.syncPath(copy);
            });
        }
    }

    private static void copyStore(Path store, Path copy) throws IOException {
        Files.createDirectory(copy);
        for (Path file : RocksFiles.listStoreFiles(store)) {
            StateFile.syncPath(Files.copy(file, copy.resolve(file.getFileName())));
        }
        Lineage.clearOrigin(copy);
        // Opening the copy deletes the table files that a crash has left unfinished.
        RocksStore.open(copy, StoreFiles.OFFLINE_OPTIONS).close();
    }

    private static void applyLog(SiteConfiguration configuration, DataDirectory directory, Path copy, boolean isStale)
            throws IOException {
        if (StoreFiles.readSeqno(copy) == 0 || new KeptStoreProof(directory).isComplete(copy)) {
            return;
        }
        Path logDirectory = new QuarantinedLog(new StoreDirectories(directory.getPath())).selectLogDirectory(copy);
        CommittedPrefix prefix =
                new CommittedPrefix(configuration, directory, logDirectory, StoredOrderState.readState(copy));
        String omission = prefix.findOmission();
        if (omission != null && !isStale) {
            throw new IOException(omission);
        }
        LogReplay.applyPrefix(directory.getPath(), logDirectory, copy, prefix.getLastSeqno());
    }

    private static StoreDirectories findStore(SiteConfiguration configuration) throws IOException {
        StoreDirectories directories = new StoreDirectories(configuration.getDataDirectory());
        if (!Files.exists(directories.getStore())) {
            throw new IOException("the site has no store in directory=" + directories.getStore());
        }
        return directories;
    }
}
