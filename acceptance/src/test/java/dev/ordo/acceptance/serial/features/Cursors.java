package dev.ordo.acceptance.serial.features;

import static dev.ordo.acceptance.serial.features.Statement.Kind.BLOCK_COMMAND;

import java.util.List;

/** A cursor keeps its rows while its transaction writes. */
final class Cursors implements Feature {
    @Override
    public List<Statement> createStep(Choices choices) {
        return List.of(
                BLOCK_COMMAND.createStatement(
                        "DECLARE result NO SCROLL CURSOR FOR " + PlainStatements.createQuery(choices)),
                BLOCK_COMMAND.createStatement("FETCH 1 FROM result"),
                PlainStatements.createUpdate(choices),
                BLOCK_COMMAND.createStatement("FETCH 3 FROM result"),
                BLOCK_COMMAND.createStatement("CLOSE result"));
    }

    @Override
    public int getWeight() {
        return 3;
    }
}
