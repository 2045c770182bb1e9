package dev.ordo.cli.history;

import dev.ordo.checker.CounterTable;
import dev.ordo.checker.HistoryAnalysis;
import dev.ordo.checker.HistoryDirectory;
import dev.ordo.checker.ListTable;
import dev.ordo.checker.Recorder;
import dev.ordo.cli.bench.TargetOptions;
import dev.ordo.statemachine.cluster.ReplicaTable;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code ordo history}. */
@Command(
        name = "history",
        description = "Records what clients send and receive, and checks it against the promises.",
        subcommands = BurstCommand.class)
public final class HistoryCommand {
    @Command(name = "init", description = "Replaces the table history_lists, and deletes the last history's files.")
    void initializeHistory(
            @Mixin TargetOptions target,
            @Option(
                            names = "--no-escrow",
                            description = "Declares no escrow column: for PostgreSQL, and before cluster version 3.")
                    boolean omitsEscrow)
            throws IOException, SQLException {
        var endpoint = target.getEndpoints(false).getFirst();
        ListTable.create(endpoint, new HistoryDirectory(target.getResultDirectory()));
        if (!omitsEscrow) {
            CounterTable.declareEscrow(endpoint);
        }
    }

    @Command(name = "record", description = "Runs the list-append workload, and records it.", showDefaultValues = true)
    void recordHistory(
            @Mixin TargetOptions target,
            @Option(
                            names = "--duration",
                            paramLabel = "SECONDS",
                            defaultValue = "30",
                            description = "The run's length.")
                    int durationSeconds,
            @Option(
                            names = "--clients",
                            paramLabel = "N",
                            defaultValue = "8",
                            description = "Connections at each site that run random transactions.")
                    int clientCount,
            @Option(
                            names = "--roaming-clients",
                            paramLabel = "N",
                            defaultValue = "8",
                            description = "Clients that move between sites. Use 0 for PostgreSQL.")
                    int roamingClientCount,
            @Option(
                            names = "--first-site",
                            paramLabel = "N",
                            defaultValue = "1",
                            description = "The number of the first --url's site.")
                    int firstSite)
            throws IOException, SQLException, InterruptedException {
        if (durationSeconds <= 0) {
            throw new IllegalArgumentException("--duration must be positive, not " + durationSeconds);
        }
        var settings = new Recorder.Settings(target.getEndpoints(false), firstSite, clientCount, roamingClientCount);
        try (var _ = Recorder.start(settings, new HistoryDirectory(target.getResultDirectory()))) {
            Thread.sleep(Duration.ofSeconds(durationSeconds));
        }
    }

    @Command(
            name = "check",
            description = "Saves all sites' final lists, checks the history, and exits with 1 on a violation.",
            showDefaultValues = true)
    int checkHistory(
            @Mixin TargetOptions target,
            @Option(
                            names = "--clock-skew",
                            paramLabel = "MS",
                            defaultValue = "0",
                            description = "The most that the recorders' clocks differed.")
                    int clockSkewMillis,
            @Option(names = "--offline", description = "Uses the final lists that an earlier check saved.")
                    boolean isOffline)
            throws IOException, SQLException, InterruptedException {
        var directory = new HistoryDirectory(target.getResultDirectory());
        if (!isOffline) {
            var endpoints = target.getEndpoints(false);
            ListTable.saveFinalLists(
                    endpoints,
                    IntStream.rangeClosed(1, endpoints.size()).boxed().toList(),
                    directory);
        }
        HistoryAnalysis analysis =
                HistoryAnalysis.analyze(directory, Duration.ofMillis(clockSkewMillis), ReplicaTable::isReplicaId);
        analysis.print(System.out);
        return analysis.getFailedChecks().isEmpty() ? 0 : 1;
    }
}
