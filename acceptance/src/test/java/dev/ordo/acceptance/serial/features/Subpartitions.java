package dev.ordo.acceptance.serial.features;

import static dev.ordo.acceptance.serial.features.Statement.Kind.COMMAND;
import static dev.ordo.acceptance.serial.features.Statement.Kind.READ;
import static dev.ordo.acceptance.serial.features.Statement.Kind.WRITE;

import java.util.List;

/** Two levels of partitions, which are created, dropped, detached and attached beside writers of each level. */
final class Subpartitions implements Feature {
    @Override
    public String createSchema(Choices choices) {
        return """
    CREATE TABLE fares (day int, zone int, price int DEFAULT 0, PRIMARY KEY (day, zone)) PARTITION BY RANGE (day);
    CREATE TABLE fares_early PARTITION OF fares FOR VALUES FROM (1) TO (3) PARTITION BY LIST (zone);
    CREATE TABLE fares_early_1 PARTITION OF fares_early FOR VALUES IN (1);
    CREATE TABLE fares_early_other PARTITION OF fares_early DEFAULT;
    CREATE TABLE fares_other PARTITION OF fares DEFAULT PARTITION BY LIST (zone);
    CREATE TABLE fares_other_1 PARTITION OF fares_other FOR VALUES IN (1, 2);
    CREATE TABLE fares_other_3 PARTITION OF fares_other FOR VALUES IN (3, 4);""";
    }

    @Override
    public List<Statement> createStep(Choices choices) {
        if (choices.isChosen(20)) {
            return List.of(COMMAND.createStatement(choices.chooseOne(
                    "ALTER TABLE fares DETACH PARTITION fares_early",
                    "ALTER TABLE fares ATTACH PARTITION fares_early FOR VALUES FROM (1) TO (3)",
                    "ALTER TABLE fares_other DETACH PARTITION fares_other_3",
                    "ALTER TABLE fares_other ATTACH PARTITION fares_other_3 FOR VALUES IN (3, 4)",
                    "CREATE TABLE fares_early_2 PARTITION OF fares_early FOR VALUES IN (2)",
                    "DROP TABLE fares_early_2",
                    "TRUNCATE " + choices.chooseOne("fares_early", "fares_other"))));
        }
        String table = choices.chooseOne("fares", "fares", "fares", "fares_early", "fares_other", "fares_other_3");
        if (choices.isChosen(20)) {
            return List.of(READ.createStatement(
                    "SELECT * FROM %s WHERE %s = $1 ORDER BY day, zone"
                            .formatted(table, choices.chooseOne("day", "zone")),
                    choices.chooseNumber(4)));
        }
        String sql = choices.chooseOne(
                "INSERT INTO %s AS old VALUES ($1, $2) ON CONFLICT (day, zone) DO UPDATE SET price = old.price + 1",
                "UPDATE %s SET day = 5 - day, zone = 5 - zone WHERE day = $1 AND zone = $2",
                "UPDATE %s SET price = price + $2 WHERE day = $1",
                "DELETE FROM %s WHERE day >= $1 AND zone = $2");
        return List.of(WRITE.createStatement(sql.formatted(table), choices.chooseNumber(4), choices.chooseNumber(4)));
    }
}
