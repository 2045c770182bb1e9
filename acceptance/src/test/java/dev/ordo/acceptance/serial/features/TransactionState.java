package dev.ordo.acceptance.serial.features;

import static dev.ordo.acceptance.serial.features.Statement.Kind.BLOCK_COMMAND;
import static dev.ordo.acceptance.serial.features.Statement.Kind.READ;
import static dev.ordo.acceptance.serial.features.Statement.Kind.WRITE;

import java.util.List;

/** Settings, advisory locks and constraint modes carry state from one statement to the next. */
final class TransactionState implements Feature {
    @Override
    public List<Statement> createStep(Choices choices) {
        int id = choices.chooseNumber(Checkouts.STOCK_COUNT);
        return choices.chooseOne(
                List.of(
                        READ.createStatement(
                                "SELECT set_config('shop.sold', sold::text, true) IS NULL FROM stock WHERE id = $1",
                                id),
                        WRITE.createStatement("INSERT INTO audit VALUES ($1, current_setting('shop.sold')::int)", id)),
                List.of(
                        BLOCK_COMMAND.createStatement("SET LOCAL shop.price = " + choices.chooseNumber(9)),
                        WRITE.createStatement(
                                "UPDATE stock SET price = current_setting('shop.price')::int WHERE id = $1", id)),
                List.of(
                        READ.createStatement("SELECT pg_advisory_xact_lock(hashtext(current_schema()), $1)", id),
                        PlainStatements.createUpdate(choices)),
                List.of(BLOCK_COMMAND.createStatement("SET CONSTRAINTS ALL IMMEDIATE")));
    }

    @Override
    public int getWeight() {
        return 6;
    }
}
