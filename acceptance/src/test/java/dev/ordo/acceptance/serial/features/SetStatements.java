package dev.ordo.acceptance.serial.features;

import static dev.ordo.acceptance.serial.features.Statement.Kind.COMMAND;
import static dev.ordo.acceptance.serial.features.Statement.Kind.READ;

import java.util.List;

/** Statements that change many rows, through joins, cascades, a partial unique index and a deferred key. */
final class SetStatements implements Feature {
    @Override
    public String createSchema(Choices choices) {
        return """
                CREATE TABLE stops (id int PRIMARY KEY, parent_id int REFERENCES stops ON DELETE %s ON UPDATE CASCADE,
                    rank int UNIQUE DEFERRABLE INITIALLY DEFERRED, delay int NOT NULL DEFAULT 0, details jsonb DEFAULT '{}');
                CREATE TABLE alerts (stop_id int, is_open boolean, level int);
                CREATE UNIQUE INDEX ON alerts (stop_id) WHERE is_open;
                CREATE INDEX ON stops (mod(delay, 3));
                INSERT INTO stops SELECT n, nullif(n / 2, 0), n FROM generate_series(1, 8) n;
                """.formatted(choices.chooseOne("CASCADE", "SET NULL"));
    }

    @Override
    public List<Statement> createStep(Choices choices) {
        int id = choices.chooseNumber(8);
        int otherId = choices.chooseNumber(8);
        if (choices.isChosen(20)) {
            String sql = choices.chooseOne(
                    "SELECT id, level FROM stops LEFT JOIN alerts ON stop_id = id AND is_open WHERE id IN ($1, $2) ORDER BY id",
                    "SELECT id, sum(delay) OVER (ORDER BY id) FROM stops WHERE id BETWEEN $1 AND $2 ORDER BY id",
                    "SELECT id FROM stops WHERE mod(delay, 3) = $1 % 3 AND id <> $2 ORDER BY id");
            return List.of(READ.createStatement(sql, id, otherId));
        }
        String sql = choices.chooseOne(
                "INSERT INTO stops SELECT generate_series($1, $2) ON CONFLICT (id) DO UPDATE SET delay = stops.delay + 1",
                "UPDATE stops SET rank = CASE rank WHEN $1 THEN $2 ELSE $1 END WHERE rank IN ($1, $2)",
                "UPDATE stops SET rank = $2 WHERE id = $1",
                "UPDATE stops SET parent_id = $2 WHERE id = $1",
                "UPDATE stops SET id = $2 WHERE id = $1",
                "UPDATE stops SET delay = (parent.delay + $2) % 100 FROM stops parent WHERE parent.id = stops.parent_id AND parent.id <= $1",
                "UPDATE stops SET details = details || jsonb_build_object($2::text, delay) WHERE id = $1 RETURNING details",
                "DELETE FROM stops WHERE id = $1 AND mod(delay, 3) = $2 % 4",
                "INSERT INTO alerts SELECT id, true, delay FROM stops WHERE id IN ($1, $2) ON CONFLICT (stop_id) WHERE is_open DO UPDATE SET level = alerts.level + 1",
                "DELETE FROM alerts USING stops WHERE stop_id = id AND NOT is_open AND parent_id IN ($1, $2)",
                "DELETE FROM alerts WHERE stop_id IN ($1, $2) AND NOT EXISTS (SELECT 1 FROM stops WHERE id = stop_id)",
                "WITH closed AS (UPDATE alerts SET is_open = false WHERE stop_id <= $1 AND is_open RETURNING level) UPDATE stops SET delay = (SELECT count(*) FROM closed) WHERE id = $2",
                "WITH RECURSIVE route AS (SELECT $1 AS id UNION SELECT stops.id FROM stops JOIN route ON parent_id = route.id) UPDATE stops SET delay = delay + $2 WHERE id IN (TABLE route)");
        return List.of(COMMAND.createStatement(sql, id, otherId));
    }

    @Override
    public int getWeight() {
        return 25;
    }
}
