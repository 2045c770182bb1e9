package dev.ordo.acceptance.serial.features;

import static dev.ordo.acceptance.serial.features.Statement.Kind.WRITE;

import java.util.List;

/** MERGE into a small table, where concurrent transactions change which clause applies. */
final class Merges implements Feature {
    @Override
    public String createSchema(Choices choices) {
        return "CREATE TABLE merged_fares (id int PRIMARY KEY, price int); CREATE INDEX ON merged_fares (price);\n";
    }

    @Override
    public List<Statement> createStep(Choices choices) {
        String sql = choices.chooseOne(
                "MERGE INTO merged_fares f USING generate_series($1::int, $1::int + 1) g ON f.id = g WHEN MATCHED AND price > 9 THEN DELETE"
                        + " WHEN MATCHED THEN UPDATE SET price = price + $2 WHEN NOT MATCHED THEN INSERT VALUES (g, $2)",
                "MERGE INTO merged_fares f USING merged_fares s ON f.id = $1 AND s.id = $2 WHEN MATCHED AND s.price <> f.price THEN UPDATE SET price = s.price",
                "UPDATE merged_fares SET price = price + $2 WHERE id = $1");
        return List.of(WRITE.createStatement(sql, choices.chooseNumber(8), choices.chooseNumber(5)));
    }

    @Override
    public int getWeight() {
        return 4;
    }
}
