package dev.ordo.sql.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.sql.InMemorySpillSpace;
import dev.ordo.sql.TestDatabase;
import dev.ordo.sql.ast.QualifiedName;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.Table;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A statement pays for a snapshot only if a STABLE function in a check could see its rows. */
class StableConditionsTest {
    private static final long MEMORY_LIMIT_BYTES = 8 << 20;

    private final TestDatabase database = new TestDatabase();

    /** Updates 20 MB of rows, of which a statement may hold only a part in memory. */
    private void updateLargeTable(String readTableName) {
        database.setSpillSpace(new InMemorySpillSpace(1 << 20));
        database.executeScript("""
                CREATE TABLE tickets (id int PRIMARY KEY, details text);
                CREATE TABLE fares (id int PRIMARY KEY);
                INSERT INTO tickets SELECT id, repeat('x', 4000) FROM generate_series(1, 5000) id;
                CREATE FUNCTION has_zero() RETURNS bool STABLE LANGUAGE sql AS 'SELECT EXISTS (SELECT FROM %s WHERE id = 0)';
                ALTER TABLE tickets ADD CHECK (NOT has_zero())""".formatted(readTableName));
        database.setMemoryLimit(MEMORY_LIMIT_BYTES);
        assertThat(database.execute("UPDATE tickets SET details = upper(details)")
                        .tag())
                .isEqualTo("UPDATE 5000");
    }

    @Test
    void largeUpdateSucceedsIfTheCheckReadsAnotherTable() {
        updateLargeTable("fares");
    }

    @Test
    void largeUpdateSucceedsIfTheCheckReadsItsOwnTable() {
        updateLargeTable("tickets");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            LANGUAGE sql AS 'SELECT 0'                                                                 | NONE
            LANGUAGE sql AS 'SELECT count(*) FROM offers'                                              | READ_OTHER_TABLES
            LANGUAGE sql AS 'SELECT count(*) FROM guarded'                                             | MAY_READ_TARGET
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
                CREATE VIEW offers AS TABLE fares;
                CREATE TABLE guarded (id int);
                CREATE POLICY has_ticket ON guarded USING (id IN (TABLE sold));
                CREATE FUNCTION count_all() RETURNS bigint STABLE LANGUAGE sql AS 'SELECT count(*) FROM tickets';
                CREATE FUNCTION count_rows() RETURNS bigint STABLE %s;
                ALTER TABLE tickets ADD CHECK (count_rows() = 0);
                INSERT INTO tickets VALUES (1), (2)""".formatted(body));
        Catalog catalog = database.getEngine().getCatalogStore().load(database.getTransaction());
        Table table = (Table) catalog.getRelation(QualifiedName.of("tickets"), List.of("public"));
        assertThat(StableConditions.classify(catalog, table, StableConditions.Scope.CHECKS))
                .isEqualTo(expected);
        assertThat(StableConditions.classify(catalog, table, StableConditions.Scope.TRIGGERS))
                .isEqualTo(StableConditions.NONE);
    }
}
