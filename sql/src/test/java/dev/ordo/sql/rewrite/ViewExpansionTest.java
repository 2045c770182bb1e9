package dev.ordo.sql.rewrite;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ordo.sql.TestDatabase;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ViewExpansionTest {
    private final TestDatabase database = new TestDatabase();

    @BeforeEach
    void createView() {
        database.executeScript("""
                CREATE TABLE seats (id int PRIMARY KEY); INSERT INTO seats VALUES (7); CREATE VIEW v0 AS SELECT * FROM seats;
                CREATE PROCEDURE echo(INOUT id int) LANGUAGE plpgsql AS 'BEGIN END'""");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CALL echo((TABLE v0))",
                "SELECT count(*) FROM (SELECT FROM generate_series(1, 9) LIMIT (TABLE v0)) s",
                "SELECT max(n) FROM generate_series(1, (TABLE v0)) n",
                "WITH w AS (TABLE v0) SELECT max(a.id) OVER (ORDER BY (TABLE v0)) FROM w a, w b",
                "INSERT INTO seats TABLE v0 ON CONFLICT (id) DO UPDATE SET id = (TABLE v0) RETURNING (TABLE v0)",
                "DELETE FROM seats USING v0 RETURNING v0.id"
            })
    void viewIsExpandedInEveryClause(String statement) {
        assertThat(database.query(statement)).containsExactly("7");
    }

    @Test
    void viewNeedsThePrivilegesOfItsOwnerOnItsTables() {
        database.executeScript("""
                CREATE ROLE author; CREATE ROLE reader; GRANT CREATE ON SCHEMA public TO author; GRANT SELECT ON seats TO author;
                ALTER VIEW v0 OWNER TO author; GRANT SELECT, UPDATE ON v0 TO reader; SET ROLE reader""");
        assertThat(database.query("TABLE v0")).containsExactly("7");
        assertThatThrownBy(() -> database.execute("SELECT * FROM v0, seats"))
                .hasMessage("permission denied for table seats");
        assertThatThrownBy(() -> database.execute("SELECT * FROM v0 FOR UPDATE"))
                .hasMessage("permission denied for table seats");

        database.executeScript("SET ROLE ordo; REVOKE SELECT ON seats FROM author; SET ROLE reader");
        assertThatThrownBy(() -> database.execute("TABLE v0")).hasMessage("permission denied for table seats");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            SELECT * FROM v%d                      | maxDepth
            SELECT * FROM v%d UNION ALL SELECT * FROM v%<d | statement is too complex
            """)
    void chainOfViewsEndsAtALimit(String query, String expectedMessage) {
        assertThatThrownBy(() -> {
                    for (int level = 0; level < 200; level++) {
                        database.execute("CREATE VIEW v" + (level + 1) + " AS " + query.formatted(level));
                    }
                })
                .hasMessageContaining(expectedMessage);
    }
}
