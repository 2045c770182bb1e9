package dev.ordo.recovery.evidence;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import dev.ordo.log.SegmentedLog;
import dev.ordo.log.StateFile;
import dev.ordo.server.config.DataDirectory;
import dev.ordo.server.config.SiteConfiguration;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A fingerprint of the data directory, which exists beside the configuration file from a clean stop to the next start. A copy
 * of the directory that matches it lacks no write, unless this file is a copy too.
 */
public final class CleanStopFile {
    private static final Logger LOGGER = LoggerFactory.getLogger(CleanStopFile.class);

    private final Path file;
    private final DataDirectory directory;
    private volatile boolean isEnabled;

    public CleanStopFile(SiteConfiguration configuration, DataDirectory directory) {
        this.file = LastRunFile.resolveFile(configuration, "clean-stop");
        this.directory = directory;
    }

    /** Removes the fingerprint, and makes a matching copy the original. It must precede the opening of the log. */
    public void adoptCurrentCopy() {
        try {
            StateFile.Content content = StateFile.read(file);
            Files.delete(file);
            StateFile.syncPath(file.resolveSibling("."));
            if (content.isOriginal() && Arrays.equals(content.bytes(), computeFingerprint())) {
                for (Path stateFile : listStateFiles()) {
                    StateFile.Content state = StateFile.read(stateFile);
                    if (state.isCopy()) {
                        StateFile.write(stateFile, state.bytes());
                    }
                }
            }
        } catch (IOException exception) {
            LOGGER.debug("Cannot use file={}, so a copied data directory is suspect: {}", file, exception.toString());
        }
    }

    /** Call it once no release can run next that would leave the file in place. */
    public void enableRecording() {
        if (!isEnabled) {
            isEnabled = true;
        }
    }

    /** The log and the watermark must be closed. */
    public void recordStop() {
        if (!isEnabled) {
            return;
        }
        try {
            StateFile.write(file, computeFingerprint());
        } catch (IOException exception) {
            LOGGER.debug("Cannot record the stop in file={}: {}", file, exception.toString());
        }
    }

    /** The watermark's name stands for the content of the segments. */
    private byte[] computeFingerprint() throws IOException {
        Hasher hasher = Hashing.sha256().newHasher();
        for (Path stateFile : listStateFiles()) {
            hasher.putString(stateFile.getFileName().toString(), StandardCharsets.UTF_8)
                    .putBytes(StateFile.read(stateFile).bytes());
        }
        return hasher.hash().asBytes();
    }

    private List<Path> listStateFiles() throws IOException {
        List<Path> files = new ArrayList<>(MoreFiles.listFiles(directory.getWatermarkDirectory()));
        files.addAll(List.of(
                directory.getVoteFile(),
                directory.getIncarnationFile(),
                SegmentedLog.getManifestFile(directory.getLogDirectory())));
        return files;
    }
}
