package dev.ordo.acceptance.clients;

import dev.ordo.acceptance.TestCluster;
import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;

/** Gives a test class one running site, and runs libpq-style programs against it. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class SingleSiteFixture {
    TestCluster cluster;
    Program program;
    String jdbcUrl;

    @BeforeAll
    final void startSite() throws IOException, InterruptedException {
        cluster = startCluster();
        jdbcUrl = "jdbc:postgresql://127.0.0.1:%d/ordo?user=ordo&password=%s"
                .formatted(cluster.getPort(1), TestCluster.PASSWORD);
        program = createProgram(cluster);
    }

    static Program createProgram(TestCluster cluster) {
        return new Program(
                cluster.getDirectory(),
                Map.of(
                        "PGHOST",
                        "127.0.0.1",
                        "PGPORT",
                        Integer.toString(cluster.getPort(1)),
                        "PGUSER",
                        "ordo",
                        "PGPASSWORD",
                        TestCluster.PASSWORD,
                        "PGDATABASE",
                        "ordo",
                        "NODE_PATH",
                        cluster.getDirectory().resolve("node_modules").toString()));
    }

    Program createPostgresProgram(Connection postgres) throws SQLException {
        URI url = URI.create(postgres.getMetaData().getURL().substring("jdbc:".length()));
        return new Program(
                cluster.getDirectory(),
                Map.of(
                        "PGHOST",
                        url.getHost(),
                        "PGPORT",
                        Integer.toString(url.getPort()),
                        "PGUSER",
                        "ordo",
                        "PGDATABASE",
                        postgres.getCatalog()));
    }

    /** A subclass may start further sites. The programs connect to the first. */
    TestCluster startCluster() throws IOException, InterruptedException {
        return TestCluster.start(1);
    }

    @AfterAll
    final void stopSite() {
        cluster.close();
    }

    static String getResourcePath(String name) throws URISyntaxException {
        return Path.of(SingleSiteFixture.class.getResource("/clients/" + name).toURI())
                .toString();
    }

    /** Returns psql's unaligned output of {@code command}. */
    String runPsql(String command) throws IOException, InterruptedException {
        return program.run("psql", "-X", "-At", "-v", "ON_ERROR_STOP=1", "-c", command)
                .strip();
    }
}
