package dev.ordo.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.ordo.recovery.files.CheckpointFile;
import dev.ordo.server.config.CertificateRotation;
import dev.ordo.server.config.SiteConfiguration;
import dev.ordo.server.status.SiteState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CertificateReloadTest {
    @TempDir
    Path directory;

    private TestSites sites;

    @BeforeEach
    void writeRotation() throws IOException {
        sites = new TestSites(directory, 2, Map.of());
        SiteConfiguration first = sites.getConfiguration(1);
        CertificateRotation.writeSteps(
                first.getClusterId(), first.getSites(), directory.resolve("authority"), directory.resolve("rotation"));
    }

    @AfterEach
    void stopSites() throws IOException {
        sites.close();
    }

    @Test
    void loadsOnlyMatchingFilesOfThisSite() throws IOException {
        CertificateReloader reloader = new CertificateReloader(sites.getConfiguration(1));
        assertThat(reloader.loadChangedCertificates()).as("unchanged").isNull();
        installStep(1, 1);
        assertThat(reloader.loadChangedCertificates()).isNotNull();

        installFile("step-2/site-1/site.crt", 1);
        assertThat(reloader.loadChangedCertificates()).as("the old key").isNull();
        installFile("step-2/site-2/site.crt", 1);
        installFile("step-2/site-2/site.key", 1);
        assertThat(reloader.loadChangedCertificates()).as("another site's").isNull();
        Files.writeString(sites.getConfiguration(1).getSecurityFiles().getSiteKey(), "");
        assertThat(reloader.loadChangedCertificates()).as("an empty key").isNull();

        installStep(2, 1);
        assertThat(reloader.loadChangedCertificates()).isNotNull();
        assertThat(reloader.loadChangedCertificates()).as("already loaded").isNull();
    }

    @Test
    void refusesAuthorityThatDoesNotTrustOwnCertificate() throws IOException {
        CertificateReloader reloader = new CertificateReloader(sites.getConfiguration(1));
        installStep(3, 1);
        assertThat(reloader.loadChangedCertificates()).isNull();
    }

    @Test
    void servesNewCertificateAndDisconnectsPeerWithOldKey() throws Exception {
        sites.startAll();
        Node firstRun = sites.getServer(1).site;
        assertThatThrownBy(() -> connectWithNewAuthority(1)).isInstanceOf(SQLException.class);
        for (int step = 1; step <= 3; step++) {
            installStep(step, 1);
        }
        installStep(1, 2);
        sites.waitForState(1, SiteState.CUT_OFF);

        installStep(2, 2);
        await().atMost(TestSites.TIMEOUT).ignoreExceptions().untilAsserted(() -> {
            try (Connection connection = connectWithNewAuthority(1)) {
                connection.createStatement().execute("CREATE TABLE IF NOT EXISTS seats (id int)");
            }
        });
        assertThat(sites.getServer(1).site).isSameAs(firstRun);
    }

    private Connection connectWithNewAuthority(int siteId) throws SQLException {
        String url = "jdbc:postgresql://127.0.0.1:%d/ordo?sslmode=verify-full&sslrootcert=%s"
                .formatted(
                        sites.getConfiguration(siteId).getLocalSite().clientPort(),
                        directory.resolve("rotation/authority/ca.crt"));
        return DriverManager.getConnection(url, "ordo", TestSites.PASSWORD);
    }

    private void installStep(int step, int siteId) throws IOException {
        for (Path file : CheckpointFile.listDirectory(directory.resolve("rotation/step-" + step + "/site-" + siteId))) {
            installFile(file.toString(), siteId);
        }
    }

    private void installFile(String name, int siteId) throws IOException {
        Path file = directory.resolve("rotation").resolve(name);
        Path tlsDirectory = sites.getConfiguration(siteId).getSecurityFiles().directory();
        Files.copy(file, tlsDirectory.resolve(file.getFileName()), StandardCopyOption.REPLACE_EXISTING);
    }
}
