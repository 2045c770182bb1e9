package dev.ordo.acceptance.serial;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import dev.ordo.acceptance.TestCluster;
import dev.ordo.acceptance.serial.features.Choices;
import dev.ordo.acceptance.serial.features.Feature;
import java.io.IOException;
import java.net.URI;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;

/** One random schema, with clients that use a random subset of the features, and the check of their history. */
final class SchemaRun {
    private static final int CLIENT_COUNT = 6;
    private static final int MARKERS_PER_CLIENT = 10_000_000;

    private final TestCluster sites;
    private final String name;
    private final String searchPath;
    private final CommitOrder order;
    private final String definition;
    private final List<RecordingClient> clients = new ArrayList<>();
    private final List<Future<List<Transaction>>> runningClients = new ArrayList<>();
    private final List<List<Transaction>> clientHistories = new ArrayList<>();

    SchemaRun(TestCluster sites, String name, CommitOrder order, SplittableRandom random, boolean hasTinyThresholds) {
        this.sites = sites;
        this.name = name;
        this.order = order;
        var choices = new Choices(random, name, 0);
        searchPath = choices.getSearchPath();
        definition = "CREATE SCHEMA %s; CREATE TABLE markers (id int PRIMARY KEY, ordinal int);\n".formatted(name)
                + Feature.listFeatures().stream()
                        .map(feature -> feature.createSchema(choices))
                        .collect(Collectors.joining());
        List<Feature> candidates = Feature.listFeatures().stream()
                .filter(feature ->
                        feature.getClass().getSimpleName().matches(System.getProperty("ordo.features", ".*")))
                .toList();
        List<Feature> features =
                candidates.stream().filter(_ -> choices.isChosen(60)).toList();
        for (int index = 0; index < CLIENT_COUNT; index++) {
            var clientChoices = new Choices(random.split(), name, index * MARKERS_PER_CLIENT);
            clients.add(new RecordingClient(
                    sites, name, index, clientChoices, features.isEmpty() ? candidates : features, hasTinyThresholds));
        }
    }

    void createSchema() throws IOException {
        try (SqlSession ordo = connectToOrdo()) {
            ordo.executeSql(definition);
            order.startRecording(ordo, name);
        }
    }

    void startClients(ExecutorService executor, BooleanSupplier isStopping) {
        clients.forEach(client -> runningClients.add(executor.submit(() -> client.runTransactions(isStopping))));
    }

    /** Returns the transactions of all clients. */
    List<Transaction> waitForClients() throws InterruptedException, ExecutionException {
        for (var client : runningClients) {
            clientHistories.add(client.get());
        }
        return listTransactions();
    }

    /** Returns the history, if PostgreSQL gives the same responses and final rows. */
    SerialHistory compareWithPostgres(URI database) throws IOException, SQLException {
        try (SqlSession ordo = connectToOrdo();
                SqlSession postgres = SqlSession.connectToPostgres(database, searchPath)) {
            Map<Transaction, Boolean> resolutions = resolveUnknownOutcomes(ordo);
            var history = new SerialHistory(clientHistories, order.readMarkers(sites, ordo, name));
            resolutions.forEach((transaction, isCommitted) -> assertThat(isCommitted)
                    .as("resolution of %s", transaction)
                    .isEqualTo(history.isCommitted(transaction)));
            postgres.executeSql(definition);
            new SerialExecution(postgres, history).compareResponses();
            Multiset<String> actualRows = readAllRows(ordo);
            Multiset<String> expectedRows = readAllRows(postgres);
            assertThat(Multisets.difference(actualRows, expectedRows))
                    .as("final rows that only one database has")
                    .isEqualTo(Multisets.difference(expectedRows, actualRows));
            return history;
        } catch (AssertionError error) {
            System.out.println(definition);
            throw new AssertionError("schema=%s order=%s: %s".formatted(name, order, error.getMessage()), error);
        }
    }

    private List<Transaction> listTransactions() {
        return clientHistories.stream().flatMap(List::stream).toList();
    }

    /** Returns whether each transaction that got 40003 has committed. None of them can commit afterwards. */
    private Map<Transaction, Boolean> resolveUnknownOutcomes(SqlSession ordo) throws IOException {
        var resolutions = new HashMap<Transaction, Boolean>();
        for (Transaction transaction : listTransactions()) {
            if (transaction.sqlState.equals("40003") && !transaction.isMaintenance()) {
                String requestId = transaction.errorMessage.replaceFirst("(?s).*request_id=", "");
                List<String> rows = ordo.queryRows("SELECT ordo_resolve_request('%s')".formatted(requestId));
                resolutions.put(transaction, rows.contains("committed"));
            }
        }
        return resolutions;
    }

    private Multiset<String> readAllRows(SqlSession session) throws IOException {
        Multiset<String> rows =
                HashMultiset.create(session.queryRows("SELECT 'markers', id FROM markers WHERE id >= 0"));
        for (String table : session.queryRows(
                "SELECT schemaname || '.' || tablename FROM pg_tables WHERE schemaname = ANY ('{%s}') AND tablename NOT LIKE 'marker%%'"
                        .formatted(searchPath))) {
            rows.add(table);
            rows.addAll(session.queryRows("SELECT '%s', * FROM %s".formatted(table, table)));
        }
        return rows;
    }

    private SqlSession connectToOrdo() throws IOException {
        return SqlSession.connectToOrdo(
                sites.getPort(1), Map.of("search_path", searchPath, "ordo.read_mode", "strict"));
    }
}
