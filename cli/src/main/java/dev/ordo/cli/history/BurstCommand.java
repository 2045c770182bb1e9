package dev.ordo.cli.history;

import dev.ordo.bench.Endpoint;
import dev.ordo.checker.Burst;
import dev.ordo.checker.HistoryDirectory;
import dev.ordo.cli.bench.TargetOptions;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code ordo history burst}, which a fault test also runs as a process of its own. */
@Command(
        name = "burst",
        description =
                "Opens many connections to one site, prints `ready`, and sends an append on each when standard input ends.")
public final class BurstCommand implements Callable<Integer> {
    public static final String READY = "ready";

    @Mixin
    TargetOptions target = new TargetOptions();

    @Option(names = "--site", paramLabel = "N", required = true, description = "The site that receives the appends.")
    int site;

    @Option(names = "--connections", paramLabel = "N", required = true, description = "The number of appends.")
    int connectionCount;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new BurstCommand()).execute(arguments));
    }

    @Override
    public Integer call() throws IOException, SQLException, InterruptedException {
        List<Endpoint> endpoints = target.getEndpoints(false);
        if (site < 1 || site > endpoints.size()) {
            throw new IllegalArgumentException("--site must be between 1 and " + endpoints.size());
        }
        var directory = new HistoryDirectory(target.getResultDirectory());
        try (var burst = new Burst(endpoints.get(site - 1), site, connectionCount, directory)) {
            burst.prepare();
            System.out.println(READY);
            System.in.readAllBytes();
            burst.send();
            burst.resolveRequests(endpoints);
        }
        return 0;
    }
}
