package dev.ordo.recovery.startup;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import dev.ordo.log.CorruptionException;
import dev.ordo.log.SegmentedLog;
import dev.ordo.log.StateFile;
import dev.ordo.recovery.evidence.IncarnationFile;
import dev.ordo.recovery.files.StoreDirectories;
import dev.ordo.recovery.files.StoredOrderState;
import dev.ordo.server.config.DataDirectory;
import dev.ordo.server.config.SiteConfiguration;
import dev.ordo.storage.persistent.StoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/**
 * Records that a kept store, whose log is discarded, has all of its site's commits and no other transaction. The record names the store's
 * state and the site's runs, so any start of the site invalidates it.
 */
final class KeptStoreProof {
    private final DataDirectory directory;
    private final StoreDirectories directories;
    private final Path file;

    KeptStoreProof(DataDirectory directory) {
        this.directory = directory;
        this.directories = new StoreDirectories(directory.getPath());
        this.file = directory.getPath().resolve("kept-store");
    }

    /** Returns the seqno through which the saved entries are committed, or 0 if they may lack a commit. */
    long findCommittedSeqno(SiteConfiguration configuration) {
        if (!Files.exists(directories.getQuarantinedLog())) {
            return 0;
        }
        try {
            CommittedPrefix prefix = new CommittedPrefix(
                    configuration,
                    directory,
                    directories.getQuarantinedLog(),
                    StoredOrderState.readState(directories.getStore()));
            return prefix.findOmission() == null ? prefix.getLastSeqno() : 0;
        } catch (IOException | RuntimeException _) {
            return 0;
        }
    }

    /** Call it once the store is kept, with the result of an earlier {@link #findCommittedSeqno}. */
    void recordStore(long committedSeqno) throws IOException {
        if (committedSeqno > 0 && !hasLog() && StoreFiles.readSeqno(directories.getStore()) <= committedSeqno) {
            StateFile.writePortable(file, encodeState(directories.getStore()));
        }
    }

    /** Returns whether storeCopy, a copy of the site's store, needs no log. */
    boolean isComplete(Path storeCopy) throws IOException {
        try {
            return !hasLog() && Arrays.equals(StateFile.read(file).bytes(), encodeState(storeCopy));
        } catch (CorruptionException _) {
            return false;
        }
    }

    private boolean hasLog() {
        return !Files.notExists(SegmentedLog.getManifestFile(directories.getLog()));
    }

    private byte[] encodeState(Path store) throws IOException {
        return Bytes.concat(
                StoredOrderState.readState(store).encode(),
                Bytes.concat(IncarnationFile.readIncarnations(directory.getIncarnationFile()).stream()
                        .map(Longs::toByteArray)
                        .toArray(byte[][]::new)));
    }
}
