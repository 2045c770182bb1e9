package dev.ordo.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.cli.cluster.FreePorts;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MainTest {
    @TempDir
    private Path directory;

    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            unknown                                               | 2 | 'unknown'
            clustre                                               | 2 | did you mean cluster?
            cluster start                                         | 2 | see `ordo cluster start --help`
            cluster start --data-dir DIR --sites abc              | 2 | 'abc' is not an int
            cluster create --data-dir DIR --wan DIR/missing.csv   | 1 | missing.csv: no such file or directory
            status --config DIR/missing.conf                      | 1 | missing.conf: no such file or directory
            demo --rate 0                                         | 1 | --rate must be positive
            history record --data-dir DIR --duration -1           | 1 | --duration must be positive
            """)
    void reportsWrongInputInOneLine(String arguments, int expectedExitCode, String expectedText) {
        assertFailure(arguments, expectedExitCode, expectedText);
    }

    @Test
    void createsNoClusterOnPortInUse() throws IOException {
        try (var listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            int port = listener.getLocalPort();
            assertFailure(
                    "cluster start --data-dir DIR --sites 1 --base-port " + (port - 1),
                    1,
                    "port " + port + " is in use");
        }
    }

    @ParameterizedTest
    @CsvSource({"create, notes.txt", "start, network.json"})
    void createsNoClusterOverExistingFile(String command, String fileName) throws IOException {
        Path file = Files.writeString(directory.resolve(fileName), "content");
        var errorOutput = new StringWriter();
        int exitCode = Main.createCommandLine()
                .setErr(new PrintWriter(errorOutput))
                .execute("cluster", command, "--data-dir=" + directory, "--base-port=" + FreePorts.findBasePort());
        assertThat(exitCode).isEqualTo(1);
        assertThat(errorOutput.toString()).contains(file + " already exists");
        assertThat(directory.toFile().list()).containsExactly(fileName);
        assertThat(file).hasContent("content");
    }

    @Test
    void writesAsciiDigitsInAnArabicLocale() throws IOException, InterruptedException {
        runInArabicLocale(
                "cluster", "create", "--sites=1", "--data-dir=" + directory, "--base-port=" + FreePorts.findBasePort());
        assertThat(runInArabicLocale(
                        "server", "--config=" + directory.resolve("site-1/ordo.conf"), "--print-jvm-options"))
                .containsPattern("-Xmx[0-9]+m");
    }

    private static String runInArabicLocale(String... arguments) throws IOException, InterruptedException {
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Duser.language=ar",
                "-Duser.country=EG",
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName()));
        command.addAll(List.of(arguments));
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertThat(process.waitFor()).as(output).isZero();
        return output;
    }

    private void assertFailure(String arguments, int expectedExitCode, String expectedText) {
        var errorOutput = new StringWriter();
        int exitCode = Main.createCommandLine()
                .setErr(new PrintWriter(errorOutput))
                .execute(arguments.replace("DIR", directory.toString()).split(" "));
        assertThat(exitCode).isEqualTo(expectedExitCode);
        assertThat(errorOutput.toString())
                .hasLineCount(1)
                .contains(expectedText)
                .doesNotContain("Exception");
        assertThat(directory).isEmptyDirectory();
    }
}
