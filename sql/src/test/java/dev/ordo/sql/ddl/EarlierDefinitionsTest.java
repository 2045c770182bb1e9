package dev.ordo.sql.ddl;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.sql.ExpectedFailure;
import dev.ordo.sql.TestDatabase;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.CatalogEditor;
import dev.ordo.sql.catalog.CatalogObject;
import dev.ordo.sql.catalog.CatalogStore;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.catalog.View;
import dev.ordo.sql.parser.Parser;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/** Definitions as release 0.1.0 has stored them. */
class EarlierDefinitionsTest {
    private static final String LOCAL_TIME = "departs_at AT TIME ZONE 'MSK'";

    private final TestDatabase database = new TestDatabase();

    private <T extends CatalogObject> void editObject(Class<T> kind, UnaryOperator<T> edit) {
        Catalog catalog = new CatalogStore(List.of()).load(database.getTransaction());
        new CatalogEditor(database.getTransaction(), catalog)
                .put(edit.apply(catalog.getObjects(kind).getFirst()));
    }

    @Test
    void viewNamesTheColumnOfAFunctionAfterTheFunction() {
        database.executeScript(
                "CREATE FUNCTION list_seats() RETURNS TABLE (seat int) LANGUAGE sql AS 'SELECT 7'; CREATE VIEW seats AS SELECT 0 AS list_seats");
        editObject(View.class, view -> view.withQueryText("SELECT list_seats.list_seats FROM public.list_seats()"));

        assertThat(database.query("SELECT * FROM seats")).containsExactly("7");
    }

    /** Creates a trip, and an index on LOCAL_TIME whose entry has the offset UTC+3. */
    private void createOutdatedIndex() {
        database.executeScript("""
                CREATE TABLE trips (id int PRIMARY KEY, departs_at timestamptz);
                CREATE UNIQUE INDEX ON trips ((departs_at AT TIME ZONE 'UTC-3'));
                INSERT INTO trips VALUES (1, '2013-06-01 12:00+00')""");
        editObject(Table.class, table -> table.mapExpressions(_ -> Parser.parseExpression(LOCAL_TIME)));
    }

    @Test
    void uniqueIndexOnMskRefusesDuplicates() {
        createOutdatedIndex();

        List<String> insertedIds =
                database.query("INSERT INTO trips SELECT 2, departs_at FROM trips ON CONFLICT DO NOTHING RETURNING id");

        ExpectedFailure.assertStillFails(
                "Expecting empty", () -> assertThat(insertedIds).isEmpty());
    }

    @Test
    void indexOnMskIsUsedOnlyOnceItIsRebuilt() {
        createOutdatedIndex();
        String query = "SELECT id FROM trips WHERE " + LOCAL_TIME + " = '2013-06-01 16:00'";

        assertThat(database.query(query)).containsExactly("1");
        database.execute("CREATE INDEX rebuilt ON trips ((" + LOCAL_TIME + "))");
        assertThat(database.query("EXPLAIN " + query)).anyMatch(line -> line.contains("rebuilt"));
    }
}
