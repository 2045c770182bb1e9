package dev.ordo.cli.recovery;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.ordo.recovery.backup.Backup;
import dev.ordo.recovery.verification.VerificationReport;
import dev.ordo.recovery.verification.VerificationReport.SiteResult;
import dev.ordo.recovery.verification.VerificationReport.Verdict;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code ordo verify}. */
@Command(
        name = "verify",
        description = {
            "Compares a checksum of all rows at one seqno across the sites and running replicas, which keep serving.",
            "A site that differs from a majority copies the rows again. Exits with 1 unless all sites match."
        })
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
public final class VerifyCommand implements Callable<Integer> {
    @Spec
    CommandSpec specification;

    @Mixin
    ConnectionOptions connection;

    @Option(names = "--backup", paramLabel = "DIR", description = "Checks this backup instead, without a cluster.")
    @Nullable
    Path backupDirectory;

    @Override
    public Integer call() throws IOException, SQLException {
        PrintWriter output = specification.commandLine().getOut();
        if (backupDirectory != null) {
            output.println("Verified "
                    + Backup.openVerified(backupDirectory).getSummary().format());
            return 0;
        }
        VerificationReport report =
                new ObjectMapper().readValue(connection.callFunction("ordo_verify"), VerificationReport.class);
        output.printf("%4s  %-11s  %13s  %16s  %s%n", "site", "result", "keys", "bytes", "SHA-256");
        for (SiteResult site : report.sites()) {
            output.printf(
                    Locale.ROOT,
                    "%4d  %-11s  %,13d  %,16d  %s%n",
                    site.siteId(),
                    site.verdict().name().toLowerCase(Locale.ROOT).replace('_', ' '),
                    site.rowCount(),
                    site.byteCount(),
                    site.checksum());
        }
        long matchCount = report.sites().stream()
                .filter(site -> site.verdict() == Verdict.MATCH)
                .count();
        output.printf(
                "%d of %d sites match at seqno %d.%n",
                matchCount, report.sites().size(), report.seqno());
        return matchCount == report.sites().size() ? 0 : 1;
    }
}
