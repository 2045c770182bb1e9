package dev.ordo.acceptance.serial.features;

import static dev.ordo.acceptance.serial.features.Statement.Kind.COMMAND;
import static dev.ordo.acceptance.serial.features.Statement.Kind.READ;
import static dev.ordo.acceptance.serial.features.Statement.Kind.WRITE;

import java.util.List;

/** Scans, updates and migrations of more rows than a read set or one message holds. */
final class LargeTable implements Feature {
    private static final int ROW_COUNT = 6000;

    @Override
    public String createSchema(Choices choices) {
        return """
                CREATE TABLE readings (id int PRIMARY KEY, value int);
                INSERT INTO readings SELECT generate_series(1, %d), 0;
                """.formatted(ROW_COUNT);
    }

    @Override
    public List<Statement> createStep(Choices choices) {
        int id = choices.chooseNumber(ROW_COUNT);
        if (choices.isChosen(15)) {
            return List.of(COMMAND.createStatement(choices.chooseOne(
                    "UPDATE readings SET value = value / 2",
                    "ALTER TABLE readings ALTER value TYPE bigint USING value % 5",
                    "CREATE INDEX IF NOT EXISTS value_index ON readings (value)",
                    "DROP INDEX IF EXISTS value_index")));
        }
        return List.of(choices.chooseOne(
                WRITE.createStatement("UPDATE readings SET value = value + 1 + id % 9 WHERE id = $1", id),
                WRITE.createStatement("UPDATE readings SET value = 3 WHERE id BETWEEN $1 AND $1 + 2", id),
                WRITE.createStatement("DELETE FROM readings WHERE value = 9"),
                READ.createStatement("SELECT count(*), sum(id) FROM readings WHERE value = 3"),
                READ.createStatement("SELECT sum(value) FROM readings")));
    }

    @Override
    public int getWeight() {
        return 6;
    }
}
