package dev.ordo.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.ordo.server.config.SiteConfiguration;
import dev.ordo.server.status.SiteState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The replica runs in a process with a far smaller heap than its site. */
class SmallReplicaTest {
    private static final int REPLICA_ID = 64;
    private static final String SUCCESS_MESSAGE = "the replica has become active";

    @TempDir
    Path directory;

    @Test
    void passesAMigrationThatExceedsItsHeap() throws Exception {
        try (TestSites sites = new TestSites(directory.resolve("sites"), 1, Map.of())) {
            sites.startAll();
            sites.execute(1, "CREATE TABLE seats AS SELECT generate_series(1, 20000) AS id");
            sites.addSite(REPLICA_ID);
            assertThat(runReplica(sites)).contains(SUCCESS_MESSAGE);

            sites.execute(
                    1,
                    "ALTER TABLE seats ALTER id TYPE text USING md5(upper(repeat(id::text || chr(955), (id = 1)::int * 4000000)))");

            assertThat(runReplica(sites)).contains(SUCCESS_MESSAGE);
        }
    }

    /** Returns the output of one run of {@link #main}. */
    private String runReplica(TestSites sites) throws IOException, InterruptedException {
        Path outputFile = directory.resolve("output");
        ProcessBuilder builder = new ProcessBuilder(
                ProcessHandle.current().info().command().orElseThrow(),
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-Xmx48m",
                "-XX:ActiveProcessorCount=2",
                "-XX:+ExitOnOutOfMemoryError",
                SmallReplicaTest.class.getName(),
                sites.getConfiguration(REPLICA_ID).getFile().toString());
        builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
        Process process = builder.redirectErrorStream(true)
                .redirectOutput(outputFile.toFile())
                .start();
        try {
            process.waitFor(2 * TestSites.TIMEOUT.toSeconds(), TimeUnit.SECONDS);
        } finally {
            process.destroyForcibly();
        }
        return Files.readString(outputFile);
    }

    public static void main(String[] arguments) throws IOException {
        try (SiteServer server = SiteServer.start(SiteConfiguration.load(Path.of(arguments[0])))) {
            await().atMost(TestSites.TIMEOUT).until(() -> server.getStatus().state() == SiteState.ACTIVE);
        }
        System.out.println(SUCCESS_MESSAGE);
        Runtime.getRuntime().halt(0);
    }
}
