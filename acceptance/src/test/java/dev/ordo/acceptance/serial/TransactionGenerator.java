package dev.ordo.acceptance.serial;

import dev.ordo.acceptance.serial.features.Choices;
import dev.ordo.acceptance.serial.features.Feature;
import dev.ordo.acceptance.serial.features.Statement;
import dev.ordo.acceptance.serial.features.Statement.Kind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/** Combines steps of features into transactions, adds a marker to those that write, and divides them into requests. */
final class TransactionGenerator {
    static final Statement BEGIN = Kind.BLOCK_COMMAND.createStatement("BEGIN");
    static final Statement COMMIT = Kind.BLOCK_COMMAND.createStatement("COMMIT");
    static final Statement ROLLBACK = Kind.BLOCK_COMMAND.createStatement("ROLLBACK");

    private final Choices choices;
    private final List<Feature> weightedFeatures = new ArrayList<>();

    TransactionGenerator(Choices choices, List<Feature> features) {
        this.choices = choices;
        features.forEach(feature -> weightedFeatures.addAll(Collections.nCopies(feature.getWeight(), feature)));
    }

    /** Returns a transaction of one request, or of several if {@code isInteractive}. */
    Transaction createTransaction(boolean isInteractive) {
        int firstMarker = choices.getNextMarker();
        var statements = new ArrayList<Statement>();
        for (int count = isInteractive || choices.isChosen(25) ? choices.chooseNumber(3) : 1; count > 0; count--) {
            List<Statement> step = choices.chooseFrom(weightedFeatures).createStep(choices);
            if (containsKind(step, Kind.MAINTENANCE)) {
                return new Transaction(List.of(step), List.of());
            }
            statements.addAll(step);
        }
        addMarker(statements);
        if (isInteractive || containsKind(statements, Kind.BLOCK_COMMAND) || choices.isChosen(10)) {
            statements.addFirst(BEGIN);
            statements.add(COMMIT);
        }
        return new Transaction(
                isInteractive ? splitIntoRequests(statements) : List.of(statements),
                IntStream.range(firstMarker, choices.getNextMarker()).boxed().toList());
    }

    private void addMarker(List<Statement> statements) {
        Statement first = statements.getFirst();
        if (statements.size() == 1 && first.kind() == Kind.WRITE && choices.isChosen(60)) {
            var parameters = new ArrayList<>(first.parameters());
            parameters.add(choices.allocateMarker());
            String sql =
                    "WITH marker AS (INSERT INTO markers VALUES ($%d)) %s".formatted(parameters.size(), first.sql());
            statements.set(0, new Statement(Kind.MARKED_WRITE, sql, parameters));
        } else if (containsKind(statements, Kind.WRITE) || containsKind(statements, Kind.COMMAND)) {
            statements.add(
                    Kind.MARKED_WRITE.createStatement("INSERT INTO markers VALUES ($1)", choices.allocateMarker()));
        }
    }

    private List<List<Statement>> splitIntoRequests(List<Statement> statements) {
        var requests = new ArrayList<List<Statement>>();
        for (Statement statement : statements) {
            if (requests.isEmpty() || choices.isChosen(65)) {
                requests.add(new ArrayList<>());
            }
            requests.getLast().add(statement);
        }
        return requests;
    }

    private static boolean containsKind(List<Statement> statements, Kind kind) {
        return statements.stream().anyMatch(statement -> statement.kind() == kind);
    }
}
