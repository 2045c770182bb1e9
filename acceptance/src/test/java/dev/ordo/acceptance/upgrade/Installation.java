package dev.ordo.acceptance.upgrade;

import java.nio.file.Path;
import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.util.Map;
import java.util.stream.Stream;
import java.util.List;
import dev.ordo.acceptance.TestCluster;
import java.io.File;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static org.assertj.core.api.Assertions.assertThat;
/** A release's launcher, with the jars that it runs. */
record Installation(Path launcher, Path libraryDirectory) {
    static final String COMMIT_OF_0_1_0 = "601185d";
    static final String COMMIT_OF_0_2_0 = "13a8d40";
    static final String COMMIT_OF_0_3_0 = "ad6e011f";

    private static final Path PROJECT_ROOT = Path.of("..").toAbsolutePath();
    private static final int MISSING_COMMIT_EXIT_CODE = 3;

    /** Builds the release at commit, or skips the test if the checkout lacks it. */
    static Installation buildRelease(String commit) throws IOException, InterruptedException {
        ProcessBuilder builder = new ProcessBuilder(PROJECT_ROOT.resolve("previous-release/build-release").toString(), commit).redirectErrorStream(true);
        builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
        Process build = builder.start();
        List<String> lines = build.inputReader().readAllLines();
        assumeTrue(build.waitFor() != MISSING_COMMIT_EXIT_CODE, "the checkout lacks its git history");
        assertThat(build.exitValue()).as("%s", lines).isZero();
        Path directory = Path.of(lines.getLast());
        return new Installation(directory.resolve("bin/ordo"), directory.resolve("lib"));
    }

    /** Returns the code under test, with links to its class path in the new libraryDirectory. */
    static Installation linkCurrentRelease(Path libraryDirectory) throws IOException {
        Files.createDirectories(libraryDirectory);
        List<String> entries = Splitter.on(File.pathSeparator).omitEmptyStrings().splitToList(System.getProperty("java.class.path"));
        for (int index = 0; index < entries.size(); index++) {
            Files.createSymbolicLink(libraryDirectory.resolve("%03d.jar".formatted(index)), Path.of(entries.get(index)));
        }
        return new Installation(PROJECT_ROOT.resolve("packaging/launch"), libraryDirectory);
    }

    ProcessBuilder createCommand(Object... arguments) {
        ProcessBuilder builder = new ProcessBuilder(Stream.concat(Stream.of(launcher), Stream.of(arguments)).map(Object::toString).toList());
        builder.environment().putAll(Map.of("ORDO_JAVA", System.getProperty("java.home") + "/bin/java", "ORDO_LIB", libraryDirectory.toString(), "ORDO_PASSWORD", TestCluster.PASSWORD));
        return builder.redirectErrorStream(true);
    }

    void runCommand(Object... arguments) throws IOException, InterruptedException {
        Process process = createCommand(arguments).start();
        String output = process.inputReader().readAllAsString();
        assertThat(process.waitFor()).as("%s", output).isZero();
    }
}
