package dev.ordo.acceptance.serial.features;

import java.util.List;

/** A role uses a table under row security and a materialized view of it, while the policies change. */
final class Policies implements Feature {
    @Override
    public String createSchema(Choices choices) {
        return """
        CREATE ROLE %1$s_operator;
        CREATE TABLE operator_fares (id int PRIMARY KEY, price int);
        CREATE MATERIALIZED VIEW fare_total AS SELECT count(*), sum(price) FROM operator_fares;
        GRANT USAGE ON SCHEMA %1$s TO %1$s_operator;
        GRANT ALL ON operator_fares TO %1$s_operator;
        ALTER TABLE operator_fares ENABLE ROW LEVEL SECURITY;
        CREATE POLICY cheap_fares ON operator_fares USING (price < 9) WITH CHECK (price < 12);
        """.formatted(choices.getSchemaName());
    }

    @Override
    public List<Statement> createStep(Choices choices) {
        if (choices.isChosen(20)) {
            return List.of(
                    Statement.Kind.COMMAND.createStatement(
                            choices.chooseOne(
                                    "ALTER POLICY cheap_fares ON operator_fares USING (price < %d)"
                                            .formatted(4 + choices.chooseNumber(8)),
                                    "REFRESH MATERIALIZED VIEW fare_total",
                                    "UPDATE operator_fares SET price = price - 5 WHERE price > 7 AND (SELECT count FROM fare_total) >= 0")));
        }
        if (choices.isChosen(10)) {
            return List.of(Statement.Kind.READ.createStatement("TABLE fare_total"));
        }
        String sql = choices.chooseOne(
                "INSERT INTO operator_fares VALUES ($1, $2) ON CONFLICT (id) DO UPDATE SET price = operator_fares.price + $2",
                "UPDATE operator_fares SET price = price + $2 WHERE id >= $1",
                "MERGE INTO operator_fares USING (SELECT 1) s ON id = $1 WHEN MATCHED AND price > $2 THEN DELETE");
        return List.of(
                Statement.Kind.BLOCK_COMMAND.createStatement("SET LOCAL ROLE " + choices.getSchemaName() + "_operator"),
                Statement.Kind.COMMAND.createStatement(sql, choices.chooseNumber(6), choices.chooseNumber(4)),
                Statement.Kind.BLOCK_COMMAND.createStatement("SET LOCAL ROLE NONE"));
    }

    @Override
    public int getWeight() {
        return 4;
    }
}
