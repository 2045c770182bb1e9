package dev.ordo.acceptance;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.ordo.cli.cluster.FreePorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the commands of docs/tutorial.md, on free ports and in a temporary directory. */
class TutorialTest {
    private static final String PREAMBLE = """
            set -e
            ordo() { "$ORDO_JAVA" dev.ordo.cli.Main "$@"; }
            """;

    @TempDir
    Path directory;

    @Test
    void commandsPrintTheDocumentedOutput() throws Exception {
        assumeTrue(runScript("command -v psql") == 0, "psql is not installed");
        String tutorial = Files.readString(Path.of("../docs/tutorial.md"));
        int basePort = FreePorts.findBasePort();
        String script = Pattern.compile("\\b544(\\d)\\b")
                .matcher(joinCodeBlocks(tutorial, "sh"))
                .replaceAll(port -> String.valueOf(basePort + Integer.parseInt(port.group(1))))
                .replace("/tmp/ordo-tutorial", "cluster")
                .replace("./ordo ", "ordo ");
        String expectedOutput = joinCodeBlocks(tutorial, "text");
        assertFalse(expectedOutput.isBlank());
        try {
            int exitCode = runScript(script);
            String output = Files.readString(directory.resolve("output"));
            assertEquals(0, exitCode, output);
            assertTrue(output.contains(expectedOutput), output);
        } finally {
            runScript("ordo cluster stop --data-dir cluster");
        }
    }

    private static String joinCodeBlocks(String page, String language) {
        return Pattern.compile("(?s)```" + language + "\n(.*?)```")
                .matcher(page)
                .results()
                .map(block -> block.group(1))
                .collect(Collectors.joining());
    }

    private int runScript(String script) throws IOException, InterruptedException {
        ProcessBuilder builder = new ProcessBuilder("bash", "-c", PREAMBLE + script)
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve("output").toFile());
        builder.environment().put("ORDO_JAVA", System.getProperty("java.home") + "/bin/java");
        builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
        Process process = builder.start();
        try {
            assertTrue(process.waitFor(5, TimeUnit.MINUTES), "the script did not end");
            return process.exitValue();
        } finally {
            process.destroyForcibly();
        }
    }
}
