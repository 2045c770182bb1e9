package dev.ordo.acceptance.serial.features;

import static dev.ordo.acceptance.serial.features.Statement.Kind.COMMAND;
import static dev.ordo.acceptance.serial.features.Statement.Kind.READ;
import static dev.ordo.acceptance.serial.features.Statement.Kind.WRITE;

import java.util.List;

/** Rows that move between partitions, while one partition is detached and attached. */
final class Partitions implements Feature {
    @Override
    public String createSchema(Choices choices) {
        return """
    CREATE TABLE journeys (day int, id int, price int DEFAULT 0, PRIMARY KEY (day, id)) PARTITION BY RANGE (day);
    CREATE TABLE journeys_early PARTITION OF journeys FOR VALUES FROM (MINVALUE) TO (3);
    CREATE TABLE journeys_late PARTITION OF journeys FOR VALUES FROM (3) TO (5);
    CREATE TABLE journeys_other PARTITION OF journeys DEFAULT;
    CREATE INDEX ON journeys (id);""";
    }

    @Override
    public List<Statement> createStep(Choices choices) {
        if (choices.isChosen(10)) {
            return List.of(COMMAND.createStatement(choices.chooseOne(
                    "ALTER TABLE journeys DETACH PARTITION journeys_late",
                    "ALTER TABLE journeys ATTACH PARTITION journeys_late FOR VALUES FROM (3) TO (5)")));
        }
        if (choices.isChosen(20)) {
            return List.of(READ.createStatement(
                    "SELECT * FROM journeys WHERE day %s $1 ORDER BY day, id"
                            .formatted(choices.chooseOne("=", "<", ">")),
                    choices.chooseNumber(6)));
        }
        String sql = choices.chooseOne(
                "INSERT INTO journeys VALUES ($1, $2) ON CONFLICT (day, id) DO UPDATE SET price = journeys.price + 1",
                "UPDATE journeys SET day = $1 WHERE id = $2",
                "UPDATE journeys SET price = price + $2 WHERE day = $1",
                "DELETE FROM journeys WHERE day >= $1 AND id = $2");
        return List.of(WRITE.createStatement(sql, choices.chooseNumber(6), choices.chooseNumber(8)));
    }
}
