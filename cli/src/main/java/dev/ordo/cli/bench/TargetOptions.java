package dev.ordo.cli.bench;

import dev.ordo.bench.Endpoint;
import dev.ordo.cli.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Names the sites that a benchmark command uses, and where its results are. */
public final class TargetOptions {
    @Option(names = "--data-dir", paramLabel = "DIR", description = "A local cluster: all its sites, and its password.")
    @Nullable
    Path clusterDirectory;

    @Option(
            names = "--url",
            paramLabel = "JDBC_URL",
            description = "A site; repeat it for more. The password comes from ORDO_PASSWORD.")
    List<String> urls = new ArrayList<>();

    @Option(names = "--user", paramLabel = "NAME", description = "The user for --url (default: ordo).")
    String user = LocalCluster.USER;

    @Option(
            names = "--results",
            paramLabel = "DIR",
            description =
                    "Holds the results of all runs since the load (default: DIR/bench-results of a local cluster, else ./bench-results).")
    @Nullable
    Path resultDirectory;

    public List<Endpoint> getEndpoints(boolean failsOver) throws IOException {
        if (urls.isEmpty() == (clusterDirectory == null)) {
            throw new IllegalArgumentException("name the sites with either --data-dir or --url");
        }
        if (clusterDirectory != null) {
            return LocalCluster.open(clusterDirectory).getEndpoints(failsOver);
        }
        return urls.stream()
                .map(url -> Endpoint.createWithEnvironmentPassword(url, user))
                .toList();
    }

    public Path getResultDirectory() {
        return resultDirectory != null
                ? resultDirectory
                : Objects.requireNonNullElse(clusterDirectory, Path.of("")).resolve("bench-results");
    }
}
