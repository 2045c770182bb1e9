package dev.ordo.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.server.config.SiteConfiguration;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LauncherTest {
    @ParameterizedTest
    @ValueSource(strings = {"restore", "backup", "import", "site", "cluster"})
    void givesCommandsTheOptionsOnWhichASitesResultsDepend(String command, @TempDir Path directory) throws IOException {
        List<String> siteOptions =
                SiteConfiguration.load(Files.writeString(directory.resolve("ordo.conf"), """
                        cluster.id = 00000000-0000-0000-0000-000000000001
                        site.id = 1
                        site.1 = north, localhost, 5432, 7432, 8432
                        """)).getJvmOptions().stream()
                        .filter(option -> option.startsWith("-Xss") || option.contains("ReduceAllocationMerges"))
                        .toList();
        ProcessBuilder launcher = new ProcessBuilder("../packaging/launch", command);
        launcher.environment().put("ORDO_JAVA", "echo");

        String arguments = new String(launcher.start().getInputStream().readAllBytes(), StandardCharsets.UTF_8);

        assertThat(siteOptions).hasSize(2);
        assertThat(arguments.split(" ")).containsAll(siteOptions);
    }
}
