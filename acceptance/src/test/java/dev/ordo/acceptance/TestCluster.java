package dev.ordo.acceptance;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.ordo.cli.cluster.ClusterLayout;
import dev.ordo.cli.cluster.DelayMatrix;
import dev.ordo.cli.cluster.FreePorts;
import dev.ordo.cli.cluster.LocalCluster;
import dev.ordo.recovery.backup.Backup;
import dev.ordo.server.config.Setting;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A running cluster of real processes in a temporary directory, on free ports. Closing it kills and deletes it. */
public final class TestCluster implements AutoCloseable {
    public static final String PASSWORD = "test-password";

    private final Path directory;
    private final LocalCluster cluster;

    private TestCluster(Path directory, LocalCluster cluster) {
        this.directory = directory;
        this.cluster = cluster;
    }

    /** Starts sites without delay between them. */
    public static TestCluster start(int siteCount) throws IOException, InterruptedException {
        return start(DelayMatrix.createWithoutDelay(siteCount), Map.of());
    }

    /** Starts the first {@code siteCount} sites of the rail workload's delay matrix. */
    public static TestCluster startWithDelays(int siteCount) throws IOException, InterruptedException {
        return start(DelayMatrix.createDefault(siteCount), Map.of());
    }

    public static TestCluster start(DelayMatrix matrix, Map<String, String> settings)
            throws IOException, InterruptedException {
        return start(matrix, settings, null);
    }

    /** Starts one site from a backup whose password is {@link #PASSWORD}. */
    public static TestCluster restore(Backup backup) throws IOException, InterruptedException {
        return start(DelayMatrix.createWithoutDelay(1), Map.of(), backup);
    }

    private static TestCluster start(DelayMatrix matrix, Map<String, String> settings, Backup backup)
            throws IOException, InterruptedException {
        Path directory = Files.createTempDirectory("ordo-test-");
        var allSettings = new HashMap<>(Map.of(Setting.MEMORY_BUDGET.key(), "2GB", Setting.CPU_COUNT.key(), "2"));
        allSettings.putAll(settings);
        var layout = ClusterLayout.of(FreePorts.findBasePort(), matrix);
        var testCluster =
                new TestCluster(directory, LocalCluster.create(directory, layout, PASSWORD, allSettings, backup));
        try {
            testCluster.cluster.start();
        } catch (IOException | InterruptedException exception) {
            testCluster.close();
            throw exception;
        }
        return testCluster;
    }

    public LocalCluster getCluster() {
        return cluster;
    }

    public Path getDirectory() {
        return directory;
    }

    public int getPort(int site) {
        return cluster.getLayout().getClientPort(site);
    }

    /** Connects as {@code ordo}. All such connections are one client, which sees its own commits at every site. */
    public Connection connect(int site) throws SQLException, IOException {
        return connect(site, "test");
    }

    public Connection connect(int site, String applicationName) throws SQLException, IOException {
        return cluster.getEndpoint(List.of(site)).connect(applicationName);
    }

    @Override
    public void close() {
        try {
            cluster.kill();
            MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException(exception);
        }
    }
}
