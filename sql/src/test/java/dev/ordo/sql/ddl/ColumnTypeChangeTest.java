package dev.ordo.sql.ddl;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.sql.TestDatabase;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.CatalogEditor;
import dev.ordo.sql.catalog.CatalogStore;
import dev.ordo.sql.catalog.Column;
import dev.ordo.sql.catalog.Index;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.codec.KeyCodec;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.parser.Identifiers;
import dev.ordo.sql.type.SampleValues;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class ColumnTypeChangeTest {
    private static final List<String> MODIFIED_TYPES = List.of(
            "numeric(9,0)",
            "numeric(9,2)",
            "numeric(30,2)",
            "varchar(2)",
            "varchar(9)",
            "bpchar(3)",
            "bpchar(5)",
            "time(0)",
            "timestamp(0)",
            "timestamptz(3)",
            "numeric(9,2)[]",
            "numeric[]",
            "int4[]",
            "int8[]");

    private final TestDatabase database = new TestDatabase();

    static List<String> listTypeNames() {
        return Stream.concat(
                        SampleValues.listTypes().stream()
                                .filter(KeyCodec::isSupported)
                                .map(type -> '"' + type.name() + '"'),
                        MODIFIED_TYPES.stream())
                .toList();
    }

    /** USING always rewrites the table, so it is the reference for a change that keeps the stored rows. */
    @ParameterizedTest
    @MethodSource("listTypeNames")
    void changeToEachTypeGivesTheRowsOfARewrite(String oldType) {
        database.executeScript("""
                CREATE TABLE items (clustered %1$s PRIMARY KEY, indexed %1$s, plain %1$s);
                CREATE INDEX ON items (indexed DESC)
                """.formatted(oldType));
        SqlType type =
                database.execute("SELECT plain FROM items").columns().getFirst().type();
        for (String literal : SampleValues.listValidLiterals(type.scalarType().withoutModifier())) {
            String value = Identifiers.quoteLiteral(type.isArray() ? "{" + literal + "}" : literal);
            tryExecute("INSERT INTO items VALUES (%1$s, %1$s, %1$s)".formatted(value));
        }
        assertThat(database.query("SELECT 1 FROM items")).isNotEmpty();

        for (String newType : listTypeNames()) {
            for (String column : List.of("clustered", "indexed", "plain")) {
                String change = "ALTER TABLE items ALTER %s TYPE %s".formatted(column, newType);
                assertThat(readAfter(change)).as(change).isEqualTo(readAfter(change + " USING " + column));
            }
        }
    }

    /** Returns the rows as the table and the index have them after change, or none if it fails. */
    private List<String> readAfter(String change) {
        List<String> rows = new ArrayList<>();
        database.execute("BEGIN");
        if (tryExecute(change)) {
            rows.addAll(database.query("SELECT * FROM items ORDER BY clustered"));
            rows.addAll(database.query("SELECT indexed, clustered FROM items ORDER BY indexed DESC, clustered"));
            rows.addAll(database.query("SELECT count(*) FROM items a JOIN items b USING (indexed)"));
            rows.addAll(database.query("DELETE FROM items RETURNING clustered"));
            rows.addAll(database.query("SELECT indexed FROM items ORDER BY indexed DESC"));
        }
        database.execute("ROLLBACK");
        return rows;
    }

    private boolean tryExecute(String statement) {
        try {
            database.execute(statement);
            return true;
        } catch (SqlException _) {
            return false;
        }
    }

    @Test
    void readsRowsWhoseNumericKeyWasWidenedWithoutARewrite() {
        database.executeScript("""
                CREATE TABLE accounts (branch text, id numeric(10, 2), owner text, PRIMARY KEY (branch, id));
                CREATE INDEX ON accounts (id);
                INSERT INTO accounts VALUES ('a', 12.5, 'Ada'), ('a', 200, 'Ben'), ('b', -3, NULL)""");
        Catalog catalog = new CatalogStore(List.of()).load(database.getTransaction());
        Table table = catalog.getObjects(Table.class).getFirst();
        Column widened = table.getColumn("id").withType(Types.NUMERIC);
        UnaryOperator<Index.Key> widenKey = key ->
                key.columnId() == widened.id() ? new Index.Key(key.columnId(), null, Types.NUMERIC, false, false) : key;
        new CatalogEditor(database.getTransaction(), catalog)
                .put(table.withColumn(widened)
                        .withIndexes(table.indexes().stream()
                                .map(index -> index.withDefinition(
                                        index.keys().stream().map(widenKey).toList(), null))
                                .toList()));

        assertThat(database.query("SELECT * FROM accounts")).containsExactly("a|12.5|Ada", "a|200|Ben", "b|-3|null");
        database.executeScript("UPDATE accounts SET owner = 'Bea' WHERE id = 200; DELETE FROM accounts WHERE id < 0");
        database.execute("ALTER TABLE accounts ALTER id TYPE numeric(10, 2)");
        assertThat(database.query("SELECT * FROM accounts ORDER BY id")).containsExactly("a|12.50|Ada", "a|200.00|Bea");
    }
}
