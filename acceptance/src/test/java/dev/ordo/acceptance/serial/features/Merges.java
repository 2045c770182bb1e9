package dev.ordo.acceptance.serial.features;

import static dev.ordo.acceptance.serial.features.Statement.Kind.WRITE;

import java.util.List;

/** MERGE into a small table, where concurrent transactions change which clause applies. */
final class Merges implements Feature {
    @Override
    public String createSchema(Choices choices) {
        return "CREATE TABLE merged_fares (id int PRIMARY KEY, price int); CREATE INDEX ON merged_fares (price); CREATE VIEW low_fares AS SELECT price AS cost, id FROM merged_fares WHERE price < 9 WITH CHECK OPTION;\n";
    }

    @Override
    public List<Statement> createStep(Choices choices) {
        if (choices.isChosen(15)) {
            return List.of(Statement.Kind.READ.createStatement(
                    "SELECT id % 2, price, count(*) FROM merged_fares WHERE id > $1 GROUP BY CUBE (1, 2) ORDER BY 1, 2",
                    choices.chooseNumber(8)));
        }
        String sql = choices.chooseOne(
                "MERGE INTO merged_fares f USING generate_series($1::int, $1::int + 1) g ON f.id = g WHEN MATCHED AND price > 9 THEN DELETE"
                        + " WHEN MATCHED THEN UPDATE SET price = price + $2 WHEN NOT MATCHED THEN INSERT VALUES (g, $2)",
                "MERGE INTO merged_fares f USING merged_fares s ON f.id = $1 AND s.id = $2 WHEN MATCHED AND s.price <> f.price THEN UPDATE SET price = s.price",
                "MERGE INTO merged_fares f USING (SELECT coalesce(id, $1) AS id, percentile_disc(0.5) WITHIN GROUP (ORDER BY price) AS price FROM merged_fares WHERE id <> $1 AND price > $2 GROUP BY ROLLUP (id)) s ON f.id = s.id"
                        + " WHEN MATCHED AND f.id = $1 THEN UPDATE SET price = coalesce(s.price, 0)",
                "UPDATE low_fares SET cost = cost + $2 WHERE id = $1",
                "UPDATE merged_fares SET price = price + $2 WHERE id = $1");
        return List.of(WRITE.createStatement(sql, choices.chooseNumber(8), choices.chooseNumber(5)));
    }

    @Override
    public int getWeight() {
        return 4;
    }
}
