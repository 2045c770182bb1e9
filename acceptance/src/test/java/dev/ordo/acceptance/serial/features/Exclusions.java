package dev.ordo.acceptance.serial.features;

import static dev.ordo.acceptance.serial.features.Statement.Kind.READ;
import static dev.ordo.acceptance.serial.features.Statement.Kind.WRITE;

import java.util.List;

/** Ranges of legs under an exclusion constraint. */
final class Exclusions implements Feature {
    @Override
    public String createSchema(Choices choices) {
        // A range as the equality key needs no extension in PostgreSQL.
        return """
                CREATE TABLE seat_legs (id int PRIMARY KEY, seat int, legs int4range, scan_count int DEFAULT 0,
                    EXCLUDE USING gist (legs WITH &&, int4range(seat, NULL) WITH =) WHERE (scan_count %% 4 <> 3) %s);
                """.formatted(choices.chooseOne("", "DEFERRABLE"));
    }

    @Override
    public List<Statement> createStep(Choices choices) {
        if (choices.isChosen(15)) {
            return List.of(READ.createStatement(
                    "SELECT range_agg(legs) FROM seat_legs WHERE seat = $1", choices.chooseNumber(2)));
        }
        String sql = choices.chooseOne(
                "INSERT INTO seat_legs VALUES ($1, 1 + $1 % 2, int4range($2, $3)) ON CONFLICT (id) DO NOTHING",
                "UPDATE seat_legs SET legs = int4range($2, $3) WHERE id = $1",
                "UPDATE seat_legs SET legs = int4range($2 + scan_count % 3, $3 + 1), scan_count = scan_count + 1 WHERE id = $1",
                "UPDATE seat_legs SET scan_count = scan_count + $3 - $2 WHERE id = $1",
                "DELETE FROM seat_legs WHERE id <> $1 AND legs && int4range($2, $3)");
        int firstStop = choices.chooseNumber(16);
        return List.of(
                WRITE.createStatement(sql, choices.chooseNumber(8), firstStop, firstStop + choices.chooseNumber(5)));
    }
}
