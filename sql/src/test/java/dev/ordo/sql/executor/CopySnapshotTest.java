package dev.ordo.sql.executor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ordo.sql.RowInserter;
import dev.ordo.sql.TestDatabase;
import dev.ordo.sql.ast.QualifiedName;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A STABLE function does not see the rows of the COPY that calls it. */
class CopySnapshotTest {
    private static final int LARGE_ROW_COUNT = 200_000;

    private final TestDatabase database = new TestDatabase();

    @BeforeEach
    void createTable() {
        database.executeScript("""
                CREATE TABLE items (id int PRIMARY KEY, batch int);
                CREATE FUNCTION count_items() RETURNS int STABLE LANGUAGE sql AS 'SELECT count(*) FROM items'""");
    }

    private void copyIds(int firstId, int rowCount) {
        RowInserter inserter = database.getEngine()
                .openInserter(QualifiedName.of("items"), List.of("id"), database.getTransaction(), database);
        for (long id = firstId; id < firstId + rowCount; id++) {
            inserter.insertRow(new Object[] {id});
        }
        inserter.finish();
    }

    @Test
    void defaultSeesNoEarlierRow() {
        database.execute("ALTER TABLE items ALTER batch SET DEFAULT count_items()");
        copyIds(1, 3);
        copyIds(4, 2);
        assertThat(database.query("SELECT batch FROM items ORDER BY id")).containsExactly("0", "0", "0", "3", "3");
    }

    @Test
    void checkSeesNoEarlierRow() {
        database.execute("ALTER TABLE items ADD CHECK (count_items() = 0)");
        copyIds(1, 3);
        assertThatThrownBy(() -> copyIds(4, 1)).hasMessageContaining("violates check constraint");
    }

    @Test
    void firstReadAfterManyRowsSeesNoneOfThem() {
        database.execute("ALTER TABLE items ADD CHECK (id <= %d OR count_items() = 0)".formatted(LARGE_ROW_COUNT));
        copyIds(1, LARGE_ROW_COUNT + 1);
        assertThat(database.query("SELECT count_items()")).containsExactly(Integer.toString(LARGE_ROW_COUNT + 1));
    }
}
