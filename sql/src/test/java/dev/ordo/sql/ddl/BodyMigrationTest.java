package dev.ordo.sql.ddl;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ordo.sql.TestDatabase;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A RETURN or BEGIN ATOMIC body keeps its meaning through migrations that drop some of its objects for a time. */
class BodyMigrationTest {
    private static final String TYPE_CHANGE = """
            ALTER TABLE stock ADD new_sold numeric; UPDATE stock SET new_sold = sold;
            ALTER TABLE stock DROP sold; ALTER TABLE stock RENAME new_sold TO sold; ALTER TABLE stock ADD note text""";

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
        assertThatThrownBy(() -> database.execute(statement)).hasMessageContaining("would denote another object");
    }

    @ParameterizedTest
    @ValueSource(strings = {"*", "1"})
    void queryReadsTheSameColumnsAfterATypeChangeInSteps(String selectList) {
        database.execute("CREATE FUNCTION has_seats(p int) RETURNS boolean RETURN EXISTS (SELECT " + selectList
                + " FROM stock WHERE id = p AND sold < capacity)");
        database.executeScript("ALTER TABLE stock RENAME capacity TO seats; " + TYPE_CHANGE);
        assertThat(database.query("SELECT id FROM stock WHERE has_seats(id)")).containsExactly("1");
    }

    @Test
    void insertFillsTheSameColumnsAfterOneIsRecreated() {
        createProcedure("INSERT INTO stock VALUES (id, 0, 50)");
        database.executeScript("ALTER TABLE stock DROP sold; ALTER TABLE stock ADD sold int; CALL run(3)");
        assertThat(database.query("SELECT capacity FROM stock WHERE id = 3")).containsExactly("50");
    }

    @Test
    void columnCannotBeRenamedWhileAViewIsMissing() {
        createProcedure("DELETE FROM stock WHERE id = run.id AND EXISTS (SELECT FROM open_items)");
        database.execute("DROP VIEW open_items");
        assertRefused("ALTER TABLE stock RENAME id TO item_id");
        database.executeScript(
                "ALTER TABLE stock RENAME capacity TO seats; CREATE VIEW open_items AS SELECT 1; CALL run(1)");
        assertThat(database.query("SELECT id FROM stock")).containsExactly("2");
    }

    @Test
    void recreatedViewCapturesNoName() {
        createProcedure("DELETE FROM stock WHERE EXISTS (SELECT FROM open_items WHERE capacity = 9)");
        database.executeScript("DROP VIEW open_items; CREATE VIEW open_items AS SELECT 9 AS capacity; CALL run(1)");
        assertThat(database.query("SELECT id FROM stock")).containsExactly("1");
    }

    @Test
    void columnThatARecreatedViewLacksDenotesNothingElse() {
        createProcedure("DELETE FROM stock WHERE id IN (SELECT id FROM open_items)");
        database.executeScript("DROP VIEW open_items; CREATE VIEW open_items AS SELECT 1 AS item_id");
        assertThatThrownBy(() -> database.execute("CALL run(1)")).hasMessageContaining("open_items.id does not exist");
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
