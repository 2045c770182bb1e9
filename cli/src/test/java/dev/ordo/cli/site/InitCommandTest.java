package dev.ordo.cli.site;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.cli.Main;
import dev.ordo.server.config.SiteAddress;
import dev.ordo.server.config.SiteConfiguration;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class InitCommandTest {
    @TempDir
    Path directory;

    private final StringWriter output = new StringWriter();

    @Test
    void readsSpreadsheetExportAndKeepsSecretsPrivate() throws IOException {
        assertThat(runInit(
                        "\uFEFFName,Host\r\n\"north\",10.0.0.1,,,\r\n,,\r\n\r\nsouth, db.example.com, 1, 2, 3\r\n",
                        "cpu.count=4"))
                .isZero();
        Path cluster = directory.resolve("cluster");
        SiteConfiguration configuration = SiteConfiguration.load(cluster.resolve("site-2/ordo.conf"));
        assertThat(configuration.getSites())
                .containsExactly(
                        new SiteAddress(1, "north", "10.0.0.1", 5432, 7432, 8432),
                        new SiteAddress(2, "south", "db.example.com", 1, 2, 3));
        assertThat(configuration.getCpuCount()).isEqualTo(4);
        for (String name : new String[] {"authority/ca.key", "site-1/tls/site.key", "site-1/data"}) {
            assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(cluster.resolve(name))))
                    .endsWith("------");
        }
        assertThat(runInit("north,10.0.0.1", "cpu.count=4")).isOne();
        assertThat(output.toString()).contains("is not empty");
    }

    @Test
    void wrongInputIsNamedAndWritesNothing() throws IOException {
        assertThat(runInit("north,10.0.0.1\nsouth,10.0.0.1", "cpu.count=4")).isOne();
        assertThat(runInit("north,10.0.0.1", "cpu.cuont=4")).isOne();
        assertThat(runInit("north;10.0.0.1", "cpu.count=4")).isOne();
        assertThat(runInit("", "cpu.count=4")).isOne();
        assertThat(output.toString()).contains("10.0.0.1:5432", "cpu.cuont", "north;10.0.0.1", "at least one site");
        assertThat(directory.resolve("cluster")).doesNotExist();
    }

    private int runInit(String sites, String setting) throws IOException {
        Path sitesFile = Files.writeString(directory.resolve("sites.csv"), sites);
        PrintWriter writer = new PrintWriter(output, true);
        return Main.createCommandLine()
                .setOut(writer)
                .setErr(writer)
                .execute(
                        "init",
                        "--sites=" + sitesFile,
                        "--output-dir=" + directory.resolve("cluster"),
                        "--set=" + setting);
    }
}
