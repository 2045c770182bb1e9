package dev.ordo.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.cli.Main;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The commands that write the files of further sites. */
class SiteCommandTest {
    private final StringWriter output = new StringWriter();

    @Test
    void addedSiteGetsTheSettingsAndARotatedKey() throws Exception {
        try (TestCluster cluster = TestCluster.start(1)) {
            Path directory = cluster.getDirectory();
            assertThat(runCommand(
                            directory,
                            "added",
                            "site",
                            "add",
                            "2",
                            "harbour, 127.0.0.1, %d, %d, %d"
                                    .formatted(
                                            cluster.getPort(1) + 1, cluster.getPort(1) + 21, cluster.getPort(1) + 41)))
                    .isZero();
            assertThat(output.toString()).contains("Set: memory.budget = 2GB", "does not archive");

            assertThat(runCommand(directory, "rotation", "site", "rotate-certificates"))
                    .isZero();
            assertThat(directory.resolve("rotation/step-2/site-2/site.key")).exists();

            assertThat(runCommand(directory, "replica", "replica", "add", "64", "reports, 127.0.0.1, 1, 2, 3"))
                    .isZero();
            assertThat(runCommand(directory, "refused", "site", "rotate-certificates"))
                    .isOne();
            assertThat(output.toString()).contains("replica 64 would get no key");
            assertThat(directory.resolve("refused")).doesNotExist();
        }
    }

    private int runCommand(Path clusterDirectory, String outputName, String... arguments) {
        PrintWriter writer = new PrintWriter(output, true);
        return Main.createCommandLine()
                .setOut(writer)
                .setErr(writer)
                .execute(Stream.concat(
                                Stream.of(arguments),
                                Stream.of(
                                        "--data-dir=" + clusterDirectory,
                                        "--member-config=" + clusterDirectory.resolve("site-1/ordo.conf"),
                                        "--authority=" + clusterDirectory.resolve("authority"),
                                        "--output-dir=" + clusterDirectory.resolve(outputName)))
                        .toArray(String[]::new));
    }
}
