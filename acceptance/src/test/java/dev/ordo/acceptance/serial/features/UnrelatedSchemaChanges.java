package dev.ordo.acceptance.serial.features;

import static dev.ordo.acceptance.serial.features.Statement.Kind.COMMAND;
import static dev.ordo.acceptance.serial.features.Statement.Kind.READ;
import static dev.ordo.acceptance.serial.features.Statement.Kind.WRITE;

import java.util.List;

/** Tables that no other feature uses are created, renamed, written and dropped. */
final class UnrelatedSchemaChanges implements Feature {
    @Override
    public String createSchema(Choices choices) {
        return "CREATE TABLE imports_1 (id int PRIMARY KEY);\n";
    }

    @Override
    public List<Statement> createStep(Choices choices) {
        int number = choices.chooseNumber(2);
        String table = "imports_" + number;
        return List.of(choices.chooseOne(
                COMMAND.createStatement("CREATE TABLE IF NOT EXISTS " + table + " (id int PRIMARY KEY)"),
                COMMAND.createStatement("DROP TABLE IF EXISTS " + table),
                COMMAND.createStatement("ALTER TABLE " + table + " RENAME TO imports_" + (3 - number)),
                WRITE.createStatement("INSERT INTO " + table + " VALUES ($1)", choices.chooseNumber(9)),
                READ.createStatement("SELECT id FROM " + table + " ORDER BY id")));
    }

    @Override
    public int getWeight() {
        return 4;
    }
}
