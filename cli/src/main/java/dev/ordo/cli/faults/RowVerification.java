package dev.ordo.cli.faults;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.ordo.cli.cluster.LocalCluster;
import dev.ordo.recovery.verification.VerificationReport;
import dev.ordo.recovery.verification.VerificationReport.Verdict;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;

/** Compares all rows across the sites with {@code ordo_verify}. */
final class RowVerification {
    private RowVerification() {}

    /** Calls the function at {@code site}, and describes each site that does not match. */
    static List<String> findMismatches(LocalCluster cluster, int site) throws IOException, SQLException {
        try (var connection = cluster.getEndpoint(List.of(site)).connect("verify");
                var statement = connection.createStatement();
                var row = statement.executeQuery("SELECT ordo_verify()")) {
            row.next();
            return new ObjectMapper()
                    .readValue(row.getString(1), VerificationReport.class).sites().stream()
                            .filter(result -> result.verdict() != Verdict.MATCH)
                            .map(result -> "ordo_verify: site %d is %s".formatted(result.siteId(), result.verdict()))
                            .toList();
        }
    }
}
