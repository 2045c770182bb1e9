package dev.ordo.acceptance.upgrade;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.base.Splitter;
import dev.ordo.acceptance.TestCluster;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A release's launcher, with the jars that it runs. */
record Installation(Path launcher, Path libraryDirectory) {
    static final String COMMIT_OF_0_1_0 = "601185d";
    static final String COMMIT_OF_0_2_0 = "13a8d40";
    static final String COMMIT_OF_0_3_0 = "ad6e011f";
    static final String COMMIT_OF_0_4_0 = "e16199f4";

    private static final Path PROJECT_ROOT = Path.of("..").toAbsolutePath();
    private static final int MISSING_COMMIT_EXIT_CODE = 3;

    /** Builds the release at commit, or skips the test if the checkout lacks it. */
    static Installation buildRelease(String commit) throws IOException, InterruptedException {
        ProcessBuilder builder = new ProcessBuilder(
                        PROJECT_ROOT.resolve("previous-release/build-release").toString(), commit)
                .redirectErrorStream(true);
        builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
        Process build = builder.start();
        List<String> lines = build.inputReader().readAllLines();
        assumeTrue(build.waitFor() != MISSING_COMMIT_EXIT_CODE, "the checkout lacks its git history");
        assertThat(build.exitValue()).as("%s", lines).isZero();
        Path directory = Path.of(lines.getLast());
        return new Installation(directory.resolve("bin/ordo"), directory.resolve("lib"));
    }

    /** Returns the code under test, with a jar that refers to its class path in the new libraryDirectory. */
    static Installation linkCurrentRelease(Path libraryDirectory) throws IOException {
        Files.createDirectories(libraryDirectory);
        List<String> entries =
                Splitter.on(File.pathSeparator).omitEmptyStrings().splitToList(System.getProperty("java.class.path"));
        Manifest manifest = new Manifest();
        manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
        manifest.getMainAttributes()
                .put(
                        Attributes.Name.CLASS_PATH,
                        entries.stream()
                                .map(entry -> Path.of(entry).toUri().toString())
                                .collect(Collectors.joining(" ")));
        new JarOutputStream(Files.newOutputStream(libraryDirectory.resolve("class-path.jar")), manifest).close();
        return new Installation(PROJECT_ROOT.resolve("packaging/launch"), libraryDirectory);
    }

    ProcessBuilder createCommand(Object... arguments) {
        ProcessBuilder builder = new ProcessBuilder(Stream.concat(Stream.of(launcher), Stream.of(arguments))
                .map(Object::toString)
                .toList());
        builder.environment()
                .putAll(Map.of(
                        "ORDO_JAVA",
                        System.getProperty("java.home") + "/bin/java",
                        "ORDO_LIB",
                        libraryDirectory.toString(),
                        "ORDO_PASSWORD",
                        TestCluster.PASSWORD));
        return builder.redirectErrorStream(true);
    }

    void runCommand(Object... arguments) throws IOException, InterruptedException {
        Process process = createCommand(arguments).start();
        String output = process.inputReader().readAllAsString();
        assertThat(process.waitFor()).as("%s", output).isZero();
    }
}
