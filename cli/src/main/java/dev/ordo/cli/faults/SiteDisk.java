package dev.ordo.cli.faults;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.ordo.cli.cluster.LocalCluster;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.List;

/** A local site's data directory, optionally on a file system of its own that can be filled or frozen. */
final class SiteDisk {
    private static final String IMAGE_SIZE = "4G";

    final Path dataDirectory;
    private final Path snapshot;
    private final Path image;
    private final Path savedImage;
    private final Path filler;

    SiteDisk(LocalCluster cluster, int site) {
        dataDirectory = cluster.getSiteDirectory(site).resolve("data");
        snapshot = dataDirectory.resolveSibling("snapshot");
        image = dataDirectory.resolveSibling("disk.img");
        savedImage = dataDirectory.resolveSibling("saved-disk.img");
        filler = dataDirectory.resolve("filler");
    }

    /** Moves the files to an ext4 image that is mounted in their place. Needs root. */
    void mountImage() throws IOException, InterruptedException {
        saveSnapshot();
        wipe();
        runCommand("mkfs.ext4", "-q", "-m0", image, IMAGE_SIZE);
        runCommand("mount", "-o", "loop", image, dataDirectory);
        restoreSnapshot();
    }

    /** Detaches the image, if there is one. The kernel releases it when the site has exited. */
    void unmountImage() throws IOException, InterruptedException {
        if (isMounted()) {
            // This fails unless the test was interrupted while the image was frozen.
            tryCommand("fsfreeze", "--unfreeze", dataDirectory.toString());
            runCommand("umount", "--lazy", dataDirectory);
        }
    }

    /** Copies the frozen image. The copy lacks all writes that are blocked. */
    void saveImage() throws IOException, InterruptedException {
        checkMounted();
        runCommand("cp", "--sparse=always", image, savedImage);
    }

    /** Replaces the image by its copy, as a power loss at the time of that copy would leave it. */
    void restoreImage() throws IOException, InterruptedException {
        checkMounted();
        runCommand("umount", dataDirectory);
        Files.move(savedImage, image, StandardCopyOption.REPLACE_EXISTING);
        runCommand("mount", "-o", "loop", image, dataDirectory);
    }

    void wipe() throws IOException {
        MoreFiles.deleteDirectoryContents(dataDirectory, RecursiveDeleteOption.ALLOW_INSECURE);
    }

    void saveSnapshot() throws IOException, InterruptedException {
        runCommand("cp", "-a", dataDirectory, snapshot);
    }

    void restoreSnapshot() throws IOException, InterruptedException {
        wipe();
        runCommand("cp", "-a", snapshot + "/.", dataDirectory);
        MoreFiles.deleteRecursively(snapshot, RecursiveDeleteOption.ALLOW_INSECURE);
    }

    /** Takes all free space. */
    void fill() throws IOException, InterruptedException {
        checkMounted();
        // On ext4, fallocate takes what there is before it fails.
        tryCommand("fallocate", "--length", IMAGE_SIZE, filler.toString());
    }

    void freeSpace() throws IOException {
        Files.delete(filler);
    }

    /** Makes all writes block, or lets them continue. */
    void setFrozen(boolean isFrozen) throws IOException, InterruptedException {
        checkMounted();
        runCommand("fsfreeze", isFrozen ? "--freeze" : "--unfreeze", dataDirectory);
    }

    private boolean isMounted() throws IOException {
        return !Files.getAttribute(dataDirectory, "unix:dev")
                .equals(Files.getAttribute(dataDirectory.getParent(), "unix:dev"));
    }

    /** Protects the machine's own file system. */
    private void checkMounted() throws IOException {
        if (!isMounted()) {
            throw new IOException(dataDirectory + " is not on a disk image of its own");
        }
    }

    private static void tryCommand(String... command) throws IOException, InterruptedException {
        new ProcessBuilder(command)
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start()
                .waitFor();
    }

    private static void runCommand(Object... words) throws IOException, InterruptedException {
        List<String> command = Arrays.stream(words).map(Object::toString).toList();
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        if (process.waitFor() != 0) {
            throw new IOException("`%s` failed: %s".formatted(String.join(" ", command), output.strip()));
        }
    }
}
