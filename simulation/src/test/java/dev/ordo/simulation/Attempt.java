package dev.ordo.simulation;

import dev.ordo.simulation.TableModel.Operation;
import dev.ordo.simulation.TableModel.Result;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** One try of a transaction at one site: what the client ran, and what it has been told. */
final class Attempt {
    final String requestId;
    final int siteId;
    final List<Operation> operations;
    /** Whether the first operation is undone with a savepoint. */
    final boolean undoesFirstOperation;

    /** The results that the client received before its commit. Replay must not change them. */
    final List<Result> receivedResults = new ArrayList<>();

    /** Whether the client was told that the attempt did not commit. */
    boolean isRefused;

    /** Whether it reads an escrow value, and then writes it. */
    boolean isCheckout;

    Attempt(String requestId, int siteId, List<Operation> operations, boolean undoesFirstOperation) {
        this.requestId = requestId;
        this.siteId = siteId;
        this.operations = new ArrayList<>(operations);
        this.undoesFirstOperation = undoesFirstOperation;
    }

    /** Runs the first {@code operationCount} operations on the model, and returns their results. */
    List<Result> execute(TableModel model, int operationCount) {
        List<Result> results = new ArrayList<>();
        for (Operation operation : operations.subList(0, operationCount)) {
            results.add((undoesFirstOperation && results.isEmpty() ? model.copy() : model).execute(operation));
        }
        return results;
    }

    /** Returns whether an execution with results leaves a write. */
    boolean hasWritten(List<Result> results) {
        return IntStream.range(undoesFirstOperation ? 1 : 0, results.size())
                .anyMatch(index -> !operations.get(index).statement().isQuery()
                        && results.get(index).rowCount() > 0);
    }

    @Override
    public String toString() {
        return "Attempt[requestId=%s, siteId=%d, operations=%s, undoesFirstOperation=%s]"
                .formatted(requestId, siteId, operations, undoesFirstOperation);
    }
}
