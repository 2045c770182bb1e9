package dev.ordo.acceptance.serial;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.acceptance.serial.SqlSession.Protocol;
import dev.ordo.acceptance.serial.Transaction.Outcome;
import dev.ordo.acceptance.serial.features.Statement;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Repeats a history on PostgreSQL, one transaction at a time, and compares every response. */
final class SerialExecution {
    private static final Statement CHECK_CONSTRAINTS =
            Statement.Kind.BLOCK_COMMAND.createStatement("SET CONSTRAINTS ALL IMMEDIATE");

    private final SqlSession postgres;
    private final SerialHistory history;

    /** The readers that no state has matched yet, with what those states gave. */
    private final Map<Transaction, Set<String>> differencesByReader = new LinkedHashMap<>();

    SerialExecution(SqlSession postgres, SerialHistory history) {
        this.postgres = postgres;
        this.history = history;
    }

    void compareResponses() throws IOException {
        Map<Integer, List<Transaction>> readersByFirstState = history.statesByReader.keySet().stream()
                .collect(Collectors.groupingBy(
                        reader -> history.statesByReader.get(reader).lowerEndpoint()));
        for (int state = 0; state <= history.commits.size(); state++) {
            if (state > 0) {
                Transaction commit = history.commits.get(state - 1);
                assertThat(findDifference(commit, commit.requests.size()))
                        .as("commit %d: %s", state, commit)
                        .isEmpty();
                postgres.executeSql("COMMIT");
            }
            for (Transaction reader : readersByFirstState.getOrDefault(state, List.of())) {
                differencesByReader.put(reader, new LinkedHashSet<>());
            }
            matchReaders(state);
        }
    }

    private void matchReaders(int state) throws IOException {
        for (Transaction reader : List.copyOf(differencesByReader.keySet())) {
            String difference = findDifference(reader, reader.responses.size());
            if (difference.isEmpty() && reader.outcome == Outcome.SUCCEEDED && hasInsertedMarker(reader)) {
                difference = "it writes in PostgreSQL, so its commit is lost";
            }
            postgres.executeSql("ROLLBACK");
            if (difference.isEmpty()) {
                differencesByReader.remove(reader);
                continue;
            }
            differencesByReader.get(reader).add(difference);
            if (state == history.statesByReader.get(reader).upperEndpoint()) {
                throw new AssertionError("no state in %s explains %s%n%s"
                        .formatted(history.statesByReader.get(reader), reader, differencesByReader.get(reader)));
            }
        }
    }

    private boolean hasInsertedMarker(Transaction transaction) throws IOException {
        List<Integer> markers = transaction.markers;
        return !markers.isEmpty()
                && !postgres.queryRows("SELECT id FROM markers WHERE id BETWEEN %d AND %d"
                                .formatted(markers.getFirst(), markers.getLast()))
                        .isEmpty();
    }

    /** Runs the first {@code requestCount} requests in a block that stays open. Returns "" if their responses are equal. */
    private String findDifference(Transaction transaction, int requestCount) throws IOException {
        postgres.executeSql("BEGIN");
        for (int index = 0; index < requestCount; index++) {
            var statements = new ArrayList<>(transaction.requests.get(index));
            statements.removeAll(List.of(TransactionGenerator.BEGIN, TransactionGenerator.COMMIT));
            statements.replaceAll(Statement::removeSkipLocked);
            boolean isLastRequest = index == transaction.requests.size() - 1;
            if (isLastRequest) {
                statements.add(CHECK_CONSTRAINTS);
            }
            postgres.addRequest(statements, Protocol.EXTENDED);
            Response expected = postgres.readResponse();
            boolean isEqual = index < transaction.responses.size()
                    ? transaction.responses.get(index).matchesResponse(expected, isLastRequest)
                    : !expected.isError();
            if (!isEqual) {
                return "PostgreSQL answers request %d with %s".formatted(index, expected);
            }
        }
        return "";
    }
}
