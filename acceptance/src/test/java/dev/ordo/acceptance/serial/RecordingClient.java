package dev.ordo.acceptance.serial;

import dev.ordo.acceptance.TestCluster;
import dev.ordo.acceptance.serial.SqlSession.Protocol;
import dev.ordo.acceptance.serial.Transaction.Outcome;
import dev.ordo.acceptance.serial.features.Choices;
import dev.ordo.acceptance.serial.features.Feature;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** One client, which runs random transactions in one schema and records their responses. It leaves a site that fails. */
final class RecordingClient {
    private static final Set<String> UNAVAILABLE_STATES = Set.of("40003", "25006", "57P01", "57P03");
    private static final int RECONNECT_DELAY_MILLIS = 100;
    private static final int MIN_SUCCESS_COUNT = 20;

    private final TestCluster sites;
    private final Choices choices;
    private final TransactionGenerator generator;
    private final String name;
    private final Map<String, String> settings;
    private final boolean hasTinyThresholds;
    private final boolean isStrict;
    private final boolean isRoaming;
    private final Map<Integer, SqlSession> sessionsBySite = new HashMap<>();
    private int site;
    private int successCount;

    RecordingClient(
            TestCluster sites,
            String schemaName,
            int index,
            Choices choices,
            List<Feature> features,
            boolean hasTinyThresholds) {
        this.hasTinyThresholds = hasTinyThresholds;
        this.sites = sites;
        this.choices = choices;
        generator = new TransactionGenerator(choices, features);
        name = schemaName + "-" + index;
        isStrict = choices.isChosen(10);
        isRoaming = choices.isChosen(30);
        settings = Map.of(
                "application_name",
                name,
                "search_path",
                choices.getSearchPath(),
                "ordo.row_locks",
                choices.isChosen(20) ? "wait" : "fail",
                "lock_timeout",
                "1s",
                "ordo.read_mode",
                isStrict ? "strict" : "session");
        chooseSite();
    }

    /** Returns the client's transactions in the order in which it sent them. */
    List<Transaction> runTransactions(BooleanSupplier isStopping) throws IOException, InterruptedException {
        var history = new ArrayList<Transaction>();
        while (!isStopping.getAsBoolean() || successCount < MIN_SUCCESS_COUNT) {
            List<Transaction> pipeline = choices.isChosen(15)
                    ? Stream.generate(() -> generator.createTransaction(false))
                            .limit(1 + choices.chooseNumber(6))
                            .toList()
                    : List.of(generator.createTransaction(choices.isChosen(30)));
            history.addAll(pipeline);
            if (!tryPipeline(pipeline)) {
                SqlSession session = sessionsBySite.remove(site);
                if (session != null) {
                    session.close();
                }
                Thread.sleep(RECONNECT_DELAY_MILLIS);
                chooseSite();
            } else if (isRoaming) {
                chooseSite();
            }
        }
        for (SqlSession session : sessionsBySite.values()) {
            session.close();
        }
        return history;
    }

    private void chooseSite() {
        site = choices.chooseFrom(sites.getCluster().getNodeIds());
    }

    /** Sends the first requests of all transactions at once. Returns false if the site is unavailable. */
    private boolean tryPipeline(List<Transaction> pipeline) throws InterruptedException {
        Protocol protocol = choices.chooseOne(Protocol.SIMPLE, Protocol.EXTENDED, Protocol.PREPARED, Protocol.PREPARED);
        try {
            if (!sessionsBySite.containsKey(site)) {
                sessionsBySite.put(site, SqlSession.connectToOrdo(sites.getPort(site), settings));
            }
            SqlSession session = sessionsBySite.get(site);
            if (protocol == Protocol.PREPARED) {
                session.prepareStatements(pipeline.stream()
                        .flatMap(transaction -> transaction.requests.stream())
                        .flatMap(List::stream)
                        .toList());
            }
            for (Transaction transaction : pipeline) {
                transaction.description = "client=%s site=%d protocol=%s pipelineIndex=%d"
                        .formatted(name, site, protocol, pipeline.indexOf(transaction));
                transaction.isStrict = isStrict;
                transaction.startNanos = System.nanoTime();
                addRequest(session, transaction, 0, protocol);
            }
            boolean isAvailable = true;
            for (Transaction transaction : pipeline) {
                Response response = finishTransaction(session, transaction, protocol);
                isAvailable &= !UNAVAILABLE_STATES.contains(response.getSqlState());
            }
            return isAvailable;
        } catch (IOException _) {
            return false;
        }
    }

    /** A ROLLBACK follows the COMMIT of a block, which an error skips. */
    private static void addRequest(SqlSession session, Transaction transaction, int index, Protocol protocol) {
        session.addRequest(transaction.requests.get(index), protocol);
        if (index == transaction.requests.size() - 1) {
            transaction.outcome = Outcome.UNKNOWN;
            if (transaction.isBlock()) {
                session.addRequest(List.of(TransactionGenerator.ROLLBACK), protocol);
            }
        }
    }

    /** Returns the last response. */
    private Response finishTransaction(SqlSession session, Transaction transaction, Protocol protocol)
            throws IOException, InterruptedException {
        for (int nextIndex = 1; nextIndex < transaction.requests.size(); nextIndex++) {
            Response response = readResponse(session, transaction);
            boolean isRecovered =
                    transaction.requests.get(nextIndex).getFirst().sql().startsWith("ROLLBACK TO");
            if (response.isTransientError() || (response.isError() && !isRecovered)) {
                session.addRequest(List.of(TransactionGenerator.ROLLBACK), protocol);
                session.readResponse();
                return response;
            }
            Thread.sleep(choices.chooseOne(0, 0, 0, 20, 110));
            addRequest(session, transaction, nextIndex, protocol);
        }
        Response response = readResponse(session, transaction);
        if (!response.isError()) {
            transaction.outcome = Outcome.SUCCEEDED;
            successCount++;
        } else if (!response.getSqlState().equals("40003")) {
            transaction.outcome = Outcome.FAILED;
        }
        if (transaction.requests.size() > 1 && isViolationAtCommit(transaction, response.getSqlState())) {
            // A race on a unique key or with a new constraint fails at COMMIT, on a later state than the reads.
            transaction.responses.removeLast();
        }
        if (transaction.isBlock()) {
            session.readResponse();
        }
        return response;
    }

    private boolean isViolationAtCommit(Transaction transaction, String sqlState) {
        boolean altersTable = transaction.requests.stream()
                .flatMap(List::stream)
                .anyMatch(statement -> statement.sql().startsWith("ALTER TABLE"));
        // Only then does a build check the default partition beside a new one, up to the commit.
        // No statement writes that partition directly, so no other error names it.
        boolean checksDefaultPartition = hasTinyThresholds
                && sqlState.equals("23514")
                && transaction.errorMessage.contains("\"fares_early_other\" violates partition constraint")
                && transaction.requests.stream()
                        .flatMap(List::stream)
                        .anyMatch(statement -> statement.sql().matches("CREATE TABLE .* PARTITION OF fares_early .*"));
        return checksDefaultPartition || sqlState.equals("23505") || (altersTable && sqlState.startsWith("23"));
    }

    private static Response readResponse(SqlSession session, Transaction transaction) throws IOException {
        Response response = session.readResponse();
        transaction.endNanos = System.nanoTime();
        transaction.sqlState = response.getSqlState();
        transaction.errorMessage = response.errorMessage();
        if (!response.isTransientError()) {
            transaction.responses.add(response);
        }
        return response;
    }
}
