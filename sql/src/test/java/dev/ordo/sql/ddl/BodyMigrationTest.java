package dev.ordo.sql.ddl;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ordo.sql.TestDatabase;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A RETURN or BEGIN ATOMIC body keeps its meaning through renames, and its objects cannot be dropped and created again. */
class BodyMigrationTest {
    private final TestDatabase database = new TestDatabase();

    @BeforeEach
    void createTables() {
        database.executeScript("""
                CREATE TABLE stock (id int PRIMARY KEY, sold int, capacity int); INSERT INTO stock VALUES (1, 5, 100), (2, 9, 9);
                CREATE VIEW open_items AS SELECT 1 AS id""");
    }

    private void createProcedure(String statement) {
        database.execute("CREATE PROCEDURE run(id int, sold int DEFAULT 0) BEGIN ATOMIC " + statement + "; END");
    }

    private void assertRefused(String statement) {
        assertThatThrownBy(() -> database.execute(statement)).hasMessageContaining("other objects depend on it");
    }

    @ParameterizedTest
    @ValueSource(strings = {"*", "1"})
    void queryReadsTheSameColumnsAfterATypeChangeInSteps(String selectList) {
        database.execute("CREATE FUNCTION has_seats(p int) RETURNS boolean RETURN EXISTS (SELECT " + selectList
                + " FROM stock WHERE id = p AND sold < capacity)");
        database.executeScript("ALTER TABLE stock RENAME capacity TO seats; ALTER TABLE stock ADD new_sold numeric");
        assertRefused("ALTER TABLE stock DROP sold");
        database.executeScript("ALTER TABLE stock RENAME sold TO old_sold; ALTER TABLE stock RENAME new_sold TO sold");
        assertThat(database.query("SELECT id FROM stock WHERE has_seats(id)")).containsExactly("1");
    }

    @Test
    void insertFillsTheSameColumnsAfterOneIsRecreated() {
        createProcedure("INSERT INTO stock VALUES (id, 0, 50)");
        assertRefused("ALTER TABLE stock DROP sold");
        database.executeScript(
                "ALTER TABLE stock RENAME sold TO old_sold; ALTER TABLE stock ADD sold int; CALL run(3)");
        assertThat(database.query("SELECT capacity, old_sold FROM stock WHERE id = 3"))
                .containsExactly("50|0");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            id = run.id AND EXISTS (SELECT FROM open_items)    | 2
            EXISTS (SELECT FROM open_items WHERE capacity = 9) | 1
            id IN (SELECT id FROM open_items)                  | 2
            """)
    void recreatedViewCapturesNoName(String condition, String expectedId) {
        createProcedure("DELETE FROM stock WHERE " + condition);
        assertRefused("DROP VIEW open_items");
        database.executeScript("""
                CREATE OR REPLACE VIEW open_items AS SELECT 1 AS id, 9 AS capacity; ALTER TABLE stock RENAME id TO item_id;
                ALTER VIEW open_items RENAME TO old_items; CREATE VIEW open_items AS SELECT 9 AS capacity; CALL run(1)""");
        assertThat(database.query("SELECT item_id FROM stock")).containsExactly(expectedId);
    }

    @Test
    void columnAliasesPreventDroppingAColumnThatIsRead() {
        createProcedure("SELECT b FROM stock s (a, b, c) WHERE b < c");
        assertRefused("ALTER TABLE stock DROP sold");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALTER INDEX stock_pkey RENAME TO other",
                "ALTER TABLE stock RENAME CONSTRAINT stock_pkey TO other"
            })
    void conflictClauseFollowsItsConstraint(String rename) {
        createProcedure(
                "INSERT INTO stock VALUES (id) ON CONFLICT ON CONSTRAINT stock_pkey DO UPDATE SET sold = stock.sold + 1");
        database.executeScript(rename + "; CALL run(1)");
        assertThat(database.query("SELECT sold FROM stock WHERE id = 1")).containsExactly("6");
    }
}
