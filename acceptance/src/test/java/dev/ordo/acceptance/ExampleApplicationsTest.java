package dev.ordo.acceptance;

import static dev.ordo.acceptance.Jdbc.execute;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.cli.cluster.LocalCluster;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Runs the applications in {@code examples/} at all sites under faults. {@code -Dexamples.sites=9} uses nine. */
class ExampleApplicationsTest {
    private static final int SITE_COUNT = Integer.getInteger("examples.sites", 3);
    private static final int OPERATIONS_PER_PHASE = 40 * SITE_COUNT;

    private final Queue<String> completedTransfers = new ConcurrentLinkedQueue<>();
    private final Queue<String> refusedTransfers = new ConcurrentLinkedQueue<>();
    private final Queue<String> issuedTickets = new ConcurrentLinkedQueue<>();

    @Test
    @Timeout(600)
    void holdsInvariantsUnderFaults() throws Exception {
        try (TestCluster cluster = TestCluster.startWithDelays(SITE_COUNT)) {
            try (Connection connection = cluster.connect(1);
                    Statement statement = connection.createStatement()) {
                statement.execute(Files.readString(Path.of("../examples/ledger/schema.sql")));
                statement.execute(Files.readString(Path.of("../examples/clinic/schema.sql")));
            }
            for (int site : cluster.getCluster().getSiteIds()) {
                checkInvariants(cluster, site);
            }
            try (BackgroundClients clients = new BackgroundClients(cluster, 4, this::runOperation)) {
                injectFaults(cluster.getCluster(), clients);
            }
            Set<List<String>> siteContents = new HashSet<>();
            for (int site : cluster.getCluster().getSiteIds()) {
                siteContents.add(checkInvariants(cluster, site));
            }
            assertThat(siteContents).hasSize(1);
            assertThat(completedTransfers).isNotEmpty();
            assertThat(issuedTickets).isNotEmpty().doesNotHaveDuplicates();
        }
    }

    private static void injectFaults(LocalCluster cluster, BackgroundClients clients)
            throws IOException, InterruptedException {
        clients.waitForOperations(OPERATIONS_PER_PHASE);
        int sequencer = cluster.findSequencer().orElseThrow();
        cluster.killSite(sequencer);
        clients.waitForOperations(OPERATIONS_PER_PHASE);
        cluster.restartSite(sequencer);
        cluster.waitUntilActive(sequencer);

        partitionIntoHalves(cluster);
        clients.waitForOperations(2 * OPERATIONS_PER_PHASE);
        healPartition(cluster);

        // The larger half has its majority only with the site that rejoins inside the partition.
        cluster.killSite(SITE_COUNT);
        clients.waitForOperations(OPERATIONS_PER_PHASE);
        partitionIntoHalves(cluster);
        cluster.restartSite(SITE_COUNT);
        cluster.waitUntilActive(SITE_COUNT);
        clients.waitForOperations(OPERATIONS_PER_PHASE);
        healPartition(cluster);

        cluster.pauseSite(SITE_COUNT);
        clients.waitForOperations(OPERATIONS_PER_PHASE);
        cluster.resumeSite(SITE_COUNT);

        cluster.kill();
        cluster.start();
        clients.waitForOperations(OPERATIONS_PER_PHASE);
    }

    private static void partitionIntoHalves(LocalCluster cluster) throws IOException, InterruptedException {
        List<Integer> sites = cluster.getSiteIds();
        cluster.getNetwork()
                .partition(
                        List.of(
                                Set.copyOf(sites.subList(0, SITE_COUNT / 2)),
                                Set.copyOf(sites.subList(SITE_COUNT / 2, SITE_COUNT))),
                        false);
    }

    private static void healPartition(LocalCluster cluster) throws IOException, InterruptedException {
        cluster.getNetwork().heal();
        for (int site : cluster.getSiteIds()) {
            cluster.waitUntilActive(site);
        }
    }

    private void runOperation(Connection connection, Random random) throws SQLException {
        String email = "patient" + random.nextInt(30) + "@example.org";
        int action = random.nextInt(40);
        if (action < 20) {
            transfer(connection, random);
        } else if (action < 33) {
            LocalDateTime startTime = LocalDateTime.of(2030, 1, 7, 8, 0).plusMinutes(10L * random.nextInt(48));
            String ticket = execute(
                            connection,
                            "SELECT coalesce(clinic.book(?, ?, ?, 25), 0)",
                            email,
                            1 + random.nextInt(3),
                            startTime)
                    .getFirst();
            if (!ticket.equals("0")) {
                issuedTickets.add(ticket);
            }
        } else if (action < 39) {
            execute(connection, "SELECT clinic.cancel_earliest(?)", email);
        } else {
            execute(connection, "DELETE FROM clinic.patients WHERE lower(email) = ?", email);
        }
    }

    private void transfer(Connection connection, Random random) throws SQLException {
        UUID reference = new UUID(random.nextLong(), random.nextLong());
        int payer = random.nextInt(20);
        int payee = (payer + 1 + random.nextInt(19)) % 20;
        String outcome = execute(
                        connection,
                        "SELECT ledger.transfer(?, ?, ?, ?)",
                        reference,
                        "customer " + (payer + 1),
                        "customer " + (payee + 1),
                        BigDecimal.valueOf(1 + random.nextInt(6000), 2))
                .getFirst();
        assertThat(outcome).isIn("done", "insufficient funds");
        (outcome.equals("done") ? completedTransfers : refusedTransfers).add(reference.toString());
    }

    /** Checks the invariants at {@code site}, and returns its rows. */
    private List<String> checkInvariants(TestCluster cluster, int site) throws SQLException, IOException {
        try (Connection connection = cluster.connect(site, "check-" + site)) {
            execute(connection, "SET ordo.read_mode = 'strict'");
            assertThat(execute(connection, "TABLE ledger.violations UNION ALL TABLE clinic.violations"))
                    .isEmpty();
            Set<String> references = Set.copyOf(execute(connection, "SELECT reference FROM ledger.transfers"));
            assertThat(completedTransfers).allMatch(references::contains);
            assertThat(refusedTransfers).noneMatch(references::contains);
            List<String> rows =
                    new ArrayList<>(execute(connection, "SELECT owner || balance FROM ledger.accounts ORDER BY id"));
            rows.addAll(
                    execute(
                            connection,
                            "SELECT concat_ws(' ', ticket, patient_id, starts_at, status) FROM clinic.appointments ORDER BY ticket"));
            return rows;
        }
    }
}
