package dev.ordo.sql.plpgsql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.sql.TestDatabase;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RowVariablesTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "BEGIN ALTER TABLE points DROP x; PERFORM 1; RAISE 'undo'; EXCEPTION WHEN OTHERS THEN NULL; END",
                "DROP TABLE points; CREATE TABLE points (y int, x int)"
            })
    void variableKeepsItsFields(String change) {
        TestDatabase database = new TestDatabase();
        database.execute("CREATE TABLE points (x int, y int)");
        database.execute("CREATE FUNCTION get_x() RETURNS int LANGUAGE plpgsql AS $$DECLARE p points := (1, 2); BEGIN "
                + change + "; RETURN p.x; END$$");

        assertThat(database.query("SELECT get_x()")).containsExactly("1");
    }
}
