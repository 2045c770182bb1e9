package dev.ordo.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Runs an external program in a directory, with extra environment variables. */
record Program(Path directory, Map<String, String> environment) {
    /** The exit code, and the standard output and error together. */
    record Outcome(int exitCode, String output) {}

    private static final int TIMEOUT_MINUTES = 5;

    /** Skips the test unless the shell command {@code probe} succeeds. {@code .ci/run} installs what tests need. */
    void assumeInstalled(String probe) throws IOException, InterruptedException {
        assumeTrue(attempt("sh", "-c", probe).exitCode() == 0, "a client is not installed: " + probe);
    }

    /** Returns the output of a command that must succeed. */
    String run(String... command) throws IOException, InterruptedException {
        Outcome outcome = attempt(command);
        assertThat(outcome.exitCode())
                .as("exit code of %s, with output:%n%s", List.of(command), outcome.output())
                .isZero();
        return outcome.output();
    }

    /** Runs a command. Skips the test if its program is not installed. */
    Outcome attempt(String... command) throws IOException, InterruptedException {
        if (!command[0].equals("sh")) {
            assumeInstalled("command -v " + command[0]);
        }
        Path outputFile = Files.createTempFile(directory, "output", ".txt");
        var builder = new ProcessBuilder(command)
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(outputFile.toFile());
        builder.environment().keySet().removeIf(name -> name.startsWith("PG"));
        builder.environment().put("LC_ALL", "C.UTF-8");
        builder.environment().putAll(environment);
        Process process = builder.start();
        try {
            process.getOutputStream().close();
            assertThat(process.waitFor(TIMEOUT_MINUTES, TimeUnit.MINUTES))
                    .as("%s ends within %d minutes", List.of(command), TIMEOUT_MINUTES)
                    .isTrue();
            return new Outcome(process.exitValue(), Files.readString(outputFile));
        } finally {
            process.destroyForcibly();
        }
    }
}
