package dev.ordo.acceptance.serial.features;

import static dev.ordo.acceptance.serial.features.Statement.Kind.BLOCK_COMMAND;
import static dev.ordo.acceptance.serial.features.Statement.Kind.READ;
import static dev.ordo.acceptance.serial.features.Statement.Kind.WRITE;

import java.util.ArrayList;
import java.util.List;

/** Locking clauses of each strength, in each mode of {@code ordo.row_locks}. */
final class RowLocks implements Feature {
    @Override
    public List<Statement> createStep(Choices choices) {
        Statement query = choices.isChosen(75)
                ? PlainStatements.createRowQuery(choices)
                : READ.createStatement(
                        "SELECT sold FROM stock WHERE id = $1", choices.chooseNumber(Checkouts.STOCK_COUNT));
        String strength = choices.chooseOne("UPDATE", "UPDATE", "NO KEY UPDATE", "SHARE", "KEY SHARE", "UPDATE NOWAIT");
        var statements = new ArrayList<Statement>();
        if (choices.isChosen(70)) {
            statements.add(BLOCK_COMMAND.createStatement(
                    "SET LOCAL ordo.row_locks = '%s'".formatted(choices.chooseOne("wait", "wait", "off"))));
        }
        statements.add(new Statement(READ, query.sql() + " FOR " + strength, query.parameters()));
        if (choices.isChosen(60)) {
            statements.add(new Statement(
                    WRITE, "UPDATE accounts SET balance = balance + 1 WHERE id = $1", query.parameters()));
        }
        return statements;
    }
}
