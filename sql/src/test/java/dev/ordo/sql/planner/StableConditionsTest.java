package dev.ordo.sql.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.sql.TestDatabase;
import dev.ordo.sql.ast.QualifiedName;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.Table;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A statement pays for a snapshot only if a STABLE function in a check could see its rows. */
class StableConditionsTest {
    private final TestDatabase database = new TestDatabase();

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            LANGUAGE sql AS 'SELECT 0'                                                                 | READ_OTHER_TABLES
            LANGUAGE sql AS 'SELECT count(*) FROM fares'                                               | READ_OTHER_TABLES
            LANGUAGE sql AS 'SELECT count(*) FROM Tickets'                                             | MAY_READ_TARGET
            LANGUAGE sql AS 'SELECT count(*) FROM sold'                                                | MAY_READ_TARGET
            LANGUAGE sql AS 'SELECT count_all()'                                                       | MAY_READ_TARGET
            RETURN (SELECT count(*) FROM tickets)                                                      | MAY_READ_TARGET
            LANGUAGE plpgsql AS $$ DECLARE n int; BEGIN EXECUTE concat('TABLE t', 'ickets') INTO n; RETURN n; END $$ | MAY_READ_TARGET
            """)
    void classifiesWhatTheFunctionCanReach(String body, StableConditions expected) {
        database.executeScript("""
                CREATE TABLE tickets (id int);
                CREATE TABLE fares (id int);
                CREATE VIEW sold AS TABLE tickets;
                CREATE FUNCTION count_all() RETURNS bigint STABLE LANGUAGE sql AS 'SELECT count(*) FROM tickets';
                CREATE FUNCTION count_rows() RETURNS bigint STABLE %s;
                ALTER TABLE tickets ADD CHECK (count_rows() = 0);
                INSERT INTO tickets VALUES (1), (2)""".formatted(body));
        Catalog catalog = database.getEngine().getCatalogStore().load(database.getTransaction());
        Table table = (Table) catalog.getRelation(QualifiedName.of("tickets"), List.of("public"));
        assertThat(StableConditions.classify(catalog, table, true)).isEqualTo(expected);
        assertThat(StableConditions.classify(catalog, table, false)).isEqualTo(StableConditions.NONE);
    }
}
