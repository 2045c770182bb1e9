package dev.ordo.acceptance.serial.features;

import static dev.ordo.acceptance.serial.features.Statement.Kind.BLOCK_COMMAND;

import java.util.ArrayList;
import java.util.List;

/** Writes that are released or rolled back, also after an error. */
final class Savepoints implements Feature {
    private static final List<Feature> WRITERS =
            List.of(new PlainStatements(), new Checkouts(), new GeneratedRoutines());

    @Override
    public List<Statement> createStep(Choices choices) {
        var statements = new ArrayList<Statement>();
        statements.add(BLOCK_COMMAND.createStatement("SAVEPOINT step"));
        statements.addAll(choices.chooseFrom(WRITERS).createStep(choices));
        statements.add(BLOCK_COMMAND.createStatement(choices.chooseOne("ROLLBACK TO step", "RELEASE step")));
        return statements;
    }
}
