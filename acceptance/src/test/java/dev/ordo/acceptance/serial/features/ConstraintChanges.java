package dev.ordo.acceptance.serial.features;

import static dev.ordo.acceptance.serial.features.Statement.Kind.COMMAND;
import static dev.ordo.acceptance.serial.features.Statement.Kind.WRITE;

import java.util.List;

/** Foreign and unique keys are added and dropped while other transactions write rows that violate them. */
final class ConstraintChanges implements Feature {
    @Override
    public String createSchema(Choices choices) {
        return """
                CREATE TABLE trains (id int PRIMARY KEY);
                CREATE TABLE cars (id int PRIMARY KEY, train_id int, slot int);
                INSERT INTO trains VALUES (1), (2), (3);
                """;
    }

    @Override
    public List<Statement> createStep(Choices choices) {
        if (choices.isChosen(80)) {
            String sql = choices.chooseOne(
                    "INSERT INTO trains VALUES ($1), ($2) ON CONFLICT DO NOTHING",
                    "DELETE FROM trains WHERE id = $1 AND $2 > 1",
                    "UPDATE trains SET id = $2 WHERE id = $1",
                    "INSERT INTO cars VALUES ($1, $2, $1) ON CONFLICT (id) DO UPDATE SET train_id = $2",
                    "UPDATE cars SET slot = $2 WHERE id = $1",
                    "DELETE FROM cars WHERE id = $1 AND $2 > 2");
            return List.of(WRITE.createStatement(sql, choices.chooseNumber(4), choices.chooseNumber(4)));
        }
        String timing = choices.chooseOne("", "DEFERRABLE");
        String action = choices.chooseOne("NO ACTION", "CASCADE", "SET NULL");
        return List.of(COMMAND.createStatement("ALTER TABLE cars DROP CONSTRAINT IF EXISTS "
                + choices.chooseOne(
                        "train_key",
                        "slot_key",
                        "train_key, ADD CONSTRAINT train_key FOREIGN KEY (train_id) REFERENCES trains ON DELETE %s ON UPDATE %s %s"
                                .formatted(action, action, timing),
                        "slot_key, ADD CONSTRAINT slot_key UNIQUE (slot) " + timing)));
    }

    @Override
    public int getWeight() {
        return 15;
    }
}
