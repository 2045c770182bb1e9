package dev.ordo.acceptance.serial;

import dev.ordo.acceptance.serial.features.Statement;
import java.util.ArrayList;
import java.util.List;

/** A generated transaction, and what its client has observed. */
final class Transaction {
    enum Outcome {
        SUCCEEDED,
        FAILED,
        UNKNOWN
    }

    /** The statements of each request, which is one Query message or ends in one Sync. */
    final List<List<Statement>> requests;

    /** The markers that it may insert. */
    final List<Integer> markers;

    /** The responses to the first requests, as far as a serial execution must give them too. */
    final List<Response> responses = new ArrayList<>();

    Outcome outcome = Outcome.FAILED;
    String sqlState = "none";
    String errorMessage = "";
    String description = "";
    boolean isStrict;
    long startNanos;
    long endNanos;

    Transaction(List<List<Statement>> requests, List<Integer> markers) {
        this.requests = requests;
        this.markers = markers;
    }

    boolean isBlock() {
        return requests.getFirst().contains(TransactionGenerator.BEGIN);
    }

    boolean isMaintenance() {
        return requests.getFirst().getFirst().kind() == Statement.Kind.MAINTENANCE;
    }

    @Override
    public String toString() {
        var text = new StringBuilder("%s outcome=%s %s".formatted(description, outcome, errorMessage));
        for (int index = 0; index < requests.size(); index++) {
            text.append("\n  ").append(requests.get(index));
            if (index < responses.size()) {
                text.append(" -> ").append(responses.get(index).messages());
            }
        }
        return text.toString();
    }
}
