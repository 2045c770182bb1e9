package dev.ordo.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.io.MoreFiles;
import dev.ordo.broadcast.log.Vote;
import dev.ordo.log.StateFile;
import dev.ordo.recovery.startup.TestStarts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.Statement;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

public class RestoredDiskTest {
    @TempDir
    Path directory;

    @Test
    void suspectsFilesThatWereOverwrittenInPlace() throws Exception {
        try (TestSites sites = new TestSites(directory, 1, Map.of())) {
            Path data = sites.getConfiguration(1).getDataDirectory();
            sites.startAll();
            copyFiles(data.resolve("log"), directory.resolve("log"));
            copyFiles(data.resolve("store"), directory.resolve("store"));
            try (Connection connection = sites.connect(1);
                    Statement statement = connection.createStatement()) {
                statement.execute("CREATE TABLE seats (id int)");
            }
            sites.stopSite(1);
            assertThat(recoverVote(sites).isSuspect()).isFalse();

            copyFiles(directory.resolve("log"), data.resolve("log"));
            copyFiles(directory.resolve("store"), data.resolve("store"));

            assertThat(recoverVote(sites).isSuspect()).isTrue();
        }
    }

    @Test
    void suspectsFoundingDirectoryThatIsUsedAgain() throws Exception {
        try (TestSites sites = new TestSites(directory, 2, Map.of())) {
            Path data = sites.getConfiguration(2).getDataDirectory();
            copyFiles(data, directory.resolve("founding"));
            sites.startAll();
            sites.stopSite(1);
            sites.stopSite(2);
            MoreFiles.deleteRecursively(data);
            Files.move(directory.resolve("founding"), data);

            sites.startSite(1);
            sites.startSite(2);

            await().atMost(TestSites.TIMEOUT)
                    .until(() -> Vote.decode(
                                    StateFile.read(data.resolve("vote")).bytes())
                            .isSuspect());
        }
    }

    @Test
    void catchesUpFromLogsOfPeersThatRestarted() throws Exception {
        try (TestSites sites = new TestSites(directory, 3, Map.of())) {
            sites.startAll();
            sites.stopSite(3);
            Path fileInStore = Files.createFile(
                    sites.getConfiguration(3).getDataDirectory().resolve("store/original"));
            long seqno = sites.getServer(1).getStatus().appliedSeqno();
            await().atMost(TestSites.TIMEOUT)
                    .until(() -> sites.getServer(1).getStatus().appliedSeqno() > seqno + 10);
            sites.stopSite(1);
            sites.stopSite(2);

            sites.startAll();

            assertThat(fileInStore)
                    .as("a file that a state transfer would delete")
                    .exists();
        }
    }

    private static Vote recoverVote(TestSites sites) throws IOException {
        return TestStarts.startAndStop(sites.getConfiguration(1)).vote();
    }

    public static void copyFiles(Path source, Path target) throws IOException, InterruptedException {
        assertThat(new ProcessBuilder("cp", "-a", source + "/.", target.toString())
                        .start()
                        .waitFor())
                .isZero();
    }
}
