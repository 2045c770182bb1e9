package dev.ordo.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ApplyStackTest {
    @TempDir
    Path directory;

    /** The depth of a trigger's condition is not a part of that of the calls. */
    @Test
    void replayOfARecursionThroughADeepExpressionAborts() throws Exception {
        try (TestSites sites = new TestSites(directory, 1, Map.of())) {
            sites.startAll();
            sites.execute(1, """
                    CREATE TABLE items (id int PRIMARY KEY, depth int, total int);
                    CREATE TABLE events (id int);
                    INSERT INTO items VALUES (1, 0, 0);
                    CREATE FUNCTION compute_total(depth int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN
                        IF depth > 0 THEN INSERT INTO events VALUES (1); END IF; RETURN 0; END $$;
                    CREATE FUNCTION keep_row() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RETURN NEW; END $$;
                    CREATE TRIGGER recursion BEFORE INSERT ON events FOR EACH ROW
                        WHEN (compute_total(NEW.id) %s > 0) EXECUTE FUNCTION keep_row()""".formatted("+ 1 ".repeat(180)));
            try (Connection connection = sites.connect(1);
                    Statement statement = connection.createStatement()) {
                statement.execute("BEGIN; UPDATE items SET total = compute_total(depth)");
                sites.execute(1, "UPDATE items SET depth = 1");

                assertThat(catchThrowableOfType(SQLException.class, () -> statement.execute("COMMIT"))
                                .getSQLState())
                        .isEqualTo("40001");
            }
        }
    }
}
