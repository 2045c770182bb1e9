package dev.ordo.simulation;

import dev.ordo.simulation.TableModel.Operation;
import dev.ordo.simulation.TableModel.Result;
import dev.ordo.simulation.TableModel.Statement;
import java.util.List;
import java.util.random.RandomGenerator;

/** A transaction that loads a row whose amount is an escrow column, and then lowers it. This is its specification. */
final class EscrowCheckout {
    private EscrowCheckout() {}

    /** Until {@link #computeWrite}, the amount of the second operation is the quantity to take. */
    static List<Operation> drawOperations(RandomGenerator random, int idCount) {
        long id = random.nextInt(idCount);
        return List.of(
                new Operation(Statement.READ, id, 0, 0),
                new Operation(
                        random.nextBoolean() ? Statement.SET_AMOUNT : Statement.SELL, id, 0, random.nextInt(1, 60)));
    }

    /** Does the client's arithmetic, once it has received the row. */
    static void computeWrite(Attempt attempt) {
        Operation write = attempt.operations.getLast();
        if (write.statement() == Statement.SET_AMOUNT) {
            long amount = Math.max(0, getAmount(attempt.receivedResults.getFirst()) - write.amount());
            attempt.operations.set(1, new Operation(write.statement(), write.id(), 0, amount));
        }
    }

    /** Applies a committed checkout to model, and returns the results that its client must have got. */
    static List<Result> applyCommit(Attempt attempt, TableModel model, Runnable onChangedAmount) {
        Result current = model.execute(attempt.operations.getFirst());
        long readAmount = getAmount(attempt.receivedResults.getFirst());
        if (getAmount(current) != readAmount) {
            onChangedAmount.run();
        }
        Operation write = attempt.operations.getLast();
        if (write.statement() == Statement.SET_AMOUNT) {
            write = new Operation(write.statement(), write.id(), 0, getAmount(current) + write.amount() - readAmount);
            if (write.amount() < 0) {
                throw new AssertionError("EscrowBound: amount=" + write.amount() + ", " + attempt);
            }
        }
        Result expectedRead = Result.ofRows(current.rows().stream()
                .map(row -> List.of(row.getFirst(), readAmount))
                .toList());
        return List.of(expectedRead, model.execute(write));
    }

    private static long getAmount(Result read) {
        return read.rows().isEmpty() ? 0 : read.rows().getFirst().getLast();
    }
}
