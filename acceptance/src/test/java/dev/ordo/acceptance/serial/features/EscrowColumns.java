package dev.ordo.acceptance.serial.features;

import static dev.ordo.acceptance.serial.features.Statement.Kind.READ;
import static dev.ordo.acceptance.serial.features.Statement.Kind.WRITE;

import java.util.List;

/** Writes of an escrow column, which are serializable as long as the client does not receive the plain column. */
final class EscrowColumns implements Feature {
    @Override
    public String createSchema(Choices choices) {
        return """
                CREATE TABLE events (id int PRIMARY KEY, sold int CHECK (sold BETWEEN 0 AND 30), price int);
                INSERT INTO events VALUES (1, 0, 1), (2, 0, 1);
                DO $$ BEGIN IF to_regclass('ordo_sites') IS NOT NULL THEN
                    EXECUTE 'ALTER TABLE events ALTER sold SET (escrow = true)';
                END IF; END $$;
                """;
    }

    @Override
    public List<Statement> createStep(Choices choices) {
        int id = choices.chooseNumber(2);
        if (choices.isChosen(25)) {
            return List.of(READ.createStatement(
                    choices.chooseOne(
                            "SELECT sold / 10 FROM events WHERE id = $1",
                            "SELECT id, price FROM events WHERE id = $1 FOR UPDATE"),
                    id));
        }
        String sql = choices.chooseOne(
                "UPDATE events SET sold = sold + $2 WHERE id = $1",
                "UPDATE events SET sold = sold - $2 WHERE id = $1 AND sold >= $2",
                "UPDATE events SET sold = $2 WHERE id = $1",
                "UPDATE events SET price = sold + $2 WHERE id = $1");
        return List.of(WRITE.createStatement(sql, id, choices.chooseNumber(12)));
    }
}
