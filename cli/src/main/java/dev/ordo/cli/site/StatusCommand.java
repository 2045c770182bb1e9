package dev.ordo.cli.site;

import dev.ordo.server.config.SiteConfiguration;
import dev.ordo.server.status.AdminClient;
import dev.ordo.server.status.SiteReport;
import dev.ordo.server.status.SiteState;
import dev.ordo.server.status.SiteStatus;
import dev.ordo.server.status.StatusJson;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code ordo status}. */
@Command(
        name = "status",
        description = "Shows every site's state, lag and round trip, as one running site sees them. The exit code is 0"
                + " if all sites are active, and 3 if some are not.")
@SuppressWarnings("NullAway.Init") // picocli sets the options.
public final class StatusCommand implements Callable<Integer> {
    private static final int DEGRADED_EXIT_CODE = 3;

    @Option(names = "--config", required = true, paramLabel = "FILE", description = "The ordo.conf of the site to ask.")
    private Path configurationFile;

    @Option(names = "--json", description = "Prints the site's /status document.")
    private boolean printsJson;

    @Spec
    private CommandSpec command;

    @Override
    public Integer call() throws IOException {
        byte[] json = AdminClient.fetchPath(SiteConfiguration.load(configurationFile), "/status");
        SiteStatus status = StatusJson.decode(json, SiteStatus.class);
        PrintWriter output = command.commandLine().getOut();
        if (printsJson) {
            output.println(new String(json, StandardCharsets.UTF_8));
        } else {
            printTable(status, output);
        }
        boolean isHealthy = status.state() == SiteState.ACTIVE
                && status.sites().stream().allMatch(site -> site.state() == SiteState.ACTIVE);
        return isHealthy ? 0 : DEGRADED_EXIT_CODE;
    }

    private static void printTable(SiteStatus status, PrintWriter output) {
        output.printf(
                "Site %d (%s) is %s, in view %d.%n%n",
                status.id(), status.name(), status.state().getLabel(), status.view());
        printRow(
                output, "ID", "NAME", "REGION", "STATE", "ROLE", "APPLIED", "LAG", "RTT MS", "P99 MS", "RELEASE",
                "DETAIL");
        for (SiteStatus.Member site : status.sites()) {
            SiteReport report = site.report();
            String detail = site.relayId() == 0 ? "" : "relayed by site " + site.relayId();
            printRow(
                    output,
                    site.id(),
                    site.name(),
                    Objects.requireNonNullElse(site.region(), site.name()),
                    site.state().getLabel(),
                    getRole(site),
                    site.appliedSeqno(),
                    site.lag(),
                    formatMillis(site.roundTripMillis()),
                    formatMillis(report == null ? 0 : report.commitP99Millis()),
                    report == null || report.release() == null ? "-" : report.release(),
                    report == null || report.detail() == null ? detail : report.detail());
        }
        if (!status.recentViews().isEmpty()) {
            output.printf(
                    "%nLatest view change: %s%n", status.recentViews().getLast().description());
        }
        status.collectWarnings()
                .forEach((warning, siteIds) -> output.printf("Warning from %s: %s.%n", siteIds, warning));
    }

    private static void printRow(PrintWriter output, Object... cells) {
        output.println("%3s  %-14s %-10s %-15s %-10s %12s %8s %7s %7s  %-8s %s"
                .formatted(cells)
                .stripTrailing());
    }

    private static String getRole(SiteStatus.Member site) {
        if (site.isSequencer()) {
            return "sequencer";
        }
        return site.isVoter() ? "voter" : site.isStandby() ? "standby" : "joining";
    }

    private static String formatMillis(double millis) {
        return millis == 0 ? "-" : String.format(Locale.ROOT, "%.1f", millis);
    }
}
